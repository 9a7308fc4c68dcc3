import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.formats.weights import split_weights
from guildhall.learning.carry_over import carry_samples, carry_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model

SPEC = ModelSpec(tasks=(Task("mood", ("bad", "good")), Task("size", ("small", "large"))), sequence_length=8)
REORDERED_TASKS = (Task("size", ("large", "small")), SPEC.tasks[0])
MASKED_TASK = Task("text", kind="masked-token")
EXAMPLES = [
    Example(text="a fine day", task="mood", label="good"),
    Example(text="ant", task="size", label="small"),
]


def compute_loss(spec, weights):
    return LossEvaluator(build_model(spec), encode_examples(spec, EXAMPLES)).compute_gradient_eagerly(
        weights
    )[0]


@pytest.mark.parametrize(
    "fields",
    [
        {"tasks": REORDERED_TASKS},
        {"tasks": (Task("new", ("a", "b")), *REORDERED_TASKS), "sequence_length": 12},
        {"sequence_length": 3},
        {"tasks": (MASKED_TASK, *SPEC.tasks)},
    ],
)
def test_carried_weights_and_samples_give_the_same_loss(fields):
    model = build_model(SPEC)
    next_spec = replace(SPEC, **fields)
    trained = np.random.default_rng(0).normal(0, 0.2, model.parameter_count).astype(np.float32)
    weights, count = carry_weights(
        split_weights(trained, model.parameter_shapes), SPEC, build_model(next_spec)
    )
    assert count == model.parameter_count
    assert compute_loss(next_spec, weights) == pytest.approx(compute_loss(SPEC, trained), rel=1e-4)
    samples = carry_samples(encode_examples(SPEC, EXAMPLES), SPEC, next_spec)
    assert encode_batch(samples) == encode_batch(encode_examples(next_spec, EXAMPLES))


@pytest.mark.parametrize(
    "fields",
    [
        {"sequence_length": 2},
        {"tasks": SPEC.tasks[:1]},
        {"tasks": (Task("mood", ("bad", "ok")), SPEC.tasks[1])},
    ],
)
def test_samples_are_never_truncated_or_omitted(fields):
    assert carry_samples(encode_examples(SPEC, EXAMPLES), SPEC, replace(SPEC, **fields)) is None


def test_masked_samples_keep_their_target_tokens():
    spec = replace(SPEC, tasks=(MASKED_TASK,))
    samples = encode_examples(spec, [Example("a fine day")])
    carried = carry_samples(samples, spec, replace(spec, tasks=(*SPEC.tasks, MASKED_TASK)))
    assert (carried.tasks.tolist(), carried.labels.tolist()) == ([2], samples.labels.tolist())
