"""No ignored cell, rejected annotation or excluded row trains, and no row is left out without a message."""

import contextlib
import random

import pytest

from guildhall.data.documents import Example
from guildhall.data.index import blocks
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import describe_usage, list_problems
from guildhall.data.probes import read_probe
from guildhall.errors import InvalidInputError
from tests.data.ambiguous_files import RISK
from tests.data.random_files import EXCLUDED_MARKER, MARKER, TASKS, WRITERS, create_case, create_table
from tests.data.test_ambiguous_files import encode_samples, index_directory, list_results, list_samples

FILE_COUNT = 40


@pytest.mark.parametrize("writer", WRITERS, ids=lambda writer: writer.__name__.removeprefix("create_"))
def test_only_intended_rows_train_or_are_uploaded(tmp_path, monkeypatch, writer):
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 64)
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    row_count = used_count = 0
    for seed in range(FILE_COUNT * (5 if writer is create_table else 1)):
        case = create_case(random.Random(seed), writer)
        directory, spec = case.write_files(tmp_path / f"{seed}/data"), case.spec
        intended = [each for each in case.results if MARKER not in each.text]
        results = list_results(directory, spec)
        examples = [each for each in results if isinstance(each, Example)]
        assert MARKER not in str(results), (seed, case.files)
        assert set(examples) <= set(intended), (seed, case.files)
        # A message about a whole file, or about its rest, is last and covers several rows.
        is_stopped = bool(results) and isinstance(results[-1], str)
        assert len(results) == len(case.results) or is_stopped, (seed, case.files)
        with contextlib.suppress(InvalidInputError):
            assert read_probe(directory, spec)[0] == list(dict.fromkeys(intended)), seed

        dataset = index_directory(directory, spec)
        batch = dataset.read_batch(range(dataset.sample_count), [TASKS.index(RISK)])
        permitted = [each for each in examples if EXCLUDED_MARKER not in each.text]
        assert list_samples(batch[batch.tasks != TASKS.index(RISK)]) <= encode_samples(spec, permitted), seed
        catalog = Catalog([directory], spec, directory.with_name("index"))
        if sum(state.row_counts.valid for state in catalog.files.values()) < len(case.results):
            assert list_problems(catalog) or "left out" in describe_usage(catalog), seed
        row_count, used_count = row_count + len(intended), used_count + len(examples)
    assert used_count > 0.6 * row_count
