# A replaced certificate revoked its successor in a restored ledger

**Found by** the second independent operator tester (a model), with an API server whose clock was an hour ahead.

**Cause.** [The fix for revived nodes](revived-certificate.md) orders certificates by their expiry. It took the replaced certificate for a later one that the restore had lost.

**Fix.** The control state lists the nodes that were enrolled again since the latest restore, and the rule spares them.

**Test.** `test_enrollment_after_the_latest_restore_prevails_over_a_certificate_that_expires_later`.

**Cost.** One more field in snapshots of format 4. If both enrollments precede the backup, the node is still revoked and must enroll again.
