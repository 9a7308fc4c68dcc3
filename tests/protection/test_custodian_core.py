import asyncio
import os
import signal
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.codecs.shares import MAX_UNITS, round_with_noise, subtract_mask
from guildhall.custodian.checker_processes import CheckerProcesses
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.server import CustodianServer, JobRunners
from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError
from guildhall.protection.key_streams import expand_mask_bits
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, draw_noise, expand_noise
from guildhall.protection.projections import MAX_DIRECTION_COUNT
from guildhall.protection.sealing import SeedSealer, ShareSeeds, verify_session_key
from guildhall.protection.shares import create_share_context
from guildhall.transport.certificates import Authority
from guildhall.wire.custodian_messages import (
    OfferBasis,
    ReleaseSum,
    SealedShare,
    SetBasis,
    ShareContext,
)
from guildhall.wire.step_messages import StepKey
from tests.support.models import STANDIN_SPEC
from tests.support.protection import AUTHORITY, CUSTODIAN_KEY, NOISE_SEED, STEP, Submission, create_basis

UPDATES = 2 * np.random.default_rng(0).integers(-50, 50, (3, 600))
MAX_NORM = np.linalg.norm(UPDATES, axis=1).max()
ALL_INVALID = dict.fromkeys(range(3), "INVALID")


def release_all(submission, request=None):
    submission.check_shares(request)
    return submission.release_sum(step=request and request.step)


def test_sum_is_released_once_and_no_later_request_reopens_its_step():
    submission = Submission(UPDATES)

    assert (submission.add_worker_shares(release_all(submission)) == UPDATES.sum(0)).all()
    with pytest.raises(ConflictError, match="is not open"):
        submission.release_sum()
    # Another epoch replaces the batch, and the first is still remembered.
    Submission(UPDATES, core=submission.core, step=StepKey(2, 5)).check_shares()
    with pytest.raises(ConflictError, match="is not open"):
        submission.check_shares()


def test_noise_enters_the_products_and_the_sum_but_not_the_norm():
    submission = Submission(UPDATES, max_norm=MAX_NORM, deviation=400)
    expected_norms = np.frombuffer(release_all(Submission(UPDATES)).products).reshape(3, -1)[:, -1]

    released = release_all(submission)

    rows, updates = np.frombuffer(released.products).reshape(3, -1), submission.applied_updates
    assert (updates - UPDATES).std() == pytest.approx(400, rel=0.1)
    assert rows[:, -1] == pytest.approx(expected_norms, rel=0.01)
    directions = np.asarray(submission.basis.directions, np.float64)
    for products, update in zip(submission.products + rows[:, :-1], updates, strict=True):
        fingerprint = Fingerprinter(0, 600).compute_fingerprint(update)
        assert products == pytest.approx([*fingerprint, *directions @ update])
    seed = combine_seeds("custodian", dict.fromkeys(range(3), NOISE_SEED))
    supplement = np.rint(expand_noise(seed, STEP, SUPPLEMENT_INDEX, 600, 400 * 5**0.5))
    assert (submission.add_worker_shares(released) == updates.sum(0) + supplement).all()


def test_norm_of_an_update_below_one_unit_is_estimated_without_the_rounding_error():
    """The pay for memorized rows depends on such norms."""
    updates = np.random.default_rng(0).normal(0, 0.02, (64, 5000)) * np.c_[[1, 2] * 32]
    submission = Submission(updates, deviation=6)

    norms = np.frombuffer(release_all(submission).products).reshape(64, -1)[:, -1]

    assert np.square(norms / np.linalg.norm(updates, axis=1)).mean() == pytest.approx(1, abs=0.3)


