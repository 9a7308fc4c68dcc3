"""Turns a trial's sums into an estimate of what its rules would cost. No I/O."""

import math
from collections.abc import Iterator
from fractions import Fraction

from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.pay.month_values import value_rate
from guildhall.accounting.pay.quality import PEER_TOLERANCE_DIVISOR
from guildhall.accounting.profiles import DenyAll, ExcludeTask, list_dropped_rules
from guildhall.accounting.steps.schedule import compute_profile_interval
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.trials import Trial
from guildhall.schemas.trials import TrialReport, TrialState

# Below this, the standard error of a veto fraction can exceed a tenth.
MIN_RELIABLE_UPDATE_COUNT = 25


def create_report(trial: Trial, view: LedgerView, member: Member, now: float) -> TrialReport:
    control = view.control
    interval = compute_profile_interval(control, control.resolve_rules(member, trial.rules))
    step_fraction = min(
        Fraction(1), Fraction(compute_profile_interval(control, control.resolve_rules(member)), interval)
    )
    vetoed_count = sum(trial.vetoed_counts.values())
    kept_pay = None
    if DenyAll() in trial.rules:
        kept_pay = Fraction(0)
    elif trial.evaluated_count:
        is_smoothed = control.get_settlement_rule(view.open_month) == "smoothed"
        recorded_tasks = getattr(control.latest_pay_rules, "member_tasks", None) or {}
        has_peers = len(control.manifest.model.tasks) == 1 or member.member_id in recorded_tasks
        kept_pay = step_fraction * _estimate_kept_pay(trial, is_smoothed, has_peers)
    notes = list(_list_notes(trial, control, member, now))
    if step_fraction < 1:
        notes.append(
            f"The probes are so large that you would contribute in only 1 of {interval} steps. The estimate "
            "includes that; smaller probes avoid it."
        )
    return TrialReport(
        trial_id=trial.trial_id,
        rules=trial.rules,
        state=_get_state(trial, now),
        update_count=trial.update_count,
        start_timestamp=trial.start_timestamp,
        expiry_timestamp=trial.expiry_timestamp,
        evaluated_count=trial.evaluated_count,
        failed_count=trial.failed_count,
        vetoed_count=vetoed_count,
        vetoed_counts_by_rule=[trial.vetoed_counts.get(index, 0) for index in range(len(trial.rules))],
        veto_fraction=vetoed_count / trial.evaluated_count if trial.evaluated_count else None,
        sample_count=trial.sample_count,
        excluded_sample_count=trial.excluded_sample_count,
        earned_credit=trial.earned_credit,
        forgone_credit=trial.earned_credit - round(step_fraction * trial.kept_credit),
        forgone_pay_fraction=None if kept_pay is None else float(1 - kept_pay),
        refusing_node_ids=list(trial.refusing_node_ids),
        notes=notes,
    )


def compute_forgone_cents(amount_cents: int, revenue_cents: int, forgone_pay_fraction: float) -> int:
    """The revenue is divided by weights, so a member with a large one recovers a part of what it forgoes."""
    remaining_weight = revenue_cents - amount_cents * forgone_pay_fraction
    kept_weight = amount_cents * (1 - forgone_pay_fraction)
    return amount_cents - (round(revenue_cents * kept_weight / remaining_weight) if remaining_weight else 0)


def _estimate_kept_pay(trial: Trial, is_smoothed: bool, has_peers: bool) -> Fraction:
    """The member's present rate stands in for that of its peers, with which the smoothed rule compares it."""
    sample_fraction = Fraction(trial.kept_sample_count, trial.sample_count)
    # Without a gain, as after convergence, the scores are noise and pay follows the samples.
    if trial.earned_credit <= 0 or not trial.kept_sample_count or (is_smoothed and not has_peers):
        return sample_fraction
    if not is_smoothed:
        return min(max(Fraction(trial.kept_credit, trial.earned_credit), Fraction(0)), Fraction(1))
    rate = Fraction(trial.earned_credit, trial.sample_count)
    kept_rate = Fraction(trial.kept_credit, trial.kept_sample_count)
    variation = max(0.0, trial.squared_credit - trial.earned_credit**2 / trial.evaluated_count)
    standard_error = Fraction(math.sqrt(variation)) / trial.sample_count
    value = value_rate(kept_rate, rate, standard_error, int(rate / PEER_TOLERANCE_DIVISOR))
    return sample_fraction * min(1, value)


def _get_state(trial: Trial, now: float) -> TrialState:
    if trial.is_running(now):
        return "running"
    if trial.is_completed:
        return "completed"
    return "stopped" if trial.is_stopped else "expired"


def _list_notes(trial: Trial, control: ControlState, member: Member, now: float) -> Iterator[str]:
    if node_ids := trial.refusing_node_ids:
        yield (
            f"These protected nodes do not permit trials, so their updates are not evaluated: "
            f"{', '.join(node_ids)}. Their administrator can set allow_trials = true in agent.toml."
        )
    if trial.is_running(now) and not trial.evaluated_count and not node_ids:
        yield "No update has been evaluated yet. A trial advances only while your updates are being applied."
    if 0 < trial.evaluated_count < MIN_RELIABLE_UPDATE_COUNT:
        yield f"The estimate is rough, because it covers only {trial.evaluated_count} updates."
    if trial.kept_sample_count and trial.kept_credit < 0:
        yield (
            "The updates that would pass have a negative net score, so the forgone credit can exceed what "
            "you earned. Once the model has converged, pay follows samples more than scores."
        )
    if trial.failed_count:
        yield f"{trial.failed_count} updates could not be evaluated. If that recurs, tell the operator."
    if list_dropped_rules(member.profile.rules, trial.rules):
        yield (
            "The draft removes or relaxes a rule in force. A trial sees only the updates that pass that "
            "rule, so it does not show what you would gain."
        )
    if trial.excluded_sample_count and not all(isinstance(rule, ExcludeTask) for rule in trial.rules):
        yield (
            "The rules were evaluated on updates that still contained the examples which the draft omits, so "
            "the real cost is probably lower."
        )
