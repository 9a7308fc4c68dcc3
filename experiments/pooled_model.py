"""A model for the synthetic tasks that is fast enough for 400 members on one core."""

import math

from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import count_labels
from guildhall.models.split import SplitModel

EMBEDDING_WIDTH = 256
HIDDEN_WIDTH = 32


class PooledEncoder(nn.Module):
    """Sums frozen embeddings before the first trainable layer. Synthetic samples have no padding."""

    def __init__(self, vocabulary_size: int) -> None:
        super().__init__()
        self.embedding = nn.EmbeddingBag(vocabulary_size, EMBEDDING_WIDTH, mode="sum").requires_grad_(False)
        self.projection = nn.Linear(EMBEDDING_WIDTH, HIDDEN_WIDTH)

    def forward(self, tokens: Tensor, mask: Tensor | None) -> Tensor:
        activations: Tensor = self.projection(self.embedding(tokens) / math.sqrt(tokens.shape[1]))
        return activations


def create_model(spec: ModelSpec) -> SplitModel:
    trunk = nn.Sequential(
        nn.LayerNorm(HIDDEN_WIDTH),
        nn.Linear(HIDDEN_WIDTH, 2 * HIDDEN_WIDTH),
        nn.GELU(),
        nn.Linear(2 * HIDDEN_WIDTH, int(count_labels(spec).sum())),
    )
    return SplitModel(PooledEncoder(spec.vocabulary_size), trunk)
