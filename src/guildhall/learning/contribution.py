"""What a step does with one member's gradient. It depends on no other member's visit."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import FINGERPRINT_SIZE, Entries
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.backends.vector_kernels import Array, Block, Input, Output, define_kernel
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples
from guildhall.formats.weights import Vector
from guildhall.learning.update import UpdateBuilder, UpdateNorms
from guildhall.learning.verdict import Verdict

get_fingerprinter = functools.lru_cache(1)(Fingerprinter)
MAX_LABEL_PRODUCT = 2**31 - 1


@dataclass(frozen=True, eq=False)
class UpdateParameters:
    """The values of the step in which an update is applied, which are the same for all members."""

    control: ControlState
    scale: Vector
    learning_rate: float
    batch_size: int

    @functools.cached_property
    def builder(self) -> UpdateBuilder:
        return UpdateBuilder(self.scale, self.control.policy, self.learning_rate, self.batch_size)


class FilterResult(NamedTuple):
    """The fields after verdict are set only if the update passed."""

    verdict: Verdict
    fingerprint: Vector | None = None
    # Before the discount and the noise.
    norms: UpdateNorms = UpdateNorms(0.0, 0.0)
    # The product of the applied update with the result of compute_label_direction.
    label_product: float = 0.0


@define_kernel(Input(np.float32), Output(np.float32), Input(np.int8), Input(np.float32))
def _add_and_measure(block: Block, update: Array, total: Array, signs: Array, direction: Array) -> None:
    total.store(total.load() + (values := update.load()))
    block.add_to_sum(values * signs.load().astype(np.float32), FINGERPRINT_SIZE)
    block.add_to_sum(values * direction.load())


@functools.lru_cache(1)
def _get_signs(seed: int, parameter_count: int) -> NDArray[np.int8]:
    return get_fingerprinter(seed, parameter_count).signs.astype(np.int8)


def apply_update(
    step: UpdateParameters, update: Vector, total: Vector, label_direction: Vector
) -> tuple[Vector, float]:
    """Add update to total, and return its fingerprint and its label product."""
    signs = _get_signs(step.control.manifest.seed, len(update))
    *fingerprint, label_product = _add_and_measure(update, total, signs, label_direction)
    return np.array(fingerprint, np.float32), label_product


def record_filter_results(entries: Entries, results: Sequence[FilterResult]) -> None:
    """Set the columns that results determine. entries must have their paths and discounts."""
    for column in "status", "reason", "rule_index", "measurement":
        entries[column] = [getattr(result.verdict, column) for result in results]
    entries["update_norm"] = [result.norms.total for result in results]
    entries["trunk_norm"] = [result.norms.trunk for result in results]
    sample_counts = count_used_samples(entries).clip(1) * (1 - entries["discount"] / DISCOUNT_SCALE)
    products = np.nan_to_num([result.label_product for result in results]) / sample_counts
    entries["label_product"] = np.rint(products).clip(-MAX_LABEL_PRODUCT, MAX_LABEL_PRODUCT)
    fingerprints, skill_gains = entries["fingerprint"], entries["skill_gains"]
    for row, result in enumerate(results):
        if result.fingerprint is not None:
            fingerprints[row] = result.fingerprint
        if gains := result.verdict.skill_gains:
            skill_gains[row, : len(gains)] = gains
