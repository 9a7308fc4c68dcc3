"""Two texts in one sequence. The head reads how their mean states differ; see journal/task-heads.md."""

from typing import TYPE_CHECKING

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.kinds.base import Readout, TaskKind
from guildhall.data.tokenizer import load_tokenizer

if TYPE_CHECKING:
    from torch import Tensor


class TextPairKind(TaskKind):
    head_type = "pair"
    reads_text_pair = True

    def read_vectors(self, states: "Tensor", readout: Readout) -> "Tensor":
        """The first text ends with its separator, or in the middle of a sample that has none."""
        sequences = readout.sequences
        mask, last_positions = sequences.create_mask(), sequences.lengths[:, None] - 1
        positions = np.arange(mask.shape[1])
        is_separator = (sequences.tokens == find_separator(self.spec)) & (positions < last_positions)
        ends = np.where(is_separator.any(1)[:, None], is_separator.argmax(1)[:, None], last_positions // 2)
        first, second = (
            _normalize_rows(self.average_states(states, mask, is_own & mask))
            for is_own in (positions <= ends, positions >= np.minimum(ends + 1, last_positions))
        )
        # An absolute value would let a rounding error flip a gradient. The result has a deviation near 1.
        return 3 * ((first - second).square() + 0.01).sqrt() - 1.5


def find_separator(spec: ModelSpec) -> int:
    """Return the token that follows the first text of a pair, or -1 if the second text does."""
    tokenizer = load_tokenizer(spec)
    (prefix_length, suffix_length), text_length = (
        tokenizer.special_token_counts,
        len(tokenizer.locate_tokens("a")),
    )
    tokens = tokenizer.encode_pair("a", "a")
    has_separator = len(tokens) > prefix_length + 2 * text_length + suffix_length
    return tokens[prefix_length + text_length] if has_separator else -1


def _normalize_rows(vectors: "Tensor") -> "Tensor":
    centered = vectors - vectors.mean(1, keepdim=True)
    return centered * (centered.square().mean(1, keepdim=True) + 1e-5).rsqrt()
