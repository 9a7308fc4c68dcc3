import contextlib
import random
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import MaxSkillGain, MaxTotalSkillGain, MaxUpdateNorm
from guildhall.accounting.records import compute_sha256
from guildhall.agent import probe_checks
from guildhall.agent.probe_checks import ProbeChecker, ReceivedProbe, describe_mismatch
from guildhall.codecs.probe_gradients import decode_gradient
from guildhall.config import SyntheticSource
from guildhall.data.batch import decode_batch
from guildhall.data.own_labels import create_synthetic_probe
from guildhall.data.synthetic import SyntheticDataset
from guildhall.errors import ProfileRefusedError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.learning.quantization import quantize_vector
from guildhall.learning.skill_baseline import (
    SkillBaseline,
    evaluate_head,
    evaluate_probe,
    merge_probe_results,
)
from guildhall.models.factory import build_model
from guildhall.scoring.probe_encoding import encode_probe
from guildhall.wire.agent_messages import InputsMissing, ShareReply, VetoReply
from tests.agent import test_shares
from tests.support.models import create_small_spec

LENIENT_RULE = MaxSkillGain("skill", 10)


@pytest.fixture(scope="module")
def dataset():
    return SyntheticDataset(SyntheticSource(seed=0, sample_count=10_000), create_small_spec())


@pytest.fixture(scope="module")
def model():
    return build_model(create_small_spec())


@pytest.fixture(scope="module")
def probe(model, dataset):
    """Evaluated in two parts, as a host with several scorers does."""
    batch = dataset.read_batch(np.arange(64))
    parts = [
        evaluate_probe(LossEvaluator(model, batch[rows]), model.initial_weights)
        for rows in np.split(np.arange(64), [24])
    ]
    return encode_probe(batch, merge_probe_results(parts), step=0, is_precise=False)


def create_runner(model, dataset, directory, draw=1e9):
    checker = ProbeChecker(directory / "mismatch", draw_uniform=lambda: draw)
    return test_shares.create_runner(model, dataset, probe_checker=checker)


def send_probe(runner, model, probe, rule=LENIENT_RULE, **fields):
    request = test_shares.create_request(model, (rule,), probes={"skill": compute_sha256(probe.samples)})
    return runner.run_request(replace(request, **{"probes": {"skill": probe}} | fields))


def lower_losses(probe, amount=1.0):
    return replace(probe, sample_losses=(np.frombuffer(probe.sample_losses) - amount).tobytes())


def scale_gradient(probe, factor):
    return replace(probe, gradient=replace(probe.gradient, level_size=factor * probe.gradient.level_size))


@pytest.mark.parametrize(
    "alter_probe",
    [
        lower_losses,
        lambda probe: lower_losses(probe, 1e-7),
        lambda probe: replace(probe, sample_losses=probe.sample_losses[:8]),
        lambda probe: scale_gradient(probe, 0),
        lambda probe: scale_gradient(probe, 0.99),
        lambda probe: replace(scale_gradient(probe, -1), gradient_error=float("nan")),
    ],
)
def test_wrong_probe_result_is_refused_and_a_right_one_is_not(model, dataset, probe, tmp_path, alter_probe):
    runner = create_runner(model, dataset, tmp_path)
    for _ in range(3):
        with pytest.raises(ProfileRefusedError, match="evaluation of skill='skill'"):
            send_probe(runner, model, alter_probe(probe), MaxTotalSkillGain("skill", 10))
    assert send_probe(runner, model, probe).sealed_seed


def test_head_that_the_node_does_not_fit_is_refused(model, dataset, tmp_path):
    samples, weights = create_synthetic_probe(model.spec, 0, 7, 64)[0], model.initial_weights
    evaluator = OwnLabelProbe(model, samples)
    head = evaluator.fit_head(weights)
    # Every update has a gain of 0 under a head of zeros, and the losses and the gradient agree with it.
    correct, wrong = (
        encode_probe(samples, evaluate_head(evaluator, weights, each), step=0, is_precise=False)
        for each in (head, 0 * head)
    )
    runner = create_runner(model, dataset, tmp_path)
    with pytest.raises(ProfileRefusedError, match="another head"):
        send_probe(runner, model, wrong, MaxSkillGain("skill"))
    with pytest.raises(ProfileRefusedError, match="other sample losses"):
        send_probe(runner, model, lower_losses(correct))
    assert send_probe(runner, model, replace(correct, head=b"")).measurement is None
    assert send_probe(runner, model, correct).sealed_seed


def test_sampled_mismatch_makes_the_node_check_every_visit_after_a_restart_too(
    model, dataset, probe, tmp_path
):
    runner = create_runner(model, dataset, tmp_path, draw=0.0)
    assert send_probe(runner, model, probe).sealed_seed
    # The sample is checked after the reply.
    assert send_probe(runner, model, lower_losses(probe)).sealed_seed
    runner.probe_checker.check_drawn_probes()

    for checking_runner in runner, create_runner(model, dataset, tmp_path):
        assert send_probe(checking_runner, model, probe).sealed_seed
        with pytest.raises(ProfileRefusedError):
            send_probe(checking_runner, model, lower_losses(probe))


@pytest.mark.parametrize("is_wrong", [False, True])
def test_new_probe_of_a_vetoed_update_is_checked_after_the_reply(
    model, dataset, probe, tmp_path, monkeypatch, is_wrong
):
    runner, probe = create_runner(model, dataset, tmp_path), lower_losses(probe, is_wrong)
    monkeypatch.setattr(probe_checks, "describe_mismatch", check := Mock(wraps=describe_mismatch))
    rules = LENIENT_RULE, MaxUpdateNorm(1e-9)
    request = test_shares.create_request(model, rules, probes={"skill": compute_sha256(probe.samples)})
    assert type(runner.run_request(replace(request, probes={"skill": probe}))) is VetoReply
    assert check.call_count == 0
    runner.probe_checker.check_drawn_probes()

    with pytest.raises(ProfileRefusedError) if is_wrong else contextlib.nullcontext():
        assert send_probe(runner, model, probe).sealed_seed
    assert check.call_count == 1 + is_wrong


