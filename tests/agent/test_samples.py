from unittest.mock import Mock

import pytest

from guildhall.agent.samples import SampleReader
from guildhall.config import FileSource, SyntheticSource
from guildhall.data.batch import encode_batch
from guildhall.data.file_dataset import DatasetChangedError
from guildhall.data.sources import open_dataset
from guildhall.data.synthetic import SyntheticDataset
from guildhall.learning.planner import get_sample_indexes
from tests.support.models import TEXT_SPEC

DATASET = SyntheticDataset(SyntheticSource(seed=1, sample_count=50), TEXT_SPEC)
EXAMPLE_LINE = '{"text": "good", "task": "sentiment", "label": "positive"}\n'


def test_samples_do_not_depend_on_earlier_reads():
    reader = SampleReader(DATASET)
    ranges = [(0, 10), (10, 10), (10, 10), (110, 10), (111, 10), (110, 3), (113, 300), (412, 1)]
    for seed, node_index, start, count in [*((1, 1, *x) for x in ranges), (2, 1, 412, 1), (2, 2, 412, 1)]:
        expected = DATASET.read_batch(
            get_sample_indexes(seed, node_index, DATASET.sample_count, start, count)
        )
        assert encode_batch(reader.read_samples(seed, node_index, start, count)) == encode_batch(expected)


def test_adjacent_visits_share_one_read():
    dataset = Mock(wraps=DATASET, sample_count=DATASET.sample_count)
    reader = SampleReader(dataset)
    for start in range(0, 100, 10):
        reader.read_samples(1, 1, start, 10)
    assert dataset.read_batch.call_count == 1


@pytest.mark.parametrize("change_file", [lambda path: path.unlink(), lambda path: path.write_text("")])
def test_samples_are_not_used_after_their_file_changes(change_file, tmp_path):
    path = tmp_path / "data.jsonl"
    path.write_text(EXAMPLE_LINE)
    reader = SampleReader(open_dataset(FileSource(paths=(path,)), TEXT_SPEC, tmp_path / "cache"))
    reader.read_samples(1, 1, 0, 1)
    change_file(path)
    with pytest.raises(DatasetChangedError):
        reader.read_samples(1, 1, 1, 1)
