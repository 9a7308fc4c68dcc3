# A cut last cell trained once its file was idle

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** A CSV or text file that ended within a cell trained the fragment after 6 seconds.

**Cause.** A timeout stood in for a terminator.

**Fix.** A last row without a line break is used only if no continuation changes it: its last cell is ignored, a closed list, or a name that begins no other. The timeout remains only to avoid rebuilds.

**Test.** `tests/data/test_ambiguous_files.py`, cases "cut text", "cut label", "cut answer".
