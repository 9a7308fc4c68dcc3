import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.data.kinds import validate_batch
from guildhall.data.synthetic import create_probe, create_validation_set
from guildhall.formats.weights import split_weights
from guildhall.learning.carry_over import carry_samples, carry_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model
from tests.support.task_kinds import MIXED_SPEC, TASKS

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


def reorder_tasks(spec):
    tasks = tuple(replace(task, labels=task.labels[::-1]) for task in spec.tasks[::-1])
    return replace(spec, tasks=tasks)


def carry_random_weights(spec, next_spec):
    model = build_model(spec)
    weights = np.random.default_rng(0).normal(0, 0.2, model.parameter_count).astype(np.float32)
    trained = split_weights(weights, model.parameter_shapes)
    return weights, *carry_weights(trained, spec, build_model(next_spec))


@pytest.mark.parametrize(
    ("spec", "next_spec"),
    [
        (MIXED_SPEC, reorder_tasks(MIXED_SPEC)),
        (replace(MIXED_SPEC, tasks=SPEC.tasks), replace(MIXED_SPEC, tasks=TASKS + SPEC.tasks)),
    ],
)
def test_every_kind_keeps_its_losses_when_tasks_are_added_or_reordered(spec, next_spec):
    weights, next_weights, carried_count = carry_random_weights(spec, next_spec)
    batch = create_validation_set(spec, 0, 48, min_length=2)

    next_batch = carry_samples(batch, spec, next_spec)

    assert carried_count == len(weights)
    validate_batch(next_spec, next_batch)
    np.testing.assert_allclose(
        LossEvaluator(build_model(next_spec), next_batch).compute_sample_losses_float64(next_weights),
        LossEvaluator(build_model(spec), batch).compute_sample_losses_float64(weights),
        rtol=1e-9,
    )


@pytest.mark.parametrize("sequence_length", [8, 16])
def test_carried_samples_equal_those_that_the_next_model_would_read(sequence_length):
    spec = replace(MIXED_SPEC, sequence_length=12)
    next_spec = replace(reorder_tasks(spec), sequence_length=sequence_length)
    examples = [
        Example("take aspirin for flu", "entities", spans=((5, 12, "drug"), (17, 20, "disease"))),
        Example("two codes", "codes", labels=("a", "b")),
        Example("one", "quality", text_pair="eins", score=4.0),
        *(Example(text, "memory", text_pair=f"{text} too") for text in ("one", "two")),
    ]

    batch = carry_samples(encode_examples(spec, examples), spec, next_spec)

    assert encode_batch(batch) == encode_batch(encode_examples(next_spec, examples))


@pytest.mark.parametrize(
    ("task_index", "fields"),
    [
        (1, {"labels": ("drug",)}),
        (2, {"labels": ("a", "b")}),
        (3, {"kind": UNSET}),
        (4, {"score_range": (0, 10)}),
    ],
)
def test_samples_and_weights_are_lost_with_their_targets(task_index, fields):
    tasks = tuple(replace(task, **fields) if task is TASKS[task_index] else task for task in TASKS)
    next_spec = replace(MIXED_SPEC, tasks=tasks)

    weights, _, carried_count = carry_random_weights(MIXED_SPEC, next_spec)

    assert carried_count < len(weights)
    assert carry_samples(create_probe(MIXED_SPEC, 0, task_index, 32), MIXED_SPEC, next_spec) is None
