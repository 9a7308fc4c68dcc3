"""The interface between a user's PyTorch modules and traversal learning."""

from collections.abc import Callable

from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec


class SplitModel(nn.Module):
    """A model divided at the cut. Parameters with requires_grad=False are frozen and never transmitted.

    encoder(tokens, mask) runs on agents. tokens is int64 [sample_count, sequence_length]; mask is a bool
    tensor of that shape that is False at padding, or None when no sample is padded. It returns the
    activations, [sample_count, *cut_shape].

    trunk(activations) runs on workers. It returns [sample_count, total_label_count]: the logits of all
    tasks, concatenated in the order of ModelSpec.tasks.
    """

    def __init__(self, encoder: nn.Module, trunk: nn.Module) -> None:
        super().__init__()
        # Registered first, so that a parameter tied across the cut takes its name from the encoder.
        self.encoder = encoder
        self.trunk = trunk

    def forward(self, tokens: Tensor, mask: Tensor | None = None) -> Tensor:
        logits: Tensor = self.trunk(self.encoder(tokens, mask))
        return logits


ModelFactory = Callable[[ModelSpec], SplitModel]


def pool_tokens(states: Tensor, mask: Tensor | None) -> Tensor:
    """Return the mean of states, [sample_count, sequence_length, width], over the unpadded tokens."""
    return weight_tokens(states, mask).mean(1)


def weight_tokens(states: Tensor, mask: Tensor | None) -> Tensor:
    """Zero the padded states and rescale the others, so that a plain mean ignores the padding."""
    if mask is None:
        return states
    weights = mask.to(states.dtype)
    return states * (weights / weights.mean(1, keepdim=True)).unsqueeze(2)
