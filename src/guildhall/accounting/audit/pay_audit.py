"""Reproduces the periods, quotas, discounts and settlement terms of an export from its earlier records."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import UNSET

from guildhall.accounting.audit.legacy_discounts import LegacyDiscounts
from guildhall.accounting.control.events import PayRulesAdopted
from guildhall.accounting.control.months import Month, get_month_of_step
from guildhall.accounting.control.pay_rules import PayRules, get_verified_data
from guildhall.accounting.control.quotas import QUOTA_CHANGES, allocate_batch
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Entries, create_entries
from guildhall.accounting.pay.discounts import (
    compute_discounts,
    compute_norm_discounts,
    compute_size_discounts,
    has_free_norm_discount,
)
from guildhall.accounting.pay.model_tasks import (
    UPDATE_INTERVAL_STEPS,
    WINDOW_STEP_COUNT,
    interpolate_model_tasks,
    list_measurement_steps,
    may_be_sampled,
    measure_model_tasks,
)
from guildhall.accounting.pay.settlement import Settlement
from guildhall.accounting.pay.valuation import FIRST_CALENDAR_RULE_VERSION, RULE_VERSION, list_rule_versions
from guildhall.accounting.records import GENESIS_STEP, StepRecord
from guildhall.accounting.steps import earlier_schedule, schedule
from guildhall.accounting.steps.schedule import (
    WITHHOLDING_REASONS,
    compute_max_catch_up,
    compute_max_periods,
    find_illegal_period_changes,
)
from guildhall.accounting.steps.standings import FIRST_RECORD_FORMAT, advance_standings
from guildhall.errors import IntegrityError
from guildhall.formats.entries import get_periods

# The most steps that can commit after an event's acknowledgement without pinning it: those in flight.
MAX_UNPINNED_STEP_COUNT = 50


class PayAuditor:
    """Call verify_step for each step after the genesis, in order, and then verify_months."""

    def __init__(self, genesis: ControlState) -> None:
        self._allocation = allocate_batch(genesis)
        self._standings = np.zeros(0, np.int64)
        self._legacy_discounts = LegacyDiscounts()
        self._control = genesis
        self._step_count = 0
        # Those of the previous step, by member index.
        self._periods = np.ones(0, np.int64)
        self._previous_entries = create_entries(0)
        # Both by the first step that pinned the adoption.
        self._rules = {GENESIS_STEP: genesis.pay_rules}
        self._first_months: dict[int, str] = {}
        self._step_count_without_rules = 0
        # By rule version, the last end_step of a month that it can have settled.
        self._last_end_steps: dict[int, int] = {}
        # Those that a later call of measure_model_tasks can need.
        self._records: list[StepRecord] = []
        # By the first step at which each value was measured.
        self._model_tasks = {0: measure_model_tasks(genesis, 0, ())}

    def verify_step(self, record: StepRecord, entries: Entries, control: ControlState) -> None:
        """entries must have passed verify_entries with control."""
        self._control, self._step_count = control, record.step + 1
        self._last_end_steps |= dict.fromkeys(list_rule_versions(record.format_version), self._step_count)
        self._measure_model_tasks(record, control)
        changes = [event.change for event in record.events]
        if any(isinstance(change, QUOTA_CHANGES) for change in changes):
            self._allocation = allocate_batch(control)
        for change in changes:
            if isinstance(change, PayRulesAdopted):
                self._rules[record.step] = control.pay_rules
                self._first_months[record.step] = change.first_month
        self._verify_periods(record, entries, control)
        if control.pay_rules:
            self._verify_quotas(record, entries)
        else:
            self._step_count_without_rules += 1
        self._previous_entries = entries
        terms, version = (control.pay_rules, self._allocation), record.format_version
        if version < FIRST_RECORD_FORMAT:
            expected_columns = self._legacy_discounts.replay_step(*terms, entries, version)
        else:
            expected_columns = {
                "discount": compute_discounts(*terms, self._standings),
                "norm_discount": compute_norm_discounts(*terms, self._standings)
                * has_free_norm_discount(control.manifest.model, entries),
            }
            self._standings = advance_standings(self._standings, entries)
        expected_columns["size_discount"] = compute_size_discounts(self._allocation, entries) * (version >= 6)
        for name, expected in expected_columns.items():
            for row in np.flatnonzero(entries[name] != expected):
                raise IntegrityError(
                    f"step={record.step}: entry of member_id={list(self._allocation.quotas)[row]!r} has "
                    f"{name}={entries[name][row]}; expected {expected[row]}"
                )

    def verify_months(
        self, months: Sequence[Month], settlements: Iterable[Settlement], latest: ControlState | None = None
    ) -> list[str]:
        """Return what is unverified. latest includes the pending events, if the export has them."""
        unverified = []
        if step_count := self._step_count_without_rules:
            unverified.append(f"the quotas of the {step_count} steps that precede the first pay rules")
        for step, first_month in self._first_months.items():
            if (month := get_month_of_step(months, step).month) < first_month:
                raise IntegrityError(f"{step=} of {month=} adopts the pay rules of {first_month=}")
        for settlement in settlements:
            if (
                version := settlement.rule_version
            ) < RULE_VERSION and settlement.settlement_rule == "smoothed":
                statement = f"the settlement of month={settlement.month} has rule_version={version}"
                upgrade = f"the upgrade that introduced rule_version={version + 1}"
                if settlement.end_step > self._last_end_steps.get(version, 0):
                    raise IntegrityError(f"{statement}, but the month ended after {upgrade}")
                unverified.append(f"{statement}, which is right only if the month ended before {upgrade}")
            follows_calendar = settlement.rule_version >= FIRST_CALENDAR_RULE_VERSION
            if not follows_calendar:
                step = max(step for step in self._rules if step < settlement.end_step)
                _verify_pay_rules(settlement, self._rules[step])
            elif settlement.settlement_rule == "smoothed":
                previous, current = (
                    self._model_tasks[max(step for step in self._model_tasks if step <= stop)]
                    for stop in list_measurement_steps(settlement.end_step)
                )
                expected = interpolate_model_tasks(previous, current, settlement.end_step)
                _verify_term(settlement, "model_tasks", expected)
            # Until training resumes, the chain can lack the schedule of the month's rule.
            if latest or self._step_count - settlement.start_step > MAX_UNPINNED_STEP_COUNT:
                control = latest or self._control
                _verify_term(settlement, "settlement_rule", control.get_settlement_rule(settlement.month))
                if follows_calendar:
                    _verify_pay_rules(settlement, control.get_pay_rules(settlement.month))
            else:
                unverified.append(
                    f"settlement_rule={settlement.settlement_rule} of month={settlement.month}"
                    f"{' and its pay rules' * follows_calendar}, because the export lacks the pending events"
                )
        return unverified

    def _measure_model_tasks(self, record: StepRecord, control: ControlState) -> None:
        self._records.append(record)
        if self._step_count % UPDATE_INTERVAL_STEPS == 0:
            stop = self._step_count
            self._records = [
                each
                for each in self._records
                if each.step >= stop - WINDOW_STEP_COUNT or may_be_sampled(each.step, stop)
            ]
            model_tasks = measure_model_tasks(control, stop, self._records)
            if model_tasks != next(reversed(self._model_tasks.values())):
                self._model_tasks[self._step_count] = model_tasks

    def _verify_periods(self, record: StepRecord, entries: Entries, control: ControlState) -> None:
        step, indexes = record.step, entries["member_index"]
        periods = get_periods(entries)
        added_count = len(control.members) - len(self._periods)
        previous_periods = np.pad(self._periods, (0, added_count), constant_values=1)[indexes]
        self._periods = np.ones(len(control.members), np.int64)
        self._periods[indexes] = periods
        # A model change ends every period. No other step withholds every member.
        if np.isin(entries["reason"], WITHHOLDING_REASONS).all():
            return
        quotas = np.fromiter(self._allocation.quotas.values(), np.int64)
        max_periods = compute_max_periods(control.policy, quotas)
        if record.format_version < 5:
            max_periods = max_periods.clip(max=max(1, int(control.policy.max_period_share * step)))
        is_too_long = (periods > max_periods) & (step % periods == 0)
        for row in [
            *find_illegal_period_changes(previous_periods, periods, step),
            *np.flatnonzero(is_too_long),
        ]:
            raise IntegrityError(
                f"{step=}: entry of member_id={list(self._allocation.quotas)[row]!r} has "
                f"period={periods[row]} after period={previous_periods[row]}; "
                f"the policy allows max_period={max_periods[row]}"
            )

    def _verify_quotas(self, record: StepRecord, entries: Entries) -> None:
        quotas = self._allocation.quotas
        if record.batch_size != sum(quotas.values()):
            raise IntegrityError(
                f"step={record.step} has batch_size={record.batch_size}; expected {sum(quotas.values())}"
            )
        base_quotas = np.fromiter(quotas.values(), np.int64)
        if record.has_rotated_quotas:
            base_quotas = self._allocation.rotate_quotas(record.step)
        rules = schedule if record.format_version > earlier_schedule.LAST_RECORD_FORMAT else earlier_schedule
        step_quotas = rules.compute_step_quotas(base_quotas, get_periods(entries), record.step)
        backlogs = rules.list_backlogs(self._previous_entries, len(self._control.members))
        backlogs = backlogs[entries["member_index"]]
        max_counts = step_quotas + backlogs.clip(0, compute_max_catch_up(step_quotas))
        for row in np.flatnonzero(entries["sample_count"] > max_counts):
            member_id = list(quotas)[row]
            raise IntegrityError(
                f"step={record.step}: entry of {member_id=} has sample_count={entries['sample_count'][row]} "
                f"with quota={step_quotas[row]} and backlog={max(0, backlogs[row])}"
            )
        expected = entries.copy()
        rules.write_backlogs(expected, backlogs, step_quotas)
        expected["backlog"] *= record.format_version >= 5
        for name in "backlog", "awaits_first_visit":
            for row in np.flatnonzero(entries[name] != expected[name]):
                raise IntegrityError(
                    f"step={record.step}: entry of member_id={list(quotas)[row]!r} has "
                    f"{name}={entries[name][row]}; expected {expected[name][row]}"
                )


def _verify_term(settlement: Settlement, name: str, expected: object) -> None:
    if (actual := getattr(settlement, name)) != expected:
        raise IntegrityError(
            f"the settlement of month={settlement.month} has {name}={actual}; expected {expected}"
        )


def _verify_pay_rules(settlement: Settlement, rules: PayRules | None) -> None:
    _verify_term(settlement, "max_rate_percent", rules.max_rate_percent if rules else None)
    _verify_term(settlement, "verified_data", get_verified_data(rules) or UNSET)
