# A stopping API server answered a running request with a plain-text 500

**Found by** the independent tester of the operator's tools (a model).

**Cause.** A second after the signal, uvicorn cancels the handler and writes its own response.

**Fix.** A cancelled request gets a 503 problem, which says correctly that a write may still take effect.

**Test.** `test_request_that_a_stopping_server_cancels_gets_503`.
