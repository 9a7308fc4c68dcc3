# Inline codes of TMX joined or divided words

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** A line break gave `cityhospital`, and a soft hyphen `Kranken haus`.

**Cause.** The replacement depended only on the element's name.

**Fix.** A code's type or content identifies breaks and soft hyphens. A unit with another unpaired code between two letters is left out.

**Test.** `tests/data/test_ambiguous_files.py`, case "inline codes".
