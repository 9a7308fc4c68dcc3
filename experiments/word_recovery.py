"""Measures how many of a visit's tokens a worker can decode from the values that it receives.

The decoders use the model's weights and the visit's values, but no text and no language model, so the results
are lower bounds. Both solve a sparse linear system whose columns, called atoms, are the vocabulary's tokens.
"""

import math
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
import torch
import typer
from torch import Tensor
from torch.nn import functional

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.batch import Batch
from guildhall.data.tokenizer import load_tokenizer
from guildhall.formats.weights import Vector
from guildhall.learning.traversal import EncoderPass, run_trunk, run_visit
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel

SENTENCES = tomllib.loads((Path(__file__).parents[1] / "examples/huggingface/sentences.toml").read_text())
TASKS = tuple(Task(name=name, labels=tuple(labels)) for name, labels in SENTENCES.items())
SPECS = {
    "standin": ModelSpec(tasks=TASKS),
    "minilm": ModelSpec(
        tasks=TASKS,
        factory="huggingface",
        tokenizer="sentence-transformers/all-MiniLM-L6-v2",
        vocabulary_size=30522,
        sequence_length=24,
    ),
}
# Of each label's sentences. The model never trains on a decoded sentence.
TRAINING_SENTENCES = slice(0, 6)
PRIVATE_SENTENCES = slice(6, None)
TRAINING_STEP_COUNT = 30
CONTEXT_COUNT = 16
CONTEXT_LENGTH = 8


class Visit(NamedTuple):
    """What a worker holds after a visit."""

    activations: Tensor
    cut_gradient: Tensor
    encoder_gradient: dict[str, Tensor]


Decoder = Callable[[Visit], set[int]]
# Receives a summed gradient by parameter name.
GradientDecoder = Callable[[dict[str, Tensor]], set[int]]


def load_sentences(spec: ModelSpec, split: slice) -> Batch:
    rows = [
        (load_tokenizer(spec).encode_text(text), task_index, label_index)
        for task_index, labels in enumerate(SENTENCES.values())
        for label_index, texts in enumerate(labels.values())
        for text in texts[split]
    ]
    sequences, tasks, labels = zip(*rows, strict=True)
    tokens = [np.pad(sequence, (0, spec.sequence_length - len(sequence))) for sequence in sequences]
    columns = [tokens, list(map(len, sequences)), tasks, labels]
    return Batch(*(np.array(column, np.int32) for column in columns))


def train_weights(model: FlatModel) -> Vector:
    """Leave the initial weights, at which the gradient of LoRA's first factor is zero."""
    batch = load_sentences(model.spec, TRAINING_SENTENCES)
    weights = torch.tensor(model.initial_weights)
    optimizer = torch.optim.Adam([weights], lr=0.001)
    for step in range(TRAINING_STEP_COUNT):
        weights.grad = torch.tensor(run_visit(model, weights.numpy(), batch, step))
        optimizer.step()
    return weights.numpy()


def observe_visit(model: FlatModel, weights: Vector, batch: Batch, seed: int) -> Visit:
    encoder_pass = EncoderPass(model, weights[: model.encoder_parameter_count], batch, seed)
    activations = encoder_pass.activations.copy()
    cut_gradient, _ = run_trunk(model, weights, activations, batch.tasks, batch.labels, seed)
    gradients = model.split_weights(torch.tensor(encoder_pass.run_backward(cut_gradient)).double())
    return Visit(
        torch.tensor(activations).double(),
        torch.tensor(cut_gradient).double(),
        dict(zip(model.parameter_shapes, gradients, strict=False)),
    )


def create_whitening_matrix(rows: Tensor) -> Tensor:
    """Return the matrix that makes the columns of rows orthonormal, without its null directions."""
    _, values, directions = torch.linalg.svd(rows, full_matrices=False)
    is_significant = values > 1e-5 * values[0]
    matrix: Tensor = directions[is_significant].T / values[is_significant]
    return matrix


def select_atoms(atoms: Tensor, mixtures: Tensor, max_count: int) -> set[int]:
    """Return the atoms of which the rows of mixtures are combinations, by forward stepwise regression.

    The selection is cut at the minimum of the extended Bayesian information criterion.
    """
    atoms = atoms.to(torch.float32, copy=True)
    residual = mixtures.float()
    selected: list[int] = []
    criteria = [0.0]
    for count in range(max_count):
        # An orthonormal basis weights rare and frequent tokens equally. Smaller values are rounding errors.
        _, values, directions = torch.linalg.svd(residual, full_matrices=False)
        basis = directions[values > 1e-3 * mixtures.norm()]
        rank, dimension = basis.shape
        if rank == 0:
            break
        reductions = (atoms @ basis.T).square().sum(1) / atoms.norm(dim=1).square().clamp(min=1e-8)
        selected.append(int(reductions.argmax()))
        gain = -rank * (dimension - count) * math.log(max(1 - float(reductions.max()) / rank, 1e-12))
        criteria.append(criteria[-1] - gain + 2 * rank + 2 * math.log(len(atoms)))
        direction = functional.normalize(atoms[selected[-1]], dim=0)
        residual = residual - (residual @ direction).outer(direction)
        atoms.addr_(atoms @ direction, direction, alpha=-1)
    return set(selected[: int(np.argmin(criteria))])


