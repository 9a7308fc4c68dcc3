# A new size was reported after consent had been withdrawn

**Found by** the independent tester of clients (a model).

**Symptom.** During a pause, a member saved `disclosure = "protected"` and at once added a file. The ledger recorded the new size and digest.

**Cause.** The agent compared its configuration before each reply, but not before `Hello`, and otherwise only every 5 seconds.

**Fix.** The same check precedes `Hello`, after the TLS handshake.

**Test.** `test_new_size_is_not_reported_after_consent_is_withdrawn` in `tests/agent/test_removed_rows.py`.

**Cost.** One read of `agent.toml` per connection.
