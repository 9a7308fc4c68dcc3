# The independent check of release 0.5.0

Someone who wrote none of the release read its changes, aimed faults at them on real processes, and checked the recorded requests against the ledger. The machine was overloaded
throughout, so the latencies are upper bounds.

## Method

Besides the benchmark's checks, three further ones ran:

- Each custodian process traced the mask seeds, the members and the measured noise of every sum that it released, those of aborted steps included.
- A program that was written from [the formulas](continuous-settlement.md#the-formulas-of-version-3) alone recomputed every amount.
- Members and an auditor verified signed checkpoints during the faults.

A process stopped itself at a chosen point of the protocol, and was then killed or kept paused, alone or while another role was killed. The points were after a check of shares, before and after
the custodian's sum, before and after the worker's release, and before and after a round of the noise exchange.

## Histories

| History | Faults | Steps | Requests | Result |
| --- | --- | --- | --- | --- |
| Those points, with protected, `operator` and consenting members | 16 | 191 | 5,349 | No violation in 184 sums |
| The same with `min_member_count` of 4, 5 and 7 | 16 | 175 | 6,570 | No violation in 171 sums. Only those nodes were skipped, and only below their demand. |
| Signed edits with 50 steps in flight, five replicas, and nodes that lose their disks | 9 | 339 | 14,424 | No violation for 1,902 edits |
| Members with all three kinds of node, stragglers, a join and a departure | 7 | 75 | 4,953 | No violation |
| The pause on convergence, with a crash of all processes and a lone returning member | 4 | 932 | 4,570 | No violation |
| An upgrade from 0.4.0 within a month, a model change, a key rotation and a restore | 3 | 401 | 8,737 | No violation |
| Proofs and delayed writes with tickets | 11 | 294 | 5,120 | [A false accusation](bugs/full-node-disk-accuses-service.md) after a node's disk was full |
| The same after that fix | 11 | 274 | 4,307 | No violation in 121 verifications |
| The signed edits again | 9 | 337 | 13,323 | No violation for 1,697 edits |
| On the final code: those points with 20 members, of whose steps 100 closed early | 16 | 135 | 11,329 | No violation in 134 sums |
| On the final code: the upgrade, model change and restore again | 3 | 415 | 8,365 | No violation |

With signed edits, the edit p99 was 475 and 341 ms, or 7.7 and 6.2 s including a kill of all five replicas. In three of those 18 faults, fewer than 50 steps were in flight.

No share entered two sums. The measured noise of a sum was at least 99.3% of its floor, which is within the sampling error. A simulation of the search for an undefined loss showed
that it [can blame other members](bugs/undefined-sum.md).

## Checks that were tightened

- Rule 3 makes amounts depend on `update_norm`, which nothing recomputed. The recomputation now does, to 0.1%, or to a factor of 3 for the custodian's estimate.
- The simulator counted a member as recovered after any skip for its own demand. It now waits for a visit unless no step can meet that demand.
- The test of random labels went from 4% of honest pay to 20%, because the label test detects them at about step 40 instead of before step 30; they earn 15%. The limit of 4% now applies again from step 50 on.

## The second check: storage, failover and task kinds

Another independent reader checked the changes after commit bacf37f6, on four cores of an overloaded machine. The custodians again traced the seeds of every sum.

| History | Faults | Steps | Requests | Result |
| --- | --- | --- | --- | --- |
| Two worker hosts, 10 protected members of 16, and five month closes 0.1 s before a power loss, a host's loss, or an empty, old or corrupt disk | 11 | 564 | 12,934 | No violation |
| Five replicas, six further task kinds, five types of rule and four such closes | 8 | 53 | 10,050 | No violation |
| 250 reads/s during partitions of etcd's leader in each direction, a slow replica beside a paused one, and six closes | 12 | 403 | 35,929 | No violation |
| Seven interrupted changes of the replicas, while 44 months were settled | 7 | 599 | 14,612 | No violation, and each voter had all 44 files |
| On the final code: the first again, with five replicas, four types of rule, a join and a departure | 11 | 482 | 13,052 | No violation |

The second, third and last released 957 sums with 3,540 shares, of which 17 sums repeated a step. No mask seed or noise seed occurred twice.

These scenarios used the commands and the Python client, and had no recorded history:

| Scenario | Result |
| --- | --- |
| An upgrade from 0.4.0 with a settled, an ended and an open month, and three more settlements | The audit extended the export of 0.4.0. |
| On every replica of that ledger at once: deleted or altered settlement files, damaged delta bases, and no snapshot at all. Then each disk was emptied in turn. | Four settlements, and the balances and entries at 17 versions, were unchanged. |
| A restore of its backup, with a damaged delta base and after an interrupted update | The same, and `month reproduce` confirmed all four. |
| Files for tagging, embeddings and a language model, with 82 profile edits, kills, and a model change that reorders tasks and labels; once with only consenting nodes, and once with protected ones | No entry of 432 steps contradicted its profile. Without noise, an excluded task's head kept its bits. `entry verify` confirmed 38 entries. |
| The pause on convergence with task heads and five replicas, two settlements during it, and three crashes that each emptied one or two disks | The pause, the best version, the settlements and a later exclusion survived. |
| 60,000 mutated steps on forked control states, verified by the array code and by the code that it replaced | Both gave the same result, with the same message in all 35,964 refusals. |
| Visits with one token, no target, or only equal pairs | Finite, and within 6e-7 of float64. No label of a kind other than classification and pair classification was in a reply. |
| 100 distinct rows repeated by a consenting member, with and without task heads | Discounted by 98% and 99%. |

### Bugs

All were in the choice of a task for a row that names none. Each let the row train under another task, so a rule that excluded its real task had no effect. Reading the code found them, and no fault did.

| Rows | Trained as | State |
| --- | --- | --- |
| Entities in `labels`, in a row that has none | No label of the multi-label task | Fixed |
| A pair whose label is omitted, or under `premise` and `hypothesis` | A translation | Fixed |
| Columns `en` and `fr`, beside a default task for `en` and `de` | The default task | Fixed |
| Names beside notes in a table without a header, and addresses under `source` and `target` | Translations | Fixed |
| Translations in a `.txt` file that the stricter detection then missed, such as Thai ones | Unlabelled text | Fixed |
| One column per label, or a column named like the task | Unlabelled text | Fixed |
| Targets in a column of any other name, and tags that mostly lack a prefix | Unlabelled text | A known issue |

This check missed one bug that the test suite found: the audit kept the earlier quotas after new keys had revoked a member's nodes, and refused a valid export.

A backup whose settlement file is missing cannot be restored, like one that lacks any other asset, although a running ledger recomputes that file.

### Changes to checks and tests

No file in `tests/faults` or `testing/results` changed, and no existing workload.

| Change | Assessment |
| --- | --- |
| The schedule check's bound on periods | Stricter before step 32, and twice as loose afterward. It follows a [changed limit](period-pay.md). |
| A protected score may use another rounding level only if the committed model confirms it | Stricter. Where two members' other levels could cancel, it accepts either. |
| The references for task heads, the label direction and the initial second moment | Unchanged for a model without task heads |
| The recording client avoids a silent API server | It records and checks the same, but a fault's read p99 is no longer comparable with earlier runs. |
| `test_slow_peers` expects avoidance to last 2.5 to 7 s longer | Other exact values, with the same tolerance |
| `test_supervisor` ignores the configuration's keys | As strict for the order of the initial keys |
| `test_slow_processes` moved the stalls of 0.1 s to a new test | Looser for those: it no longer checks that the worker returns, and tolerates them in slow steps. |
| `test_machine_failures` replaced `test_custodian_failover` | Stricter: the same bound for three kinds of machine, and no skip |
| The custodian's failover may start one epoch | As strict, because it now forbids a skip |
| The test of wrongly sealed segments deletes the member index | An intact index now returns the committed entry instead of 503. The checker wrote this change. |
| The simulator's silent node, and the audited period in step 36 instead of 20 | The same limits and forgeries |
| A random tagger's export must find one entity instead of two | Only the guard against an empty comparison is weaker. |

### Not checked

Pretrained models with the new kinds, the decoders' results, more than 16 members, separate machines, and upgrades from releases before 0.4.0.

## The third check: projection, trials, webhooks and pay by length

A third independent reader checked the changes after commit 38d10b11, on four to eight cores of an overloaded machine.

| History | Faults | Steps | Requests | Result |
| --- | --- | --- | --- | --- |
| 430 signed or tightening edits of projected rules by 16 members, 9 of them protected, with two skills without a task and three month closes | 7 | 102 | 8,888 | No violation in 397 recomputed verdicts |
| Five replicas with 17,000 preloaded steps: slow replicas beside an empty, an old and a corrupt disk, restarts of all, and seven closes | 9 | 141 | 10,833 | No violation. Commits stopped for 44 s, from the loss of a disk beside two replicas that ran 5% of the time until after a power loss. |
| The long scenario, with three replicas and 11 closes | 16 | 904 | 41,428 | The audit refused the model change's step, and nothing else. 63 entries verified, and 77 recomputed verdicts agreed. |
| After that fix, with five replicas: its restore and model change, and three closes | 4 | 70 | 8,064 | No violation |

The long scenario has two task kinds besides classification, five protected members of nine, signed edits, trials and webhooks. It pauses on convergence, damages the cache files of every replica,
restores a backup that lacks no step, and changes the model. Members verify entries and their leakage before and after that change. The float64 recomputation covers only the steps before it.
The history checks know neither suspended tokens nor a model change's new validation set, so those two reports were disregarded.

A program that was written from [the formulas](continuous-settlement.md#the-formulas-of-version-3) alone gave the product's weights on 400 random histories with verified lengths and tasks. The scaled differences changed the weights in 267 of them.
In constructed months, that scaling raised the pay of a member without useful scores from 0 to at most 18% if it trained only in the best steps, and from 19 to 43% beside another member with ten times larger random scores.
With or without the scaling, such a member earned 100% if it trained only in the last steps of a month in which the scores had fallen a hundredfold.

### Bugs

The long scenario found the first, and reading the code found the others.

| Bug | State |
| --- | --- |
| A model change recorded no `norm_discount`. With task heads and a member whose updates were large, every later audit failed. | Fixed |
| In an unquoted CSV file, two stray quotes made the dashboard upload and store the ignored cells between them. | Fixed |
| An edit that added a projection had no ticket, so it could take effect after the member had applied its earlier profile again. | Fixed |
| With `member_tasks`, two joiners lowered the pay of their task's honest founder to 28%. | Fixed |
| With `member_tasks`, a task's only member earned 72% for useless data with noisy scores, and 100% for a tenth of the median rate. | A known issue |
| An API server whose clock was days ahead dropped every pending webhook event, and stopped the other servers' deliveries. | Fixed |
| Holders of a projected rule on a skill without a task count toward `min_member_count`, but send no signal in the encoder. | Stated in the manual |
| The known issue of an earlier release's text index had no test. | Fixed |

### Changes to checks and tests

No file in `tests/faults` or `testing/results` changed, no existing workload, and no existing statement of the guarantees.

| Change | Assessment |
| --- | --- |
| The references for projections, skills without a task, verified data and language models | Unchanged for a ledger without those |
| The schedule check allows a period of 4 instead of 2 in the first 32 steps | Looser. It follows a [changed limit](periods.md). |
| `entry verify` allows for rounding boundaries in skill gains | Looser only by the effect of the elements on a boundary |
| `test_machine_failures` has a lower bound of 1 step instead of 1.5 | As strict. That bound only shows that the fault had an effect, which the check of the epoch now does. |
| Its custodian fails before the release at the latest | The same limits, but it no longer covers a failure after the release. |
| The backlog of an unresponsive replica is 2 instead of 8 | Stricter |
| A change may add twice its record budget to 64 snapshots | Looser than the expected failure that it replaced, which allowed the budget once |
| `test_verdicts_and_scores` waits until every worker has had a member | The same assertions |
| The defect of a period's wrong quota may be reported as a wrong backlog | As strict, because both are the quota check |
| The custodian accepts a projected share up to 8 noise deviations | Looser only where that exceeds the norm limit, as in a model with few parameters |
| The partition proxy's delay counts toward a member's round trip | Looser than the benchmark's definition. In a workload with partitions, one second with a median delay of 25 ms excuses every period of the whole run. |

### Not checked

Pretrained models, the dashboard's signing in a browser beyond its own tests, a slow disk under etcd, the pause on convergence in a verified history with five replicas, a restore that loses steps, upgrades, and more than 16 members.
