# The address check misjudged NAT64, 6to4 and site-local addresses

**Found by** the independent tester of libraries (a model).

**Cause.** Python calls the NAT64 prefix reserved, and the other two global.

**Fix.** An embedded IPv4 address must be public and is then checked itself. A site-local address is private.

**Test.** `test_ipv6_address_is_judged_by_its_embedded_address_and_scope`, which opens no socket.
