import random

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import ModelSpec, Task, TrainingPolicy
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.validation_draw import (
    ValidationDraw,
    create_draw,
    get_held_out_samples,
    is_held_out_loss_due,
)
from guildhall.testing.simulator.model import create_genesis

CONTROL = replace(apply_events(None, decode_record(create_genesis({}).record).events), pay_rules=PayRules())


def test_steps_draw_only_under_the_new_pay_rules():
    generator = random.Random(0)
    assert create_draw(replace(CONTROL, pay_rules=None), generator) is None
    assert len({create_draw(CONTROL, generator) for _ in range(10)}) == 10


def test_progress_is_measured_on_fixed_samples_even_without_a_held_out_set():
    adopted = replace(CONTROL, held_out_set=None)
    assert get_held_out_samples(CONTROL) == (CONTROL.held_out_set, None)
    assert get_held_out_samples(adopted) == (CONTROL.validation_set, ValidationDraw(0, 12))
    assert get_held_out_samples(replace(adopted, pay_rules=None)) == (CONTROL.validation_set, None)


def test_held_out_loss_is_due_at_multiples_of_the_interval():
    control = replace(CONTROL, manifest=replace(CONTROL.manifest, held_out_interval=4))
    assert [step + 1 for step in range(-1, 9) if is_held_out_loss_due(control, step)] == [0, 4, 8]
    due_versions = [step + 1 for step in range(120, 170) if is_held_out_loss_due(control, step)]
    assert due_versions == [124, 128, 144, 160]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, [256, 256, 384, 1024]),
        ({"scoring": "direct"}, [256] * 4),
        ({"max_validation_draw_size": 0}, [256] * 4),
        ({"validation_draw_size": 2048}, [2048] * 4),
    ],
)
def test_draw_grows_with_the_duration_of_a_step(fields, expected):
    control = replace(CONTROL, policy=TrainingPolicy(**fields))
    draws = [create_draw(control, random.Random(0), seconds) for seconds in (0, 0.2, 0.3, 3)]
    assert [draw.sample_count for draw in draws] == expected


def test_draw_of_a_pretrained_language_model_is_half_as_large_and_does_not_grow():
    model = ModelSpec(factory="huggingface", tasks=(Task("archive", kind="causal-language-model"),))
    control = replace(CONTROL, policy=TrainingPolicy(), manifest=replace(CONTROL.manifest, model=model))
    assert create_draw(control, random.Random(0), 3).sample_count == 128


def test_larger_quota_needs_a_proportionally_smaller_draw():
    control = replace(CONTROL, policy=TrainingPolicy())
    draws = [create_draw(control, random.Random(0), 0.75, quota) for quota in (2, 10, 20, 114)]
    assert [draw.sample_count for draw in draws] == [960, 960, 480, 256]
