"""Reads a node's sample sequence ahead of its visits."""

from collections.abc import Sequence

from guildhall.data.batch import Batch
from guildhall.data.file_dataset import FileDataset
from guildhall.data.sources import Dataset
from guildhall.learning.planner import get_sample_indexes

# An agent runs with cold caches, so a read of 10 samples costs about half as much as one of this many.
READ_AHEAD_SAMPLE_COUNT = 128


class SampleReader:
    """Successive visits of a node request adjacent ranges of its sequence."""

    def __init__(self, dataset: Dataset) -> None:
        self._dataset = dataset
        # The seed and node_index of the sequence from which _samples were read, and their positions in it.
        self._sequence = (0, 0)
        self._positions = range(0)

    def read_samples(
        self, seed: int, node_index: int, start: int, count: int, excluded_tasks: Sequence[int] = ()
    ) -> Batch:
        """Return the samples that get_sample_indexes selects. Raises DatasetChangedError.

        excluded_tasks is passed to FileDataset.read_batch. The caller must still apply omit_tasks.
        """
        size = self._dataset.sample_count
        if isinstance(self._dataset, FileDataset):
            # A buffer would keep using rows that the member has since edited or deleted.
            indexes = get_sample_indexes(seed, node_index, size, start, count)
            return self._dataset.read_batch(indexes, excluded_tasks)
        is_buffered = start in self._positions and start + count - 1 in self._positions
        if not is_buffered or self._sequence != (seed, node_index):
            read_count = max(count, READ_AHEAD_SAMPLE_COUNT // count * count)
            indexes = get_sample_indexes(seed, node_index, size, start, read_count)
            self._samples = self._dataset.read_batch(indexes)
            self._sequence = (seed, node_index)
            self._positions = range(start, start + read_count)
        offset = start - self._positions.start
        return self._samples[offset : offset + count]
