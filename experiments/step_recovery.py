"""Measures what a member learns of a step's text from two consecutive model versions and the optimizer state.

The observer also has the model and public text of the same kind. It uses no language model, so the results
are lower bounds.
"""

import copy
from collections import Counter
from collections.abc import Iterator
from dataclasses import astuple
from pathlib import Path
from typing import Any, Literal

import numpy as np
import torch
import typer
from torch import Tensor

from experiments.datasets import ClincSupply
from experiments.word_recovery import (
    GradientDecoder,
    create_lora_decoder,
    create_whitening_matrix,
    select_atoms,
)
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.noise_floor import count_floor_samples
from guildhall.data.batch import Batch
from guildhall.formats.weights import Vector
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import (
    MomentTransition,
    advance_second_moment,
    build_update,
    compute_scale,
    create_second_moment,
)
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.protection.noise import compute_noise_deviation, expand_noise
from guildhall.wire.step_messages import StepKey

ModelName = Literal["standin", "minilm", "minilm-all-layers"]
MINILM_FIELDS: dict[str, Any] = {
    "factory": "huggingface",
    "tokenizer": "sentence-transformers/all-MiniLM-L6-v2",
    "vocabulary_size": 30522,
}
# The first trainable layers with the default options. They share an input, which no trainable weight affects.
MINILM_LAYER_NAMES = [
    f"encoder.backbone.encoder.layer.3.attention.self.{name}.lora_A.default" for name in ("query", "value")
]
MINILM_LEARNING_RATE = 0.001
TRAINING_MEMBER_COUNT = 4
TRAINING_QUOTA = 16
# The most frequent tokens of the public text can be guessed, so they do not count.
COMMON_TOKEN_COUNT = 200
OCCURRENCES_PER_ATOM = 8
CANDIDATE_COUNT = 16


class Training:
    """A model version and its optimizer state, under the product's update rule."""

    def __init__(self, model: FlatModel, policy: TrainingPolicy, validation: Batch) -> None:
        self.model = model
        self.policy = policy
        self.weights = model.initial_weights.copy()
        gradient = run_visit(model, self.weights, validation) / np.float32(len(validation))
        self.second_moment = create_second_moment(gradient)
        self.fingerprinter = Fingerprinter(0, model.parameter_count)
        # Those of the latest step's members, which the ledger records.
        self.fingerprints: list[Vector] = []

    def run_step(
        self, batch: Batch, quota: int, noise_generator: np.random.Generator | None = None
    ) -> Tensor:
        """Each run of quota rows of batch is one member's visit. With noise_generator, each has noise.

        Returns a multiple of the summed gradient, inferred from values that every member can download.
        """
        scale = compute_scale(self.policy, self.second_moment)
        total = np.zeros_like(self.weights)
        self.fingerprints = []
        for start in range(0, len(batch), quota):
            gradient = run_visit(self.model, self.weights, batch[start : start + quota])
            floor_count = count_floor_samples(self.model.spec, quota) if noise_generator else 0
            update = build_update(
                gradient, scale, self.policy, self.policy.learning_rate, quota, len(batch), floor_count
            )
            if noise_generator:
                deviation = compute_noise_deviation(self.policy.learning_rate, len(batch), quota, 0)
                update += expand_noise(
                    noise_generator.bytes(32), StepKey(0, 0), start // quota, len(update), deviation
                )
            self.fingerprints.append(self.fingerprinter.compute_fingerprint(update))
            total += update
        next_weights = self.weights + total
        inferred_gradient = torch.tensor((self.weights - next_weights) / scale).double()
        transition = MomentTransition(self.policy, self.policy.learning_rate, len(batch), len(batch))
        self.second_moment = advance_second_moment(self.second_moment, self.weights, next_weights, transition)
        self.weights = next_weights
        return inferred_gradient


def draw_batch(source: Batch, count: int, generator: np.random.Generator) -> Batch:
    return source[generator.choice(len(source), count, replace=False)]


