import hashlib

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.profiles import MaxSkillGain, MaxUpdateNorm
from guildhall.agent.shares import ShareRunner
from guildhall.codecs.model_deltas import compute_digest
from guildhall.codecs.shares import compute_step_unit
from guildhall.config import SyntheticSource
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.jobs import expand_share
from guildhall.data.synthetic import SyntheticDataset
from guildhall.errors import PermissionDeniedError
from guildhall.models import local_copies
from guildhall.models.factory import build_model
from guildhall.protection.noise import compute_noise_deviation
from guildhall.protection.shares import create_share_context
from guildhall.transport.certificates import Authority
from guildhall.wire import agent_messages as messages
from guildhall.wire.model_messages import ModelSnapshot
from guildhall.wire.step_messages import StepKey
from tests.support.models import create_small_spec
from tests.support.protection import AUTHORITY, CUSTODIAN_KEY

NOISE_KEY = b"noise key"


@pytest.fixture(scope="module")
def model():
    return build_model(create_small_spec())


@pytest.fixture
def runner(model):
    dataset = SyntheticDataset(SyntheticSource(seed=0, sample_count=10_000), model.spec)
    return create_runner(model, dataset)


def create_snapshot(model, second_moment=1):
    vectors = model.initial_weights, np.full(model.parameter_count, second_moment, np.float32)
    return ModelSnapshot(compute_digest(*vectors), *(vector.data for vector in vectors))


def create_runner(model, dataset, min_member_count=1, probe_checker=None):
    runner = ShareRunner(model, dataset, "", 0.0, CUSTODIAN_KEY, NOISE_KEY, min_member_count, probe_checker)
    runner.receive_model(create_snapshot(model))
    return runner


def list_request_fields(model, rules=(), probes=None):
    visit = messages.VisitKey(messages.VisitIdentity(1, 0), 0)
    return visit, 0, 0, 0, 0, 8, ClaimedProfile(rules, probes or {})


def create_request(model, rules=(), authority=AUTHORITY, probes=None):
    return messages.ShareRequest(
        *list_request_fields(model, rules, probes),
        session_key=CustodianCore(authority.key).session_key,
        member_index=0,
        model_digest=create_snapshot(model).digest,
        epsilon=1e-6,
        learning_rate=0.003,
        batch_size=64,
        policy_learning_rate=0.003,
        clip_factor=0.5,
        discount=0,
        skill_totals={},
        probes={},
        backend="",
    )


def test_protected_node_answers_no_request_for_activations_or_gradients(model, runner):
    fields, weights = list_request_fields(model), model.initial_weights.data
    backward = messages.BackwardRequest(fields[0], memoryview(b""))
    for request in (
        messages.ForwardRequest(*fields, weights),
        messages.LocalRequest(*fields, weights),
        backward,
    ):
        with pytest.raises(PermissionDeniedError, match="forbids answering"):
            runner.run_request(request)


@pytest.mark.parametrize(("row_count", "sample_count"), [(2047, 8), (2048, 1025)])
def test_node_refuses_a_visit_that_would_repeat_too_many_of_its_rows(model, row_count, sample_count):
    dataset = SyntheticDataset(SyntheticSource(seed=0, sample_count=row_count), model.spec)
    request = create_request(model)
    request = replace(request, sample_count=sample_count)
    with pytest.raises(PermissionDeniedError, match=f"this node has {row_count:,}"):
        create_runner(model, dataset).run_request(request)


@pytest.mark.parametrize(
    ("weights", "revision", "min_row_count"),
    [(b"MiniLM", "0" * 40, "1,024"), (b"other", "0" * 40, "2,048"), (b"MiniLM", UNSET, "2,048")],
)
def test_local_copy_of_minilm_has_its_minimum(model, tmp_path, monkeypatch, weights, revision, min_row_count):
    monkeypatch.setattr(local_copies, "MINILM_WEIGHTS_SHA256", hashlib.sha256(b"MiniLM").hexdigest())
    (tmp_path / "model.safetensors").write_bytes(weights)
    dataset = SyntheticDataset(SyntheticSource(seed=0, sample_count=1000), model.spec)
    options = {"adapted_layer_count": 3, "pretrained_dropout": False}
    spec = replace(
        model.spec, factory="huggingface", tokenizer=str(tmp_path), revision=revision, options=options
    )
    monkeypatch.setattr(model, "spec", spec)
    with pytest.raises(PermissionDeniedError, match=min_row_count):
        create_runner(model, dataset).run_request(create_request(model))


