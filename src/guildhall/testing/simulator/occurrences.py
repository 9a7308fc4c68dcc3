"""Situations that no fault selects directly. A run counts them, to show that its checks were exercised."""

import enum
from collections import Counter


class Occurrence(enum.Enum):
    LOCAL_VISIT = enum.auto()
    SPLIT_VISIT = enum.auto()
    # A node computed a range of samples that an earlier epoch had requested too.
    RANGE_OF_ABORTED_STEP = enum.auto()
    MODEL_DELTA = enum.auto()
    INPUTS_MISSING = enum.auto()
    VOTER_CHANGE = enum.auto()
    # The others concern committed entries.
    VISIT_WITH_PERIOD = enum.auto()
    VISIT_WITH_PERIOD_ABOVE_TWO = enum.auto()
    PERIOD_INCREASE = enum.auto()
    PERIOD_DECREASE = enum.auto()
    # Both count a member that was not due in the step.
    FAILOVER_WITHIN_PERIOD = enum.auto()
    QUOTA_CHANGE_WITHIN_PERIOD = enum.auto()
    CATCH_UP = enum.auto()
    SLOW_NODES = enum.auto()
    PROFILE_COST = enum.auto()
    # Within an epoch, a member with a nonzero skill total changed its worker.
    MOVE_WITH_SKILL_TOTALS = enum.auto()
    DISCOUNTED_UPDATE = enum.auto()
    DIRECT_SCORE = enum.auto()
    SAMPLED_SCORE = enum.auto()
    # These need nodes with noise. The last is an update that had passed its rules.
    CUSTODIAN_NOISE = enum.auto()
    SERVICE_NOISE = enum.auto()
    UNMET_MEMBER_COUNT = enum.auto()
    # This needs ClusterShape.has_projections.
    PROJECTED_UPDATE = enum.auto()


Occurrences = Counter[Occurrence]
