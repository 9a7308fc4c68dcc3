# Label Studio's file paths trained and were uploaded

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** A project of whole files exports their paths, which often have a patient's name.

**Cause.** Any string was a text.

**Fix.** A text that is such a path is invalid in every format, and so is a URL in a row of Label Studio. The dashboard refuses the paths before it uploads.

**Test.** `tests/data/test_ambiguous_files.py`, case "paths of files".
