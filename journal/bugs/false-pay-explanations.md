# Breakdowns, statements and the dashboard gave false explanations

**Found by** the independent dashboard tester and a review of the documented promises (both models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A long month blamed the size of the data, with wrong veto counts | Sampling error was booked under the quota | It has its own line, and estimated counts say "about". Up to 30,000 entries are read exactly. |
| Months of 0.1.0 had an average of 0.00 | Their balances have no sample counts | The counts come from the entries. |
| A statement's `samples` row named no update | Statements covered only the settled month | They list every counted month's steps, and divide its part by samples. |
| Two amounts for one member | Two requests were cached separately | The breakdown is requested for the preview's steps, and both share one cache entry. |
| 8 of 4 agents connected | The count assumed two connections per agent | Workers report their nodes' indexes. |
| Advice about removed rules and helpful data | It assumed facts that it did not know | It is conditional, and removed rules are marked. |
| The revenue field ignored Back, and refused `12,500.00` | It was never set from the URL, and knew no grouping | It does both. |

**Tests.** `test_breakdowns.py`, `test_statements.py` and `test_dashboard.py` in `tests/api`, and `tests/orchestrator/test_workers.py`.

**Cost.** A breakdown reads up to three times as many entries, and a statement reads all counted months.
