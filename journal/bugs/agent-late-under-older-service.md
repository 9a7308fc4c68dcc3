# A newer agent was always late under an older service

**Found by** the independent upgrade tester (a model).

**Symptom.** An agent of release 0.3.0 passed its preflight against a service of release 0.2.0, but every step skipped it as `late`.

**Cause.** The identity of a visit had lost its field `max_overlap`. The agent dropped it when decoding, so the older worker did not recognize the key of the reply.
The protocol test had been changed to delete that field from the recorded frames.

**Fix.** The identity has the field again, and the agent echoes it.

**Test.** `tests/formats/test_agent_protocol.py` compares the whole recorded identity again.

**Cost.** One byte in each request and reply of a visit.
