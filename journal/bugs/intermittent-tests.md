# Tests that failed by chance

**Found by** runs on overloaded cores, and by a developer (a model) who read the tests for races. The product was right in each case. **Cost.** Short fault tests take about ten seconds longer.

## Observed

| Test | Cause | Fix |
| --- | --- | --- |
| `test_listener.py` | The forked server closed its inherited descriptors. Finalizers of inherited objects then close numbers that the server has reused. | The server is spawned. |
| `test_revenue_field_accepts_grouping_and_follows_the_history` | A panel loaded between `mousedown` and `mouseup`, which then reached a table cell. | `click_element` repeats a click that missed its element. |
| `test_resumed_leader_cannot_commit_on_the_unchanged_head` | Its run ended at version 33, where the loss rose from 1.19 to 1.45, above the initial 1.38. | Every scenario trains past version 120. |
| `test_edit_during_a_pause_takes_effect_and_refuses_a_concurrent_edit` | It expected the old profile to be impossible before the edit's `effective_step`, which is only an upper bound. | It forges an entry from that step on. |

For the listener, we first suspected that the client's handshake was cancelled as too old. But 24 runs passed in which both processes stalled repeatedly for longer than that limit.
With 5 to 20 unreferenced sockets at the fork and a collection in the server, 5 of 6 runs failed with the observed error, and none of 3 without them.
The original failures left no traceback, because the server had also closed its standard error, so this cause is likely but not proven.

In 14 runs with a batch of 48, 9 losses of versions 15 to 60 were at least the initial one, and no later loss was. The limit at version 120 and that on the median
formerly applied only to runs that happened to be long enough, and now apply to all. The medians were at most 0.93, against a limit of 1.15.

`test_member_that_dies_between_forward_and_backward_is_skipped` is the exception. It has one node per member, and its medians in five runs were 0.86 to 1.09, so its limit is 1.3.
Its loss exceeded the initial one as late as version 77, so it could easily have failed by chance.

## Found by reading

- `test_statements.py` vetoed a member's updates before that member had necessarily trained.
- `test_sampled_run.py` removed the loss of its run's last step, which the audit requires only in the first 128 steps. It now uses step 120.
- `run_recording_worker` returned before its server listened.
- Any eager pass could consume the trigger of `test_failed_compilation.py`, and a worker that started late could clear the host's failure flag.
- `test_ledger_restarts_after_etcd_has_purged_the_first_segment` assumed that the last entry is never that of a snapshot.

**A partition without an effect.** A partition test failed once because its agent had been sent no byte. The first steps took 3 s each on a busy machine, and none of those during the fault chose that node.
The scenario now waits until each partition has held a byte, and only then counts its three steps. No limit changed.
