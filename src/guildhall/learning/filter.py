"""Evaluation of a member's rules on its update, at the model version that the update would change."""

import logging
from collections.abc import Callable, Sequence

import numpy as np

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import (
    VETO_REASONS,
    DenyAll,
    MaxSkillGain,
    MaxSkillLoss,
    MaxUpdateNorm,
    Rule,
)
from guildhall.formats.weights import Vector
from guildhall.learning.skill_baseline import SkillBaseline, exceeds_limit
from guildhall.learning.vectors import compute_norm
from guildhall.learning.verdict import PASSED, Verdict

logger = logging.getLogger(__name__)


def evaluate_rules(
    update: Vector, rules: Sequence[Rule], get_baseline: Callable[[str], SkillBaseline]
) -> Verdict:
    """Return the verdict of the first rule that rejects update or cannot be evaluated, or PASSED."""
    for rule_index, rule in enumerate(rules):
        try:
            measurement = _find_violation(update, rule, get_baseline)
        except Exception as error:
            # The model is user code that may raise anything, and no failure may let an update pass.
            logger.warning("rule_index=%d cannot be evaluated: %r", rule_index, error)
            return Verdict(Status.SKIPPED, Reason.RULE_ERROR, rule_index)
        if measurement is not None:
            return Verdict(Status.VETOED, VETO_REASONS[type(rule)], rule_index, measurement)
    return PASSED


def _find_violation(update: Vector, rule: Rule, get_baseline: Callable[[str], SkillBaseline]) -> float | None:
    """Return the measurement that exceeds the limit of rule, or None if update passes."""
    match rule:
        case DenyAll():
            return 0.0
        case MaxUpdateNorm(limit):
            norm = compute_norm(update.astype(np.float64))
            return norm if exceeds_limit(norm, limit) else None
        case MaxSkillGain(skill, limit):
            return get_baseline(skill).find_violation(update, 1, limit)
        case MaxSkillLoss(skill, limit):
            return get_baseline(skill).find_violation(update, -1, limit)
