# During an unfinished change of the replicas, the month did not end

**Found by** the independent ledger tester (a model).

**Symptom.** One replica was dead, and its replacement had stopped while it copied. The ledger kept committing after midnight, and those steps went into the old month for good.

**Cause.** `end_elapsed_months` needed the clocks of a majority of all listed replicas, which was three of four. The replacement had no vote, so a commit needed only two of three.

**Fix.** It now collects the names of the replicas whose clocks have passed the month's end, and asks `ClusterConfiguration.has_majority`, as a commit does. The clock of a replica without a vote no longer counts either.

**Test.** `test_month_ends_exactly_if_the_replicas_past_its_end_can_commit` tries every subset of five replicas in four configurations.
