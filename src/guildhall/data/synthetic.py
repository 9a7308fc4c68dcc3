"""Synthetic classification data: Zipf-like background tokens mixed with tokens that cue the label."""

import functools

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.accounting.records import compute_sha256
from guildhall.config import SyntheticSource
from guildhall.data.batch import Batch, Indexes
from guildhall.data.hashing import derive_seed, hash_counter
from guildhall.data.kinds import complete_set, map_tasks
from guildhall.data.masking import add_masks
from guildhall.errors import InvalidInputError

SYNTHETIC_TASKS = (
    Task("sentiment", ("negative", "neutral", "positive", "mixed")),
    Task("news-topic", ("business", "politics", "science", "sports")),
    Task("support-intent", ("billing", "delivery", "refund", "technical")),
    Task("contract-clause", ("confidentiality", "liability", "payment", "termination")),
    Task("crop-advice", ("fertilizer", "harvest", "irrigation", "pests")),
    Task("reading-level", ("beginner", "intermediate", "advanced", "expert")),
    Task("clinical-triage", ("self-care", "routine", "urgent", "emergency")),
    Task("insurance-risk", ("low", "moderate", "high", "severe")),
)
CUES_PER_LABEL = 6
CUE_PROBABILITY = 0.12
# Lower tokens are so frequent in the background that they would be weak cues.
FIRST_CUE_TOKEN = 200
# The classes from which a task without labels derives its targets.
UNLABELLED_CLASS_COUNT = 4
MIN_SAMPLES_PER_TASK = 32


class SyntheticDataset:
    """A dataset whose sample at an index is a pure function of source and that index.

    Datasets with different values of split are independent even if their seeds are equal.
    """

    def __init__(self, source: SyntheticSource, spec: ModelSpec, split: str = "training") -> None:
        weights = np.array(source.task_weights or [1.0] * len(spec.tasks))
        if len(weights) != len(spec.tasks) or weights.min() < 0 or not 0 < weights.sum() < np.inf:
            raise InvalidInputError(
                f"task_weights={source.task_weights} must be {len(spec.tasks)} nonnegative numbers "
                "with a positive sum"
            )
        self.sample_count = source.sample_count
        self.digest = compute_sha256(msgspec.json.encode(_normalize_source(source)))
        self._source = source
        self._spec = spec
        self._key = np.array([derive_seed("synthetic", split, source.seed)], np.uint64)
        cumulative_weights = np.cumsum(weights)
        self._task_thresholds = cumulative_weights / cumulative_weights[-1]
        self._label_counts = _count_cued_labels(spec.tasks)
        self._cue_tokens = create_cue_tokens(spec.tasks, spec.vocabulary_size)

    def read_batch(self, indexes: Indexes) -> Batch:
        length, vocabulary_size = self._spec.sequence_length, self._spec.vocabulary_size
        draws = self._draw_uniform(indexes, 5 + 2 * length)
        task_draw, label_draw, noise_draw, noisy_label_draw = draws[:, :4].T
        cue_draws, token_draws = draws[:, 4 : 4 + length], draws[:, 4 + length : -1]

        tasks = np.searchsorted(self._task_thresholds, task_draw, side="right")
        label_counts = self._label_counts[tasks]
        labels = (label_draw * label_counts).astype(np.int32)
        cue_indexes = (token_draws * CUES_PER_LABEL).astype(np.int32)
        cues = self._cue_tokens[tasks[:, None], labels[:, None], cue_indexes]
        background = np.minimum(vocabulary_size**token_draws, vocabulary_size - 1)
        is_noisy = noise_draw < self._source.label_noise
        lengths = np.full(len(draws), length, np.int32)
        if (min_length := self._source.min_length or length) < length:
            lengths -= (draws[:, -1] * (length + 1 - min_length)).astype(np.int32)
            # A sample of any length has the same expected number of cues.
            cue_draws *= lengths[:, None] / length
            is_padding = np.arange(length) >= lengths[:, None]
            cues[is_padding] = background[is_padding] = 0
        is_cue = cue_draws < CUE_PROBABILITY
        batch = Batch(
            tokens=np.where(is_cue, cues, background).astype(np.int32),
            lengths=lengths,
            tasks=tasks.astype(np.int32),
            labels=np.where(is_noisy, noisy_label_draw * label_counts, labels).astype(np.int32),
        )
        if not self._spec.has_task_heads:
            return add_masks(self._spec, batch)
        return map_tasks(
            self._spec, batch, lambda kind, rows: kind.create_synthetic_samples(batch[rows], is_cue[rows])
        )

    def _draw_uniform(self, indexes: Indexes, draw_count: int) -> NDArray[np.float64]:
        """Return numbers in [0, 1) with shape [len(indexes), draw_count]."""
        distinct_count = self._source.distinct_sample_count or self.sample_count
        sample_keys = hash_counter(self._key, (np.asarray(indexes) % distinct_count).astype(np.uint64))
        bits = hash_counter(sample_keys[:, None], np.arange(draw_count, dtype=np.uint64))
        return (bits >> 11).astype(np.float64) * 2.0**-53


