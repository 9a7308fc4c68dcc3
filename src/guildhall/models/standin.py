"""The built-in small transformer: frozen embeddings, pre-norm blocks, mean pooling and an MLP trunk."""

import functools
import math
from typing import Annotated, Literal

import msgspec
import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import PositiveInt, Settings
from guildhall.data.hashing import derive_seed
from guildhall.errors import InvalidInputError
from guildhall.models.masked_tokens import TokenPooling, create_task_trunk
from guildhall.models.options import parse_options
from guildhall.models.split import SplitModel, weight_tokens
from guildhall.models.task_heads import TaskHeads, TiedTokenHead

POSITION_STANDARD_DEVIATION = 0.3


class StandinOptions(Settings, frozen=True, kw_only=True):
    width: PositiveInt = 64
    feed_forward_width: PositiveInt = 256
    head_count: PositiveInt = 4
    block_count: PositiveInt = 1
    trunk_width: PositiveInt = 256
    dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    # "token" sends one vector per token, which discloses the text; agents refuse it by default.
    cut: Literal["pooled", "token"] = "pooled"

    def __post_init__(self) -> None:
        if self.width % self.head_count:
            raise ValueError(f"width={self.width} is not a multiple of head_count={self.head_count}")


class TransformerBlock(nn.Module):
    def __init__(self, options: StandinOptions, is_causal: bool = False) -> None:
        super().__init__()
        self.head_count = options.head_count
        self.is_causal = is_causal
        self.attention_norm = nn.LayerNorm(options.width)
        self.query_key_value = nn.Linear(options.width, 3 * options.width)
        self.attention_output = nn.Linear(options.width, options.width)
        self.feed_forward_norm = nn.LayerNorm(options.width)
        self.feed_forward_input = nn.Linear(options.width, options.feed_forward_width)
        self.feed_forward_output = nn.Linear(options.feed_forward_width, options.width)
        self.dropout = nn.Dropout(options.dropout)

    def forward(self, states: Tensor, mask: Tensor | None) -> Tensor:
        projections = self.query_key_value(self.attention_norm(states))
        query, key, value = projections.unflatten(2, (3, self.head_count, -1)).permute(2, 0, 3, 1, 4)
        key_mask = None if mask is None or self.is_causal else mask[:, None, None, :]
        attended = functional.scaled_dot_product_attention(
            query, key, value, key_mask, is_causal=self.is_causal
        )
        states = states + self.dropout(self.attention_output(attended.transpose(1, 2).flatten(2)))
        hidden = functional.gelu(self.feed_forward_input(self.feed_forward_norm(states)))
        return torch.add(states, self.dropout(self.feed_forward_output(hidden)))


class StandinEncoder(nn.Module):
    def __init__(self, spec: ModelSpec, options: StandinOptions) -> None:
        super().__init__()
        self.is_pooled = options.cut == "pooled"
        self.pooling = TokenPooling(spec)
        self.embedding = nn.Embedding(spec.vocabulary_size, options.width).requires_grad_(False)
        self.positions = nn.Parameter(torch.empty(spec.sequence_length, options.width), requires_grad=False)
        is_causal = any(task.kind == "causal-language-model" for task in spec.tasks)
        self.blocks = nn.ModuleList(TransformerBlock(options, is_causal) for _ in range(options.block_count))

    def forward(self, tokens: Tensor, mask: Tensor | None, pools: bool = True) -> Tensor:
        states: Tensor = self.embedding(tokens) + (
            self.positions if pools else self.positions[: tokens.shape[1]]
        )
        for block in self.blocks:
            states = block(states, mask)
        if not pools:
            return states
        if self.is_pooled:
            return self.pooling.pool_states(states, tokens, mask)
        return weight_tokens(states, mask)


class StandinTrunk(nn.Module):
    def __init__(self, options: StandinOptions, label_count: int) -> None:
        super().__init__()
        self.is_pooled = options.cut == "pooled"
        self.layers = nn.Sequential(
            nn.LayerNorm(options.width),
            nn.Linear(options.width, options.trunk_width),
            nn.GELU(),
            nn.Linear(options.trunk_width, options.trunk_width),
            nn.GELU(),
            nn.Dropout(options.dropout),
            nn.Linear(options.trunk_width, label_count),
        )

    def forward(self, activations: Tensor) -> Tensor:
        logits: Tensor = self.layers(activations if self.is_pooled else activations.mean(1))
        return logits


def create_standin(spec: ModelSpec) -> SplitModel:
    options = parse_options(spec, StandinOptions)
    if spec.requires_local_visits and options.cut != "pooled":
        raise InvalidInputError(
            f"every kind but classification requires cut='pooled'; received cut={options.cut!r}"
        )
    encoder = StandinEncoder(spec, options)
    create_classifier = functools.partial(StandinTrunk, options)
    embeddings = encoder.embedding.weight
    trunk = (
        TaskHeads(spec, options.width, create_classifier, lambda: TiedTokenHead(options.width, embeddings))
        if spec.has_task_heads
        else create_task_trunk(spec, create_classifier, options.width, embeddings)
    )
    model = SplitModel(encoder, trunk)
    # PyTorch's samplers depend on the instruction set. RandomState is stable across CPUs and NumPy versions.
    generator = np.random.RandomState(np.random.PCG64(derive_seed("standin", spec.seed)))
    with torch.no_grad():
        for table, scale in (encoder.embedding.weight, 1.0), (encoder.positions, POSITION_STANDARD_DEVIATION):
            table.copy_(torch.from_numpy(generator.normal(0, scale, table.shape)))
        for layer in model.modules():
            if isinstance(layer, nn.Linear):
                bound = 1 / math.sqrt(layer.in_features)
                for parameter in layer.parameters():
                    parameter.copy_(torch.from_numpy(generator.uniform(-bound, bound, parameter.shape)))
    if isinstance(trunk, TaskHeads):
        trunk.initialize_biases()
    return model