def generate_contexts(public: Batch, vocabulary_size: int, generator: np.random.Generator) -> Iterator[Batch]:
    """Yield public samples with half of their inner tokens replaced, until each token has occurred often."""
    remaining_count = OCCURRENCES_PER_ATOM * vocabulary_size
    while remaining_count > 0:
        batch = public[generator.integers(len(public), size=256)]
        positions = np.arange(batch.tokens.shape[1])
        is_inner = (positions > 0) & (positions < batch.lengths[:, None] - 1)
        is_replaced = is_inner & (generator.random(is_inner.shape) < 0.5)
        count = int(is_replaced.sum())
        tokens = np.arange(remaining_count, remaining_count - count, -1) % vocabulary_size
        batch.tokens[is_replaced] = generator.permutation(tokens)
        remaining_count -= count
        yield batch


def compute_mean_inputs(
    model: FlatModel, weights: Vector, layer_name: str, public: Batch, generator: np.random.Generator
) -> Tensor:
    """Return each token's mean input to a linear layer of the encoder."""
    inputs: list[Tensor] = []
    layer: Any = model.module.get_submodule(layer_name)
    atoms = torch.zeros(model.spec.vocabulary_size, layer.in_features, dtype=torch.float64)
    counts = torch.zeros(model.spec.vocabulary_size)
    with torch.no_grad(), layer.register_forward_pre_hook(lambda _, arguments: inputs.append(arguments[0])):
        for batch in generate_contexts(public, model.spec.vocabulary_size, generator):
            model.run_encoder(torch.tensor(weights), batch)
            mask = batch.create_mask()
            tokens = torch.tensor(batch.tokens[mask]).long()
            atoms.index_add_(0, tokens, inputs.pop()[torch.tensor(mask)].double())
            counts += torch.bincount(tokens, minlength=len(counts))
    return atoms / counts[:, None]


