"""A protected node's visit under a projected rule."""

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.profiles import MaxSkillGain, compute_projection_key
from guildhall.accounting.records import compute_sha256
from guildhall.codecs.shares import compute_step_unit
from guildhall.config import SyntheticSource
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.jobs import expand_share
from guildhall.data.synthetic import SyntheticDataset, create_probe
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.projection import split_probe
from guildhall.learning.skill_baseline import evaluate_probe
from guildhall.models.factory import build_model
from guildhall.protection.shares import create_share_context
from guildhall.scoring.probe_encoding import encode_probe
from guildhall.wire.agent_messages import ShareReply
from guildhall.wire.step_messages import StepKey
from tests.agent.test_shares import create_request, create_runner
from tests.support.models import create_small_spec
from tests.support.protection import AUTHORITY

RULES = MaxSkillGain("first", 1, True), MaxSkillGain("second", 1, True)
SPEC = create_small_spec()
PROBES = {rule.skill: create_probe(SPEC, 0, task_index, 32) for task_index, rule in enumerate(RULES)}
CUSTODIAN = CustodianCore(AUTHORITY.key)


@pytest.fixture(scope="module")
def model():
    return build_model(SPEC)


def run_visit(model, is_precise=True, loss_offset=0.0):
    """Return the request, and the node's reply."""
    evaluated, digests = {}, {}
    for skill, probe in PROBES.items():
        result = evaluate_probe(LossEvaluator(model, split_probe(probe).projection), model.initial_weights)
        result = result._replace(sample_losses=result.sample_losses + loss_offset)
        evaluated[f"{skill}/projection"] = encoded = encode_probe(probe, result, 0, is_precise=is_precise)
        digests[skill] = compute_sha256(encoded.samples)
    request = replace(
        create_request(model, RULES, probes=digests), probes=evaluated, session_key=CUSTODIAN.session_key
    )
    runner = create_runner(model, SyntheticDataset(SyntheticSource(seed=0, sample_count=10_000), SPEC))
    return request, runner.run_request(request)


def add_shares(model, reply, projection_key):
    context = create_share_context(
        SPEC,
        0.003,
        64,
        member_index=0,
        row_count=8,
        discount=0,
        min_member_count=1,
        projection_key=projection_key,
    )
    seeds = CUSTODIAN.opener.open_seed(reply.sealed_seed, StepKey(1, 0), context)
    share = expand_share(StepKey(1, 0), context, seeds, np.empty(model.parameter_count, np.float32))
    units = share.astype(np.float64) + np.frombuffer(reply.share, np.int16)
    return units * context.unit_multiple * compute_step_unit(0.003, 64)


def test_the_sum_of_the_shares_gains_on_no_probe_and_its_leakage_is_reported(model):
    weights = model.initial_weights.astype(np.float64)
    # Without another draw of the noise, the rounding would reverse a third of these margins.
    for _ in range(10):
        request, reply = run_visit(model)
        update = add_shares(model, reply, compute_projection_key(RULES, request.profile.probes))
        for probe, gain in zip(PROBES.values(), reply.skill_gains, strict=True):
            projection, held_out = (LossEvaluator(model, part) for part in split_probe(probe))
            assert projection.compute_gradient_float64(weights)[1] @ update > 0
            expected = held_out.compute_loss_float64(weights) - held_out.compute_loss_float64(
                weights + update
            )
            assert gain == pytest.approx(expected * SCORE_UNITS_PER_LOSS, abs=2)


def test_a_rejected_update_is_projected_again_with_larger_margins(model):
    # Like negative curvature, a higher loss before the update adds to its measured gain. The limit is 1.
    replies = [run_visit(model, loss_offset=offset)[1] for offset in (0, 1.0008, 2)]
    assert [isinstance(reply, ShareReply) for reply in replies] == [True, True, False]
    assert replies[0].margin_exponent == 0 < replies[1].margin_exponent <= replies[2].margin_exponent == 3


def test_a_worker_cannot_count_projected_noise_toward_every_floor(model):
    with pytest.raises(InvalidInputError, match="was not sealed for"):
        add_shares(model, run_visit(model)[1], projection_key=b"")


def test_a_gradient_that_could_have_any_direction_withholds_the_update(model):
    _, reply = run_visit(model, is_precise=False)
    assert not isinstance(reply, ShareReply) and reply.measurement is None
