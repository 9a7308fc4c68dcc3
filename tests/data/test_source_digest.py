"""The digest by which a node proves that it had its files before a model change."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.agent.datasets import is_report_due
from guildhall.config import FileSource
from guildhall.data import formats
from guildhall.data.examples import Example
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.catalog import Catalog
from guildhall.data.sources import open_dataset
from tests.data.test_file_dataset import (
    EXAMPLES,
    LONG_EXAMPLES,
    append_bytes,
    encode_lines,
    use_small_chunks,  # noqa: F401
    write_examples,
)
from tests.support.models import TEXT_SPEC

NEW_EXAMPLES = [Example(f"question {index}", "new", "yes") for index in range(20)]
NEW_SPEC = replace(TEXT_SPEC, tasks=(Task("new", ("no", "yes")), *TEXT_SPEC.tasks), sequence_length=4)


def open_file(path, spec=TEXT_SPEC):
    return open_dataset(FileSource(paths=(path,)), spec, path.parent / "indexes")


@pytest.mark.parametrize("suffix", [".jsonl", ".jsonl.gz", ".csv", ".parquet"])
def test_source_digest_depends_on_every_row_but_not_on_the_model_or_the_chunks(tmp_path, monkeypatch, suffix):
    examples = EXAMPLES + LONG_EXAMPLES + NEW_EXAMPLES
    path = write_examples(tmp_path / f"data{suffix}", examples)
    dataset = open_file(path)
    monkeypatch.setattr(formats, "CHUNK_BYTES", 7000)
    updated = open_file(path, NEW_SPEC)
    assert updated.sample_count > dataset.sample_count and updated.digest != dataset.digest
    assert updated.source_digest == dataset.source_digest != ""
    shorter = open_file(write_examples(tmp_path / f"shorter{suffix}", examples[:-1]))
    assert shorter.digest == dataset.digest and shorter.source_digest != dataset.source_digest


def test_rows_for_a_coming_task_are_reported_although_they_add_no_sample(tmp_path):
    dataset = open_file(path := write_examples(tmp_path / "data.jsonl", EXAMPLES))
    catalog = Catalog([path], TEXT_SPEC, tmp_path / "indexes")
    assert not is_report_due(catalog, dataset, 0)
    append_bytes(path, encode_lines(NEW_EXAMPLES))
    source_digest = open_file(path).source_digest
    catalog.read_commits()
    assert catalog.sample_count == dataset.sample_count and is_report_due(catalog, dataset, 0)
    assert source_digest == open_file(path, NEW_SPEC).source_digest

    catalog.progress = replace(catalog.progress, is_complete=False)
    assert FileDataset(catalog, catalog.sample_count).source_digest == ""
