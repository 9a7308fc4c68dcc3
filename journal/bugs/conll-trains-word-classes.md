# A CoNLL file trained its parts of speech

**Found by** the independent tester of the new readers (a model), before their release.

**Symptom.** If most tokens of the first 1,000 lines had a digit, as laboratory values do, the next column trained instead.

**Cause.** A column in which most cells had a digit counted as an identifier.

**Fix.** Digits identify a column only if its numbers ascend within every sentence. Any other such column could hold the tokens, so the file needs a header if that column comes first, or if the other one could be its word classes.

**Cost.** A file without a header whose first column has an unordered code for each token is refused.

**Test.** The case "tokens with digits" in `tests/data/test_ambiguous_files.py`, and `create_conll` in the property test.
