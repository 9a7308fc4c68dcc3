import pytest
from msgspec.structs import replace

from guildhall.errors import ConflictError, IntegrityError
from guildhall.models.export import read_model_export, write_model_export
from guildhall.models.prediction import Predictor
from tests.support.models import TEXT_SPEC, create_initial_export


def test_export_records_its_format_version_and_is_never_overwritten(tmp_path):
    metadata, weights = create_initial_export(TEXT_SPEC)
    write_model_export(tmp_path, metadata, weights)
    with pytest.raises(ConflictError, match="already exists"):
        write_model_export(tmp_path, replace(metadata, model_version=1), weights)
    assert read_model_export(tmp_path)[0] == metadata
    assert "format_version = 3" in (tmp_path / "model.toml").read_text()


def test_corrupt_weights_are_refused(tmp_path):
    metadata, weights = create_initial_export(TEXT_SPEC)
    write_model_export(tmp_path, metadata, weights)
    (tmp_path / "weights.safetensors").write_bytes(weights[:-1])
    with pytest.raises(IntegrityError, match="has sha256="):
        read_model_export(tmp_path)


def test_predictor_refuses_a_local_model_with_other_frozen_weights(tmp_path):
    metadata, weights = create_initial_export(TEXT_SPEC)
    write_model_export(tmp_path, replace(metadata, model=replace(TEXT_SPEC, seed=1)), weights)
    with pytest.raises(IntegrityError, match="requires model_digest="):
        Predictor(tmp_path)
