"""Execution of a Hugging Face encoder's layers without padding. See journal/pretrained-encoders.md.

All tokens of a batch form one sequence. Only attention and dropout see them padded, so results and dropout
masks equal those of the ordinary forward pass.
"""

import contextlib
import functools
from collections.abc import Sequence
from typing import Any

import transformers
from torch import Tensor, nn
from torch.nn import functional

from guildhall.models.frozen_linear import is_frozen_linear, run_frozen_linear

_ATTENTION_NAME = "guildhall_packed"


class Packing:
    """Converts between [sample_count, length, ...] and [1, token_count, ...]. mask is False at padding."""

    def __init__(self, mask: Tensor) -> None:
        self.mask = mask
        self._token_indexes = mask.flatten().nonzero()[:, 0]
        # Padding repeats a token, which is cheaper than zeros. Every reader masks it.
        self._source_indexes = mask.flatten().cumsum(0) - 1

    def pack_tokens(self, padded: Tensor) -> Tensor:
        return padded.flatten(0, 1).index_select(0, self._token_indexes).unsqueeze(0)

    def pad_tokens(self, packed: Tensor) -> Tensor:
        return (
            packed.squeeze(0).index_select(0, self._source_indexes).view(*self.mask.shape, *packed.shape[2:])
        )


def run_packed_layers(config: Any, layers: Sequence[nn.Module], states: Tensor, packing: Packing) -> Tensor:
    """Run layers, whose configuration is config, on packed states. Modifies both during the call."""
    with contextlib.ExitStack() as changes:
        changes.callback(setattr, config, "_attn_implementation", config._attn_implementation)
        config._attn_implementation = _ATTENTION_NAME
        for module in (module for layer in layers for module in layer.modules()):
            if isinstance(module, nn.Linear) and is_frozen_linear(module):
                vars(module)["forward"] = functools.partial(run_frozen_linear, module)
                changes.callback(vars(module).pop, "forward")
            elif isinstance(module, nn.Dropout) and module.training and module.p:
                changes.enter_context(module.register_forward_pre_hook(lambda _, x: packing.pad_tokens(*x)))
                changes.enter_context(module.register_forward_hook(lambda _, x, y: packing.pack_tokens(y)))
        for layer in layers:
            # A layer passes its second argument, the attention mask, to the attention function unread.
            states = layer(states, packing)
    return states


def _attend_packed(
    module: nn.Module,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    packing: Packing,
    dropout: float = 0.0,
    scaling: float | None = None,
    **_: Any,
) -> tuple[Tensor, None]:
    """The inputs are [1, head_count, token_count, head_width]; the result has the middle axes exchanged."""
    query, key, value = (packing.pad_tokens(x.transpose(1, 2)).transpose(1, 2) for x in (query, key, value))
    key_mask = packing.mask[:, None, None, :]
    output = functional.scaled_dot_product_attention(query, key, value, key_mask, dropout, scale=scaling)
    return packing.pack_tokens(output.transpose(1, 2)), None


transformers.AttentionInterface.register(_ATTENTION_NAME, _attend_packed)
