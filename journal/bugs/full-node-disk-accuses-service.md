# A node's full disk made `proof verify` accuse an honest service

**Found by** members that verified their proofs once a second during [faults](../independent-check-0.5.md). The disks of all nodes were full for 6 s, and 20 of the following runs failed with
"the ledger has applied an update that the node did not send". Each wrote an evidence file.

**Cause.** A node keeps training when it cannot write its visit log, and tries again after a minute. The reader took the log as complete from its last row on.

**Fix.** After a failed write, the node creates the next file and leaves it empty, which needs no data block. The reader only warns about entries after the last row if the last file is empty.

**Rejected.** Refusing visits without a log would stop a member's earnings for a file that only an optional check reads. Warning about every entry after the last row would hide updates
that a service invents for a stopped node.

**Later.** A file system that refused even an empty file [still caused the failure](node-log-gap-accuses-service.md).

**Test.** `test_entry_after_the_last_row_is_a_violation_unless_a_write_has_failed`.
