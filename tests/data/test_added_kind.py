"""The manual's example of a new kind works without a change to any other module."""

import re
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data.examples import encode_examples, read_examples
from guildhall.data.kinds import KINDS
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.label_products import list_head_tensors
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from guildhall.models.prediction import measure_metrics
from tests.support.task_kinds import MIXED_SPEC

LEVELS = ("routine", "urgent", "emergency")


@pytest.fixture
def ordinal_kind():
    manual = Path(__file__).parents[2] / "docs/development.md"
    exec(re.search(r"```python\n(.*?)```", manual.read_text(), re.DOTALL)[1], {})
    yield
    del KINDS["ordinal"]


def test_kind_of_the_manual_reads_a_file_trains_and_is_evaluated(tmp_path, ordinal_kind):
    spec = replace(MIXED_SPEC, tasks=(Task("triage", LEVELS, "ordinal"), MIXED_SPEC.tasks[1]))
    rows = zip(("mild cough", "high fever", "chest pain"), LEVELS, strict=True)
    (path := tmp_path / "rows.csv").write_text("text,label\n" + "".join(f"{a},{b}\n" for a, b in rows))
    model, examples = build_model(spec), read_examples(path, spec)
    batch, weights = encode_examples(spec, examples), model.initial_weights.copy()
    assert measure_metrics(model, weights, examples)["triage"]["mean_absolute_error"] > 0

    for step in range(40):
        weights -= np.float32(0.05) * run_visit(model, weights, batch, step)

    assert measure_metrics(model, weights, examples)["triage"]["mean_absolute_error"] == 0
    assert LossEvaluator(model, batch).compute_loss(weights) < 0.5
    assert len(list_head_tensors(model)[0])
