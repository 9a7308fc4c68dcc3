"""Evaluation of a member's rules on its update, at the model version that the update would change."""

import logging
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Protocol

import numpy as np

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Reason, Status
from guildhall.accounting.profiles import (
    VETO_REASONS,
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rule,
    get_probe_name,
)
from guildhall.accounting.steps.skill_totals import MAX_HELD_OUT_TOTAL, MemberTotals, get_allowed_gain
from guildhall.errors import IntegrityError
from guildhall.formats.weights import Vector
from guildhall.learning.vectors import compute_norm
from guildhall.learning.verdict import PASSED, Verdict
from guildhall.system.limits import is_limit_error

# The smallest value of the skill_gains column. Recording a larger gain than the true one is safe.
MIN_RECORDED_GAIN = -(1 << 63)

logger = logging.getLogger(__name__)


class GainEvaluator(Protocol):
    def compute_gain(self, update: Vector) -> float: ...


class SkillEvaluator(GainEvaluator, Protocol):
    """The methods of SkillBaseline, which needs PyTorch."""

    def find_violation(self, update: Vector, sign: int, limit: float) -> float | None: ...


@dataclass(frozen=True)
class RuleContext:
    """Everything besides the update that its member's rules read."""

    # Takes a result of get_probe_name.
    get_baseline: Callable[[str], SkillEvaluator]
    # The samples from which the update was computed, by task name.
    task_counts: Mapping[str, int]
    # The member's totals before the step.
    skill_totals: MemberTotals
    # Takes the same name, for a projected rule. None omits the gain, which no applied entry may lack.
    get_held_out: Callable[[str], GainEvaluator] | None = None


def evaluate_rules(update: Vector, rules: Sequence[Rule], context: RuleContext) -> Verdict:
    """Evaluate rules in order, until one rejects the update or cannot be evaluated."""
    return combine_verdicts(
        evaluate_rule(update, rule, rule_index, context) for rule_index, rule in enumerate(rules)
    )


def evaluate_cheap_rules_first(
    update: Vector, rules: Sequence[Rule], context: RuleContext, get_check: Callable[[str], SkillEvaluator]
) -> Verdict:
    """Like evaluate_rules, but run no pass over a probe if any rule rejects the update without one.

    get_check returns a skill's DirectionalCheck.
    """
    cheap_context = replace(context, get_baseline=get_check, get_held_out=None)
    for rule_index, rule in enumerate(rules if len(rules) > 1 else ()):
        if not isinstance(rule, MaxTotalSkillGain):
            verdict = evaluate_rule(update, rule, rule_index, cheap_context)
            if verdict.status != Status.APPLIED:
                return verdict
    return evaluate_rules(update, rules, context)


def combine_verdicts(verdicts: Iterable[Verdict]) -> Verdict:
    """Return a profile's verdict from those of its rules, which must be in profile order."""
    skill_gains: tuple[int, ...] = ()
    for verdict in verdicts:
        if verdict.status != Status.APPLIED:
            return verdict
        skill_gains += verdict.skill_gains
    return Verdict(Status.APPLIED, Reason.NONE, skill_gains=skill_gains)


def evaluate_rule(update: Vector, rule: Rule, rule_index: int, context: RuleContext) -> Verdict:
    """Return the verdict of one rule. Rules are independent, so they may be evaluated in parallel."""
    try:
        return _decide_rule(update, rule, rule_index, context)
    except (IntegrityError, MemoryError):
        # The process lost an input or lacks memory, which says nothing about the update or the rule.
        raise
    except Exception as error:
        if is_limit_error(error):
            raise MemoryError(str(error)) from error
        # The model is user code that may raise anything, and no failure may let an update pass.
        logger.warning("rule_index=%d cannot be evaluated: %r", rule_index, error)
        return Verdict(Status.SKIPPED, Reason.RULE_ERROR, rule_index)


def _decide_rule(update: Vector, rule: Rule, rule_index: int, context: RuleContext) -> Verdict:
    # The measurement that exceeds the limit, or None if update passes.
    violation: float | None
    match rule:
        case DenyAll():
            violation = 0.0
        case ExcludeTask(task):
            violation = context.task_counts.get(task) or None
        case MaxUpdateNorm(limit):
            if not math.isfinite(norm := compute_norm(update.astype(np.float64))):
                raise FloatingPointError(f"the update has {norm=}")
            violation = norm if norm > limit else None
        case MaxSkillGain(_, limit, is_projected):
            name = get_probe_name(rule)
            violation = context.get_baseline(name).find_violation(update, 1, limit)
            if violation is None and is_projected and context.get_held_out:
                gain = round(context.get_held_out(name).compute_gain(update) * SCORE_UNITS_PER_LOSS)
                gain = max(MIN_RECORDED_GAIN, min(gain, MAX_HELD_OUT_TOTAL))
                return Verdict(Status.APPLIED, Reason.NONE, skill_gains=(gain,))
        case MaxSkillLoss(skill, limit):
            violation = context.get_baseline(skill).find_violation(update, -1, limit)
        case MaxTotalSkillGain(skill):
            allowed_gain = get_allowed_gain(rule, context.skill_totals)
            exact_gain = context.get_baseline(skill).compute_gain(update)
            # Rounding up keeps the true sum below the recorded one. math.ceil raises for NaN and infinity.
            gain = max(MIN_RECORDED_GAIN, math.ceil(exact_gain * SCORE_UNITS_PER_LOSS))
            if gain <= allowed_gain:
                return Verdict(Status.APPLIED, Reason.NONE, skill_gains=(gain,))
            violation = (context.skill_totals.get(skill, 0) + gain) / SCORE_UNITS_PER_LOSS
    if violation is None:
        return PASSED
    return Verdict(Status.VETOED, VETO_REASONS[type(rule)], rule_index, violation)
