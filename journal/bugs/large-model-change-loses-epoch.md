# A change to a large model lost every epoch to an orchestrator

**Found by** the independent tester of the core (a model).

**Symptom.** On an idle cluster, `model change` to 36 or 57 million parameters failed after ten attempts with `epoch=20 was superseded by epoch=21`.

**Cause.** The command blocked the event loop that sends its heartbeats for more than the standby's timeout of 1 s. It computed the optimizer's second moment there, and it encoded the requests for all eight models before it sent the first.

**Fix.** The moment and the validation sets are computed in a thread, and each request is encoded when it is first sent. With 36 million parameters on three loaded cores, the first attempt then succeeded, and no two heartbeats were 0.5 s apart.

**What failed.** Encoding one request at a time was not enough by itself. Sampling the command's stack whenever a heartbeat was late showed the second moment, which took about 1.5 s.

**Limit.** One request is still copied in one call, so a model whose copy takes 1 s would fail again. That was not reached.

**Tests.** `test_write_of_several_requests_encodes_one_at_a_time`, and `tests/faults/test_model_change_races.py` for the thread.
