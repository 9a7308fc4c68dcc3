# `min_member_count` counted members that hide no word

**Found by** a review of the noise floor's code (a model), and by a run whose preflight passed for a node that every step skipped.

**Symptom.** A node that demanded three members was applied beside two that were fully discounted, or whose projected rule zeroed their encoder gradient. A word decoded from the encoder's part of that sum was then known to be the node's.
The preflight compared the demand with all enrolled members, whatever their disclosure.

**Cause.** The custodian and the first worker counted updates, and knew nothing else about them.

**Fix.** A node seals its discount and whether it trains the encoder. `find_unmet_demands` counts an update toward another's demand only if it keeps at least half as much of its size, and trains the encoder if the other does.
It removes unmet demands until none is left, which gives the one largest valid sum. The leader tells the workers each member's last reported demands, and the preflight runs the same function on them.

**Rejected.** A fixed limit on the discount, or never counting a member without encoder signal, would stop cooperatives in which all members have that discount or that rule, although they hide each other.

**Cost.** The leader still plans with all connected members, so such a node is visited and then skipped. The sealed context changed, so agents, workers and the custodian must be upgraded together. No record changed.
The preflight counts a member whose nodes have not yet connected to the current leader, and ignores discounts, which change.

**Tests.** `tests/accounting/test_member_counts.py` compares the result with every subset. See also `test_share_that_hides_no_word_does_not_count_toward_a_min_member_count` and `test_preflight_counts_only_the_members_that_a_step_would_count`.
