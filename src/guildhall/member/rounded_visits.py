"""Repeats both sides of a recorded visit, with the rounding of its codec."""

from collections.abc import Sequence

import numpy as np

from guildhall.codecs.visits import create_parameter_codecs
from guildhall.data.batch import Batch
from guildhall.formats.entries import Codec
from guildhall.formats.weights import Vector
from guildhall.learning.traversal import (
    EncoderPass,
    is_computed_by_node,
    run_node_visit,
    run_trunk,
    run_visit,
)
from guildhall.models.flat import FlatModel


def repeat_visit(
    model: FlatModel,
    weights: Vector,
    batch: Batch,
    codec: Codec,
    weights_seed: int,
    dropout_seed: int,
    biases: Sequence[float] = (0.0,),
) -> list[Vector]:
    """Return the gradient that the worker assembled, once for each bias of Int8Codec.encode_vector.

    A codec that rounds no gradient gives a single result.
    """
    if codec not in (Codec.INT8_SPLIT, Codec.INT8_LOCAL):
        return [run_visit(model, weights, batch, dropout_seed)]
    size = model.encoder_parameter_count
    codecs = create_parameter_codecs(model.parameter_shapes.values(), size)["int8"]
    node_weights = codecs.model.decode_vector("weights", codecs.model.encode_vector(weights, weights_seed))
    targets = batch.tasks, batch.labels, dropout_seed
    if codec == Codec.INT8_SPLIT:
        forward_pass = EncoderPass(model, node_weights[:size], batch, dropout_seed)
        cut_gradient, worker_part = run_trunk(model, weights, forward_pass.activations, *targets)
        node_part = forward_pass.run_backward(cut_gradient)
    else:
        activations, node_part = run_node_visit(model, node_weights, batch, dropout_seed)
        is_whole = is_computed_by_node(model, len(activations), len(batch))
        worker_part = (
            np.zeros_like(weights) if is_whole else run_trunk(model, weights, activations, *targets)[1]
        )
        worker_part[:size] = 0
    node_codec = codecs.encoder if len(node_part) == size else codecs.model
    gradients = []
    for bias in biases:
        data = node_codec.encode_vector(node_part, dropout_seed, bias)
        gradients.append(worker_part.copy())
        gradients[-1][: len(node_part)] += node_codec.decode_vector("gradient", data)
    return gradients
