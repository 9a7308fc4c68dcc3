"""Checks that a module computes one function of a sample, in any batch and in both precisions.

Verdicts and scores subtract losses that different processes computed in different batches.
"""

import copy
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.data.synthetic import create_validation_set
from guildhall.errors import InvalidInputError
from guildhall.models.dropout import DropoutCounter
from guildhall.models.precision import Float64Mode
from guildhall.models.split import SplitModel
from guildhall.models.tensors import list_trainable_parameters
from guildhall.models.validation import describe_layer, run_trial

# Both are relative to the norm of a layer's output, and over 100 times the rounding error of a deep encoder.
FLOAT64_TOLERANCE = 1e-9
FLOAT32_TOLERANCE = 1e-3

# By layer name, for the first sample of a batch.
_Outputs = dict[str, Tensor]


def verify_conformance(module: SplitModel, spec: ModelSpec) -> None:
    """Raise InvalidInputError, naming the layer and the cause, if module's output has a hidden input."""
    module = _copy_with_nonzero_parameters(module)
    batch_groups = _create_batch_groups(spec)
    float32_outputs = [run_trial(module.eval(), batches[0]) for batches in batch_groups]
    module.double()
    with Float64Mode():
        for batches, outputs in zip(batch_groups, float32_outputs, strict=True):
            _check_evaluation(module.eval(), batches, outputs)
        # A visit of XLM treats an absent mask differently; see PretrainedEncoder. No verdict depends on that.
        with DropoutCounter():
            _check_training(module.train(), batch_groups[0])


def _check_evaluation(module: SplitModel, batches: Sequence[Batch], float32_outputs: _Outputs) -> None:
    expected = run_trial(module, batches[0])
    if name := _find_changed_layer(run_trial(module, batches[0], seed=1), expected):
        raise InvalidInputError(
            f"{describe_layer(module, name)} is random in evaluation mode, so verdicts and scores would be "
            "too; pass training=self.training to functional dropout"
        )
    if name := _find_changed_layer(float32_outputs, expected, FLOAT32_TOLERANCE):
        raise InvalidInputError(
            f"{describe_layer(module, name)} computes another function in float64, which decides verdicts, "
            "than in float32; replace values that depend on the dtype, such as finfo's eps, with constants"
        )
    _check_batch_independence(module, batches[1:], expected)


def _check_training(module: SplitModel, batches: Sequence[Batch]) -> None:
    expected = run_trial(module, batches[0])
    # Noise other than dropout depends on the batch's shape. validate_module compares batches of one shape.
    if not _find_changed_layer(run_trial(module, batches[0], seed=1), expected):
        _check_batch_independence(module, batches[1:], expected)


def _check_batch_independence(module: SplitModel, batches: Sequence[Batch], expected: _Outputs) -> None:
    for batch in batches:
        if name := _find_changed_layer(run_trial(module, batch), expected):
            raise InvalidInputError(
                f"{describe_layer(module, name)} depends on the other samples of a batch with "
                f"lengths={batch.lengths.tolist()}, so verdicts and scores would be wrong; use only each "
                "sample's own tokens, as guildhall.models.split.pool_tokens does"
            )


def _find_changed_layer(
    actual: _Outputs, expected: _Outputs, tolerance: float = FLOAT64_TOLERANCE
) -> str | None:
    """Return the first layer whose output differs, if the logits or the shape of the activations differ."""

    def has_changed(name: str) -> bool:
        first, second = (outputs[name].double().nan_to_num(0, 0, 0) for outputs in (actual, expected))
        return first.shape != second.shape or bool((first - second).norm() > tolerance * second.norm())

    # An inner layer may order its dimensions differently, and its values at padding may be unused.
    if not has_changed("trunk") and actual["encoder"].shape == expected["encoder"].shape:
        return None
    return next(name for name in expected if name in actual and has_changed(name))


def _copy_with_nonzero_parameters(module: SplitModel) -> SplitModel:
    """A parameter of zeros, such as that of a new adapter, would hide the layers before it."""
    module, generator = copy.deepcopy(module), np.random.default_rng(0)
    for parameter in list_trainable_parameters(module).values():
        if not parameter.any():
            parameter.detach().copy_(torch.from_numpy(generator.normal(0, 0.02, parameter.shape)))
    return module


def _create_batch_groups(spec: ModelSpec) -> list[list[Batch]]:
    """The batches of a group have only their first sample in common, which is padded in the first group."""
    samples = create_validation_set(spec, 0, 4)
    full, short = spec.sequence_length, -(-spec.sequence_length // 3)

    def create_batch(lengths_by_row: dict[int, int]) -> Batch:
        batch = samples[np.array(list(lengths_by_row))]
        lengths = np.array(list(lengths_by_row.values()), np.int32)
        return Batch(batch.tokens * (np.arange(full) < lengths[:, None]), lengths, batch.tasks, batch.labels)

    return [
        [
            create_batch({0: short}),
            create_batch({0: short, 1: full}),
            create_batch({0: short, 2: 1, 3: short}),
        ],
        [create_batch({0: full}), create_batch({0: full, 1: short})],
    ]
