# A delayed read of the standings got 410

**Found by** the independent history tester (a model), which paused an API server under a short retention.

**Cause.** The request loaded the checkpoint of its view, which had expired meanwhile. Clients do not retry 410.

**Fix.** The request names no version, so it now gets 503. That costs nothing.

**Test.** `test_read_whose_head_has_expired_can_be_retried` in `tests/api/test_races.py`.
