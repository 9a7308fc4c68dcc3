import asyncio
import itertools
from datetime import datetime

import pytest

from guildhall.accounting.control.events import MemberAdmitted, MemberRemoved
from guildhall.accounting.control.months import Month, get_month_of_step
from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from tests.support.coroutines import run_async
from tests.support.faulty_store import FAULTS, InterleavingStore, retry_until_available
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger


async def create_ledger(seed=0):
    ledger = MemoryLedger(seed)
    await ledger.commit_step({"alder": 40, "birch": 10, "cedar": 5})
    await ledger.commit_step({"alder": -10, "cedar": -9})
    return ledger


def create_configuration(voters, joint_voters=()):
    voters, joint_voters = (tuple(f"ledger-{index}" for index in each) for each in (voters, joint_voters))
    return ClusterConfiguration(replicas=(), voters=voters, joint_voters=joint_voters)


async def read_months(ledger):
    return (await retry_until_available(ledger.metadata.read_view)).months


@run_async
async def test_settlement_covers_only_its_month_and_departed_members_keep_their_amounts():
    ledger = await create_ledger()
    await ledger.metadata.append_change(MemberRemoved("alder"))
    await ledger.treasury.end_month(FIRST_MONTH)
    preview = await ledger.treasury.preview_settlement(FIRST_MONTH, 100)
    await ledger.metadata.append_change(MemberAdmitted("elm"))
    await ledger.commit_step({"cedar": 3})
    assert await ledger.treasury.settle_month(FIRST_MONTH, 100) == preview
    assert preview.amounts == {"alder": 75, "birch": 25, "cedar": 0}
    assert (await ledger.treasury.request_payout(FIRST_MONTH, "alder")).amount_cents == 75
    assert (await ledger.treasury.request_payout(FIRST_MONTH, "elm")).amount_cents == 0
    second = await ledger.treasury.settle_month("2027-02", 9, end_early=True)
    assert second.amounts == {"alder": 0, "birch": 0, "cedar": 9, "elm": 0}


@pytest.mark.parametrize(
    ("method", "arguments", "error_type"),
    [
        ("settle_month", (FIRST_MONTH, 100), ConflictError),
        ("settle_month", (FIRST_MONTH, -1, True), InvalidInputError),
        ("settle_month", (FIRST_MONTH, 1.5, True), InvalidInputError),
        ("settle_month", ("2027-02", 100, True), ConflictError),
        ("end_month", ("2026-12",), ConflictError),
        ("end_month", ("2027-1",), InvalidInputError),
        ("get_settlement", (FIRST_MONTH,), NotFoundError),
        ("request_payout", (FIRST_MONTH, "alder"), ConflictError),
        ("request_payout", ("2030-01", "alder"), ConflictError),
        ("request_payout", (FIRST_MONTH, "unknown"), NotFoundError),
        ("mark_paid", (FIRST_MONTH, "alder", "transfer"), ConflictError),
        ("mark_paid", (FIRST_MONTH, "alder", " "), InvalidInputError),
    ],
)
@run_async
async def test_preview_and_refused_requests_write_nothing(method, arguments, error_type):
    ledger = await create_ledger()
    revision = ledger.store.revision
    assert (await ledger.treasury.preview_settlement(FIRST_MONTH, 100)).end_step == 2
    with pytest.raises(error_type):
        await getattr(ledger.treasury, method)(*arguments)
    assert ledger.store.revision == revision


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("write_index", range(3))
@run_async
async def test_interrupted_settlement_is_retried_without_ending_the_next_month(write_index, fault):
    ledger = await create_ledger()
    ledger.store.scheduled_faults = [None] * write_index + [fault]
    settlement = await retry_until_available(ledger.treasury.settle_month, FIRST_MONTH, 100, True)
    await ledger.commit_step()
    ledger.store.replay_writes()
    assert ledger.store.fault_counts[fault] == 1
    assert await ledger.create_treasury().settle_month(FIRST_MONTH, 100, True) == settlement
    assert await read_months(ledger) == (Month(FIRST_MONTH, 0, 2, is_settled=True), Month("2027-02", 2))


@run_async
async def test_delayed_settlement_does_not_replace_one_with_another_revenue():
    ledger = await create_ledger()
    await ledger.treasury.end_month(FIRST_MONTH)
    ledger.store.scheduled_faults = ["delayed"]
    with pytest.raises(UnavailableError):
        await ledger.treasury.settle_month(FIRST_MONTH, 100)
    settlement = await ledger.treasury.settle_month(FIRST_MONTH, 200)
    ledger.store.replay_writes()
    assert await ledger.treasury.get_settlement(FIRST_MONTH) == settlement


@pytest.mark.parametrize("seed", range(30))
@run_async
async def test_concurrent_settlements_agree_and_no_step_changes_its_month(seed):
    ledger, observations = await create_ledger(seed), []
    ledger.store.fault_probability = 0.4
    requests = [
        retry_until_available(ledger.create_treasury().settle_month, FIRST_MONTH, revenue_cents, True)
        for revenue_cents in (100, 100, 200, 200)
    ]
    results = asyncio.gather(*requests, return_exceptions=True)
    while not results.done():
        step = (await ledger.commit_step()).step
        observations.append((step, get_month_of_step(await read_months(ledger), step).month))
    ledger.store.replay_writes()
    settlement, months = await ledger.treasury.get_settlement(FIRST_MONTH), await read_months(ledger)
    assert [result for result in await results if not isinstance(result, ConflictError)] == [settlement] * 2
    assert len(months) == 2
    assert all(get_month_of_step(months, step).month == month for step, month in observations)


