"""The results of an encoder's frozen layers for the most recently used samples."""

import threading
from collections import OrderedDict

import numpy as np

from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.data.batch import Batch

# Holds 1,100 samples of 19 tokens in both precisions, at a width of 384.
MAX_CACHED_BYTES = 96 << 20

# The second element has the sample's tokens.
_Key = tuple[Encoder, bytes]


class FrozenStateCache:
    """Thread-safe. A sample's states do not depend on its batch, so no result depends on the cache's content.

    With stores_only_repeats, the first use of a sample reserves the room for its states, and the second fills
    it. Samples that do not recur while they would be cached then take almost no memory.
    """

    def __init__(self, stores_only_repeats: bool = False) -> None:
        self._stores_only_repeats = stores_only_repeats
        self._states: dict[_Key, FloatArray] = {}
        # Includes the reservations. The least recently used sample is first.
        self._byte_counts: OrderedDict[_Key, int] = OrderedDict()
        self._total_byte_count = 0
        self._lock = threading.Lock()

    def obtain_states(self, encoder: Encoder, batch: Batch) -> FloatArray:
        """Return the result of encoder.run_frozen_layers(batch)."""
        keys = [
            (encoder, row[:length].tobytes()) for row, length in zip(batch.tokens, batch.lengths, strict=True)
        ]
        with self._lock:
            states = {key: self._states[key] for key in keys if key in self._states}
        if missing_rows := {key: row for row, key in enumerate(keys) if key not in states}:
            samples = batch[np.array(list(missing_rows.values()))]
            parts = np.split(encoder.run_frozen_layers(samples), samples.lengths.cumsum()[:-1])
            states.update(zip(missing_rows, parts, strict=True))
        with self._lock:
            for key, sample_states in states.items():
                self._record_use(key, sample_states)
        return np.concatenate([states[key] for key in keys])

    def _record_use(self, key: _Key, states: FloatArray) -> None:
        is_repeat = key in self._byte_counts
        if key not in self._states and (is_repeat or not self._stores_only_repeats):
            self._states[key] = states.copy()
        self._total_byte_count += states.nbytes - self._byte_counts.pop(key, 0)
        self._byte_counts[key] = states.nbytes
        while self._total_byte_count > MAX_CACHED_BYTES:
            evicted_key, byte_count = self._byte_counts.popitem(last=False)
            self._states.pop(evicted_key, None)
            self._total_byte_count -= byte_count
