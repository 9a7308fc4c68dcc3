# Processes evaluated different functions of one model

**Found by** the independent model tester (a model), by review and with the product's functions in one process.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a packed LSTM and a mean over the longest sample, a zero update had a "gain" of 6e-4, and an update that broke a rule passed in 2 of 6 probes. | Every trial sample had full length, and every trial batch one size. | `models/conformance.py` compares a sample's float64 output alone and beside shorter and longer ones, in both modes. It also refuses randomness in evaluation mode. |
| With `nn.RMSNorm`, float64 logits differed from float32 ones by 1.3%. | Its default epsilon is the dtype's. | Float64 passes use float32's epsilon. Any other difference above 1e-3 is refused. |
| `pretrained_dropout=false` left dropout on in XLM, FlauBERT and Splinter, and Splinter's kernels ignored it. | Only `nn.Dropout` counted as dropout. | A new model stores `functional_dropout=false`, which zeroes the rates in float attributes too, and dropout is detected from the operators that run. |
| A failed comparison with eager execution affected one scorer, and step records kept naming the compiled backend. The kernels for BERT were compared only at start-up. | The failure was a variable of one process. | A file beside the job pipes tells the host's other processes. Their workers abort the uncommitted steps and report the eager backend. The kernels get the periodic comparison too. |

The trials replace parameters of zeros with random values, because a new adapter or output layer would hide everything before it. They disable
dropout, whose masks depend on the batch's shape and would refuse honest models. Exports of a model that is now refused still open.

The first attempt zeroed those rates in stored models too. The independent reviewer (a model) showed that their past visits could then not be recomputed.
The same held for giving XLM a mask in every pass: without one it treats its padding token as padding. Only evaluations get that mask, so an absent mask is compared only in evaluation mode.

**Tests.** `tests/models/test_conformance.py`, `tests/backends/test_post_norm.py`, `tests/backends/test_compiled.py` and
`tests/integration/test_failed_compilation.py`.

**Cost.** Building a model takes 13 more forward passes of up to three samples. On a step's path, each evaluation tests for a file, and every
32nd float64 pass of the BERT kernels is followed by an eager pass over eight samples.
