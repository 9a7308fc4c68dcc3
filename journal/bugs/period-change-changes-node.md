# A change of period changed the member's node

**Found by** the independent tester of real TCP links (a model), who also wrote the fix.

**Symptom.** A member that alternated between periods 1 and 2 downloaded the whole model in six visits, and was skipped as `slow_nodes` without any packet loss.

**Cause.** The order of nodes followed the step divided by the current period, so another period gave another order, and no model had been sent ahead.

**Fix.** An order lasts until the step that was computed when it began. A pong that has waited behind a completed visit's transfer also no longer makes its node look slower than its siblings.

**Test.** `test_change_of_period_keeps_the_order_of_nodes`.
