# An API server with another tokenizer stored a wrong probe

**Found by** the second independent tester of clients (a model): 15 of 18 applied updates then broke the member's rule on its real examples.

**Cause.** Workers and agents compare the model digest, which covers the tokenizer. An API server builds no model, so it compared nothing.

**Fix.** A new manifest records the tokenizer's digest. A server with another one answers uploads with 503, so the client tries the next server.

**Test.** `test_server_tokenizes_only_with_the_recorded_tokenizer`.

**Cost.** One more field in manifests of format 4.

**Open.** An earlier manifest has no such digest until the next model change. Its model digest also covers the frozen weights, which an API host need not have.
