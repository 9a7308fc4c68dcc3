"""An index that is no longer used loses its copy of removed text, and keeps its row order."""

import fcntl
from types import SimpleNamespace

import pytest

from guildhall.config import FileSource
from guildhall.data import formats
from guildhall.data.index import blocks, cleanup, indexer
from guildhall.member.node_data import find_recorded_dataset
from tests.agent.test_datasets import poll_files
from tests.data.test_file_dataset import EXAMPLES, assert_samples, open_catalog, open_files, write_examples
from tests.support.models import TEXT_SPEC


@pytest.fixture
def volume(tmp_path, monkeypatch):
    """A directory whose files were indexed in the reverse order of their names."""
    monkeypatch.setattr(formats, "CHUNK_BYTES", 2000)
    monkeypatch.setattr(blocks, "COPIED_BLOCK_CHARACTERS", 100)
    for index, name in enumerate(["d.parquet", "c.jsonl.gz", "b.csv.zst", "a.jsonl"]):
        write_examples(tmp_path / "volume" / name, EXAMPLES[100 * index : 100 * index + 100])
        open_files(tmp_path / "volume")
    return tmp_path / "volume"


def read_copied_bytes(catalog):
    segment = catalog.segments[0]
    return (catalog.directory / "blocks").read_bytes()[segment.table_offset + segment.table_bytes :][:50]


def has_bytes(directory, data):
    return any(data in path.read_bytes() for path in directory.glob("cache/*/*"))


def assert_recorded_order(volume, digest):
    config = SimpleNamespace(
        data=FileSource(paths=(volume,)), model=TEXT_SPEC, data_directory=volume.with_name("cache")
    )
    assert open_files(volume).digest != digest
    assert_samples(find_recorded_dataset(config, len(EXAMPLES), digest), EXAMPLES)


def test_unused_index_loses_its_text_only_when_its_files_are_removed(tmp_path, volume, monkeypatch):
    digest, copied_bytes = open_files(volume).digest, read_copied_bytes(open_catalog(volume))
    other = open_catalog(write_examples(tmp_path / "other.jsonl", EXAMPLES[:1]))
    poll_files(monkeypatch, other, iter([]))
    assert has_bytes(tmp_path, copied_bytes)
    moved = volume.rename(tmp_path / "moved")
    with cleanup.lock_directory(open_catalog(volume).directory, fcntl.LOCK_SH):
        poll_files(monkeypatch, other, iter([]))
    assert has_bytes(tmp_path, copied_bytes)
    poll_files(monkeypatch, other, iter([]))
    assert not has_bytes(tmp_path, copied_bytes)
    assert_recorded_order(moved.rename(volume), digest)


def test_text_is_erased_when_all_files_stay_absent(tmp_path, volume, monkeypatch):
    digest, copied_bytes = open_files(volume).digest, read_copied_bytes(open_catalog(volume))
    moved = volume.rename(tmp_path / "moved")
    monkeypatch.setattr(indexer, "MAX_ABSENCE_SECONDS", 0)
    poll_files(monkeypatch, open_catalog(volume), iter(range(2)))
    assert not has_bytes(tmp_path, copied_bytes)
    assert_recorded_order(moved.rename(volume), digest)


def test_row_order_survives_the_absence_of_one_of_two_volumes(tmp_path, volume):
    digest = open_files(volume).digest
    moved = volume.rename(tmp_path / "moved")
    assert open_files(volume, write_examples(tmp_path / "other.jsonl", EXAMPLES[:1])).sample_count == 1
    assert_recorded_order(moved.rename(volume), digest)
