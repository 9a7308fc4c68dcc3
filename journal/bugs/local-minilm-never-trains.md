# A protected node with a local copy of MiniLM never trained

**Found by** the fourth independent tester of clients (a model), on a running cluster.

**Symptom.** A protected node named a local directory with the default MiniLM, as the manual advises. Its preflight passed, but every update was skipped as `invalid`.

**Cause.** The minimum group is 1,024 samples for MiniLM's repository name and 2,048 for other names. The node sealed its seed for 2,048, and the worker asked the custodian to open it for 1,024.

**Fix.** A node recognizes MiniLM's weights by their SHA-256, and then uses the minimum of that name. It does so only if its model has a `revision`, which a ledger that itself names a directory lacks.
Taking the minimum from the service was rejected, because the operator could then lower it.

**Test.** `test_local_copy_of_minilm_has_its_minimum`.

**Cost.** Such a node reads the 90 MB file once more at its start.
