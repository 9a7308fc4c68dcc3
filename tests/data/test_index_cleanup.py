"""An index that is no longer used loses its copy of removed text, and keeps its row order."""

import fcntl
import hashlib
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.config import FileSource
from guildhall.data import formats
from guildhall.data.examples import Example
from guildhall.data.index import blocks, cleanup, indexer
from guildhall.data.sources import DatasetChangedError
from guildhall.data.tokenizer import HashingTokenizer
from guildhall.data.version_1_index import Version1Dataset, write_version_1_indexes
from guildhall.member.node_data import find_recorded_dataset
from tests.agent.test_datasets import poll_files
from tests.data.test_file_dataset import EXAMPLES, assert_samples, open_catalog, open_files, write_examples
from tests.support.models import TEXT_SPEC
from tests.support.released import RELEASE_0_1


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
        name="node",
        data=FileSource(paths=(volume,)),
        model=TEXT_SPEC,
        data_directory=volume.with_name("cache"),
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


def test_unlisted_file_keeps_the_row_order(tmp_path, volume):
    first = write_examples(tmp_path / "first.jsonl", [])
    for path in sorted(volume.iterdir(), reverse=True):
        dataset = open_files(first, *(each for each in volume.iterdir() if each >= path))
    assert open_files(first, volume / "a.jsonl").sample_count == 100
    shutil.rmtree(open_catalog(volume).directory)
    assert_recorded_order(volume, dataset.digest)


@pytest.mark.parametrize("change", ["deleted", "rewritten", "unlisted"])
def test_index_of_release_0_1_loses_the_tokens_of_a_removed_file(tmp_path, monkeypatch, change):
    paths = [write_examples(tmp_path / f"{name}.jsonl", EXAMPLES[:3]) for name in ("kept", "removed")]
    write_version_1_indexes(paths, TEXT_SPEC, tmp_path / "cache", sample_count=6)
    for directory in tmp_path.glob("cache/*"):
        content = paths[0].read_bytes()
        (directory / "content-digest").write_bytes(
            b"[%d,0,0]" % len(content) + hashlib.sha256(content).digest()
        )
    write_examples(paths[0], EXAMPLES[:4]).chmod(0o600)
    if change == "deleted":
        paths[1].unlink()
    elif change == "rewritten":
        write_examples(paths[1], EXAMPLES[5:9])
    poll_files(monkeypatch, open_catalog(*paths[: 1 if change == "unlisted" else 2]), iter([]))
    sample_counts = [Version1Dataset([path], TEXT_SPEC, tmp_path / "cache", 3).sample_count for path in paths]
    assert sample_counts == [3, 0]
    assert sum(bool(path.stat().st_size) for path in tmp_path.glob(f"cache/{'?' * 64}/*")) == 3


def test_index_that_release_0_1_wrote_is_kept_while_its_file_has_the_same_content(tmp_path):
    RELEASE_0_1.extract_files(tmp_path)
    files = {hashlib.sha256(path.read_bytes()).digest(): path for path in tmp_path.rglob("*.jsonl")}
    digest_path, *_ = (path for path in tmp_path.rglob("content-digest") if path.read_bytes()[-32:] in files)
    path = files[digest_path.read_bytes()[-32:]]
    directory = digest_path.parent.rename(tmp_path / hashlib.sha256(bytes(path)).hexdigest())
    path.touch()
    cleanup.erase_removed_text(tmp_path, TEXT_SPEC, [path])
    assert list(directory.glob("*.index"))


def test_rebuilt_index_of_release_0_1_applies_quoting_to_a_tsv_file(tmp_path):
    (path := tmp_path / "rows.tsv").write_text('task\tlabel\ttext\nstars\t1\t"Exception\n\t\tat Main"\n')
    write_version_1_indexes([path], TEXT_SPEC, tmp_path, sample_count=1)
    assert_samples(
        Version1Dataset([path], TEXT_SPEC, tmp_path, 1), [Example("Exception at Main", "stars", "1")]
    )


def test_erased_index_of_release_0_1_still_identifies_the_rows_of_files_that_have_grown(tmp_path):
    paths = [write_examples(tmp_path / f"{start}.jsonl", EXAMPLES[start : start + 3]) for start in (0, 10)]
    write_version_1_indexes(paths, TEXT_SPEC, directory := tmp_path / "cache", sample_count=6)
    digest = Version1Dataset(paths, TEXT_SPEC, directory, 6).digest
    write_examples(paths[0], EXAMPLES[:5])
    cleanup.erase_removed_text(directory, TEXT_SPEC, paths=())
    assert not list(directory.glob("*/*.index"))
    config = SimpleNamespace(
        name="node", data=FileSource(paths=tuple(paths)), model=TEXT_SPEC, data_directory=directory
    )
    assert_samples(find_recorded_dataset(config, 6, digest), EXAMPLES[:3] + EXAMPLES[10:13])


def test_index_whose_token_counts_are_from_another_python_version_is_rebuilt(tmp_path, monkeypatch):
    path = write_examples(tmp_path / "rows.jsonl", EXAMPLES[:3])
    with monkeypatch.context() as patch:
        patch.setattr(HashingTokenizer, "count_samples", lambda self, text: 2)
        dataset = open_files(path)
    with pytest.raises(DatasetChangedError, match="fewer tokens"):
        dataset.read_batch(np.arange(6))
    assert_samples(open_files(path), EXAMPLES[:3])
