"""The subsets that workers have drawn for sampled scoring, until steps use them. No I/O."""

from collections import deque

from guildhall.accounting.control import ControlState
from guildhall.accounting.records import ScoringSubset

MAX_QUEUED_SUBSETS = 8


class SubsetQueue:
    """Any subset of the right validation set gives unbiased scores; a recent, unused one varies least."""

    def __init__(self) -> None:
        self._validation_set = ""
        self._subsets: deque[ScoringSubset] = deque(maxlen=MAX_QUEUED_SUBSETS)

    def add_subset(self, validation_set: str, subset: ScoringSubset | None) -> None:
        if validation_set != self._validation_set:
            self._validation_set = validation_set
            self._subsets.clear()
        if subset:
            self._subsets.append(subset)

    def take_subset(self, control: ControlState) -> ScoringSubset | None:
        """Return the subset of a step that pins control, or None to score it on the whole validation set."""
        if control.policy.scoring != "sampled" or control.validation_set != self._validation_set:
            return None
        return self._subsets.popleft() if len(self._subsets) > 1 else next(iter(self._subsets), None)
