"""A model factory with no attention: convolutions and max pooling on the agents, a gated trunk."""

import numpy as np
import torch
from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.models.split import SplitModel

EMBEDDING_WIDTH = 48


class ConvolutionalEncoder(nn.Module):
    def __init__(self, spec: ModelSpec, channel_count: int) -> None:
        super().__init__()
        # Every process builds the frozen weights itself, and torch.randn depends on the CPU type.
        table = np.random.RandomState(spec.seed).standard_normal((spec.vocabulary_size, EMBEDDING_WIDTH))
        self.embedding = nn.Embedding.from_pretrained(torch.tensor(table, dtype=torch.float32), freeze=True)
        self.convolution = nn.Conv1d(EMBEDDING_WIDTH, channel_count, kernel_size=3, padding=1)

    def forward(self, tokens: Tensor, mask: Tensor | None) -> Tensor:
        channel_mask = 1 if mask is None else mask.unsqueeze(1)
        features = self.convolution(self.embedding(tokens).transpose(1, 2) * channel_mask).relu()
        return (features * channel_mask).amax(2)


def create_model(spec: ModelSpec) -> SplitModel:
    channel_count = int(spec.options.get("channel_count", 128))
    label_count = sum(len(task.labels) for task in spec.tasks)
    trunk = nn.Sequential(
        nn.LayerNorm(channel_count),
        nn.Linear(channel_count, 128),
        nn.GLU(),
        nn.Dropout(0.1),
        nn.Linear(64, label_count),
    )
    return SplitModel(ConvolutionalEncoder(spec, channel_count), trunk)
