# `restore reinstate --all` failed with more than 8,192 tokens

**Found by** the independent tester of scale (a model).

**Symptom.** After a restore of 4,100 members with two tokens each, the command was refused, and training stayed paused.

**Cause.** The client sent one request, whose limit had been derived from the number of members alone.

**Fix.** The client sends batches of 4,096 members and tokens. The request is idempotent, so an interrupted review can be repeated.

**Test.** `test_any_number_of_tokens_is_reinstated`.
