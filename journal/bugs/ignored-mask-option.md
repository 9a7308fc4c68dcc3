# `mask_token_index` could be ignored

**Found by** a review of the libraries (by a model): `cluster init` refused GPT-2's tokenizer for lacking a mask token, although the option named one.

**Cause.** The default was computed, and raised its error, before the option was read.

**Fix.** The default is computed only without the option. A new model is refused where the option would have no effect: without a masked-token task, or with a custom factory, whose stored probes use the tokenizer's mask.
A token that the tokenizer adds to every text is refused too, because masking would overwrite it.

**Tests.** `tests/models/test_mask_token.py`.
