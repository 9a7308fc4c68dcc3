"""Models that the compiler supports, and encoders that it must leave to eager execution."""

import runpy
from pathlib import Path

import torch
from msgspec.structs import replace
from torch import nn

from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.models.split import SplitModel, pool_tokens
from tests.support.models import (
    TEXT_SPEC,
    WIDTH,
    PoolingEncoder,
    create_small_spec,
    create_variant_spec,
)
from tests.support.pretrained import PRETRAINED_MODEL, require_pretrained_model

CONVOLUTIONAL_MODEL_PATH = Path(__file__).parents[2] / "examples/custom_model/convolutional_model.py"


class TransformerEncoder(PoolingEncoder):
    def __init__(self, vocabulary_size):
        super().__init__(vocabulary_size)
        layer = nn.TransformerEncoderLayer(WIDTH, 2, 24, batch_first=True)
        self.layers = nn.TransformerEncoder(layer, 2, enable_nested_tensor=False)

    def forward(self, tokens, mask):
        padding = None if mask is None else ~mask
        return pool_tokens(self.layers(self.embedding(tokens), src_key_padding_mask=padding), mask)


class BranchingEncoder(PoolingEncoder):
    def forward(self, tokens, mask):
        return super().forward(tokens if tokens.min() >= 0 else -tokens, mask)


class SampleCountEncoder(PoolingEncoder):
    """Capture sees one sample, and therefore records another function than a batch computes."""

    def forward(self, tokens, mask):
        return super().forward(tokens, mask) * min(len(tokens), 1.01)


def create_model(encoder_type):
    torch.manual_seed(0)
    return FlatModel(SplitModel(encoder_type(TEXT_SPEC.vocabulary_size), nn.Linear(WIDTH, 5)), TEXT_SPEC)


def create_convolutional_model():
    return FlatModel(runpy.run_path(str(CONVOLUTIONAL_MODEL_PATH))["create_model"](TEXT_SPEC), TEXT_SPEC)


def create_pretrained_model():
    require_pretrained_model()
    return build_model(
        replace(TEXT_SPEC, factory="huggingface", tokenizer=PRETRAINED_MODEL, vocabulary_size=30522)
    )


MODELS = {
    "three_blocks": lambda: build_model(create_small_spec(block_count=3, dropout=0.5)),
    "token_cut": lambda: build_model(create_small_spec(cut="token")),
    "transformer_encoder": lambda: create_model(TransformerEncoder),
    "convolutional": create_convolutional_model,
    "pretrained": create_pretrained_model,
    **{
        name: lambda name=name: build_model(create_variant_spec(name))
        for name in ("tied_across_cut", "frozen_layers", "in_place_trunk", "trainable_embedding", "recurrent")
    },
}
