# Ordinary files and settings stopped a node

**Found by** the independent tester of clients (a model). Another independent tester (a model) found the read-only `/dev/shm`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Windows-1252 byte in a column name or partition directory crashed the indexer at every start, so no file trained. | The stored layout held surrogates, which MessagePack cannot encode. | Invalid bytes are replaced. |
| A nanosecond time as a Parquet label did the same. | Only expected exception types counted as a file's problem. | Every exception does, except failures of the process itself. |
| An appended TSV text that began with a quote hid all later rows for an hour. | They looked like one unfinished quoted field. | Once two of the lines are examples, the parser would never join them, so they are indexed. |
| A read-only `/dev/shm` stopped the indexing of more than 8 MiB. | The process pool needs semaphores. | One process indexes, with a warning. |
| Saving `paths = []`, or a wrong certificate path, ended the agent. | Only errors of the file's syntax and of the model were handled. | After a change of the file, any error is logged and retried every 30 s. |
| Runs of NUL bytes, as a crash leaves them, became samples. | They are valid UTF-8. | Such a row is invalid. |
| Spark's `\"` before a line break truncated a text. | By RFC 4180, it ends the field. | It continues the field if the next unescaped quote can only be a closing one. |

**Tests.** `tests/data/test_file_problems.py` and `tests/agent/test_reconnection.py`.

**Cost.** The last two need reader version 3. Segments of earlier versions keep their rules. In a growing CSV file, a row whose quoted text
ends with a backslash waits for later rows, or until the file has been idle for an hour.
