# A departed member could not add a veto or revoke a node

**Found by** the independent access and backup testers (both models). The requests got 409, and a readmission then trained the member at
once. After a restore, a readmission also reactivated a revoked node without a review.

**Cause.** Both events required enrollment, and an admission cleared `needs_review`.

**Fix.** A departed member may make any edit that adds a rule, and its nodes can be revoked. An admission keeps `needs_review`, except
in events of earlier record formats.

**Test.** `tests/accounting/test_departed_members.py`. **Cost.** A member that returns after a restore must be reinstated.
