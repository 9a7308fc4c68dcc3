# A delayed relaxation overrode rules that the member had applied again

**Found by** the independent tester of clients (a model), by reading the code.

**Symptom.** A `profile apply` that removed a rule timed out. The member applied its old rules and got a receipt. The first request then committed.

**Cause.** For unchanged rules, the command sent no write that the delayed one could conflict with.

**Fix.** An edit that removes a rule has a ticket. For unchanged rules, the command repeats the current version with a later ticket, and checks that it is still current.

**Tests.** `tests/member/test_profile_edits.py`, and for the server `tests/api/test_delayed_writes.py`.

**Cost.** One more request to remove a rule, and three more for unchanged rules. Adding a rule is as before.
