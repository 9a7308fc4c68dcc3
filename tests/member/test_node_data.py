import shutil

import pytest
from msgspec.structs import replace

from guildhall.config import FileSource
from guildhall.data.sources import DatasetChangedError, open_dataset
from guildhall.member.node_data import (
    estimate_mean_token_count,
    find_recorded_dataset,
    index_current_files,
    open_catalog,
    open_readable_catalog,
)
from tests.data.test_file_dataset import (
    EXAMPLES,
    FIRST_INDEX,
    append_bytes,
    assert_samples,
    encode_lines,
    write_examples,
)
from tests.support.models import TEXT_SPEC


@pytest.fixture
def config(config, tmp_path):
    write_examples(tmp_path / "data/a.jsonl", EXAMPLES[:100])
    write_examples(tmp_path / "data/b.jsonl.gz", EXAMPLES[100:200])
    return replace(config, model=TEXT_SPEC, data=FileSource(paths=(tmp_path / "data",)))


def update_index(config):
    return open_dataset(config.data, config.model, config.data_directory)


def read_directory(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def test_commands_do_not_change_the_index_of_an_older_agent(config, tmp_path):
    recorded = update_index(config)
    moved_path = (tmp_path / "data/b.jsonl.gz").rename(tmp_path / "withdrawn.jsonl.gz")
    update_index(config)
    [marker] = config.data_directory.glob("*/format-version-*")
    marker.rename(marker.with_name("format-version-2"))
    expected = read_directory(config.data_directory)
    config = replace(config, data=FileSource(paths=(tmp_path / "data", moved_path)))

    assert open_catalog(config).sample_count == 100
    assert_samples(find_recorded_dataset(config, 200, recorded.digest), EXAMPLES[:200])
    assert index_current_files(config).sample_count == 200
    assert read_directory(config.data_directory) == expected


def test_failed_read_of_a_command_does_not_invalidate_the_index(config, tmp_path):
    dataset = find_recorded_dataset(config, 200, update_index(config).digest)
    write_examples(tmp_path / "data/a.jsonl", EXAMPLES[1:])
    with pytest.raises(DatasetChangedError):
        dataset.read_batch(FIRST_INDEX)
    assert open_catalog(config).sample_count == 200


@pytest.mark.parametrize("is_renamed", [False, True])
def test_row_order_is_found_in_a_copy_of_the_files_and_index(config, tmp_path, is_renamed):
    update_index(config)
    append_bytes(tmp_path / "data/a.jsonl", encode_lines(EXAMPLES[200:300]))
    digest = update_index(config).digest
    data_copy = shutil.copytree(tmp_path / "data", tmp_path / "backup/files")
    append_bytes(tmp_path / "data/a.jsonl", encode_lines(EXAMPLES[300:]))
    update_index(config)
    index_copy = shutil.copytree(config.data_directory, tmp_path / "backup/index")
    shutil.rmtree(tmp_path / "data")
    if is_renamed:
        (data_copy / "a.jsonl").rename(data_copy / "old.jsonl")
    config = replace(config, data=FileSource(paths=(data_copy,)), data_directory=index_copy)

    assert_samples(find_recorded_dataset(config, 300, digest), EXAMPLES[:300])
    write_examples(data_copy / "b.jsonl.gz", EXAMPLES[101:200])
    assert find_recorded_dataset(config, 300, digest) is None


def test_rows_and_tokens_are_counted_before_the_agent_has_started(config):
    catalog = open_readable_catalog(config)
    assert (catalog.sample_count, estimate_mean_token_count(catalog)) == (200, 2)
    assert open_catalog(config).sample_count == 0
