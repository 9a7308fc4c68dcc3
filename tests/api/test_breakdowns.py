"""A month's breakdown, from entries whose costs are known."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import SKIP_REASONS, Reason, Status, create_entries
from guildhall.accounting.pay.breakdown import Cost
from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.pay.sample_losses import LossCause
from guildhall.accounting.pay.weighted_totals import measure_step
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxSkillLoss, MaxTotalSkillGain, Profile
from guildhall.accounting.records import encode_record
from guildhall.api import breakdowns
from guildhall.api.cost_wording import describe_cost
from guildhall.client.statements import format_breakdown
from guildhall.ledger.keyspace import keys
from guildhall.ledger.months import month_history
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger

QUOTA, SCORE, STEP_COUNT = 10, 1000, 1024
# The three members receive 1,000.00 each if none has a cost.
REVENUE_CENTS = 300_000
RULES = MaxSkillGain("pricing"), MaxSkillLoss("cooking"), ExcludeTask("loans")
VETOED = {"status": Status.VETOED, "score": 0, "profile_version": 1}
SKIPPED = {"status": Status.SKIPPED, "score": 0, "sample_count": 0}


class TableLedger:
    """Serves a table of entries. Every cell starts as an applied entry; column 0 is the explained member."""

    def __init__(self, rule="smoothed", sizes=(1000, 1000, 1000), **pay_rules):
        self.store = self.replicas = self.treasury = self
        self.adjustments, self.earlier_adjustments, self.read_count = (), (), 0
        self.months = (Month(FIRST_MONTH, 0, STEP_COUNT),)
        memory_ledger = MemoryLedger()
        control, self._record = memory_ledger.control, replace(memory_ledger.replicas.records[0], events=())
        changes = [
            events.PolicyChanged(replace(control.policy, target_batch_size=3 * QUOTA)),
            events.PayRulesScheduled(PayRules(settlement_rule=rule, **pay_rules), FIRST_MONTH),
            events.PayRulesAdopted(FIRST_MONTH),
            *(
                events.NodeDataChanged(key, "node", size, key)
                for key, size in zip(MEMBER_IDS, sizes, strict=True)
            ),
        ]
        self.control = apply_events(
            control, (events.Event(*each) for each in enumerate(changes, control.sequence + 1))
        )
        self.batch_sizes = [3 * QUOTA] * STEP_COUNT
        self.entries = create_entries(3 * STEP_COUNT).reshape(STEP_COUNT, 3)
        self.entries["member_index"], self.entries["update_norm"] = range(3), 1
        self.entries["status"], self.entries["sample_count"], self.entries["score"] = (
            Status.APPLIED,
            QUOTA,
            SCORE,
        )

    def set_columns(self, steps, **columns):
        for name, value in columns.items():
            self.entries[name][steps, 0] = value

    async def get_totals(self, head, version):
        boundary = Boundary.create_empty()
        for step in range(version):
            boundary = boundary.add_entries(self.entries[step], self.batch_sizes[step])
        return boundary

    async def get_records(self, head, start_step, end_step):
        records = (replace(self._record, step=step, task_losses=()) for step in range(start_step, end_step))
        return list(map(encode_record, records))

    async def run_transaction(self, conditions, operations):
        """Returns the adjustments of the first month, which only a later one reads this way."""
        value = SimpleNamespace(value=msgspec.json.encode(self.earlier_adjustments), mod_revision=1)
        return SimpleNamespace(values={keys.ADJUSTMENTS + FIRST_MONTH: value})

    async def get_control_state(self, head, version):
        return self.control

    async def get_pay_rules(self, head, version):
        return self.control.pay_rules

    async def get_member_entries(self, head, member_index, start_step, limit, includes_scales):
        steps = list(range(STEP_COUNT)[start_step : start_step + limit])
        self.read_count += len(steps)
        scales = [measure_step(self.entries[step], self.batch_sizes[step]) for step in steps]
        return steps, self.entries[steps, member_index], [], scales

    async def get_profile(self, head, member_id, version):
        return Profile(version, RULES)

    async def list_adjustments(self, month):
        return self.adjustments

    async def create_breakdown(self, names_subjects=True, member_index=0):
        view = SimpleNamespace(control=self.control, months=self.months, epoch=1, head=None)
        breakdown = await breakdowns.BreakdownReader(self).create_breakdown(
            view,
            self.months[-1],
            self.control.members[MEMBER_IDS[member_index]],
            REVENUE_CENTS,
            names_subjects,
        )
        assert (
            breakdown.reference_cents - sum(line.cost_cents for line in breakdown.lines)
            == breakdown.amount_cents
        )
        return breakdown


def get_costs(breakdown):
    return {(line.code, line.subject): line.cost_cents for line in breakdown.lines if line.code != "scaling"}


def create_lossy_ledger(rule="smoothed"):
    """The member loses half of its samples, so it receives 600.00. Each eighth that it lost costs 125.00."""
    ledger = TableLedger(rule)
    ledger.set_columns(slice(0, 64), **VETOED, reason=Reason.MAX_SKILL_GAIN)
    ledger.set_columns(slice(64, 192), **VETOED, reason=Reason.MAX_SKILL_LOSS, rule_index=1)
    ledger.set_columns(slice(192, 320), **SKIPPED, reason=Reason.ABSENT)
    ledger.set_columns(slice(320, 576), excluded_count=QUOTA // 2, exclusion_version=1, score=SCORE // 2)
    ledger.set_columns(
        slice(576, 704), discount=500, score=SCORE // 2, compared_count=4, expected_agreement=50
    )
    return ledger


@run_async
async def test_members_share_a_settlement_until_the_revenue_or_an_adjustment_changes(monkeypatch):
    monkeypatch.setattr(month_history, "settle_totals", Mock(wraps=month_history.settle_totals))
    ledger = TableLedger()
    reader = breakdowns.BreakdownReader(ledger)
    view = SimpleNamespace(control=ledger.control, months=ledger.months, epoch=1, head=None)

    async def list_amounts(revenue_cents):
        return [
            (await reader.create_breakdown(view, ledger.months[0], member, revenue_cents, True)).amount_cents
            for member in ledger.control.members.values()
        ]

    assert await list_amounts(300) == [100, 100, 100]
    assert await list_amounts(600) == [200, 200, 200]
    ledger.adjustments = (
        Adjustment(
            member_id=MEMBER_IDS[0], discount_percent=100, reason="Copy", timestamp=0, token_sha256=""
        ),
    )
    assert await list_amounts(600) == [0, 300, 300]
    assert month_history.settle_totals.call_count == 3


@pytest.mark.parametrize("rule", ["monthly", "smoothed"])
@run_async
async def test_each_cause_has_its_cost_and_a_veto_names_its_skill(rule):
    breakdown = await create_lossy_ledger(rule).create_breakdown()
    assert (breakdown.reference_cents, breakdown.amount_cents) == (100_000, 60_000)
    assert get_costs(breakdown) == {
        ("max_skill_gain", "pricing"): 6250,
        ("max_skill_loss", "cooking"): 12_500,
        ("absent", None): 12_500,
        ("excluded_tasks", "loans"): 12_500,
        ("wrong_labels", None): 6250,
    }
    expected = '-62.50 EUR  Vetoes by your rule against improving the skill "pricing", in 64 of 1,024 steps'
    assert expected in format_breakdown(breakdown, Currency("EUR", 2))


@run_async
async def test_skill_is_named_as_an_excluded_task_only_if_a_task_has_its_name():
    ledger = create_lossy_ledger()
    task_name = ledger.control.manifest.model.tasks[0].name
    rules = (*RULES, MaxTotalSkillGain("patient-risk", 0), MaxTotalSkillGain(task_name, 0))
    ledger.get_profile = AsyncMock(return_value=Profile(1, rules))
    assert ("excluded_tasks", ", ".join(sorted(["loans", task_name]))) in get_costs(
        await ledger.create_breakdown()
    )


@run_async
async def test_short_samples_cost_their_missing_tokens():
    ledger = TableLedger(mean_token_counts={MEMBER_IDS[0]: 10}, default_token_count=20)
    ledger.set_columns(slice(None), score=SCORE // 2)
    breakdown = await ledger.create_breakdown()
    assert (get_costs(breakdown), breakdown.amount_cents) == ({("sample_length", None): 50_000}, 60_000)


@run_async
async def test_caller_without_access_to_profiles_sees_no_skill_or_task():
    breakdown = await create_lossy_ledger().create_breakdown(names_subjects=False)
    assert not any(name in repr(breakdown) for name in ("pricing", "cooking", "loans"))


@run_async
async def test_paused_month_is_explained_by_the_months_that_it_counts():
    ledger = create_lossy_ledger()
    expected = await ledger.create_breakdown()
    ledger.months += (Month("2027-02", STEP_COUNT, STEP_COUNT),)
    assert await ledger.create_breakdown() == replace(expected, month="2027-02")
    assert expected.cents_by_month == {FIRST_MONTH: expected.amount_cents}


@pytest.mark.parametrize(("step_count", "first_counted_index"), [(1, 0), (60, 0), (80, 1), (150, 2)])
@run_async
async def test_short_months_do_not_displace_the_earlier_ones(step_count, first_counted_index):
    ledger = TableLedger()
    boundaries = [0, *range(STEP_COUNT - 4 * step_count, STEP_COUNT + 1, step_count)]
    ledger.months = [Month(f"2027-0{index + 1}", *boundaries[index : index + 2]) for index in range(5)]
    expected_months = [each.month for each in ledger.months[first_counted_index:]]
    assert (await ledger.create_breakdown()).counted_months == expected_months


@pytest.mark.parametrize("rule", ["monthly", "smoothed"])
@run_async
async def test_larger_quotas_within_a_month_do_not_cost_the_largest_member(rule):
    ledger = TableLedger(rule)
    ledger.entries["sample_count"][900:], ledger.batch_sizes[900:] = (80, 20, 20), [120] * (STEP_COUNT - 900)
    ledger.entries["score"] = 100 * ledger.entries["sample_count"]
    largest, other, _ = [await ledger.create_breakdown(member_index=index) for index in range(3)]
    assert [[line.code for line in each.lines] for each in (largest, other)] == [["data_size"]] * 2
    assert largest.lines[0].cost_cents < 0 < other.lines[0].cost_cents


@run_async
async def test_reference_is_the_same_for_every_member():
    ledger = create_lossy_ledger()
    breakdowns = [await ledger.create_breakdown(member_index=index) for index in range(3)]
    assert [each.reference_cents for each in breakdowns] == [100_000] * 3
    assert [(line.code, line.cost_cents) for line in breakdowns[1].lines] == [("scaling", -20_000)]


@run_async
async def test_absence_costs_the_same_however_many_others_share_it():
    ledger = TableLedger()
    ledger.set_columns(slice(0, 256), **SKIPPED, reason=Reason.ABSENT)
    for name, value in (SKIPPED | {"reason": Reason.NO_CUSTODIAN}).items():
        ledger.entries[name][512:, :2] = value
    expected = {("absent", None): 25_000, ("no_custodian", None): 50_000}
    assert get_costs(await ledger.create_breakdown()) == expected
    # The third member has trained alone in half of the steps.
    assert get_costs(await ledger.create_breakdown(member_index=2)).keys() == {("training_alone", None)}


@run_async
async def test_adjustment_of_a_counted_month_has_its_own_line_and_reason():
    ledger = TableLedger()
    ledger.earlier_adjustments = (
        Adjustment(
            member_id=MEMBER_IDS[0], discount_percent=50, reason="Copies", timestamp=0, token_sha256=""
        ),
    )
    ledger.months += (Month("2027-02", STEP_COUNT, STEP_COUNT),)
    breakdown = await ledger.create_breakdown()
    assert (get_costs(breakdown), breakdown.amount_cents) == (
        {("earlier_adjustment", FIRST_MONTH): 50_000},
        60_000,
    )
    assert (breakdown.lines[0].label, breakdown.lines[0].advice) == (
        f"The operator's discount of 50% on your training in {FIRST_MONTH}",
        "The operator's reason: Copies",
    )


@run_async
async def test_skipped_visit_with_a_path_costs_its_quota_and_leaves_no_other_cause():
    ledger = TableLedger()
    for offset in 0, 1:
        columns = SKIPPED | {"sample_count": QUOTA + 2 * offset, "backlog": QUOTA * (offset + 1)}
        ledger.set_columns(slice(offset, None, 16), **columns, reason=Reason.NO_CUSTODIAN)
    for offset in range(2, 12):
        ledger.set_columns(slice(offset, None, 16), sample_count=QUOTA + 2, backlog=22 - 2 * offset)
    expected = {("no_custodian", None): 12_500, ("caught_up", None): -12_500}
    assert get_costs(await ledger.create_breakdown()) == expected


@run_async
async def test_caught_up_samples_offset_the_absence_and_are_no_larger_quota():
    ledger = TableLedger()
    ledger.set_columns(slice(0, None, 16), **SKIPPED, reason=Reason.LATE, backlog=QUOTA)
    for offset in range(1, 6):
        columns = {"sample_count": QUOTA + 2, "score": SCORE * (QUOTA + 2) // QUOTA}
        ledger.set_columns(slice(offset, None, 16), **columns, backlog=QUOTA - 2 * offset)
    assert get_costs(await ledger.create_breakdown()) == {("late", None): 6250, ("caught_up", None): -6250}


@run_async
async def test_distant_member_pays_only_for_the_due_steps_that_it_misses():
    ledger = TableLedger()
    ledger.set_columns(slice(None), **SKIPPED, reason=Reason.NOT_DUE, period_exponent=4)
    due_columns = {"status": Status.APPLIED, "reason": 0, "sample_count": 16 * QUOTA, "score": 16 * SCORE}
    ledger.set_columns(slice(None, None, 16), **due_columns, update_norm=4)
    assert (await ledger.create_breakdown()).lines == []
    ledger.set_columns(slice(0, 256, 16), **SKIPPED, reason=Reason.LATE)
    ledger.set_columns(slice(256, 512), **VETOED, reason=Reason.DENY_ALL, sample_count=0)
    breakdown = await ledger.create_breakdown(names_subjects=False)
    assert get_costs(breakdown) == {("late", None): 25_000, ("deny_all", None): 25_000}


@pytest.mark.parametrize(
    ("columns", "expected_costs"),
    [
        ({"score": SCORE * 2 // 5}, {"score": 20_000}),
        ({"score": 2 * SCORE}, {"rate_limit": 80_000, "score": -100_000}),
        ({"sample_count": QUOTA // 2, "score": SCORE // 2}, {"data_size": 50_000}),
        (
            {"sample_count": 2, "score": SCORE // 5, "update_norm": 0},
            {"data_size": 80_000, "memorized_rows": 20_000},
        ),
        ({"discount": 500, "score": SCORE // 2}, {"large_updates": 50_000}),
        (
            {"discount": 500, "score": SCORE // 2, "compared_count": 4, "recency": 512, "copy_count": 2},
            {"copies": 50_000},
        ),
    ],
)
@run_async
async def test_single_cause_has_the_whole_cost(columns, expected_costs):
    ledger = TableLedger()
    ledger.set_columns(slice(None), **columns)
    assert {
        code: cents for (code, _), cents in get_costs(await ledger.create_breakdown()).items()
    } == expected_costs


@run_async
async def test_unverified_size_explains_only_a_quota_below_the_average():
    ledger = TableLedger(sizes=(2000, 1000, 1000))
    assert (await ledger.create_breakdown()).lines == []
    ledger.set_columns(slice(None), sample_count=QUOTA - 1)
    assert get_costs(await ledger.create_breakdown()) == {("unverified_size", None): 10_000}


@pytest.mark.parametrize(
    ("size", "token_count", "expected_code", "expected_advice"),
    [(1000, 8, "size_limit", "counts samples"), (125, 32, "unrecorded_length", "--tokens")],
)
@run_async
async def test_record_that_lowers_the_quota_is_named(size, token_count, expected_code, expected_advice):
    ledger = TableLedger()
    changes = (
        events.SampleLimitChanged(MEMBER_IDS[0], 125),
        events.NodeDataChanged(MEMBER_IDS[0], "node", size, "own", "", token_count),
        *(events.NodeDataChanged(key, "node", 1000, key, "", 8) for key in MEMBER_IDS[1:]),
    )
    log = (events.Event(*each) for each in enumerate(changes, ledger.control.sequence + 1))
    ledger.control = apply_events(ledger.control, log)
    ledger.set_columns(slice(None), sample_count=QUOTA // 2, score=SCORE // 2)
    (line, _) = (await ledger.create_breakdown()).lines
    assert (line.code, expected_advice in line.advice) == (expected_code, True)


@run_async
async def test_exclusion_costs_the_whole_amount_and_shows_the_reason():
    ledger = TableLedger()
    ledger.adjustments = (
        Adjustment(
            member_id=MEMBER_IDS[0], discount_percent=100, reason="Random words", timestamp=0, token_sha256=""
        ),
    )
    (line,) = (await ledger.create_breakdown()).lines
    assert (line.kind, line.cost_cents, line.advice) == (
        "adjustment",
        100_000,
        "The operator's reason: Random words",
    )


@run_async
async def test_steps_in_which_nobody_earned_cost_nothing():
    ledger = TableLedger()
    for name, value in (SKIPPED | {"reason": Reason.SMALL_GROUP}).items():
        ledger.entries[name][512:] = value
    ledger.set_columns(slice(0, 256), **SKIPPED, reason=Reason.ABSENT)
    assert get_costs(await ledger.create_breakdown()) == {("absent", None): 50_000}


@run_async
async def test_month_of_several_pages_is_exact(monkeypatch):
    ledger = create_lossy_ledger()
    expected = await ledger.create_breakdown()
    monkeypatch.setattr(breakdowns, "MAX_PAGE_SIZE", 100)
    assert await ledger.create_breakdown() == expected


@run_async
async def test_long_month_is_estimated_from_a_bounded_sample(monkeypatch):
    for name, value in {"MAX_ENTRY_COUNT": 100, "PAGE_COUNT": 16, "PAGE_SIZE": 4}.items():
        monkeypatch.setattr(breakdowns, name, value)
    ledger = create_lossy_ledger()
    breakdown = await ledger.create_breakdown()
    assert (breakdown.is_sampled, ledger.read_count) == (True, 64)
    monkeypatch.undo()
    assert breakdown.lines == (await ledger.create_breakdown()).lines


@pytest.mark.parametrize(
    ("vetoed_steps", "expected_codes"),
    [(slice(8, 60), {"unsampled"}), (slice(0, 8), {"deny_all", "unsampled"})],
)
@run_async
async def test_sampling_error_is_not_attributed_to_a_cause(monkeypatch, vetoed_steps, expected_codes):
    for name, value in {"MAX_ENTRY_COUNT": 100, "PAGE_COUNT": 16, "PAGE_SIZE": 4}.items():
        monkeypatch.setattr(breakdowns, name, value)
    ledger = TableLedger()
    ledger.set_columns(vetoed_steps, **VETOED, reason=Reason.DENY_ALL, sample_count=0)
    breakdown = await ledger.create_breakdown()
    assert {line.code for line in breakdown.lines} == expected_codes | {"scaling"}
    assert ("in about" in format_breakdown(breakdown, Currency("EUR", 2))) == ("deny_all" in expected_codes)


@pytest.mark.parametrize("rule", ["monthly", "smoothed"])
@run_async
async def test_month_without_sample_totals_has_an_average_and_its_causes(rule):
    ledger = TableLedger(rule)
    ledger.entries["is_migrated"] = 1
    ledger.set_columns(slice(0, STEP_COUNT // 2), **SKIPPED, reason=Reason.ABSENT)
    breakdown = await ledger.create_breakdown()
    assert breakdown.reference_cents == pytest.approx(100_000, rel=0.15)
    assert breakdown.lines[0].code == "absent"


@pytest.mark.parametrize("reason", [reason for reason in Reason if reason != Reason.NONE])
def test_every_reason_has_a_label_and_advice(reason):
    cause = LossCause("absence" if reason in SKIP_REASONS else "veto", reason.name.lower())
    line = describe_cost(Cost(cause, 1, 1), None)
    assert line.label[0].isupper() and line.advice.endswith(".")
