# The breakdown named causes that had not occurred

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `max_quota` rose within a month, the member with the most data was told that its size cost it 1,127 USD | The last step's average quota stood for the whole month, and the size line took the remainder | The member index stores each step's weight and average quota, and every entry is priced with its own step's |
| The "average member" received another amount for each viewer | It replaced the viewer beside the other members as they were | The reference is an equal part of the revenue, and one line shows the scaling of all amounts |
| An outage was blamed for steps in which nobody earned | Only the number of such steps was known, so a heuristic chose which entries to drop | Their weight is 0, and the heuristic is deleted |
| "What limits earnings now" omitted excluded tasks | It read only the entries' reasons | It sums the excluded samples under the current profile |
| It reported an outage that had ended, and vetoes of removed rules | It counted all of the last 1,000 entries | A skip is reported while it lasts or keeps recurring, and a veto only under the current profile |

**Rejected.** Pricing all lines at the settlement's own price needs no scaling line, but the reference then exceeds the revenue when most updates are vetoed.
Counters per member and reason in each ledger state would be exact for long months too, but would add 200 bytes per member to every step's state.

**Tests.** `tests/api/test_breakdowns.py` and `tests/api/test_explanations.py`.

**Cost.** Each replica rebuilds its member index in the background after the upgrade. A large loss is priced higher than before, and the scaling line returns the difference.
