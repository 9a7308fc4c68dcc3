"""The head of a pretrained language model, as a function of single token states."""

import copy
from typing import Any

import torch
import transformers
from torch import Tensor, nn
from transformers.modeling_outputs import BaseModelOutputWithPastAndCrossAttentions

from guildhall.errors import InvalidInputError

# Over 100 times the rounding error of float32, relative to the norm.
TOLERANCE = 1e-4


class _StatePassthrough(nn.Module):
    def forward(self, *_args: Any, inputs_embeds: Tensor, **_kwargs: Any) -> Any:
        return BaseModelOutputWithPastAndCrossAttentions(last_hidden_state=inputs_embeds)


class LanguageHead(nn.Module):
    """Runs language_model without its encoder, because architectures share no interface for their heads.

    Only the tensors in new_names are trainable, and none that has a row for each token: its gradient would
    list the targets.
    """

    def __init__(
        self, language_model: transformers.PreTrainedModel, vocabulary_size: int, new_names: list[str]
    ) -> None:
        super().__init__()
        self.model = copy.copy(language_model)
        self.model._modules = language_model._modules | {
            language_model.base_model_prefix: _StatePassthrough()
        }
        self._vocabulary_size = vocabulary_size
        for name, parameter in self.model.named_parameters():
            has_token_rows = language_model.config.vocab_size in parameter.shape
            parameter.requires_grad_(name in new_names and not has_token_rows)

    def forward(self, vectors: Tensor) -> Tensor:
        logits: Tensor = self.model(inputs_embeds=vectors[None]).logits.squeeze(0)
        # A slice of all columns would still copy the gradient.
        return logits if logits.shape[1] == self._vocabulary_size else logits[:, : self._vocabulary_size]


@torch.no_grad()
def verify_head(language_model: transformers.PreTrainedModel, head: nn.Module) -> None:
    """Raise InvalidInputError unless head, on the encoder's states, gives the logits of language_model."""
    inputs = _create_inputs(language_model)
    logits = head(language_model.base_model(**inputs).last_hidden_state[0])
    expected = language_model(**inputs).logits[0, :, : logits.shape[1]]
    if not (logits - expected).norm() <= TOLERANCE * expected.norm():
        raise InvalidInputError(
            f"the head of {type(language_model).__name__} is not a function of one token's last state"
        )


@torch.no_grad()
def is_causal(backbone: transformers.PreTrainedModel) -> bool:
    """Return whether no state depends on a later token. Configurations do not state that uniformly."""
    first, second = backbone(**_create_inputs(backbone)).last_hidden_state[:, :-1]
    return bool(torch.equal(first, second) or (first - second).norm() <= 1e-6 * second.norm())


def _create_inputs(model: transformers.PreTrainedModel) -> dict[str, Tensor]:
    """The two samples differ only in their last token."""
    tokens = model.config.vocab_size // 2 + torch.tensor([[0, 1, 2], [0, 1, 3]])
    return {"input_ids": tokens, "attention_mask": torch.ones_like(tokens)}
