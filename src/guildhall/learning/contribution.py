"""What a step does with one member's gradient. It depends on no other member's visit."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Status
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.formats.weights import Vector
from guildhall.learning.update import build_update, discount_update
from guildhall.learning.vectors import compute_norm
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
    """The fields after verdict are set only if the update passed."""

    verdict: Verdict
    update: Vector | None = None
    fingerprint: Vector | None = None
    # Before the discount.
    update_norm: float = 0.0
    sketches: bytes = b""


def filter_gradient(
    step: UpdateParameters,
    gradient: Vector,
    sample_count: int,
    evaluate_profile: Callable[[Vector], Verdict],
    discount: int,
    sketches: bytes = b"",
) -> FilterResult:
    """Overwrite gradient, which is summed over sample_count samples, with its update, and filter that.

    discount is the member's in step, even if the visit began earlier. sketches come from sketch_visit.
    Raises InvalidInputError if gradient is not finite.
    """
    update_norm = create_update(step, gradient, sample_count, discount)
    verdict = evaluate_profile(gradient)
    if verdict.status != Status.APPLIED:
        return FilterResult(verdict)
    return create_filter_result(step, gradient, update_norm, verdict, sketches)


def create_update(step: UpdateParameters, gradient: Vector, sample_count: int, discount: int) -> float:
    """The part of filter_gradient before the rules. Returns the update's norm before the discount."""
    policy = step.control.policy
    update = build_update(gradient, step.scale, policy, step.learning_rate, sample_count, step.batch_size)
    update_norm = compute_norm(update)
    discount_update(update, discount)
    return update_norm


def create_filter_result(
    step: UpdateParameters, update: Vector, update_norm: float, verdict: Verdict, sketches: bytes = b""
) -> FilterResult:
    """The part of filter_gradient after the rules, for an update that passed them."""
    fingerprinter = _get_fingerprinter(step.control.manifest.seed, update.size)
    return FilterResult(verdict, update, fingerprinter.compute_fingerprint(update), update_norm, sketches)


def record_filter_result(entry: np.void, result: FilterResult) -> None:
    """Set the columns of entry that result determines. The path and the score are not among them."""
    entry["status"] = result.verdict.status
    entry["reason"] = result.verdict.reason
    entry["rule_index"] = result.verdict.rule_index
    entry["measurement"] = result.verdict.measurement
    if gains := result.verdict.skill_gains:
        entry["skill_gains"][: len(gains)] = gains
    entry["update_norm"] = result.update_norm
    if result.fingerprint is not None:
        entry["fingerprint"] = result.fingerprint
