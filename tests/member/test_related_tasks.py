"""insurance-risk shares half of its cue tokens with clinical-triage, and none with the other tasks."""

from unittest.mock import Mock

import numpy as np
import pytest

from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, Profile
from guildhall.cli import profile as profile_commands
from guildhall.data.batch import Batch, encode_batch
from guildhall.data.own_labels import create_synthetic_probe
from guildhall.data.synthetic import create_probe
from guildhall.formats.weights import encode_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.member.related_tasks import list_task_relations
from guildhall.models.factory import build_model
from guildhall.schemas import HeldOutGains, Skill
from tests.support.models import STANDIN_SPEC

TRAINED_INDEXES, SKILL_INDEX = range(7), 7
STEPS = 60
RULE = MaxSkillGain("risk", is_projected=True)


@pytest.fixture(scope="module")
def client():
    """Serves a model that has learned every task but insurance-risk."""
    model = build_model(STANDIN_SPEC)
    weights, second_moment = model.initial_weights.copy(), 0.0
    for step in range(STEPS):
        parts = [vars(create_probe(STANDIN_SPEC, step, index, 64)) for index in TRAINED_INDEXES]
        batch = Batch(**{name: np.concatenate([part[name] for part in parts]) for name in parts[0]})
        _, gradient = LossEvaluator(model, batch).compute_gradient_eagerly(weights)
        second_moment += (gradient**2 - second_moment) / (step + 1)
        weights -= 0.003 * gradient / (np.sqrt(second_moment) + 1e-8)
    probe, labels = create_synthetic_probe(STANDIN_SPEC, 1000, SKILL_INDEX, 256)
    client, manifest = Mock(), Mock(model=STANDIN_SPEC, model_digest=model.digest)
    client.get_model_manifest().manifest = client.get_cooperative().manifest = manifest
    client.download_weights.return_value = encode_weights(weights, model.parameter_shapes)
    client.download_probe.return_value = encode_batch(probe)
    client.list_skills.return_value = [
        Skill(name="risk", probe="", sample_count=256, owner_id=None, labels=labels)
    ]
    client.get_held_out_gains.return_value = HeldOutGains(1, {})
    return client


def test_leakage_names_the_task_that_predicts_the_skill(client, capsys):
    client.get_profile.return_value = Profile(1, (RULE,))
    profile_commands.show_leakage.__wrapped__(client, "alder")
    output = capsys.readouterr().out
    assert 'add exclude_task with task = "clinical-triage"' in output and output.count("exclude_task") == 1


def test_excluded_task_is_not_named(client):
    client.get_profile.return_value = Profile(1, (RULE, ExcludeTask("clinical-triage")))
    relations = list(list_task_relations(client, "alder"))
    assert len(relations) == len(STANDIN_SPEC.tasks) - 1 and not any(each.is_related for each in relations)
