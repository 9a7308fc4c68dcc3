"""The layers that a model needs for a masked-token task. See journal/masked-tokens.md."""

import math
from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn import functional

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.masking import get_mask_token
from guildhall.models.split import pool_tokens


class TokenPooling:
    """Selects the state at a sample's mask. A sample without one gets the mean of its states."""

    def __init__(self, spec: ModelSpec) -> None:
        self._mask_token = get_mask_token(spec) if spec.has_masked_task else None

    def pool_states(self, states: Tensor, tokens: Tensor, mask: Tensor | None) -> Tensor:
        """tokens and mask are the encoder's arguments."""
        return pool_tokens(states, self.select_tokens(tokens, mask, states.dtype))

    def select_tokens(self, tokens: Tensor, mask: Tensor | None, dtype: torch.dtype) -> Tensor | None:
        """Return a mask, of dtype or bool, that is 1 at the tokens whose states are averaged."""
        if self._mask_token is None:
            return mask
        is_token = 1.0 if mask is None else mask.to(dtype)
        # The hashing tokenizer's mask token is also its padding.
        is_target = (tokens == self._mask_token).to(dtype) * is_token
        has_no_target = (is_target.sum(1, keepdim=True) == 0).to(dtype)
        return is_target + has_no_target * is_token


class MaskedTokenTrunk(nn.Module):
    """Inserts one logit per token among the logits of classifier, which is None without labelled tasks.

    The output layer is the frozen embedding table. The gradient of a trainable one, or of a bias, would list
    the masked tokens.
    """

    def __init__(self, spec: ModelSpec, classifier: nn.Module | None, width: int, embeddings: Tensor) -> None:
        super().__init__()
        self.classifier = classifier
        self.token_head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, embeddings.shape[1]))
        self.embeddings = nn.Parameter(embeddings.detach()[: spec.vocabulary_size], requires_grad=False)
        self._first_column = sum(len(task.labels) for task in spec.tasks[: spec.masked_task_index])
        # Gives the rows a norm near 1. A power of two does not depend on the CPU's rounding.
        self._scale = 2.0 ** -round(math.log2(self.embeddings.std(0).norm()))

    def forward(self, activations: Tensor) -> Tensor:
        token_logits = functional.linear(self.token_head(activations) * self._scale, self.embeddings)
        if self.classifier is None:
            return token_logits
        logits = self.classifier(activations)
        parts = logits[:, : self._first_column], token_logits, logits[:, self._first_column :]
        return torch.cat([part for part in parts if part.shape[1]], dim=1)


def create_task_trunk(
    spec: ModelSpec, create_classifier: Callable[[int], nn.Module], width: int, embeddings: Tensor
) -> nn.Module:
    """Return the trunk for all tasks of spec. create_classifier receives its number of logits."""
    label_count = sum(len(task.labels) for task in spec.tasks)
    if not spec.has_masked_task:
        return create_classifier(label_count)
    return MaskedTokenTrunk(spec, create_classifier(label_count) if label_count else None, width, embeddings)