def create_standin_decoder(model: FlatModel, weights: Vector) -> Decoder:
    """The last layer's gradient is cut_gradient.T @ (each sample's mean input), which gives those means.

    A mean and its activations are close to a sum of one atom per token. An atom is the token's average effect
    on them in contexts of random tokens.
    """
    layer_name = "encoder.blocks.0.feed_forward_output"
    size = model.spec.vocabulary_size
    generator = np.random.default_rng(0)
    layer_means: list[Tensor] = []
    features = []
    layer = model.module.get_submodule(layer_name)
    with layer.register_forward_pre_hook(
        lambda _, inputs: layer_means.append(inputs[0][:, :CONTEXT_LENGTH].mean(1))
    ):
        for context_index in range(CONTEXT_COUNT):
            tokens = np.zeros((size, model.spec.sequence_length), np.int32)
            tokens[:, :CONTEXT_LENGTH] = generator.integers(size, size=CONTEXT_LENGTH)
            tokens[:, context_index % CONTEXT_LENGTH] = np.arange(size)
            zeros = np.zeros(size, np.int32)
            batch = Batch(tokens, zeros + CONTEXT_LENGTH, zeros, zeros)
            activations = model.run_encoder(torch.tensor(weights), batch)
            features.append(torch.cat([activations, layer_means.pop()], 1))
    atoms = torch.stack(features).mean(0).double()
    whitening_matrix = create_whitening_matrix(atoms)
    atoms = atoms @ whitening_matrix

    def decode_visit(visit: Visit) -> set[int]:
        means = torch.linalg.pinv(visit.cut_gradient.T) @ visit.encoder_gradient[f"{layer_name}.weight"]
        mixtures = torch.cat([visit.activations, means], 1) @ whitening_matrix
        return {
            token for row in mixtures for token in select_atoms(atoms, row[None], model.spec.sequence_length)
        }

    return decode_visit


def create_lora_decoder(model: FlatModel) -> GradientDecoder:
    """Each row of the gradient of a first-layer lora_A is a combination of the visit's input embeddings."""
    table = model.module.get_submodule("encoder.backbone.embeddings").state_dict()
    gain = table["LayerNorm.weight"]
    offsets = torch.vstack(
        [
            table["position_embeddings.weight"][: model.spec.sequence_length] * gain,
            table["token_type_embeddings.weight"][0] * gain,
            gain,
            table["LayerNorm.bias"],
        ]
    ).double()
    # Removes the terms that do not depend on the token.
    projection = torch.eye(len(gain)) - torch.linalg.pinv(offsets) @ offsets
    embeddings = (table["word_embeddings.weight"] * gain).double()
    projection = projection @ create_whitening_matrix(embeddings @ projection)
    atoms = embeddings @ projection

    def decode_gradient(gradient: dict[str, Tensor]) -> set[int]:
        rows = [value for name, value in gradient.items() if ".layer.0." in name and "lora_A" in name]
        columns = (torch.cat(rows) @ projection).T
        mixtures = (columns @ create_whitening_matrix(columns)).T
        return select_atoms(atoms, mixtures, max_count=2 * atoms.shape[1] // 3)

    return decode_gradient


def create_minilm_decoder(model: FlatModel) -> Decoder:
    decode_gradient = create_lora_decoder(model)
    return lambda visit: decode_gradient(visit.encoder_gradient)


def measure_recovery(
    model_name: Literal["standin", "minilm"], sample_counts: list[int], visit_count: int = 10
) -> None:
    """Print the precision and recall of the distinct tokens of a visit, for each of sample_counts."""
    model = build_model(SPECS[model_name])
    weights = train_weights(model)
    decode_visit = (
        create_standin_decoder(model, weights) if model_name == "standin" else create_minilm_decoder(model)
    )
    sentences = load_sentences(model.spec, PRIVATE_SENTENCES)
    # Punctuation and the tokenizer's special tokens can be guessed, so they do not count.
    ignored_tokens = set(load_tokenizer(model.spec).encode_text(". , ? !"))
    generator = np.random.default_rng(0)
    for sample_count in sample_counts:
        counts = np.zeros(3)
        for seed in range(visit_count):
            batch = sentences[generator.choice(len(sentences), sample_count, replace=False)]
            expected = set(batch.tokens[batch.create_mask()].tolist()) - ignored_tokens
            decoded = decode_visit(observe_visit(model, weights, batch, seed)) - ignored_tokens
            counts += len(decoded & expected), len(decoded), len(expected)
        correct_count, decoded_count, expected_count = counts
        print(
            f"sample_count={sample_count} precision={correct_count / max(decoded_count, 1):.2f} "
            f"recall={correct_count / expected_count:.2f}"
        )


if __name__ == "__main__":
    typer.run(measure_recovery)
