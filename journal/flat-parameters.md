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
