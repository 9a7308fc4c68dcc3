# Visit deadlines never recovered from a wrong estimate

**Found by** the independent testers of the steps and of protected contributions (models).

**Symptom.** After a large increase of `max_quota`, every visit was `late` for good. One member's `exclude_task` made another count as slow,
and so did a protected node's own large probe. With a slow model, a member whose quota far exceeded the others' was always late.

**Cause.** Only completed visits changed the typical duration, which bounds the timeouts of visits of every size. A visit's size was its quota, whatever the node had to compute.

**Fix.** The plan states each visit's size and the size at which the typical duration was measured, and the worker scales its timeouts by their ratio.
So does the leader's stall timeout. A size includes a protected node's probes, and a measured one omits excluded samples.
If no visit with samples completes, the time that they took becomes the typical duration, up to 10 s or 16 times the last measurement.

The first fix had only the last rule. It lost several steps after each increase, whose abandoned computations also delayed the next visits.
It did nothing while any small visit completed, and its fixed limit of 10 s was a trap for slower models.

**Tests.** `tests/orchestrator/test_stalled_training.py` and `tests/testing/simulator/test_visit_sizes.py`.

**Cost.** A node that answers pings but no request can delay a step in proportion to its quota. After a step in which every visit timed out,
the next one can wait four times as long. A plan has one more integer per member.
