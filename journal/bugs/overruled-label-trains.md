# A label that Prodigy's annotator had overruled trained

**Found by** the independent tester of the new readers (a model).

**Symptom.** A row with `"label": "low"` and `"accept": ["high"]` trained `low` without a message.

**Cause.** Prodigy's choice interface keeps the keys of its input. `accept` was examined only in a row without a label.

**Fix.** If `accept` is a list, `label` and `labels` must name the same set, also if a directory supplies the label. The check precedes every reader, so it covers pairs and a skill's own labels too.

**Test.** The case "overruled labels" in `tests/data/test_ambiguous_files.py`, and `create_choices` in the property test.
