# The client did not retry a proxy's 429

**Found by** the second independent tester of clients (a model), by reading the code.

**Cause and fix.** A response without a problem body was retried only if it was a server error. Status 429 now counts too.

**Test.** The `proxy` case of `test_request_moves_to_the_next_server_and_stays_there`.

**Cost.** None.
