import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.custodian.core import CustodianCore
from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError
from guildhall.formats.wire.custodian_messages import ReleaseSum, ShareContext
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, expand_noise_units
from guildhall.protection.projections import MAX_DIRECTION_COUNT, Projector
from guildhall.protection.sealing import verify_session_key
from guildhall.transport.certificates import Authority
from tests.support.protection import (
    AUTHORITY,
    CUSTODIAN_KEY,
    NOISE_SEED,
    STEP,
    Submission,
    check_shares,
    create_basis,
)

UPDATES = np.random.default_rng(0).integers(-1000, 1000, (3, 600))


def release_sum(core, *indexes, salt=b""):
    job = core.start_release(ReleaseSum(STEP, frozenset(indexes), salt))
    job.compute_sum()
    return np.frombuffer(job.result.data, np.int64)


def test_sum_is_released_once_and_no_later_request_reopens_its_step():
    submission = Submission(UPDATES)
    core, request = submission.core, submission.request
    assert all(check_shares(core, request))

    assert (release_sum(core, 0, 1, 2) + np.sum(submission.shares, 0, np.int64) == UPDATES.sum(0)).all()
    with pytest.raises(ConflictError, match="is not open"):
        release_sum(core, 0, 1, 2)
    # Another epoch replaces the batch, and the first is still remembered.
    check_shares(core, Submission(UPDATES, core=core, step=StepKey(2, 5)).request)
    with pytest.raises(ConflictError, match="is not open"):
        check_shares(core, replace(request, shares=request.shares[:2]))


def test_noise_enters_the_products_and_the_sum_but_not_the_norm():
    submission = Submission(UPDATES, max_norm=np.linalg.norm(UPDATES, axis=1).max(), noise_deviation=1e5)
    noisy_updates = UPDATES + [expand_noise_units(NOISE_SEED, STEP, index, 600, 1e5) for index in range(3)]
    noiseless = Submission(UPDATES)
    expected_norms = [result.norm for result in check_shares(noiseless.core, noiseless.request)]

    results = check_shares(submission.core, submission.request)

    assert [result.norm for result in results] == pytest.approx(expected_norms)
    for result, projection, update in zip(results, submission.projections, noisy_updates, strict=True):
        expected = Projector(submission.basis).project_share(update).products
        assert projection.products + result.products == pytest.approx(expected)
    total = release_sum(submission.core, 0, 1, 2) + np.sum(submission.shares, 0, np.int64)
    seed = combine_seeds("custodian", dict.fromkeys(range(3), NOISE_SEED))
    supplement = expand_noise_units(seed, STEP, SUPPLEMENT_INDEX, 600, 1e5 * 5**0.5)
    assert (total == noisy_updates.sum(0) + supplement).all()


@pytest.mark.parametrize("member_count", [1, 3, 8, 12])
def test_sum_has_the_noise_of_the_floor_however_few_members_it_has(member_count):
    def measure_noise(salt):
        submission = Submission(np.zeros((member_count, 20_000)), noise_deviation=1000)
        check_shares(submission.core, submission.request)
        masks = release_sum(submission.core, *range(member_count), salt=salt)
        return masks + np.sum(submission.shares, 0, np.int64)

    noise = measure_noise(b"")
    assert noise.std() == pytest.approx(1000 * max(8, member_count) ** 0.5, rel=0.02)
    # A member that knows every protected seed cannot subtract the supplementary noise without the salt.
    expected_difference = 1000 * (2 * max(0, 8 - member_count)) ** 0.5
    assert (noise - measure_noise(b"salt")).std() == pytest.approx(expected_difference, rel=0.02)


def test_request_for_a_subset_releases_nothing_and_ends_the_step():
    submission = Submission(UPDATES)
    check_shares(submission.core, submission.request)

    with pytest.raises(ConflictError, match="differ"):
        release_sum(submission.core, 0, 1)
    with pytest.raises(ConflictError, match="is not open"):
        release_sum(submission.core, 0, 1, 2)


