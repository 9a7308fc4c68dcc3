"""What a step does with one member's gradient. It depends on no other member's visit."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Status
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.formats.weights import Vector
from guildhall.learning.update import build_update
from guildhall.learning.verdict import Verdict

_get_fingerprinter = functools.lru_cache(1)(Fingerprinter)


@dataclass(frozen=True, eq=False)
class UpdateParameters:
    """The values of the step in which an update is applied, which are the same for all members."""

    control: ControlState
    scale: Vector
    learning_rate: float
    batch_size: int


@dataclass(frozen=True, eq=False)
class FilterResult:
    """update and fingerprint are set if and only if the update passed."""

    verdict: Verdict
    update: Vector | None = None
    fingerprint: Vector | None = None


def filter_gradient(
    step: UpdateParameters, gradient: Vector, sample_count: int, evaluate_profile: Callable[[Vector], Verdict]
) -> FilterResult:
    """Overwrite gradient, which is summed over sample_count samples, with its update, and filter that.

    Raises InvalidInputError if gradient is not finite.
    """
    control = step.control
    update = build_update(
        gradient, step.scale, control.policy, step.learning_rate, sample_count, step.batch_size
    )
    verdict = evaluate_profile(update)
    if verdict.status != Status.APPLIED:
        return FilterResult(verdict)
    fingerprinter = _get_fingerprinter(control.manifest.seed, update.size)
    return FilterResult(verdict, update, fingerprinter.compute_fingerprint(update))


def record_filter_result(entry: np.void, result: FilterResult) -> None:
    """Set the columns of entry that result determines. The path and the score are not among them."""
    entry["status"] = result.verdict.status
    entry["reason"] = result.verdict.reason
    entry["rule_index"] = result.verdict.rule_index
    entry["measurement"] = result.verdict.measurement
    if gains := result.verdict.skill_gains:
        entry["skill_gains"][: len(gains)] = gains
    if result.fingerprint is not None:
        entry["fingerprint"] = result.fingerprint
