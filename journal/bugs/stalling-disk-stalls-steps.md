# One member's stalling disk stalled all steps for most of the time

**Found by** the independent tester of the timers for slow links (a model). Those timers had introduced it, so no release has it.

**Symptom.** One of three protected members had a disk that stalled for 8 s in every second visit. Steps waited for it in 72% and 81% of 120 s, against 26% with release 0.5.0.

**Cause.** A request's timeout now follows the member's recent computations, so each stall was awaited. An overrun postponed the member only while its latest visit had one, and the fast visit that was already planned cleared that. The debt that survives a fast visit counted only transfers.

**Fix.** An overrun also adds to that debt if it exceeds two seconds, as do at least two others among the member's last 32 visits. It does so whether the visit completed or timed out, because a timeout that has decayed a little is almost as long as the stall.

**Rejected, without a run.** Charging every long visit would postpone a member for two timeouts after a fault of the service.

**Cost.** The first stalls are still awaited before the debt applies. In one run of the tester's case, steps stalled for 32% of the 120 s, all within the first 56 s, and the member was then skipped as `slow_nodes`.

**Test.** `test_stalling_disk_takes_a_bounded_share_of_the_time_in_any_pattern` requires less than 19% over 2,000 s. Without the fix, its intermittent patterns took 20% to 85%.
