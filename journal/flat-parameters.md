# Running an ordinary module from a flat vector

## Problem

The filter, the scorer and the ledger treat a model as one vector, but users write an `nn.Module`. An agent can
also hold two visits at once, at different model versions, while each waits for its cut gradient.

## Options

| Option | Result |
| --- | --- |
| Make the parameters views of one buffer, and copy each version into it | Not built. A second visit would overwrite the weights that the first visit's backward pass needs. |
| One copy of the module per visit | Not built. It needs separate code to share the frozen weights, 90 MB for MiniLM. |
| `torch.func.functional_call` with views of a private copy of the vector | Chosen. Each graph owns its weights, and autograd returns the flat gradient with tied parameters already summed. |

The substitution lasts only for the forward pass. Activation checkpointing would recompute with the initial
weights, so model validation detects and refuses it. A process-wide lock covers the forward pass, because it
changes the shared module and seeds the global generator.

## What went wrong

- **The cut gradient as `grad_outputs`.** PyTorch checks its shape with code that imports SymPy on first use. That
  happened after the fork, and cost each agent 38 MB and 0.65 s; 2,000 agents exhausted a 125 GB machine.
  Differentiating `(activations * cut_gradient).sum()` imports nothing.
- **Separate modes for encoder and trunk.** A dropout layer shared across the cut would have stayed active when a
  worker evaluated a probe after a trunk pass. Found by reading; the mode now belongs to the whole model.
- **A trunk that starts in place**, such as `ReLU(inplace=True)`, works centrally but failed at the cut, where the
  activations are a leaf tensor. The trunk now receives a copy.

## Sensitivity of the integration tests

They passed on their first run, so we introduced three errors. Each was caught within two steps: scores 0.1% too
large, an encoder gradient 1% too large, and a second moment that decays regardless of participation.

## The design in release 0.5.0

### Your own model

A factory takes the `ModelSpec` and returns `guildhall.models.split.SplitModel(encoder, trunk)`. Both parts are
ordinary float32 `nn.Module`s.

| Part | Call | Returns |
| --- | --- | --- |
| encoder | `encoder(tokens, mask)`: int64 `[samples, sequence_length]`, and a bool mask that is false at padding, or `None` if nothing is padded | activations, one row per sample |
| trunk | `trunk(activations)` | `[samples, total label count]`: the logits of all tasks in order. For a masked-token task, use `guildhall.models.masked_tokens`. |

For [heads](task-heads.md#heads), `encoder(tokens, mask, False)` must also return one state per token, for any length up to `sequence_length`, and the trunk is a `guildhall.models.task_heads.TaskHeads`.

- Freeze layers with `requires_grad=False`. Load their weights from a file or draw them with NumPy, since `torch.randn` can differ between CPUs.
- Explicit float32 and tied weights, also across the cut, are supported. Dropout is seeded per visit, and off for scores and vetoes.
- Refused are layers that mix samples, such as BatchNorm (members' gradients would not be separable), layers that modify a buffer (that would
  bypass vetoes and the ledger), and activation checkpointing (it would not use the step's weights).
- Also refused is a model whose output for a sample depends on the size or the longest sample of its batch, is random in evaluation mode, or differs between
  float32 and float64 by more than rounding. Its verdicts and scores would be wrong.
- A token-level cut and trainable token embeddings need [each agent's permission](../docs/privacy.md#settings-that-reveal-the-text).

If the validation loss becomes undefined in training, the step is aborted. The leader then leaves out groups of members, as `undefined_loss`, until it has found the one whose update causes that.
It logs that member and skips it as `invalid` for 16 steps, and for up to 1,024 if the cause returns. If the loss is undefined without any update, training pauses.

The checks of a factory run the model on a few trial batches, with and without padding, in both modes and both precisions. They catch mistakes, not a factory written to evade them.