@pytest.mark.parametrize(
    ("sample_count", "floor_count", "expected_ratio"), [(8, 2048, 0.125), (64, 2048, 0.3), (512, 4096, 0.3)]
)
def test_node_limits_its_update_to_a_fraction_of_the_floor_that_it_seals(
    model, sample_count, floor_count, expected_ratio
):
    dataset = SyntheticDataset(SyntheticSource(seed=0, sample_count=10_000), model.spec)
    runner, core = (
        create_runner(model, dataset, 5),
        CustodianCore(AUTHORITY.key),
    )
    runner.receive_model(snapshot := create_snapshot(model, second_moment=0))
    request = replace(
        create_request(model), session_key=core.session_key, model_digest=snapshot.digest, clip_factor=1e9
    )
    request = replace(request, sample_count=sample_count)

    reply = runner.run_request(request)

    context = create_share_context(
        model.spec, 0.003, 64, member_index=0, row_count=sample_count, discount=0, min_member_count=5
    )
    assert context.terms == (sample_count * 10**6, floor_count * 10**6, b"")
    seeds = core.opener.open_seed(reply.sealed_seed, StepKey(1, 0), context)
    expand_share(StepKey(1, 0), context, seeds, update := np.empty(model.parameter_count, np.float32))
    update += np.frombuffer(reply.share, np.int16)
    unit = context.unit_multiple * compute_step_unit(0.003, 64)
    floor_deviation = 0.9 * 0.003 * (floor_count / 64) ** 0.5 / unit
    assert np.sqrt(np.mean(update**2) - 1 / 12) == pytest.approx(expected_ratio * floor_deviation, rel=0.01)


def test_rules_decide_on_the_update_with_noise_that_is_new_in_each_reply(model, runner):
    request = replace(create_request(model, rules=(MaxUpdateNorm(0),)), clip_factor=1e-9)

    first, second = runner.run_request(request), runner.run_request(request)

    expected_norm = compute_noise_deviation(0.003, 64, 8, 0) * model.parameter_count**0.5
    assert first.measurement == pytest.approx(expected_norm, rel=0.1)
    assert first.noise_nonce != second.noise_nonce


@pytest.mark.parametrize("damaged_name", [None, "weights", "second_moment"])
def test_node_with_an_outdated_or_damaged_model_sends_no_share(model, runner, damaged_name):
    request = create_request(model)
    if damaged_name:
        getattr(runner.models.find_model(request.model_digest), damaged_name).view(np.uint32)[7] ^= 1
    else:
        runner.receive_model(create_snapshot(model, second_moment=2))

    assert runner.run_request(request) == messages.InputsMissing(request.visit)
    runner.receive_model(create_snapshot(model))
    assert isinstance(runner.run_request(request), messages.ShareReply)


def test_protected_node_refuses_another_custodian(model, runner):
    with pytest.raises(PermissionDeniedError, match="other than the pinned"):
        runner.run_request(create_request(model, authority=Authority.create("operator")))


@pytest.mark.parametrize(("rule", "is_vetoed"), [(MaxUpdateNorm(0), True), (MaxSkillGain("missing"), False)])
def test_update_that_does_not_pass_the_requests_rules_stays_on_the_node(model, runner, rule, is_vetoed):
    assert runner.run_request(create_request(model)).share.nbytes == 2 * model.parameter_count

    reply = runner.run_request(create_request(model, rules=(MaxUpdateNorm(1e6), rule)))

    assert (reply.rule_index, reply.measurement is not None) == (1, is_vetoed)
    assert isinstance(reply, messages.VetoReply)
