"""Measures how many of a protected member's own tokens the sums of a run disclose, for one kind of task.

The model is trained on public rows and then fixed. That favors the observer: the member is alone in each sum,
its rows are never memorized, and the atoms are exact. The decoders are those of noise_floor.py, with one more
that reads the targets of a language model. journal/task-kinds.md has the results.
"""

import contextlib
import itertools
import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import torch
import typer
from torch import Tensor, nn

from experiments.protected_designs import FALSE_POSITIVE_RATE, PURSUIT_RANK, WINDOW_STEPS
from experiments.protected_detector import score_tokens
from experiments.protected_run_recovery import MatchingPursuit, compute_row_basis
from experiments.protected_training import generate_visits
from experiments.step_recovery import list_tokens
from experiments.task_data import create_spec, read_split
from guildhall.accounting.steps import noise_floor
from guildhall.data.batch import Batch
from guildhall.formats.weights import Vector, split_weights
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.system.runtime import configure_allocator

ROWS_PER_MEMBER = 1024
PUBLIC_ROW_COUNT = 3072
TRAINING_QUOTA = 32
# The decoders choose among this many tokens, which include all that only one member has.
CANDIDATE_COUNT = 8192
CONTEXT_COUNT = 8
PRETRAINED_CONTEXT_COUNT = 3
REPLACED_FRACTION = 0.25
# The size at which the optimizer holds an update, per element and sample, relative to the sample's noise.
SETTLED_RATIO = math.sqrt(1 - noise_floor.NOISE_LEVEL**2) / noise_floor.NOISE_LEVEL
# The gradient of a newcomer's rows is about this much larger than that of rows which the model has memorized.
NEWCOMER_FACTOR = 5

# The weights whose rows are sums of the same atoms. A name that ends with ".T" is transposed first.
Layers = tuple[str, ...]


def train_model(model: FlatModel, public: Batch, step_count: int) -> tuple[Vector, Vector]:
    """Return the weights, and the root mean square of a sample's gradient at them."""
    visits = generate_visits(public, TRAINING_QUOTA, np.random.default_rng(0))
    weights = torch.tensor(model.initial_weights)
    optimizer = torch.optim.Adam([weights], 0.003)
    for step in range(step_count):
        weights.grad = torch.from_numpy(run_visit(model, weights.numpy(), next(visits), step))
        optimizer.step()
    squares = [np.square(run_visit(model, weights.numpy(), next(visits), seed)) for seed in range(24)]
    return weights.numpy(), np.sqrt(np.mean(squares, 0) / TRAINING_QUOTA) + np.float32(1e-8)


@torch.no_grad()
def compute_atoms(
    model: FlatModel, weights: Vector, public: Batch, candidates: np.ndarray
) -> dict[Layers, Tensor]:
    """Return each candidate's mean input to the trainable layers, when it replaces tokens of public rows."""
    layers = {
        layer: f"{name}.weight"
        for name, layer in model.module.named_modules()
        if isinstance(layer, nn.Linear) and layer.weight.requires_grad and layer.in_features > PURSUIT_RANK
    }
    context_count = CONTEXT_COUNT if model.spec.factory == "standin" else PRETRAINED_CONTEXT_COUNT
    generator, inputs = np.random.default_rng(0), {}
    sums: dict[str, Tensor] = defaultdict(lambda: torch.zeros(()))
    indexes = np.concatenate([generator.permutation(len(candidates)) for _ in range(context_count)])
    with contextlib.ExitStack() as hooks:
        for layer in layers:
            hooks.enter_context(
                layer.register_forward_pre_hook(lambda each, x: inputs.update({layers[each]: x[0]}))
            )
        while len(indexes):
            batch = public[generator.integers(len(public), size=64)]
            mask = batch.create_mask()
            rows, columns = np.nonzero(mask & (generator.random(mask.shape) < REPLACED_FRACTION))
            chosen, indexes = indexes[: len(rows)], indexes[len(rows) :]
            positions = rows[: len(chosen)], columns[: len(chosen)]
            batch.tokens[positions] = candidates[chosen]
            states = model.compute_states(torch.tensor(weights), batch, None)
            features = {name: values[positions] for name, values in inputs.items()}
            inputs.clear()
            token_indexes = mask.cumsum().reshape(mask.shape)[positions] - 1
            model.run_head(model.split_weights(torch.tensor(weights)), states[token_indexes], 0, None)
            for name, values in (features | inputs).items():
                sums[name] = sums[name] + torch.zeros(len(candidates), values.shape[1]).index_add(
                    0, torch.from_numpy(chosen), values
                )
            inputs.clear()
    # The adapters of a layer's query and value have the same input.
    atoms = {
        tuple(other for other in sums if torch.equal(sums[other], total)): total / context_count
        for total in sums.values()
    }
    if model.spec.factory == "standin" and model.spec.has_text_task:
        *_, output_name = layers.values()
        atoms[f"{output_name}.T",] = model.module.get_parameter("encoder.embedding.weight")[candidates]
    return atoms


def stack_rows(model: FlatModel, gradient: Vector, names: Layers) -> Tensor:
    parts = split_weights(gradient, model.parameter_shapes)
    return torch.from_numpy(
        np.vstack([parts[name[:-2]].T if name.endswith(".T") else parts[name] for name in names])
    )


