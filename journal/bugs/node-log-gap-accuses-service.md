# A node's power loss or old disk made `proof verify` accuse an honest service

**Found by** the independent money and client testers (models). A node lost the last rows of its visit log, ran again while training was paused, and every check failed with "the ledger has applied an update that the node did not send".
A disk that could not create an empty file had the same effect.

**Cause.** A reader takes the log as complete after its last row unless an empty file follows. A process created its file only with its first update, and the mark of a failed write needed a free inode.

**Fix.** An agent adds the empty file when it starts, and later writes its rows into it. It writes rows only while a spare empty file exists, which becomes the mark by a rename.
The reader also does not trust the end of a log that was last written before the machine's start, or that is on a read-only file system.

**Rejected.** The ledger's step at the first connection, in the file's header, would narrow the gap. But the service supplies that number, so a dishonest one could choose it.

**Cost.** Between a node's restart and its next update, an invented update is a warning that lists the steps, and no longer a failure.

**Tests.** `test_start_without_a_visit_marks_that_the_disk_may_have_lost_rows` and the three after it.
