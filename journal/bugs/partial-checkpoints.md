# A checkpoint could load as another model than its files describe

**Found by** a trial of checkpoints as users save them (by a model). One saved from `torch.compile`, with the key prefix `_orig_mod.`, became a random base model, and `cluster init` exited with 0.

**Cause.** Transformers logs missing and unexpected tensors and carries on, and PEFT accepts `target_modules` if any one name matches. Nothing read those reports.

**Fix.** `models/checkpoint.py` compares the loaded model with its files. There are three levels, because an upgrade must not stop a cooperative whose model is merely not what its files say.

| Function | Used by | Also refuses |
| --- | --- | --- |
| `build_stored_model` | Exports, predictions and verification | Damaged files and mismatched shapes, now without a traceback |
| `build_model` | Workers and agents | Missing or non-finite weights, adapters, quantization, and three architectures that download CUDA kernels |
| `build_new_model` | A new cooperative, and a model change | Encoder tensors without a layer, an `auto_map` with another class, an ignored `position_embedding_type`, and options that match nothing |

A tensor outside the encoder's own top-level modules is taken for a task head and ignored. An export now copies the frozen weights from the trained model; it loaded them again, and so drew other random ones.

**Review.** `save_pretrained` leaves an earlier `model.safetensors` beside new shards, and transformers then loads the earlier one. It also picks one of two tensors whose names differ only in the task model's prefix,
and converts integer weights to floats. Its report mentions none of these, so a new model's file headers are checked for repeated and integer weights.

**Rejected.** Stripping known prefixes: the list is open (`module.`, `model.`, `_orig_mod.`, `student.`), a file can hold two models, and the exported adapter would name a base model that transformers loads wrongly.
Merging an adapter automatically: its base model is a second repository without a pinned revision.

**Tests.** `tests/models/test_checkpoints.py`, and the adapters in `tests/models/test_download.py`.