def list_recalls(
    model: FlatModel, atoms: dict[Layers, Tensor], gradients: list[Vector], groups: list[np.ndarray]
) -> dict[str, list[float]]:
    """groups has the candidates that only the member has, those of an absent member, and unused ones."""
    recalls = {}
    for names, layer_atoms in atoms.items():
        matrices = torch.stack([stack_rows(model, gradient, names) for gradient in gradients])
        scores = torch.cat(
            [score_tokens("", layer_atoms, window) for window in torch.split(matrices, WINDOW_STEPS)]
        ).amax(0)
        is_listed, pursuit = torch.zeros(len(layer_atoms), dtype=torch.bool), MatchingPursuit(layer_atoms)
        for matrix in matrices:
            is_listed[list(pursuit.decode_rows(compute_row_basis(matrix)[:PURSUIT_RANK]))] = True
        is_detected = scores > scores[groups[2]].quantile(1 - FALSE_POSITIVE_RATE)
        for decoder, flags in ("pursuit", is_listed), ("detector", is_detected):
            recalls[f"{decoder} {names[0]}"] = [
                round(100 * float(flags[each].float().mean()), 1) for each in groups[:2]
            ]
    return recalls


def measure_recovery(
    data_directory: Path,
    task_name: str,
    quotas: list[int],
    model_name: str = "standin",
    floors: Annotated[str, typer.Option(help="0 is the control without noise.")] = "1024,0",
    is_newcomer: bool = True,
    sequence_length: int = 32,
    step_count: int = 1024,
    training_step_count: int = 300,
    seed: int = 1,
) -> None:
    """Print a line of JSON for each quota and floor, with each decoder's best layer."""
    torch.set_num_threads(1)
    configure_allocator()
    spec, generator = create_spec([task_name], model_name, sequence_length, seed), np.random.default_rng(seed)
    model = build_model(spec)
    rows = read_split(data_directory, spec, spec.tasks[0], "train", 20_000)
    # Adjacent rows are from one document, and share its rare words.
    first_row = generator.integers(len(rows))
    rows = rows[np.roll(np.arange(len(rows)), first_row)]
    private, absent, public = (
        rows[:ROWS_PER_MEMBER],
        rows[ROWS_PER_MEMBER:][:ROWS_PER_MEMBER],
        rows[2 * ROWS_PER_MEMBER :][:PUBLIC_ROW_COUNT],
    )
    token_sets = [set(list_tokens(batch)) for batch in (private, absent, public)]
    unique_sets = [token_sets[index] - token_sets[1 - index] - token_sets[2] for index in range(2)]
    used_tokens = set[int]().union(*token_sets)
    unused_tokens = generator.permutation(sorted(set(range(spec.vocabulary_size)) - used_tokens))
    unused_tokens = unused_tokens[: max(CANDIDATE_COUNT // 4, CANDIDATE_COUNT - len(used_tokens))]
    candidates = np.array(sorted(used_tokens.union(unused_tokens.tolist())))
    groups = [
        np.flatnonzero(np.isin(candidates, list(tokens))) for tokens in (*unique_sets, set(unused_tokens))
    ]
    weights, deviations = train_model(model, public, training_step_count)
    atoms = compute_atoms(model, weights, public, candidates)
    size_factor = NEWCOMER_FACTOR if is_newcomer else 1
    for quota in quotas:
        visits = generate_visits(private, quota, generator)
        batches = list(itertools.islice(visits, step_count))
        updates = [run_visit(model, weights, batch, step) / deviations for step, batch in enumerate(batches)]
        # In units of one sample's noise.
        sizes = np.array([np.sqrt(np.square(update).mean()) for update in updates]).clip(1e-30)
        settled_factor = SETTLED_RATIO * math.sqrt(quota / np.square(sizes).mean())
        for floor_count in map(int, floors.split(",")):
            noise_count = floor_count and max(floor_count, noise_floor.FLOOR_VISIT_COUNT * quota)
            limit = min(
                noise_floor.MAX_SIGNAL_RATIO * math.sqrt(noise_count or 1),
                noise_floor.MAX_OWN_SIGNAL_RATIO * math.sqrt(quota),
            )
            gradients = [
                deviations
                * (
                    np.float32(min(size_factor * settled_factor, limit / size)) * update
                    + np.float32(math.sqrt(noise_count)) * generator.standard_normal(len(update), np.float32)
                )
                for update, size in zip(updates, sizes, strict=True)
            ]
            # The pursuit is slow when it finds much, so the control has only the tokens of one window.
            used_count = step_count if floor_count else WINDOW_STEPS
            visited_tokens = [token for batch in batches[:used_count] for token in list_tokens(batch)]
            own_group = groups[0][np.isin(candidates[groups[0]], visited_tokens)]
            recalls = list_recalls(model, atoms, gradients[:used_count], [own_group, *groups[1:]])
            best_names = (
                max((name for name in recalls if name.startswith(decoder)), key=recalls.__getitem__)
                for decoder in ("pursuit", "detector")
            )
            settings = {
                "quota": quota,
                "floor": floor_count,
                "size_factor": size_factor,
                "token_count": len(own_group),
            }
            print(json.dumps(settings | {name: recalls[name] for name in best_names}), flush=True)


if __name__ == "__main__":
    typer.run(measure_recovery)
