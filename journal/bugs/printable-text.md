# An honest ledger failed the audit on an older Python

**Found by** the independent money tester (a model). An API server on Python 3.12 accepted a Unicode 15 character in an adjustment's reason, and an audit on 3.11 refused it.

**Cause.** `str.isprintable` refuses the characters that the interpreter's Unicode version has not assigned. Payment references had the same test.

**Fix.** Both use one fixed list of refused characters, which accepts everything that was stored.

**Test.** `tests/accounting/test_stored_text.py`.

**Cost.** Unassigned characters are accepted.
