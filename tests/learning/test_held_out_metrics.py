"""Each task's held-out metric, compared with the libraries that `guildhall model evaluate` uses."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data.kinds import get_kind, metrics
from guildhall.data.kinds.base import Readout
from guildhall.data.synthetic import create_probe
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.held_out_metrics import summarize_evaluations
from guildhall.models.factory import build_model
from tests.support.task_kinds import CAUSAL_SPEC, MIXED_SPEC, TASKS

LABEL_SPEC = replace(
    MIXED_SPEC, tasks=(Task("other", ("no", "yes")), TASKS[0], Task("text", kind="masked-token"))
)
CASES = {
    **{task.kind_name: (MIXED_SPEC, index) for index, task in enumerate(TASKS)},
    "causal-language-model": (CAUSAL_SPEC, 1),
    "without task heads": (LABEL_SPEC, 1),
    "masked-token": (LABEL_SPEC, 2),
}


def train_briefly(model, samples):
    weights, evaluator = model.initial_weights, LossEvaluator(model, samples)
    for _ in range(16):
        weights = weights - np.float32(0.01) * np.sign(evaluator.compute_gradient_eagerly(weights)[1])
    return weights


def summarize_in_parts(model, samples, weights):
    parts = [LossEvaluator(model, part).evaluate_samples(weights) for part in (samples[:9], samples[9:])]
    return summarize_evaluations(model.spec, samples, parts)


def list_predictions(model, task_index, samples, weights):
    """Return the logits and the targets of each sample."""
    kind, passes = get_kind(model.spec, task_index), LossEvaluator(model, samples).passes
    if not model.spec.has_task_heads:
        start = sum(len(task.labels) for task in model.spec.tasks[:task_index])
        logits = passes.compute_logits(weights)[:, None, start : start + kind.count_outputs()]
        return list(zip(logits, samples.labels[:, None], strict=True))
    predictions = []
    for rows, readout, outputs in passes.compute_outputs(weights):
        logits = kind.compute_logits(torch.from_numpy(outputs), readout).numpy()
        predictions += [
            (logits[readout.rows == i], readout.targets[readout.rows == i]) for i in range(len(rows))
        ]
    return predictions


def list_spans(kind, tags):
    words = [(index, index + 1, tag) for index, tag in enumerate(tags.tolist())]
    return [(each.start, each.end, each.label) for each in kind._join_words("", words).entities]


def compute_expected_metric(kind, predictions):
    logits, targets = map(np.concatenate, zip(*predictions, strict=True))
    match kind.held_out_metric_name:
        case "accuracy" | "match_accuracy":
            return metrics.measure_accuracy(logits.argmax(1), targets)
        case "micro_f1":
            return metrics.measure_micro_f1(logits.argmax(1), targets)
        case "pearson":
            return metrics.measure_pearson(torch.from_numpy(logits).softmax(1)[:, 1].numpy(), targets[:, 1])
        case "perplexity":
            return metrics.measure_perplexity(predictions)
        case "entity_f1":
            return metrics.measure_entity_f1(
                [list_spans(kind, each.argmax(1)) for each, _ in predictions],
                [list_spans(kind, tags) for _, tags in predictions],
            )


@pytest.fixture(autouse=True)
def use_eager_backend(monkeypatch):
    monkeypatch.setenv("GUILDHALL_BACKEND", "eager")


@pytest.mark.parametrize(("spec", "task_index"), CASES.values(), ids=CASES)
def test_metric_of_several_parts_equals_the_librarys(spec, task_index):
    model, samples = build_model(spec), create_probe(spec, 0, task_index, 48)
    weights = train_briefly(model, samples[:24])
    summary = summarize_in_parts(model, samples, weights)
    predictions = list_predictions(model, task_index, samples, weights)
    expected = compute_expected_metric(get_kind(spec, task_index), predictions)
    assert expected not in (0, 1)
    assert summary.task_metrics[task_index] == pytest.approx(expected, rel=1e-4)
    assert summary.task_metrics.count(None) == len(spec.tasks) - 1
    assert summary.mean == pytest.approx(LossEvaluator(model, samples).compute_loss(weights))


@pytest.mark.parametrize("task_index", [0, 1, 2, 3, 4, 6])
def test_untrained_loss_is_near_that_of_a_new_model_and_independent_of_the_weights(task_index):
    model, samples = build_model(MIXED_SPEC), create_probe(MIXED_SPEC, 0, task_index, 48)
    initial = summarize_in_parts(model, samples, model.initial_weights)
    assert initial.task_losses[task_index] > 0.9 * initial.untrained_losses[task_index]
    assert initial.task_losses[task_index] < 1.5 * initial.untrained_losses[task_index]
    other = summarize_in_parts(model, samples, 2 * model.initial_weights)
    assert other.untrained_losses == pytest.approx(initial.untrained_losses)


def test_entity_ends_with_its_sample():
    kind, tags = get_kind(MIXED_SPEC, 1), np.array([1, 2, 2, 0])
    readout = Readout(None, None, np.array([0, 0, 1, 1]), tags)
    sums = kind.sum_predictions(np.eye(5)[[1, 2, 0, 0]], readout, 0.0)
    assert kind.compute_held_out_metric(sums) == pytest.approx(2 / 3)


def test_constant_scores_have_no_correlation():
    kind = get_kind(MIXED_SPEC, 4)
    readout = Readout(None, None, np.arange(7), np.tile([0.7, 0.3], (7, 1)))
    logits = np.random.default_rng(0).normal(size=(7, 2))
    assert math.isnan(kind.compute_held_out_metric(kind.sum_predictions(logits, readout, 0.0)))


def test_default_metric_compares_probabilities_by_their_likeliest_class():
    kind = get_kind(MIXED_SPEC, 0)
    readout = Readout(None, None, np.arange(3), np.array([[0.8, 0.2], [0.4, 0.6], [0.1, 0.9]]))
    assert kind.sum_predictions(np.eye(2)[[0, 1, 0]], readout, 0.0).tolist() == [2, 3]


@pytest.mark.parametrize("count", [1, 3, 7])
def test_pearson_is_nan_for_constant_scores(count):
    constant, varying = np.full(count, 0.7), np.arange(count) / 10
    for arguments in (constant, varying), (varying, constant), (constant, np.full(count, 0.1)):
        assert np.isnan(metrics.measure_pearson(*arguments))
