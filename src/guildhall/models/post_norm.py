"""The structure of an encoder like BERT, for the backend that runs such encoders without padding."""

from typing import NamedTuple

from torch import Tensor, nn

from guildhall.models.masked_tokens import TokenPooling


class Adapter(NamedTuple):
    """Adds scale * up(down(x)) to a projection of x. Neither layer has a bias."""

    down: nn.Linear
    up: nn.Linear
    scale: float


class Projection(NamedTuple):
    frozen: nn.Linear
    adapter: Adapter | None


class PostNormLayer(NamedTuple):
    """x = attention_norm(x + output(attend(x))); then output_norm(x + contraction(gelu(expansion(x))))."""

    query: Projection
    key: Projection
    value: Projection
    output: Projection
    expansion: Projection
    contraction: Projection
    attention_norm: nn.LayerNorm
    output_norm: nn.LayerNorm

    @property
    def is_adapted(self) -> bool:
        return any(isinstance(part, Projection) and part.adapter for part in self)


class Embeddings(NamedTuple):
    """A token's first state is norm(words[token] + positions[position] + token_types[type])."""

    words: nn.Embedding
    positions: nn.Embedding
    token_types: nn.Embedding | None
    norm: nn.LayerNorm
    # As in RoBERTa: positions start after this token index, and skip the tokens that equal it.
    padding_token: int | None
    # The type is 1 after the first token with this index, and otherwise 0.
    separator_token: int | None = None


def compute_token_types(tokens: Tensor, separator_token: int) -> Tensor:
    """The tokens determine the types, so samples and their cache keys need no further column."""
    is_separator = (tokens == separator_token).long()
    return (is_separator.cumsum(1) - is_separator).clamp(max=1)


class PostNormStructure(NamedTuple):
    """A guess from the layers' types and order. A backend must compare its results with the module's."""

    embeddings: Embeddings
    layers: list[PostNormLayer]
    head_count: int
    pooling: TokenPooling
    # False if the model's options turn dropout off. The kernels then omit any that remains in a stored model.
    permits_dropout: bool


class PostNormEncoder(nn.Module):
    """An encoder that may have this structure."""

    def describe_structure(self) -> PostNormStructure:
        """May raise any exception if it has another."""
        raise NotImplementedError
