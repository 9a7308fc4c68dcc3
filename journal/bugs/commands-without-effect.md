# Operator commands reported success without doing what was asked

**Found by** the independent upgrade and operator testers (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `model change --reset-weights` kept the trained weights and exited with 0. | An unchanged model counted as an interrupted command that had committed. | The command fails unless the current weights are the initial ones. It still completes the hosts' update first. | `tests/cli/test_model_change.py` |
| Repeating an interrupted `model change` left the workers and agents stopped. | It restarted only processes that were running. | A marker file precedes each stop. `down` removes it. | The same |
| `down` on a copied directory stopped the original's processes. | A pid file did not name its directory. | A file beside it holds the directory's device and inode. | `tests/cluster/test_processes.py` |
| `certificate renew` and `model change` skipped host directories that had been moved away. | They used whichever directories they found. | They fail, and name the replicas or workers that they did not update. | `tests/cluster/test_generation.py` |

Resetting the weights of an unchanged model was rejected, because repeating an interrupted command could then discard training.

The first attempt put the inode into the pid file. The earlier release could then not stop an orchestrator that was started by mistake with the new one.

**Cost.** One more small file per process.
