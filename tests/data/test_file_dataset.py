import os
import tracemalloc

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.config import FileSource
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.data.sources import DatasetChangedError, open_dataset
from guildhall.errors import InvalidInputError
from tests.support.models import TEXT_SPEC
from tests.support.waiting import wait_until

EXAMPLES = [Example(f"review {index}", "stars", str(index % 3 + 1)) for index in range(400)]
FIRST_INDEX = np.array([0])


def write_examples(path, examples):
    path.write_bytes(msgspec.json.Encoder().encode_lines(examples))
    return path


def open_files(*paths, spec=TEXT_SPEC):
    return open_dataset(FileSource(paths=paths), spec, paths[0].parent / "cache")


def list_index_files(path):
    return list(path.parent.glob("cache/*/*.*"))


@pytest.fixture
def path(tmp_path):
    return write_examples(tmp_path / "first.jsonl", EXAMPLES[:300])


def test_random_access_spans_files(path):
    dataset = open_files(path, write_examples(path.with_stem("second"), EXAMPLES[300:]))
    indexes = [399, 0, 300, 299, 128, 0]
    expected = encode_examples(TEXT_SPEC, [EXAMPLES[index] for index in indexes])
    assert dataset.sample_count == 400
    assert encode_batch(dataset.read_batch(np.array(indexes))) == encode_batch(expected)
    with pytest.raises(InvalidInputError, match="index=400 is outside"):
        dataset.read_batch(np.array([400]))


def test_index_is_private_and_reused_until_the_tokenization_changes(path):
    digest = open_files(path).digest
    [index_path] = list_index_files(path)
    os.utime(index_path, ns=(1, 1))
    assert index_path.parent.stat().st_mode & 0o077 == 0
    assert open_files(path).digest == digest
    assert index_path.stat().st_mtime_ns == 1
    dataset = open_files(path, spec=replace(TEXT_SPEC, vocabulary_size=1 << 30))
    assert dataset.read_batch(FIRST_INDEX).tokens.max() > 1 << 16


def test_edit_that_preserves_size_and_modification_time_is_detected(path):
    dataset, status = open_files(path), path.stat()

    def edit_file():
        write_examples(path, EXAMPLES[299::-1])
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        return path.stat().st_ctime_ns != status.st_ctime_ns

    wait_until(edit_file, timeout_seconds=10)
    with pytest.raises(DatasetChangedError, match=r"first\.jsonl: the file changed"):
        dataset.read_batch(FIRST_INDEX)
    assert open_files(path).digest != dataset.digest
    assert len(list_index_files(path)) == 1


def test_index_is_reused_when_only_metadata_changes(path):
    open_files(path)
    [index_path] = list_index_files(path)
    os.utime(index_path, ns=(1, 1))
    os.utime(path, ns=(1, 1))
    path.chmod(0o400)
    assert open_files(path).sample_count == 300
    assert index_path.stat().st_mtime_ns == 1


def test_deleted_file_is_detected(path):
    dataset = open_files(path)
    path.unlink()
    with pytest.raises(DatasetChangedError, match=r"first\.jsonl: No such file"):
        dataset.read_batch(FIRST_INDEX)
    with pytest.raises(InvalidInputError, match=r"first\.jsonl: No such file"):
        open_files(path)


def test_corrupt_or_truncated_index_is_rebuilt(path):
    dataset = open_files(path)
    [index_path] = list_index_files(path)
    index = index_path.read_bytes()
    index_path.write_bytes(b"\xff\xff" + index[2:])
    with pytest.raises(DatasetChangedError, match="index was corrupt"):
        dataset.read_batch(FIRST_INDEX)
    for length in 0, len(index) // 2:
        assert (open_files(path).digest, index_path.read_bytes()) == (dataset.digest, index)
        index_path.write_bytes(index[:length])
    assert open_files(path).sample_count == 300


def test_invalid_file_leaves_no_index(path):
    write_examples(path, [*EXAMPLES, Example("review", "stars", "4")])
    with pytest.raises(InvalidInputError, match="line 401"):
        open_files(path)
    assert list_index_files(path) == []


def test_repeated_path_is_refused(path):
    with pytest.raises(InvalidInputError, match="distinct files"):
        open_files(path, path)


def test_indexing_memory_does_not_grow_with_the_file(path):
    write_examples(path, EXAMPLES * 50)
    tracemalloc.start()
    sample_count = open_files(path).sample_count
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert sample_count == 20_000
    assert peak_bytes < path.stat().st_size / 2