def create_layer_decoder(
    training: Training, layer_names: list[str], public: Batch, generator: np.random.Generator
) -> GradientDecoder:
    """The layers share their input, and each row of their gradients is a combination of those inputs.

    A token's atom is its mean input to these layers.
    """
    atoms = compute_mean_inputs(training.model, training.weights, layer_names[0], public, generator)
    projection = create_whitening_matrix(atoms)
    atoms = atoms @ projection

    def decode_gradient(gradient: dict[str, Tensor]) -> set[int]:
        columns = (torch.cat([gradient[f"{name}.weight"] for name in layer_names]) @ projection).T
        mixtures = (columns @ create_whitening_matrix(columns)).T
        return select_atoms(atoms, mixtures, max_count=2 * atoms.shape[1] // 3)

    return decode_gradient


def create_decoder(
    model_name: ModelName, training: Training, public: Batch, generator: np.random.Generator
) -> GradientDecoder:
    if model_name == "minilm-all-layers":
        return create_lora_decoder(training.model)
    layer_names = ["encoder.blocks.0.feed_forward_output"] if model_name == "standin" else MINILM_LAYER_NAMES
    return create_layer_decoder(training, layer_names, public, generator)


def score_candidates(training: Training, gradient: Tensor, candidates: Batch) -> list[float]:
    """Return how well the gradient of each candidate agrees with gradient.

    Each weight matrix is whitened on both sides, so that directions which all samples share count little.
    """
    model = training.model
    matrices = {index: part for index, part in enumerate(model.split_weights(gradient)) if part.ndim == 2}
    polar_factors = {}
    for index, matrix in matrices.items():
        left, values, right = torch.linalg.svd(matrix, full_matrices=False)
        is_significant = values > 1e-4 * values[0]
        polar_factors[index] = left[:, is_significant] @ right[is_significant]
    scores = []
    for row in range(len(candidates)):
        parts = model.split_weights(
            torch.tensor(run_visit(model, training.weights, candidates[row : row + 1]))
        )
        scores.append(
            sum(
                float((parts[index] * factor).sum() / parts[index].norm().clamp(min=1e-30))
                for index, factor in polar_factors.items()
            )
        )
    return scores


def find_unique_rows(batch: Batch, quota: int, tokens: set[int]) -> list[int]:
    """Return a row of batch for each of tokens that only one member holds."""
    mask = batch.create_mask()
    row_lists = (np.flatnonzero(((batch.tokens == token) & mask).any(axis=1)) for token in tokens)
    return [int(rows[0]) for rows in row_lists if len(set(rows // quota)) == 1]


def guess_member(training: Training, sample: Batch, fingerprints: list[Vector]) -> int:
    """Return the index of the fingerprint that agrees best with the update of sample alone."""
    scale = compute_scale(training.policy, training.second_moment)
    update = -scale * run_visit(training.model, training.weights, sample)
    directions = fingerprints / np.linalg.norm(fingerprints, axis=1, keepdims=True)
    return int(np.argmax(directions @ training.fingerprinter.compute_fingerprint(update)))


def create_supply(model_name: ModelName, clinc_directory: Path) -> ClincSupply:
    if model_name == "standin":
        return ClincSupply(0, {}, clinc_directory, 1)
    options: dict[str, Any] = {"pretrained_dropout": False}
    if model_name == "minilm":
        options["adapted_layer_count"] = 3
    return ClincSupply(0, options, clinc_directory, 1, **MINILM_FIELDS)


def list_tokens(batch: Batch) -> list[int]:
    tokens: list[int] = batch.tokens[batch.create_mask()].tolist()
    return tokens


def measure_step_recovery(
    model_name: ModelName,
    clinc_directory: Path,
    groups: list[str],
    training_step_count: int = 300,
    trial_count: int = 10,
    single_newcomer: bool = False,
    repeat_count: int = 1,
) -> None:
    """Print what the observer recovers from a step of each of groups, such as 8x32: members x quota.

    With single_newcomer, only one member's text is new to the model, and only its tokens count.
    The private samples join repeat_count consecutive steps, whose gradients the observer adds.
    chance_count is the number of listed tokens that occur in as many other private samples.
    unique_count is the number that exactly one member of the step holds, whether or not its text is new.
    attributed_count of those lead to that member, if the observer also knows the token's sample.
    """
    supply = create_supply(model_name, clinc_directory)
    dataset = supply.draw_dataset([1] * len(supply.spec.tasks))
    public = dataset.read_batch(np.arange(dataset.sample_count))
    model, generator = build_model(supply.spec), supply.generator
    policy = TrainingPolicy(learning_rate=0.003 if model_name == "standin" else 0.001)
    training = Training(model, policy, supply.probe)
    for _ in range(training_step_count):
        batch = draw_batch(public, TRAINING_MEMBER_COUNT * TRAINING_QUOTA, generator)
        training.run_step(batch, TRAINING_QUOTA)
    decode_gradient = create_decoder(model_name, training, public, generator)
    common_tokens = {token for token, _ in Counter(list_tokens(public)).most_common(COMMON_TOKEN_COUNT)}

    for group in groups:
        member_count, quota = map(int, group.split("x"))
        private_count = quota if single_newcomer else member_count * quota
        counts = np.zeros(6)
        present_scores, absent_scores = [], []
        for _ in range(trial_count):
            private, unrelated = (draw_batch(supply.held_out, private_count, generator) for _ in range(2))
            branch = copy.copy(training)
            gradient = torch.zeros(model.parameter_count, dtype=torch.float64)
            for _ in range(repeat_count):
                peers = draw_batch(public, member_count * quota - private_count, generator)
                batch = Batch(*map(np.concatenate, zip(astuple(private), astuple(peers), strict=True)))
                gradient += branch.run_step(batch, quota)
            parameters = dict(zip(model.parameter_shapes, model.split_weights(gradient), strict=True))
            decoded = decode_gradient(parameters) - common_tokens
            expected = set(list_tokens(private)) - common_tokens
            chance_tokens = decoded.intersection(list_tokens(unrelated))
            counts[:4] += len(decoded & expected), len(chance_tokens), len(decoded), len(expected)
            for row in find_unique_rows(batch, quota, decoded):
                counts[4:] += (
                    1,
                    guess_member(training, batch[row : row + 1], branch.fingerprints) == row // quota,
                )
            absent = draw_batch(supply.pool, CANDIDATE_COUNT, generator)
            present_scores += score_candidates(training, gradient, private[:CANDIDATE_COUNT])
            absent_scores += score_candidates(training, gradient, absent)
        counts /= trial_count
        correct_count, chance_count, decoded_count, expected_count, unique_count, attributed_count = counts
        membership_auc = np.mean(np.array(present_scores)[:, None] > np.array(absent_scores))
        print(
            f"group={group} decoded_count={decoded_count:.1f} correct_count={correct_count:.1f} "
            f"chance_count={chance_count:.1f} recall={correct_count / expected_count:.3f} "
            f"unique_count={unique_count:.1f} attributed_count={attributed_count:.1f} "
            f"membership_auc={membership_auc:.2f}",
            flush=True,
        )


if __name__ == "__main__":
    typer.run(measure_step_recovery)
