"""Samples of the masked-token task: one position holds the mask token, and the label is the token it hides.

A stored or read sample has its mask at a position that depends only on its tokens, so equal texts give equal
samples. A visit moves the masks, so that each pass over a dataset has new targets. See
journal/masked-tokens.md.
"""

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch, Indexes, IntArray
from guildhall.data.hashing import derive_seed, hash_counter
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError

MASK_TOKEN_OPTION = "mask_token_index"


def get_mask_token(spec: ModelSpec) -> int:
    """Without the option, the tokenizer chooses by name, as it has for every stored model."""
    index = spec.options.get(MASK_TOKEN_OPTION) if spec.factory == "huggingface" else None
    if index is None:
        return load_tokenizer(spec).get_mask_token()
    if type(index) is not int or not 0 <= index < spec.vocabulary_size:
        raise InvalidInputError(
            f"{MASK_TOKEN_OPTION}={index!r} is not an index below vocabulary_size={spec.vocabulary_size}"
        )
    return index


def verify_mask_option(spec: ModelSpec) -> None:
    """Raise InvalidInputError if a new model's mask token is not the option's, or is in every sample."""
    index = spec.options.get(MASK_TOKEN_OPTION)
    if index is None or not spec.has_masked_task:
        return
    if index != get_mask_token(spec):
        raise InvalidInputError(
            f"{MASK_TOKEN_OPTION}={index!r} requires factory='huggingface'; factory={spec.factory!r} masks "
            f"with the tokenizer's token {get_mask_token(spec)}"
        )
    if index in load_tokenizer(spec).encode_text(""):
        raise InvalidInputError(
            f"{MASK_TOKEN_OPTION}={index} is a token that the tokenizer adds to every text"
        )


def find_masked_rows(spec: ModelSpec, tasks: IntArray) -> Indexes:
    return np.flatnonzero(tasks == spec.masked_task_index)


def find_labelled_rows(spec: ModelSpec, tasks: IntArray) -> Indexes:
    """Return the rows that are not unlabelled text."""
    return np.flatnonzero(tasks != spec.text_task_index)


def add_masks(spec: ModelSpec, batch: Batch) -> Batch:
    """Return batch, whose samples must have no masks yet, with a mask in each of the masked-token task."""
    if not spec.has_masked_task:
        return batch
    # A text that spells out the mask token would otherwise give the encoder a second mask.
    tokens = np.where(batch.tokens == get_mask_token(spec), 0, batch.tokens)
    return _choose_masks(spec, batch, tokens, derive_seed("stored-mask"))


def move_masks(spec: ModelSpec, batch: Batch, visit_seed: int) -> Batch:
    """Return the samples on which a visit trains. batch must be a result of add_masks."""
    if not spec.has_masked_task:
        return batch
    rows = find_masked_rows(spec, batch.tasks)
    tokens = batch.tokens.copy()
    positions = (tokens[rows] == get_mask_token(spec)).argmax(axis=1)
    tokens[rows, positions] = batch.labels[rows]
    return _choose_masks(spec, batch, tokens, derive_seed("visit-mask", visit_seed))


def _choose_masks(spec: ModelSpec, batch: Batch, tokens: IntArray, key: int) -> Batch:
    """Modify tokens in place. Members recompute past visits, so the positions must never change."""
    tokenizer = load_tokenizer(spec)
    rows = find_masked_rows(spec, batch.tasks)
    position_keys = hash_counter(np.array([key], np.uint64), np.arange(tokens.shape[1], dtype=np.uint64))
    hashes = hash_counter(position_keys, tokens[rows].astype(np.uint64)).sum(axis=1)
    prefix_length, suffix_length = tokenizer.special_token_counts
    lengths = batch.lengths[rows]
    text_lengths = np.maximum(lengths - prefix_length - suffix_length, 1)
    positions = np.minimum(prefix_length + (hashes >> 1).astype(np.int64) % text_lengths, lengths - 1)
    labels = batch.labels.copy()
    labels[rows] = tokens[rows, positions]
    tokens[rows, positions] = get_mask_token(spec)
    return Batch(tokens, batch.lengths, batch.tasks, labels)
