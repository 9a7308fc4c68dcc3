"""Decides whom a step visits, for how many samples, and how long it waits. No I/O.

A step waits for its members, so it lasts as long as its slowest visit. Three causes make a visit slow:

| Cause | Remedy | Module |
| --- | --- | --- |
| A long round trip, which a visit of any size pays once | Fewer and larger visits | periods |
| A node that has stopped | The step closes without it, and later visits catch up | deadlines |
| Nodes that are always slow for their size | Fewer visits of the usual size | durations |

planning.plan_step combines them. accounting.steps.schedule has the rules that the audit replays.
"""