@pytest.mark.parametrize("member_count", [1, 3, 8, 12])
def test_sum_has_the_noise_of_the_floor_however_few_members_it_has(member_count):
    def measure_noise(salt):
        submission = Submission(np.zeros((member_count, 20_000)), deviation=100)
        submission.check_shares()
        return submission.add_worker_shares(submission.release_sum(salt=salt))

    noise = measure_noise(b"")
    assert noise.std() == pytest.approx(100 * max(8, member_count + 8 / 256) ** 0.5, rel=0.02)
    # A member that knows every protected seed cannot subtract the supplementary noise without the salt.
    expected_difference = 100 * (2 * max(8 / 256, 8 - member_count)) ** 0.5
    assert (noise - measure_noise(b"salt")).std() == pytest.approx(expected_difference, rel=0.02)


@pytest.mark.parametrize(
    "visits",
    [
        [(128, 0)] * 8 + [(8, 0)],
        [(32, 0)] * 32 + [(2, 0)],
        [(512, 0)] * 8 + [(64, 0)],
        [(28, 0)] * 37 + [(28, 700)],
    ],
)
def test_sum_modulo_the_other_members_unit_does_not_show_the_last_update(visits):
    """The members' own noise reaches the floor. visits has their sample counts and discounts."""
    core, length, batch_size = CustodianCore(AUTHORITY.key), 20_000, sum(count for count, _ in visits)
    sealer, worker_total, shares = SeedSealer(core.session_key, CUSTODIAN_KEY), np.zeros(length, np.int64), []
    for index, (count, discount) in enumerate(visits):
        context = create_share_context(
            STANDIN_SPEC,
            0.003,
            batch_size,
            member_index=index,
            row_count=count,
            discount=discount,
            min_member_count=1,
        )
        seeds, update = ShareSeeds(bytes([index]) * 32, NOISE_SEED), np.zeros(length, np.float32)
        noise = draw_noise(NOISE_SEED, STEP, index, length, context.noise_deviation)
        share = subtract_mask(
            round_with_noise(update, noise, context.unit_multiple), expand_mask_bits(seeds.mask, length)
        )
        worker_total += np.int64(context.unit_multiple) * share
        shares.append(SealedShare(context, sealer.seal_seed(seeds, STEP, context), (0.0,) * 32, 1e12))
    submission = Submission(np.zeros((1, length)), core=core)
    submission.check_shares(replace(submission.request, shares=tuple(shares)))

    total = worker_total + np.frombuffer(submission.release_sum(range(len(visits))).data, np.int32)

    modulus = shares[0].context.unit_multiple
    assert shares[-1].context.unit_multiple % modulus
    assert abs(np.exp(2j * np.pi * (total - update) / modulus).mean()) < 0.03


def test_request_for_a_subset_releases_nothing_and_ends_the_step():
    submission = Submission(UPDATES)
    submission.check_shares()

    with pytest.raises(ConflictError, match=r"omit \[2\]"):
        submission.release_sum([0, 1])
    with pytest.raises(ConflictError, match="is not open"):
        submission.release_sum()


@pytest.mark.parametrize(
    ("min_counts", "expected_count"), [((1, 3, 3), 3), ((1, 2, 4), 2), ((1, 3, 4), 1), ((2, 3, 4), 0)]
)
def test_sum_omits_exactly_the_shares_whose_min_member_count_it_cannot_meet(min_counts, expected_count):
    submission = Submission(UPDATES, min_counts)

    released = release_all(submission)

    assert released.omissions == dict.fromkeys(range(expected_count, 3), "SMALL_GROUP")
    assert len(released.products) == 64 * expected_count
    if expected_count:
        assert (submission.add_worker_shares(released) == UPDATES[:expected_count].sum(0)).all()
    else:
        assert not released.data


@pytest.mark.parametrize(
    ("last_demand", "is_met"),
    [({}, True), ({"discount": 500}, True), ({"discount": 990}, False), ({"trains_encoder": False}, False)],
)
def test_share_that_hides_no_word_does_not_count_toward_a_min_member_count(last_demand, is_met):
    submission = Submission(UPDATES, (3, 1, 1), last_context_fields=last_demand)

    assert release_all(submission).omissions == ({} if is_met else {0: "SMALL_GROUP"})


