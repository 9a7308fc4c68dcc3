# A long period cost pay in a step that clipped every update

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** One run paid such a member 91%, and a quarter less was possible.

**Cause.** Its large visit scored less per sample in the step that held most of the credit.

**Fix.** In [Version 4](../settlement-rule-4.md), the ratio of two visit sizes may explain that of their rates.

**Test.** `test_long_period_costs_nothing_although_a_dominant_step_clips_its_visit`.
