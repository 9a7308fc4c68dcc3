"""Situations that no fault selects directly. A run counts them, to show that its checks were exercised."""

import enum
from collections import Counter


class Occurrence(enum.Enum):
    LOCAL_VISIT = enum.auto()
    SPLIT_VISIT = enum.auto()
    # A node computed it for a later step, at a model that was never committed.
    LATE_GRADIENT_OF_ABORTED_MODEL = enum.auto()
    # The others concern committed entries.
    LATE_GRADIENT = enum.auto()
    LATE_GRADIENT_UNDER_NEWER_PROFILE = enum.auto()
    SAMPLE_GAP = enum.auto()
    # Within an epoch, a member with a nonzero skill total changed its worker.
    MOVE_WITH_SKILL_TOTALS = enum.auto()
    DISCOUNTED_UPDATE = enum.auto()
    DIRECT_SCORE = enum.auto()
    SAMPLED_SCORE = enum.auto()


Occurrences = Counter[Occurrence]
