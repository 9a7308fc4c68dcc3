# Two rates of a custom dropout counted as the same code

**Found by** a review of the libraries (by a model): a dropout written with `torch.rand_like` had the same `precise_output` at rates 0.1 and 0.5.

**Cause.** Training mode entered `precise_output` only through a count of `bernoulli_` draws.

**Fix.** `precise_output` ends with a summary of seeded float64 logits in training mode, which covers any noise and any other code that only visits run. Three operators draw differently by CPU type, and are replaced for this pass.
A ledger of 0.4.0 has the first 35 values, which are unchanged and still compared. Its workers compare agents by all values.

**Rejected.** Counting more operators: `rand_like` has no rate, which is in a later comparison.

**Tests.** `test_other_rate_of_custom_noise_is_refused` and `test_precise_output_does_not_depend_on_the_instruction_set`.