@run_async
async def test_month_ends_although_a_step_commits_during_every_round_trip():
    ledger = await create_ledger()

    async def commit_step(_):
        assert (await ledger.commit_step()).step < 20

    month = await ledger.create_treasury(InterleavingStore(ledger.store, commit_step)).end_month(FIRST_MONTH)
    assert 2 <= month.end_step < ledger.head.model_version


@run_async
async def test_reader_completes_an_interrupted_month_end():
    ledger = await create_ledger()
    ledger.store.scheduled_faults = [None, "delayed"]
    with pytest.raises(UnavailableError):
        await ledger.treasury.end_month(FIRST_MONTH)
    await ledger.commit_step()
    months = await read_months(ledger)
    ledger.store.replay_writes()
    assert months == await read_months(ledger) == (Month(FIRST_MONTH, 0, 3), Month("2027-02", 3))


@pytest.mark.parametrize("fault", FAULTS)
@run_async
async def test_member_is_paid_once(fault):
    ledger = await create_ledger()
    treasury = ledger.treasury
    await treasury.settle_month(FIRST_MONTH, 100, end_early=True)
    ledger.store.scheduled_faults = [fault]
    requested = await retry_until_available(treasury.request_payout, FIRST_MONTH, "alder")
    ledger.store.scheduled_faults = [None, fault]
    paid = await retry_until_available(treasury.mark_paid, FIRST_MONTH, "alder", "transfer 1")
    ledger.store.replay_writes()
    with pytest.raises(ConflictError, match="already paid with payment_reference='transfer 1'"):
        await treasury.mark_paid(FIRST_MONTH, "alder", "transfer 2")
    assert ledger.store.fault_counts[fault] == 2
    assert (paid.payout_id, paid.amount_cents, paid.is_paid) == (requested.payout_id, 75, True)
    assert await treasury.list_payouts(FIRST_MONTH) == [paid]
    assert await treasury.request_payout(FIRST_MONTH, "alder") == requested


@pytest.mark.parametrize(
    ("time_zone", "calendar_end"),
    [
        ("UTC", "2027-02-01T00:00Z"),
        ("Pacific/Auckland", "2027-01-31T11:00Z"),
        ("America/St_Johns", "2027-02-01T03:30Z"),
    ],
)
@pytest.mark.parametrize(
    ("clock_offsets_seconds", "expected_open_month"),
    [
        ((-1, -1, -1), "2027-01"),
        ((10**9, -1, -1), "2027-01"),
        ((10**9, None, None), "2027-01"),
        ((0, 0, None), "2027-02"),
        ((10**9, 0, -(10**9)), "2027-02"),
        ((340 * 86400, 340 * 86400, 0), "2028-01"),
    ],
)
@run_async
async def test_calendar_needs_a_majority_of_clocks(
    time_zone, calendar_end, clock_offsets_seconds, expected_open_month
):
    ledger, end_time = MemoryLedger(time_zone=time_zone), datetime.fromisoformat(calendar_end).timestamp()
    ledger.replicas.clock_times = [
        None if offset is None else end_time + offset for offset in clock_offsets_seconds
    ]
    await asyncio.gather(*(ledger.create_treasury().end_elapsed_months() for _ in range(3)))
    assert (await ledger.metadata.read_view()).open_month == expected_open_month


@pytest.mark.parametrize(
    ("voters", "joint_voters"),
    [((0, 1, 2), ()), ((0, 1, 2), (0, 1, 3)), ((0, 1, 2), (0, 1, 2, 3, 4)), ((0, 1, 2, 3, 4), ())],
)
@run_async
async def test_month_ends_exactly_if_the_replicas_past_its_end_can_commit(voters, joint_voters):
    configuration = create_configuration(voters, joint_voters)
    end_time = datetime.fromisoformat("2027-02-01T00:00Z").timestamp()
    for clock_times in itertools.product((end_time, None), repeat=5):
        ledger = MemoryLedger()
        ledger.replicas.tracker.configuration, ledger.replicas.clock_times = configuration, clock_times
        await ledger.treasury.end_elapsed_months()

        names = [f"ledger-{index}" for index, clock_time in enumerate(clock_times) if clock_time]
        has_ended = (await ledger.metadata.read_view()).open_month == "2027-02"
        assert has_ended == configuration.has_majority(names), names


@run_async
async def test_calendar_end_of_a_month_that_ended_early_does_not_end_the_next():
    ledger = MemoryLedger()
    await ledger.treasury.end_month(FIRST_MONTH)
    ledger.replicas.clock_times = [datetime.fromisoformat("2027-02-01T00:00Z").timestamp()] * 3
    await ledger.treasury.end_elapsed_months()
    assert (await ledger.metadata.read_view()).open_month == "2027-02"