def test_refused_and_missing_shares_do_not_count_toward_a_min_member_count():
    submission = Submission([UPDATES[0], 30 * UPDATES[1], UPDATES[2]], (2, 1, 1), MAX_NORM)

    released = release_all(submission, replace(submission.request, shares=submission.request.shares[:2]))

    assert released.omissions == {0: "SMALL_GROUP", 1: "INVALID", 2: "NO_CUSTODIAN"}
    assert not released.data and not released.products


@pytest.mark.parametrize("name", ShareContext.__struct_fields__)
def test_share_with_another_context_than_the_nodes_is_refused_alone(name):
    submission = Submission(UPDATES)
    first, *others = submission.request.shares
    value = getattr(first.context, name)
    context = replace(first.context, **{name: b"other" if isinstance(value, bytes) else value + 9})
    submission.check_shares(replace(submission.request, shares=(replace(first, context=context), *others)))

    released = submission.release_sum([context.member_index, 1, 2])

    assert released.omissions == {context.member_index: "INVALID"}
    assert (np.frombuffer(released.data, np.int32) + submission.totals[1:].sum(0) == UPDATES[1:].sum(0)).all()


@pytest.mark.parametrize("step", [StepKey(2, 5), StepKey(1, 6)])
def test_share_cannot_enter_another_step(step):
    submission = Submission(UPDATES)
    assert release_all(submission, replace(submission.request, step=step)).omissions == ALL_INVALID


def test_standby_or_restarted_process_cannot_open_a_share():
    submission = Submission(UPDATES)
    submission.core = CustodianCore(AUTHORITY.key)
    assert release_all(submission).omissions == ALL_INVALID


def test_share_is_opened_once_and_for_a_bounded_number_of_directions():
    submission = Submission(UPDATES)
    core, request = submission.core, submission.request
    with pytest.raises(ConflictError, match="already received"):
        core.add_shares(replace(request, shares=request.shares[:1] * 2))
    submission.check_shares()
    with pytest.raises(ConflictError, match="already received"):
        core.add_shares(replace(request, shares=request.shares[:1]))
    with pytest.raises(InvalidInputError, match="direction_count=9"):
        core.set_basis(SetBasis(STEP, create_basis(np.eye(MAX_DIRECTION_COUNT + 1, 600))), "worker-1")
    with pytest.raises(InvalidInputError, match="parameter_count"):
        core.set_basis(SetBasis(STEP, create_basis(np.eye(3, 601))), "worker-1")


def test_hosts_with_equal_bases_send_one():
    submission = Submission(UPDATES)
    core, request = submission.core, submission.request
    early, late = (
        replace(request, coordinator_name="worker-3", shares=part)
        for part in (request.shares[:1], request.shares[1:])
    )
    core.add_shares(early)
    offers = {"worker-0": b"a", "worker-3": b"a", "worker-6": b"b"}
    answers = [core.offer_basis(OfferBasis(STEP, digest), name) for name, digest in offers.items()]
    assert answers == [True, False, True]
    submission.check_shares(late)

    assert core.has_all_inputs(ReleaseSum(STEP, frozenset(range(3)), b""))
    assert (submission.add_worker_shares(submission.release_sum()) == UPDATES.sum(0)).all()


@pytest.mark.parametrize("update", [np.full(600, 100), MAX_UNITS * np.eye(600)[0]])
def test_oversized_update_is_refused_alone(update):
    submission = Submission([update, *UPDATES[1:] / 10], max_norm=MAX_NORM / 10)
    assert release_all(submission).omissions == {0: "INVALID"}


def test_step_with_a_running_check_releases_nothing():
    submission = Submission(UPDATES)
    core = submission.core
    core.add_shares(submission.request)
    core.set_basis(SetBasis(STEP, submission.basis), "worker-0")
    first_job, second_job = core.start_checks()
    core.finish_check(first_job, submission.run_check(first_job))

    with pytest.raises(ConflictError, match="still being checked"):
        submission.release_sum()
    following = Submission(UPDATES, core=core, step=StepKey(1, 6))
    following.check_shares()
    core.finish_check(second_job, submission.run_check(second_job))
    assert (following.add_worker_shares(following.release_sum()) == UPDATES.sum(0)).all()


