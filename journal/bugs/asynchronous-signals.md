# Tests and the launcher assumed that a signal takes effect at once

**Found by** CI. `test_hidden_record_in_the_database_of_the_only_longest_log_is_recovered` sent SIGSTOP to both followers, and the leader still committed a write.

**Cause.** The kernel gives the signal to one thread, and the others stop only after that thread has run. On busy cores, a follower still had running threads in 21 of
60 trials, and the write committed in one. That follower's main thread was waiting for a core, and its log held the write, so a majority had stored it. The ledger was right.

The same assumption was in three other places:

- `is_stopped` read only the main thread's state, so a fault could copy a disk while another thread wrote to it.
- `stop_at_breakpoint` returned before the process had stopped itself, so a following SIGCONT could arrive too early.
- `read_running_pid`, which is product code, counted a process as ended once its main thread was a zombie. Another thread can still hold its locks and ports then.

**Fix.** All of them now consider every thread, and tests signal through `tests/support/signals.py`. The test also repeats its preparation if the leader lost its leadership
before it received the write. Each attempt must refuse the write. **Cost.** None.

**Tests.** `test_process_is_not_stopped_while_a_thread_is_in_a_system_call`, `test_process_has_stopped_when_its_breakpoint_is_reported` and
`test_process_is_running_until_its_last_thread_exits` each fail without their fix.
