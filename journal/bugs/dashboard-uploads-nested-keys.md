# The dashboard uploaded a span's comment

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** Keys within a column that the model reads were sent to the service, and so were rejected rows.

**Cause.** The page filtered only columns.

**Fix.** It also filters the keys of objects, omits rejected rows, and refuses titles, cut last rows and file paths before it uploads.

**Test.** `tests/api/test_dashboard_probe_files.py`.