@pytest.mark.parametrize("is_aligned", [False, True])
def test_small_errors_are_a_mismatch_only_if_they_follow_the_update(model, probe, is_aligned):
    evaluator, weights = LossEvaluator(model, decode_batch(probe.samples)), model.initial_weights
    result = evaluate_probe(evaluator, weights)
    update, other = np.random.default_rng(0).normal(size=(2, len(weights))).astype(np.float32)
    errors = np.sign(update if is_aligned else other) * np.float32(probe.gradient.level_size / 2)
    result = result._replace(gradient=result.gradient + errors, gradient_error=probe.gradient_error)

    assert (
        bool(describe_mismatch(ReceivedProbe(0, "skill", evaluator, weights, result, update))) == is_aligned
    )


def test_gradient_that_another_host_has_rounded_is_no_mismatch(model, dataset, probe, tmp_path):
    batch = decode_batch(probe.samples)
    result = evaluate_probe(LossEvaluator(model, batch), model.initial_weights)
    rounded = quantize_vector(result.gradient, result.gradient_norm, np.random.default_rng(0))
    error = result.gradient_error + rounded.product_error
    result = result._replace(gradient=rounded.decode_vector(), gradient_error=error)

    for is_precise in False, True:
        runner = create_runner(model, dataset, tmp_path)
        assert send_probe(runner, model, encode_probe(batch, result, 0, is_precise=is_precise)).sealed_seed


@pytest.mark.parametrize("offset", [-1e-3, 1e-3])
def test_limit_within_the_gradients_error_gets_the_float64_verdict(model, probe, offset):
    evaluator, weights = LossEvaluator(model, decode_batch(probe.samples)), model.initial_weights
    gradient = decode_gradient(probe.gradient, len(weights))
    result = evaluate_probe(evaluator, weights)._replace(
        gradient=gradient, gradient_error=probe.gradient_error
    )
    exact_gradient = evaluator.compute_gradient_float64(weights)[1]
    for update in np.random.default_rng(0).normal(size=(10, len(weights))).astype(np.float32):
        limit = -exact_gradient @ update + offset * probe.gradient_error * np.linalg.norm(update)

        violation = SkillBaseline(evaluator, weights, result).find_directional_violation(update, 1, limit)

        assert (violation is not None) == (offset < 0)


def test_samples_may_be_omitted_only_if_the_previous_request_had_them(model, dataset, probe, tmp_path):
    runner = create_runner(model, dataset, tmp_path)
    probes = {"skill": replace(probe, samples=b"")}

    replies = [send_probe(runner, model, probe, probes=each) for each in (probes, {"skill": probe}, probes)]

    assert list(map(type, replies)) == [InputsMissing, ShareReply, ShareReply]


def test_impossible_total_is_refused(model, dataset, probe, tmp_path):
    with pytest.raises(ProfileRefusedError, match="skill_totals"):
        send_probe(create_runner(model, dataset, tmp_path), model, probe, skill_totals={"skill": -(10**12)})


@pytest.mark.parametrize(("probe_count", "check_seconds"), [(1, 0.5), (1, 6.0), (4, 3.0)])
def test_sample_takes_just_under_a_twentieth_of_the_cpu_time(
    tmp_path, monkeypatch, probe_count, check_seconds
):
    seconds = {"visits": 0.0, "checks": 0.0}

    def describe_mismatch(probe):
        seconds["checks"] += check_seconds

    monkeypatch.setattr(probe_checks, "describe_mismatch", describe_mismatch)
    checker = ProbeChecker(tmp_path / "mismatch", lambda: sum(seconds.values()), random.Random(0).random)
    probes = [
        ReceivedProbe(0, "skill", LossEvaluator.__new__(LossEvaluator), None, None, None)
        for _ in range(probe_count)
    ]
    for _ in range(50_000):
        seconds["visits"] += 1
        checker.approve_probes(probes)
        checker.check_drawn_probes()

    assert 0.03 < seconds["checks"] / sum(seconds.values()) < 0.05


@pytest.mark.parametrize("is_wrong", [False, True])
@pytest.mark.parametrize("finished_part_count", [0, 3, 7, 8])
def test_large_check_runs_in_parts_and_precedes_the_first_update(
    model, dataset, probe, tmp_path, monkeypatch, is_wrong, finished_part_count
):
    monkeypatch.setattr(probe_checks, "MULTIPLICATIONS_PER_PART", 1)
    runner, probe = create_runner(model, dataset, tmp_path), lower_losses(probe, is_wrong)
    rules = LENIENT_RULE, MaxUpdateNorm(1e-9)
    request = test_shares.create_request(model, rules, probes={"skill": compute_sha256(probe.samples)})
    for _ in range(2):
        assert type(runner.run_request(replace(request, probes={"skill": probe}))) is VetoReply
    for _ in range(finished_part_count):
        runner.probe_checker.advance_drawn_probes()
    assert runner.probe_checker.has_drawn_probes == (finished_part_count < 8)

    with pytest.raises(ProfileRefusedError) if is_wrong else contextlib.nullcontext():
        assert send_probe(runner, model, probe).sealed_seed
    assert not runner.probe_checker.has_drawn_probes
    assert (tmp_path / "mismatch").exists() == is_wrong
