"""Small model specifications, and factories of models with unusual layers."""

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils.checkpoint import checkpoint

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.accounting.records import compute_sha256
from guildhall.data.batch import Batch
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.formats.weights import encode_weights
from guildhall.models.export import ExportMetadata
from guildhall.models.factory import build_model
from guildhall.models.split import SplitModel, pool_tokens

WIDTH = 12
STANDIN_SPEC = ModelSpec(tasks=SYNTHETIC_TASKS)
TEXT_SPEC = ModelSpec(
    tasks=(Task("sentiment", ("negative", "positive")), Task("stars", ("1", "2", "3"))),
    vocabulary_size=500,
    sequence_length=8,
)


def create_small_spec(**options):
    dimensions = {"width": 16, "feed_forward_width": 32, "head_count": 2, "trunk_width": 32}
    return replace(STANDIN_SPEC, options=dimensions | options)


def create_variant_spec(variant):
    """Return the specification of a bag-of-embeddings model with the feature that variant names."""
    return replace(TEXT_SPEC, factory="tests.support.models:create_variant", options={"variant": variant})


def create_padded_batch(spec, seed, sample_count):
    batch = create_validation_set(spec, seed, sample_count)
    lengths = np.random.default_rng(seed).integers(1, spec.sequence_length + 1, sample_count, np.int32)
    tokens = batch.tokens * (np.arange(spec.sequence_length) < lengths[:, None])
    return Batch(tokens, lengths, batch.tasks, batch.labels)


def create_initial_export(spec):
    """Return the metadata and encoded weights of model version 0."""
    model = build_model(spec)
    weights = encode_weights(model.initial_weights, model.parameter_shapes)
    metadata = ExportMetadata(
        model_version=0, weights_sha256=compute_sha256(weights), model_digest=model.digest, model=spec
    )
    return metadata, weights


class PoolingEncoder(nn.Module):
    def __init__(self, vocabulary_size):
        super().__init__()
        self.embedding = nn.Embedding(vocabulary_size, WIDTH).requires_grad_(False)
        self.layers = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH))

    def forward(self, tokens, mask):
        return self.layers(pool_tokens(self.embedding(tokens), mask))


class ConcatenatingEncoder(PoolingEncoder):
    def forward(self, tokens, mask):
        return self.layers(self.embedding(tokens)).flatten(1)


class ParameterLookup(nn.Module):
    def __init__(self, vocabulary_size):
        super().__init__()
        self.table = nn.Parameter(torch.randn(WIDTH, vocabulary_size))

    def forward(self, tokens):
        return self.table.T[tokens]


class BatchCentering(nn.Module):
    def forward(self, states):
        return states - states.mean(0)


class CallCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("call_count", torch.zeros(()))

    def forward(self, states):
        self.call_count += self.training
        return states


class CheckpointedLinear(nn.Module):
    def __init__(self):
        super().__init__()
        self.linear = nn.Linear(WIDTH, WIDTH)

    def forward(self, states):
        return checkpoint(self.linear, states, use_reentrant=False)


class RecurrentEncoder(PoolingEncoder):
    def __init__(self, vocabulary_size):
        super().__init__(vocabulary_size)
        self.recurrence = nn.LSTM(WIDTH, WIDTH, batch_first=True)

    def forward(self, tokens, mask):
        return self.layers(pool_tokens(self.recurrence(self.embedding(tokens))[0], mask))


EXTRA_LAYERS = {
    "checkpointing": CheckpointedLinear,
    "dropout": nn.Dropout,
    "batch_norm": lambda: nn.BatchNorm1d(WIDTH),
    "batch_centering": BatchCentering,
    "call_counter": CallCounter,
}


def create_variant(spec):
    encoder = PoolingEncoder(spec.vocabulary_size)
    label_count = sum(len(task.labels) for task in spec.tasks)
    trunk = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, label_count))
    match spec.options["variant"]:
        case "tied_in_encoder":
            encoder.layers[2].weight = encoder.layers[0].weight
        case "tied_across_cut":
            trunk[0].weight = encoder.layers[0].weight
        case "shared_layer":
            trunk[0] = encoder.layers[2] = nn.Sequential(encoder.layers[0], nn.Dropout())
        case "frozen_layers":
            encoder.layers[2].requires_grad_(False)
            trunk[0].requires_grad_(False)
        case "frozen_encoder":
            encoder.requires_grad_(False)
        case "frozen_trunk":
            trunk.requires_grad_(False)
        case "in_place_trunk":
            trunk.insert(0, nn.ReLU(inplace=True))
        case "trainable_embedding":
            encoder.requires_grad_(True)
        case "parameter_lookup":
            encoder.embedding = ParameterLookup(spec.vocabulary_size)
        case "concatenated_tokens":
            encoder = ConcatenatingEncoder(spec.vocabulary_size)
            trunk[0] = nn.Linear(WIDTH * spec.sequence_length, WIDTH)
        case "recurrent":
            encoder = RecurrentEncoder(spec.vocabulary_size)
        case "wrong_logit_count":
            del trunk[2]
        case "float64":
            trunk.double()
        case variant:
            encoder.layers.insert(1, EXTRA_LAYERS[variant]())
            trunk.insert(1, EXTRA_LAYERS[variant]())
    return SplitModel(encoder, trunk)
