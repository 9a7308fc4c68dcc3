# A protected update or a sum made the loss undefined, and the step repeated forever

**Found by** the [earlier fix](undefined-loss-repeats-step.md), which scores plain updates before their sum and left these cases as a known issue.

**Cause.** No party can evaluate a protected update alone, so nothing named the member, and each attempt visited it again. After step 128, only every 16th model was evaluated before its commit.
One without a loss could thus be committed, and every later step then failed whatever its members were.

**Fix.**

- If a step fails although its plain updates were scored first, the leader bisects. It withholds half of the suspects as `undefined_loss`, and after two scored steps admits the group that it withheld last.
  A single member whose admission fails the step is logged and skipped as `invalid` for 16 steps. That grows fourfold up to 1,024 each time its return fails.
  Among 400 members, each harmful one costs at most 14 aborts in 500 steps.
- If a step fails without any member, training pauses with that reason until the control state changes or a worker reconnects.
- Each model of a custom factory is evaluated on one scoring job's samples before its commit. The built-in models skip that until a loss was undefined, so their step rate is unchanged.

**Rejected.** Committing the step without updates keeps the step counter moving, but nobody would ever train again. Skipping all protected members punishes them for one. A long first quarantine would harm
a member that is blamed wrongly, which can happen if the cause is transient, or if the real one is not due in the trial steps.

**What remains.** The search starts again under another leader. A model whose loss is undefined on only a few samples can be committed; training then pauses at the next step that needs them.
Two steps also clear a member whose updates are only sometimes harmful. In 5,000 simulated steps with 10 or 100 members, the worst affected other member missed 12% of the steps if 5% of
those updates were harmful, and 29 to 36% if 30% were. In the second case, 6 and 47 others were quarantined.

**Tests.** `tests/orchestrator/test_undefined_loss.py` and `tests/testing/simulator/test_undefined_loss.py`.
