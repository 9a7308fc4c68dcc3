# Tests that had become too loose

**Found by** the independent tester of the documents, and by a developer who checked test changes that others had written (both models). None of the restored checks found a fault in the product.

**Cost.** The suite has one more fault test, and each fault test recomputes up to three more steps.

| Test | What it could miss | Fix |
| --- | --- | --- |
| The custodian's fault test | Spare nodes, spare samples and rules that always pass kept the group far from its minimum. | `test_vetoes_and_faults_withhold_only_groups_below_the_minimum` has none of them. It excuses `small_group` only if fewer than 8 members passed their rules. |
| Its loss limit | With its large batch, the limit of 1.15 was met without any protected update. | The loss must be below 0.3 after 70 steps with protected updates. |
| Every fault test | Once all runs trained to version 120, most recomputed steps were far from a fault. | As many steps again are drawn from the faults. |
| The checkers of noise | They replayed whatever `has_noise` said, and accepted a repeated nonce. | `reference_noise.py` checks both against the nodes' configurations. |
| The decoder test | A level of 0.002 already defeated its only decoder. | A second test uses the [experiments' decoders](words-in-model-versions.md#tests), and fails at 0.2. |
| The simulator | A protected score could be too low by any amount. | It recomputes each with the step's curvature directions. |
| The simulator's coverage | Directed runs hid whether random seeds reach every phase. | Each 70 seeds must again reach every phase. A third of the seeds now end with a fault in each phase between workers, so that 10 to 19 of 70 reach each. Their earlier faults are unchanged. |
| The sum of protected scores | Its tolerance of 1e-4 was as large as its whole curvature term. | That term must be 0.5 to 1.75 times the exact one. In eight runs it was 0.83 to 1.30. |
| The dashboard | A click through the DOM succeeds even if a mouse click cannot. | The tests use the mouse, and repeat only a click that missed its element. |
| Alignment and preview | The rules had tests, but five of their call sites had none. | Each has a test that fails without the call. |

## Failed attempts

- The earlier comparison of protected with unprotected scores, within 3%, failed in two of eight runs. With noise, the sampled unprotected score errs by more than the protected one. The comparison now allows 2.5e-4.
- The new custodian test first had members of unequal sizes. The small ones are discounted in every step, so no group was released in the first 120 steps. The sizes are now equal.
- With the default deadline, that test passed four runs, but failed three while a browser's tests used the same three cores. Local agents have a low priority, and their visits were late. It now sets `min_deadline_seconds=5`, so it does not test the default deadline.
- The narrow model was not restored, because it [learns too slowly](../strict-fault-tests.md#the-default-model-instead-of-the-narrow-one-justified) for a useful loss limit.
