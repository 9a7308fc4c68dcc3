# A checkpoint could make transformers request a kernel

**Found by** a review of the libraries (by a model), with a mock hub.

**Cause.** `trust_remote_code=False` does not cover kernels. Transformers downloads the one that `attn_implementation` in `config.json` names, also as the fallback for `flash_attention_2`, and recent versions enable `use_kernels` by default.

**Fix.** Loading passes `use_kernels=False`, no `experts_implementation`, and the checkpoint's attention implementation only if it is `eager` or `sdpa`. Those two are kept because past visits must reproduce.
Any other is replaced and not refused: it names a way to compute the same function on a GPU.

**Tests.** `test_kernel_that_a_checkpoint_names_is_not_requested`, which includes the export.
