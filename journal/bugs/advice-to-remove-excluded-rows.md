# The advice to remove excluded rows recovered almost nothing

**Found by** an independent first user (a model).

**Symptom.** A member that followed it gained 195 of the 1,869 that its breakdown had charged.

**Cause.** A quota follows the size of the data unless a bound limits it, so it shrank with the files.

**Fix.** The advice is now to replace those rows with rows of other tasks, which gains under every quota.

**Test.** `test_advice_on_excluded_rows_is_to_replace_them`.
