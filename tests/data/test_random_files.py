"""No ignored cell, rejected annotation or excluded row trains, and no row is left out without a message."""

import contextlib
import random

import pytest

from guildhall.data import delimited, formats
from guildhall.data.documents import Example
from guildhall.data.index import blocks
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import describe_usage, list_problems
from guildhall.data.probes import read_probe
from guildhall.errors import InvalidInputError
from tests.data.ambiguous_files import ARCHIVE, RISK, Case, create_risk, create_text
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


def create_channel_table(generator):
    """Return the lines of a table whose ignored column has a column's name as a value, and their examples."""
    has_label, lines, examples = generator.random() < 0.5, [], []
    lines.append("text,label,channel\n" if has_label else "text,channel\n")
    for index in range(20):
        text, channel = f"row{index}", generator.choices(("text", MARKER), (1, 7))[0]
        lines.append(f"{text},high,{channel}\n" if has_label else f"{text},{channel}\n")
        examples.append(create_risk(text) if has_label else create_text(text))
    is_ambiguous = not has_label and sum(line.endswith(",text\n") for line in lines) == 1
    return lines, None if is_ambiguous else examples


def test_no_result_depends_on_the_ends_of_chunks(tmp_path, monkeypatch):
    spec = Case((RISK, ARCHIVE), {}, []).spec
    for seed in range(FILE_COUNT):
        lines, examples = create_channel_table(random.Random(seed))
        (tmp_path / "a.csv").write_text("".join(lines))
        results = list_results(tmp_path, spec)
        assert results == examples if examples else "another header" in results[-1], seed
        for chunk_bytes in 16, 50, 120:
            with monkeypatch.context() as patch:
                patch.setattr(formats, "CHUNK_BYTES", chunk_bytes)
                patch.setattr(delimited, "LOOKAHEAD_BYTES", 1)
                assert list_results(tmp_path, spec) == results, (seed, chunk_bytes)


def test_appended_rows_give_the_samples_of_the_whole_file(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    spec = Case((RISK, ARCHIVE), {}, []).spec
    for seed in range(8):
        lines, _ = create_channel_table(random.Random(seed))
        (directory := tmp_path / f"{seed}/data").mkdir(parents=True)
        for index, line in enumerate(lines):
            with (directory / "a.csv").open("a") as file:
                file.write(line)
            if index:
                examples = [each for each in list_results(directory, spec) if isinstance(each, Example)]
                assert index_directory(directory, spec).sample_count == len(examples), (seed, index)
