# Processes with other model code decided verdicts

**Found by** the independent model tester (a model), on a local cluster.

**Symptom.** The factory package changed on a host, and one worker restarted. The cluster refused that worker, but 16 of 270 later updates
were committed although their member's rule rejected them, and half of the scores were wrong.

**Cause.** A host's job pipes were named after the model digest, which does not cover code. The refused worker's scorers kept taking the other
workers' jobs. While fixing that, a second gap showed: `reference_output` is normalized, covers one task and has a tolerance of 1e-3, so a
worker or a protected node with doubled logits, or with the tanh form of GELU, was admitted. A verdict subtracts losses that different
processes computed, so such a difference outweighs the effect of an update.

**Fix.** The pipes are named after the process's own outputs and release. Scorers, including replacements, are forks of their worker, so they
share a pipe only with workers that compute the same function. Starting scorers only after admission would have needed a start and stop
protocol, and would still have mixed two workers that are within the tolerance.

The manifest and the agent's `Hello` also carry `precise_output`: a sketch of all float64 logits and of their gradient, both norms, and the
expected number of dropped values. It agrees to 1e-10 between instruction sets, and the tolerance is 1e-6. Dropout masks are not portable, so
only their expected size is compared. The probe exchange needs no check of its own, because only admitted workers join an epoch. A ledger
without the value cannot tell which of two differing workers is right, so its training pauses until one of them stops.

**Tests.** `tests/integration/test_changed_model_code.py`, `tests/models/test_code_identity.py` and `tests/worker/test_model_admission.py`.

**Cost.** Building a model takes one float64 pass over three samples, with a temporary float64 copy of the module. The manifest, `Hello` and
`WorkerStatus` have 35 more numbers. Nothing changes on a step's path.
