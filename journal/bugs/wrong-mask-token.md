# MPNet's masked samples had the wrong mask token

**Found by** the independent client tester (a model), on a local cluster.

**Symptom.** With all-mpnet-base-v2, a stored probe had token 107 at its mask. The model was pretrained with token 30526.

**Cause.** The mask was the first of `[MASK]` and `<mask>` in the vocabulary. MPNet has both, and `[MASK]` is an ordinary word.

**Fix.** If the tokenizer's special mask token differs from that choice, a new Hugging Face model stores it as the option `mask_token_index`. A stored
model keeps its mask, because its probes contain it and members recompute past visits. A model change can set the option, and then carries over no masked probe.

**Tests.** `tests/models/test_mask_token.py`.

**Cost.** Agents of earlier releases refuse a model with the option.
