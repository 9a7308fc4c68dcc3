# A replica with etcd 3.4 beside two with 3.5 replaced its member forever

**Found by** a review of etcd's source (by a model), and reproduced with 3.4.23 and 3.5.16.

**Cause.** etcd raises the cluster's series for good once all members have the later one. That also happens if the only 3.4 replica stops between removing its old member and adding the new one.
Each new member then exited at once, 9 times in 20 s, and the pause reason was a truncated line of etcd's log.

**Fix.** Before it changes the membership, a replica compares its executable with the cluster's series, and names the remedy. The executable is checked again at each attempt, so a package upgrade suffices.

**Rejected.** Adding the new member before removing the old one would prevent the upgrade, but a fourth voter that has not started raises the quorum to three.

**Tried.** A learner that never starts has no vote, and etcd does not raise the series while a member's version is unknown. With 3.4.23 and 3.5.16, the series stayed 3.4 for 9 s without the old member, and was 3.5 within 9 s of the learner's removal.
It was not adopted, because the guard's log reader, its seeds and its safety argument know only voters, and the remedy is to install a package.

**Tests.** `tests/ledger/etcd/test_mixed_series.py`, and an expected failure in `tests/known_issues/test_ledger.py`.

**A slow test.** `test_running_member_with_a_corrupt_value_is_replaced` took over 120 s on 3.5, and failed. The value reached the file only with the periodic commit. Forcing that with a snapshot did not suffice (125 s),
nor did a further write, which we tried on the wrong guess of a cached read buffer. Both series returned the intact value from a corrupt file while the bucket had four keys, and the corrupt one with 60 more:
bbolt apparently reads a small, inline bucket from a copy. The test now adds the keys and the snapshot, and asserts that the value is in the file.
