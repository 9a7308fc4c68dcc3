# The rule editor kept the older skill, dropped drafts and misreported keys and leaks

**Found by** the dashboard's tester (a model).

**Cause.** A refresh preserves the menu's selection, and nothing guarded a reload. A key file was used without a check of its signatures. A gain of exactly 0, before any update, was worded as a measurement.

**Fix.** An upload selects its skill. A reload asks first, except at sign-out. The page verifies the key file against itself. A gain of 0 says that nothing is measured yet.

**Still open.** A CSV cell with a comma on each of its lines is refused, because its lines could be rows with ignored columns. See `tests/known_issues/test_dashboard_uploads.py`.

**Test.** `tests/api/test_dashboard_rules.py`, in Chromium.
