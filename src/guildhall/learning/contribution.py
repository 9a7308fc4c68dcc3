"""What a step does with one member's gradient. It depends on no other member's visit."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Entries
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples
from guildhall.formats.weights import Vector
from guildhall.learning.update import UpdateBuilder, UpdateNorms
from guildhall.learning.vectors import compute_dot_product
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


def create_filter_result(
    step: UpdateParameters, update: Vector, norms: UpdateNorms, verdict: Verdict, label_direction: Vector
) -> FilterResult:
    """Return the result of an update that passed the rules."""
    fingerprinter = get_fingerprinter(step.control.manifest.seed, update.size)
    label_product = compute_dot_product(update, label_direction)
    return FilterResult(verdict, fingerprinter.compute_fingerprint(update), norms, label_product)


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