@pytest.mark.parametrize(
    ("min_counts", "expected"),
    [((1, 3, 3), (0, 1, 2)), ((1, 2, 4), (0, 1)), ((1, 3, 4), (0,)), ((2, 3, 4), ())],
)
def test_sum_omits_exactly_the_shares_whose_min_member_count_it_cannot_meet(min_counts, expected):
    for indexes in (0, 1, 2), (0, 1), (0,), ():
        submission = Submission(UPDATES, min_counts)
        check_shares(submission.core, submission.request)
        if indexes and indexes == expected:
            shares = np.sum(submission.shares[: len(indexes)], 0, np.int64)
            assert (release_sum(submission.core, *indexes) + shares == UPDATES[: len(indexes)].sum(0)).all()
        else:
            with pytest.raises(ConflictError, match="min_member_count"):
                release_sum(submission.core, *indexes)


@pytest.mark.parametrize("name", ShareContext.__struct_fields__)
def test_share_with_another_context_than_the_nodes_is_refused_alone(name):
    submission = Submission(UPDATES)
    first, *others = submission.request.shares
    context = replace(first.context, **{name: getattr(first.context, name) + 9})
    request = replace(submission.request, shares=(replace(first, context=context), *others))

    assert list(map(bool, check_shares(submission.core, request))) == [False, True, True]
    total = release_sum(submission.core, 1, 2) + np.sum(submission.shares[1:], 0, np.int64)
    assert (total == UPDATES[1:].sum(0)).all()


@pytest.mark.parametrize("step", [StepKey(2, 5), StepKey(1, 6)])
def test_share_cannot_enter_another_step(step):
    submission = Submission(UPDATES)
    assert not any(check_shares(submission.core, replace(submission.request, step=step)))


def test_standby_or_restarted_process_cannot_open_a_share():
    assert not any(check_shares(CustodianCore(AUTHORITY.key), Submission(UPDATES).request))


def test_share_is_opened_once_and_for_a_bounded_number_of_directions():
    submission = Submission(UPDATES)
    request = submission.request
    with pytest.raises(ConflictError, match="already opened"):
        check_shares(submission.core, replace(request, shares=request.shares[:1] * 2))
    check_shares(submission.core, request)
    with pytest.raises(ConflictError, match="already opened"):
        check_shares(submission.core, replace(request, shares=request.shares[:1]))
    basis = create_basis(np.eye(MAX_DIRECTION_COUNT + 1, 600))
    with pytest.raises(InvalidInputError, match="direction_count=9"):
        check_shares(CustodianCore(AUTHORITY.key), replace(request, basis=basis))


@pytest.mark.parametrize("excess", [np.full(600, 10_000), (1 << 30) * np.eye(600)[0] - 2000])
def test_oversized_update_is_refused_alone(excess):
    submission = Submission(
        [UPDATES[0] + excess, *UPDATES[1:]], max_norm=np.linalg.norm(UPDATES, axis=1).max()
    )
    assert list(map(bool, check_shares(submission.core, submission.request))) == [False, True, True]


def test_check_that_finishes_after_the_release_is_not_accepted():
    submission = Submission(UPDATES)
    core, request = submission.core, submission.request
    check_shares(core, replace(request, shares=request.shares[:2]))
    job = core.start_check(replace(request, basis=None, shares=request.shares[2:]), "worker-0")
    job.check_shares()

    assert (release_sum(core, 0, 1) + np.sum(submission.shares[:2], 0, np.int64) == UPDATES[:2].sum(0)).all()
    with pytest.raises(ConflictError, match="is not open"):
        core.finish_check(job)


def test_node_refuses_a_session_key_that_the_pinned_custodian_has_not_signed():
    genuine, other = (
        CustodianCore(each.key).session_key for each in (AUTHORITY, Authority.create("operator"))
    )
    for session_key in other, replace(genuine, public_key=other.public_key):
        with pytest.raises(PermissionDeniedError, match="other than the pinned"):
            verify_session_key(session_key, CUSTODIAN_KEY)
