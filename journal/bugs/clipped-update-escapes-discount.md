# An inflated, clipped update escaped most of its discount

**Found by** a developer (a model), who repeated the [pay experiment](../measurement-details.md#what-strategies-earn) on this code and on release 0.3.0.

**Symptom.** A node that multiplied its gradients by 1,000 earned 21 to 26% of an honest member's pay in the first month, instead of 1 to 2%. No release had this defect.

**Cause.** The [wider limit for the first samples](norm-discount-after-one-visit.md) measures a standing's coverage by its trunk sum. Clipping shrinks such an update's
trunk part to almost nothing, so the standing never seemed to cover 32 samples.

**Fix.** The coverage is at least a sixteenth of the encoder sum. That changes nothing for a ratio of up to 4.

**Test.** `test_inflated_update_that_is_clipped_to_the_median_norm_is_fully_discounted`.

**Cost.** A first visit with more than four times the median norm is discounted sooner.
