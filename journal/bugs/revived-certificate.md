# A restore revived a replaced node

**Found by** the independent operator tester (a model). A node had moved to another machine after the backup. After the restore the previous machine trained again, and no review showed a difference.

**Cause.** A replacement is no revocation that anyone would think of repeating, and the reviews listed only node names.

**Fix.** When an agent presents a certificate that is later than all of its node's, the leader of a restored ledger revokes those. The reviews show each certificate's expiry.

**Test.** `tests/e2e/test_replaced_node.py`.

**Cost.** One more field in a worker's status. Until the later agent has connected, only the displayed expiry reveals the replacement.
