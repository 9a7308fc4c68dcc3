# Members stayed skipped for 20 s after a partition had healed

**Found by** the independent tester of scale (a model).

**Symptom.** After partitions of 15 and 28 s, the last member was applied again after 13 and 20 s.

**Cause.** The worker's pings waited behind an unacknowledged request, which TCP retransmitted after 6, 13, 26 and 52 s.

**Fix.** Both ends of an agent's link limit the retransmission timeout to 2 s. The same partitions now take 1.4 and 2.0 s.
That option needs Linux 6.15. On an earlier kernel, a link closes after 6 s without an acknowledgement, and keepalives let an idle end notice that too. With the option disabled, the same partitions took 2.2 and 4.2 s.

**Test.** `test_both_ends_of_an_agents_link_notice_soon_that_a_partition_has_healed` checks the options of real sockets. Dropping packets needs a network namespace, so no test does that.