@pytest.mark.parametrize(
    ("lost_index", "wait_seconds", "omitted"), [(None, 60, []), (1, 0.05, [1, 2]), (2, 0.05, [0, 1, 2])]
)
def test_release_waits_for_the_messages_that_it_overtakes_and_omits_lost_ones(
    lost_index, wait_seconds, omitted
):
    submission = Submission(UPDATES)
    request, peer = submission.request, SimpleNamespace(name="worker-0")
    messages = [replace(request, shares=request.shares[:1]), replace(request, shares=request.shares[1:])]
    messages.append(SetBasis(STEP, submission.basis))

    async def run_check(job):
        await asyncio.sleep(0)
        return submission.run_check(job)

    async def exchange_messages():
        async with asyncio.TaskGroup() as tasks:
            server = CustodianServer(submission.core, JobRunners(run_check, asyncio.to_thread), tasks)
            release = ReleaseSum(STEP, frozenset(range(3)), b"", wait_seconds)
            result = tasks.create_task(server.handle_request(release, peer))
            await asyncio.sleep(0)
            for index, message in enumerate(messages):
                if index != lost_index:
                    await server.handle_request(message, peer)
        return result.result()

    assert asyncio.run(exchange_messages()).omissions == dict.fromkeys(omitted, "NO_CUSTODIAN")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_step_survives_the_loss_of_a_checker_process_that_has_accepted_shares(signal_number):
    submission = Submission(UPDATES)
    request, peer = submission.request, SimpleNamespace(name="worker-0")
    processes = CheckerProcesses(submission.core.opener)

    async def exchange_messages():
        async with asyncio.TaskGroup() as tasks:
            server = CustodianServer(
                submission.core, JobRunners(processes.run_check, asyncio.to_thread), tasks
            )
            await server.handle_request(SetBasis(STEP, submission.basis), peer)
            await server.handle_request(replace(request, shares=request.shares[:2]), peer)
            release = ReleaseSum(STEP, frozenset(range(3)), b"")
            while submission.core.is_checking(release):
                await asyncio.sleep(0.01)
            os.kill(pid := processes.checkers[0].process.pid, signal_number)
            await server.handle_request(replace(request, shares=request.shares[2:]), peer)
            return pid, await server.handle_request(release, peer)

    try:
        lost_pid, released = asyncio.run(exchange_messages())
    finally:
        for checker in processes.checkers.values():
            checker.process.kill()

    assert processes.checkers[0].process.pid != lost_pid and not released.omissions
    assert (submission.add_worker_shares(released) == UPDATES.sum(0)).all()


def test_step_whose_checks_always_fail_ends_without_a_sum():
    submission = Submission(UPDATES)
    submission.run_check = lambda job: None
    submission.check_shares()
    with pytest.raises(ConflictError, match="is not open"):
        submission.release_sum()


def test_node_refuses_a_session_key_that_the_pinned_custodian_has_not_signed():
    genuine, other = (
        CustodianCore(each.key).session_key for each in (AUTHORITY, Authority.create("operator"))
    )
    for session_key in other, replace(genuine, public_key=other.public_key):
        with pytest.raises(PermissionDeniedError, match="other than the pinned"):
            verify_session_key(session_key, CUSTODIAN_KEY)


def test_norm_that_stays_above_the_limit_is_refused_but_one_at_the_limit_is_not():
    """The random rows never change here, and underestimate every norm by about 8%."""
    core, generator, refusals = CustodianCore(AUTHORITY.key), np.random.default_rng(0), []
    for step in range(200):
        updates = generator.normal(size=(2, 600))
        updates *= np.c_[[10_000, 15_000]] / np.linalg.norm(updates, axis=1, keepdims=True)
        submission = Submission(updates, max_norm=10_000, core=core, step=StepKey(1, step))
        omissions = release_all(submission).omissions
        refusals.append([index in omissions for index in range(2)])
    honest_rate, inflated_rate = np.mean(refusals[130:], axis=0)
    assert (honest_rate, inflated_rate > 0.5) == (0, True)
