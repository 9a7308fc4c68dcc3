"""What a worker measures of a split visit: sketches of its samples."""

import enum
import functools

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Batch, IntArray

SKETCH_WIDTH = 64
# In fewer dimensions, unrelated samples would often match.
MIN_CUT_WIDTH = 32
SKETCHES_PER_STEP = 512
VALIDATION_SKETCHES_PER_STEP = 64
# The member_index of a sketch from the validation pool.
VALIDATION_INDEX = -1
SKETCH_DTYPE = np.dtype(
    [
        ("member_index", "<i4"),
        ("task", "<i4"),
        ("label", "<i4"),
        # A result of hash_texts, or 0 if it is unknown.
        ("text_hash", "<u2"),
        ("vector", "<i2", (SKETCH_WIDTH,)),
    ]
)

# A text sketch is sent as consecutive sketches with this task. Its label is a visit's number of unlabelled
# samples, or 2 * TextKind + the half of the pool.
TEXT_TASK = -1
TEXT_SKETCH_WIDTH = 6 * SKETCH_WIDTH
TEXT_SKETCH_SCALE = 1024
TEXT_SKETCH_DTYPE = np.dtype(
    [("member_index", "i4"), ("label", "i4"), ("vector", "f8", (TEXT_SKETCH_WIDTH,))]
)

Sketches = NDArray[np.void]
TextSketches = NDArray[np.void]
TextHashes = NDArray[np.uint16]


class TextKind(enum.IntEnum):
    """A sample of the validation pool: unchanged, with its tokens permuted, or with them replaced."""

    ORIGINAL = 0
    SHUFFLED = 1
    UNIFORM = 2


def hash_texts(batch: Batch) -> TextHashes:
    """Return a nonzero hash of each sample's tokens. Filled-in forms differ in it, but not in a sketch."""
    products = batch.tokens.astype(np.uint32) @ _get_hash_factors(batch.tokens.shape[1])
    return np.asarray(np.maximum(products >> 16, 1), np.uint16)


def sketch_samples(
    activations: NDArray[np.float32],
    tasks: IntArray,
    labels: IntArray,
    member_index: int | IntArray,
    text_hashes: int | TextHashes = 0,
) -> bytes:
    """activations are finite, with shape [sample_count, *cut_shape]."""
    if activations.shape[-1] < MIN_CUT_WIDTH:
        return b""
    vectors = activations.sum(axis=tuple(range(1, activations.ndim - 1)), dtype=np.float64)
    # A normalization layer ignores an offset and a factor, so a node could vary both at no cost.
    vectors = vectors @ _get_centering_projection(vectors.shape[1])
    vectors *= np.iinfo(np.int16).max / (np.sqrt(np.vecdot(vectors, vectors))[:, None] + 1e-300)
    sketches = np.empty(len(vectors), SKETCH_DTYPE)
    sketches["member_index"] = member_index
    sketches["task"] = tasks
    sketches["label"] = labels
    sketches["text_hash"] = text_hashes
    sketches["vector"] = vectors
    return sketches.tobytes()


def sketch_visit(
    activations: NDArray[np.float32],
    tasks: IntArray,
    labels: IntArray,
    member_index: int | IntArray,
    batch_size: int,
    generator: np.random.Generator,
    text_hashes: TextHashes | None = None,
) -> bytes:
    """Sketch the samples' share of SKETCHES_PER_STEP. A node must be unable to predict generator."""
    rows = np.flatnonzero(generator.random(len(tasks)) < SKETCHES_PER_STEP / batch_size)
    member_indexes = member_index[rows] if isinstance(member_index, np.ndarray) else member_index
    hashes = 0 if text_hashes is None else text_hashes[rows]
    return sketch_samples(activations[rows], tasks[rows], labels[rows], member_indexes, hashes)


def encode_text_sketches(vectors: NDArray[np.float32], labels: int | IntArray, member_index: int) -> bytes:
    """vectors are finite. Each row is truncated, or padded with zeros, to TEXT_SKETCH_WIDTH."""
    values = np.zeros((len(vectors), TEXT_SKETCH_WIDTH))
    values[:, : vectors.shape[1]] = vectors[:, :TEXT_SKETCH_WIDTH]
    limit = np.iinfo(np.int16).max
    sketches = np.zeros((len(vectors), TEXT_SKETCH_WIDTH // SKETCH_WIDTH), SKETCH_DTYPE)
    sketches["member_index"] = member_index
    sketches["task"] = TEXT_TASK
    sketches["label"] = np.reshape(labels, (-1, 1))
    sketches["vector"] = np.rint(TEXT_SKETCH_SCALE * values).clip(-limit, limit).reshape(*sketches.shape, -1)
    return sketches.tobytes()


def decode_sketches(data: bytes) -> tuple[Sketches, TextSketches]:
    """data concatenates results of sketch_samples and encode_text_sketches."""
    sketches = np.frombuffer(data, SKETCH_DTYPE)
    is_text = sketches["task"] == TEXT_TASK
    parts = sketches.compress(is_text).reshape(-1, TEXT_SKETCH_WIDTH // SKETCH_WIDTH)
    texts = np.empty(len(parts), TEXT_SKETCH_DTYPE)
    texts["member_index"] = parts["member_index"][:, 0]
    texts["label"] = parts["label"][:, 0]
    texts["vector"] = parts["vector"].reshape(-1, TEXT_SKETCH_WIDTH) / TEXT_SKETCH_SCALE
    return sketches.compress(~is_text), texts


@functools.cache
def _get_centering_projection(width: int) -> NDArray[np.float64]:
    """Return the matrix that subtracts a vector's mean and then projects it, preserving angles on average."""
    matrix = np.random.RandomState(0).standard_normal((width, SKETCH_WIDTH))
    projection = np.eye(width, SKETCH_WIDTH) if width <= SKETCH_WIDTH else matrix
    return np.asarray(projection - projection.mean(axis=0))


@functools.cache
def _get_hash_factors(length: int) -> NDArray[np.uint32]:
    return np.asarray(np.random.RandomState(0).randint(1 << 32, size=length, dtype=np.uint32) | 1)
