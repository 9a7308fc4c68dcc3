import json
import math

import pytest
from typer.testing import CliRunner

from guildhall.cli.model import app
from guildhall.data.examples import Example, encode_examples
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel
from tests.support.models import TEXT_SPEC, create_initial_export


@pytest.fixture
def export_directory(tmp_path):
    write_model_export(tmp_path, *create_initial_export(TEXT_SPEC))
    return str(tmp_path)


def test_predict_prints_the_probabilities_of_each_input_line(export_directory):
    result = CliRunner().invoke(
        app, ["predict", export_directory, "--task", "Stars"], "\ufeffgood\r\n\nbad\n"
    )
    model = build_model(TEXT_SPEC)
    for text, line in zip(["good", "bad"], result.stdout.splitlines(), strict=True):
        label, probabilities = json.loads(line).values()
        batch = encode_examples(TEXT_SPEC, [Example(text, "stars", label)])
        expected = math.exp(-CentralizedModel(model).compute_loss(model.initial_weights, batch))
        assert list(probabilities) == ["1", "2", "3"]
        assert max(probabilities.values()) == pytest.approx(expected)


def test_predict_without_a_task_lists_the_tasks(export_directory):
    result = CliRunner().invoke(app, ["predict", export_directory, "good"])
    assert str(result.exception) == "task is missing; expected one of 'sentiment', 'stars'"