@functools.lru_cache(maxsize=8)
def create_cue_tokens(tasks: tuple[Task, ...], vocabulary_size: int) -> Indexes:
    """Return the cue tokens, with shape [task_count, max_label_count, CUES_PER_LABEL]."""
    candidates = np.arange(min(FIRST_CUE_TOKEN, vocabulary_size // 4), vocabulary_size, dtype=np.uint64)
    shuffled = candidates[np.argsort(hash_counter(np.zeros(1, np.uint64), candidates))].astype(np.int64)
    cues = np.resize(shuffled, (len(tasks), _count_cued_labels(tasks).max(), CUES_PER_LABEL))
    names = [task.name for task in tasks]
    if "clinical-triage" in names and "insurance-risk" in names:
        # Training on one task then raises the other, which gives a veto something to prevent.
        shared = slice(CUES_PER_LABEL // 2)
        cues[names.index("insurance-risk"), :, shared] = cues[names.index("clinical-triage"), :, shared]
    return cues


def create_validation_set(
    spec: ModelSpec, seed: int, sample_count: int, min_length: int | None = None
) -> Batch:
    """Return samples without label noise, drawn uniformly from all tasks."""
    source = SyntheticSource(seed=seed, sample_count=sample_count, min_length=min_length)
    return _read_set(source, spec, "validation")


def create_probe(
    spec: ModelSpec, seed: int, task_index: int, sample_count: int, min_length: int | None = None
) -> Batch:
    """Return samples of one task, without label noise."""
    task_weights = tuple(float(index == task_index) for index in range(len(spec.tasks)))
    source = SyntheticSource(
        seed=seed, sample_count=sample_count, min_length=min_length, task_weights=task_weights
    )
    return _read_set(source, spec, f"probe-{task_index}")


def _read_set(source: SyntheticSource, spec: ModelSpec, split: str) -> Batch:
    """complete_set needs several samples of a task, so a small set is the start of a larger one."""
    min_count = MIN_SAMPLES_PER_TASK * len(spec.tasks) if spec.has_task_heads else 0
    larger = SyntheticDataset(
        msgspec.structs.replace(source, sample_count=max(source.sample_count, min_count)), spec, split
    )
    return complete_set(spec, larger.read_batch(np.arange(larger.sample_count)))[: source.sample_count]


def _count_cued_labels(tasks: tuple[Task, ...]) -> Indexes:
    """All unlabelled texts have the same cues."""
    return np.array(
        [len(task.labels) or (1 if task.is_for_text else UNLABELLED_CLASS_COUNT) for task in tasks], np.int64
    )


def _normalize_source(source: SyntheticSource) -> SyntheticSource:
    """Convert numbers as loading a configuration file does, so that the digest is the same before it."""
    return msgspec.structs.replace(
        source, task_weights=tuple(map(float, source.task_weights)), label_noise=float(source.label_noise)
    )
