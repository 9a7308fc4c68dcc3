# The simulator reported an applied update that breaks projected rules

**Found by** the simulator, in the protected, projected seed 7200576 of release 0.5.0.

**Symptom.** The reference reported that member 4's applied update in step 11 gained on two probes with the limit 0.

**Decision.** No veto was missed. With four parameters, an entry's fingerprint is the whole applied tensor: 0, 4, 0 and 5 units. A separate float64 evaluation in plain Python gave it gains of -9.6e-5 and -1.8e-4,
and -8.7e-5 and -1.6e-4 to first order. The reference had judged 0, 3, 0 and 5 units, which does gain.

**Cause.** The second element was 3.50004 units on the node and 3.49988 in the reference. We had blamed float32. But a protected node receives each probe's gradient in 16 bits, and the reference projected with the exact one.
The correction of the noise, which was ten times as large as the update, multiplied that difference, and so did the probes' cosine of 0.97. The reference's margin for a rounding boundary followed only the update's size.

**Fix.** The reference moves each element of each gradient by half a level, and adds the effects to that margin. This applies only to protected updates with projected rules, and is below 0.002 units here.
The rules are still evaluated, with their tolerance unchanged, on the one rounding that matches the fingerprint.

**Test.** `tests/testing/simulator/test_projected_rounding.py` has the step's values, because any change to the protocol changes what a seed does. It also shows that the production codec reaches over half of the bound, and never exceeds it.
