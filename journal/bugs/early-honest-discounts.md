# Honest members were discounted by 99% in the first steps

**Found by** an independent acceptance check (a model): in 2 of 4 runs with four clean members, one lost 99% in step 8 or 11.

**Cause.** The report suspected too few samples, but each member had more than 100. The entries showed that all four members' labels
failed the test in the same steps. An early step moves all activations further than the classes are apart, so every sample falls on one
side of the lagging class means, while the expected agreement is a moving average and stays high.

**Fix.** The label test first subtracts the mean residual of the step's other samples of that task. That alone left one discount of 74%
in three runs, from the first tested step, whose class means came from the untrained model. Labels are therefore tested only once the means
cover two steps. The inspector is not replayed, so no format changed.

**Test.** `test_shift_of_all_activations_does_not_make_correct_labels_disagree`.

**Cost.** One small matrix product per step, and one more untested step per leader. In the first 300 steps on CLINC150 with 60 members
and seed 1, random labels earned 2% of a clean member's pay instead of 1%, and 61 repeated rows 35% as before.

The norm limit had [a similar defect](norm-discount-after-one-visit.md).
