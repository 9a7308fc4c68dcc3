# A filtered first address blocked every webhook

**Found by** the independent tester of libraries (a model).

**Cause.** The addresses were tried in turn, within one timeout.

**Fix.** aiohttp gets all checked addresses from a resolver, and races them.

**Test.** `test_address_that_drops_packets_does_not_block_the_next`.
