"""Sketches of unlabelled text: the input of the token head's linear layer. See journal/masked-tokens.md."""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn import functional

from guildhall.data.batch import Batch, IntArray
from guildhall.data.masking import find_masked_rows, get_mask_token
from guildhall.data.tokenizer import load_tokenizer
from guildhall.formats.weights import Vector
from guildhall.learning.random_words import MIN_POOL_TEXT_COUNT
from guildhall.learning.sketches import VALIDATION_INDEX, TextKind, encode_text_sketches
from guildhall.models.flat import FlatModel
from guildhall.models.masked_tokens import MaskedTokenTrunk

# Uniform tokens differ more from text than shuffled tokens do, so fewer of them suffice.
REFERENCE_COUNTS = {TextKind.ORIGINAL: 64, TextKind.SHUFFLED: 64, TextKind.UNIFORM: 16}


def sketch_text_visit(model: FlatModel, trunk_gradient: Vector, text_count: int, member_index: int) -> bytes:
    """Return one sketch for the text_count unlabelled samples of a visit: a weighted mean of their inputs.

    With inputs x and output gradients d, the layer's bias has the gradient b = sum(d), and its weight
    W = sum(outer(d, x)). The d are nearly orthogonal, so b @ W / (b @ b) weights each x about equally.
    """
    if not text_count or not isinstance(model.module.trunk, MaskedTokenTrunk):
        return b""
    bias, weight = _get_head_layer(model, trunk_gradient, layer_index=1)
    with np.errstate(all="ignore"):
        vector = bias @ weight / (bias @ bias)
    return encode_text_sketches(vector[None], text_count, member_index) if np.isfinite(vector).all() else b""


def draw_text_references(model: FlatModel, pool: Batch, step: int) -> list[tuple[Batch, IntArray]]:
    """Return samples of each TextKind, made from the unlabelled rows of pool, and their sketches' labels."""
    rows = find_masked_rows(model.spec, pool.tasks)
    if len(rows) < MIN_POOL_TEXT_COUNT or not isinstance(model.module.trunk, MaskedTokenTrunk):
        return []
    generator = np.random.default_rng(step)
    batch = pool[generator.choice(rows, REFERENCE_COUNTS[TextKind.ORIGINAL], replace=False)]
    tokenizer = load_tokenizer(model.spec)
    mask_token = get_mask_token(model.spec)
    prefix_length, suffix_length = tokenizer.special_token_counts
    shuffled, uniform = batch.tokens.copy(), batch.tokens.copy()
    for row, length in enumerate(batch.lengths):
        generator.shuffle(shuffled[row, prefix_length : length - suffix_length])
        text = uniform[row, prefix_length : length - suffix_length]
        drawn = generator.integers(model.spec.vocabulary_size, size=len(text))
        text[:] = np.where((text == mask_token) | (drawn == mask_token), text, drawn)
    # Equal rows are always in the same half, so that the errors of the halves are independent.
    halves = batch.tokens.sum(axis=1) % 2
    return [
        (Batch(tokens, batch.lengths, batch.tasks, batch.labels)[:count], 2 * kind + halves[:count])
        for (kind, count), tokens in zip(
            REFERENCE_COUNTS.items(), (batch.tokens, shuffled, uniform), strict=True
        )
    ]


def sketch_text_references(
    model: FlatModel, weights: Vector, activations: NDArray[np.float32], labels: IntArray
) -> bytes:
    """activations and labels belong to one element of draw_text_references."""
    bias, gain = _get_head_layer(model, weights[model.encoder_parameter_count :], layer_index=0)
    vectors = functional.layer_norm(torch.tensor(activations), gain.shape).numpy() * gain + bias
    return encode_text_sketches(vectors, labels, VALIDATION_INDEX)


def _get_head_layer(model: FlatModel, trunk_vector: Vector, layer_index: int) -> tuple[Vector, Vector]:
    """Return the parts of trunk_vector for the bias and the weight of a layer of the token head."""
    parts = {}
    end = -model.encoder_parameter_count
    for name, shape in model.parameter_shapes.items():
        start, end = end, end + math.prod(shape)
        layer_name, _, part_name = name.rpartition(".")
        if layer_name == f"trunk.token_head.{layer_index}":
            parts[part_name] = trunk_vector[start:end].reshape(shape)
    return parts["bias"], parts["weight"]
