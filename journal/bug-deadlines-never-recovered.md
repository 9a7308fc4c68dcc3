# Visit deadlines never recovered from a wrong estimate

**Found by** the independent testers of the steps and of protected contributions (models).

**Symptom.** After a large increase of `max_quota`, every visit was `late` for good. One member's `exclude_task` made another count as slow,
and so did a protected node's own large probe.

**Cause.** Only completed visits changed the typical duration, which bounds the timeouts. A visit's size was its quota, whatever the node had to compute.

**Fix.** If no visit with samples completes, the time that they took becomes the typical duration. That is limited to 10 s, or to the
measured time per sample at the new quota. A visit's size now omits excluded samples and includes a protected node's probes.

**Test.** `tests/orchestrator/test_stalled_training.py`.

**Cost.** After a step in which every visit timed out, the next one can wait four times as long. The leader adds up the protected members' probe sizes in each step.
