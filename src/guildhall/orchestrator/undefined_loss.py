"""Finds the members without whose updates the validation loss is defined. No I/O.

A protected update cannot be evaluated alone, and a sum can be undefined although none of its terms is. The
leader therefore bisects: after an abort it withholds half of the suspects, and after successful steps it
admits the group that it withheld last. See journal/bugs/undefined-sum.md.
"""

from collections.abc import Set

from guildhall.accounting.entries import Reason

# A group is cleared once this many steps have been scored with it.
TRIAL_STEP_COUNT = 2
# A member's quarantine grows by the factor each time that its return aborts a step.
MIN_QUARANTINE_STEP_COUNT = 16
MAX_QUARANTINE_STEP_COUNT = 1024
QUARANTINE_GROWTH_FACTOR = 4


class LossBisection:
    """All members are member indexes. An instance belongs to one model, and outlives epochs."""

    def __init__(self) -> None:
        # Set once a step that visited no member has failed, so that no choice of members helps.
        self.is_model_undefined = False
        self._suspects: set[int] = set()
        self._withheld_groups: list[set[int]] = []
        # The first step that was planned with the current suspects.
        self._trial_step: int | None = None
        self._quarantine_end_steps: dict[int, int] = {}
        self._quarantine_step_counts: dict[int, int] = {}

    @property
    def is_active(self) -> bool:
        return bool(self._suspects or self._withheld_groups or self._quarantine_end_steps)

    def override_reasons(self, step: int, reasons: bytes) -> bytes:
        """Return StartStep.reasons for step, without visits of the members that are withheld from it."""
        if not self.is_active:
            return reasons
        if self._trial_step is None:
            self._trial_step = step
        overrides = {index: Reason.UNDEFINED_LOSS for group in self._withheld_groups for index in group}
        overrides |= dict.fromkeys(self._quarantine_end_steps, Reason.INVALID)
        return bytes(reason or overrides.get(index, reason) for index, reason in enumerate(reasons))

    def record_abort(self, step: int, visited_members: Set[int]) -> int | None:
        """The aborted steps from step on visited these members. Return the one that is now quarantined."""
        suspects = sorted(self._suspects & visited_members or visited_members)
        self._trial_step = None
        if len(suspects) > 1:
            self._suspects = set(suspects[: len(suspects) // 2])
            self._withheld_groups.append(set(suspects) - self._suspects)
            return None
        self._suspects = set()
        if not suspects:
            self.is_model_undefined = True
            self._withheld_groups, self._quarantine_end_steps, self._quarantine_step_counts = [], {}, {}
            return None
        (member,) = suspects
        step_count = self._quarantine_step_counts.get(member, MIN_QUARANTINE_STEP_COUNT)
        self._quarantine_end_steps[member] = step + step_count
        self._quarantine_step_counts[member] = min(
            QUARANTINE_GROWTH_FACTOR * step_count, MAX_QUARANTINE_STEP_COUNT
        )
        return member

    def record_scored_step(self, step: int) -> None:
        if self._trial_step is None or step + 1 < self._trial_step + TRIAL_STEP_COUNT:
            return
        for member, end_step in list(self._quarantine_end_steps.items()):
            if end_step <= step:
                del self._quarantine_end_steps[member]
                self._withheld_groups.insert(0, {member})
        self._suspects = self._withheld_groups.pop() if self._withheld_groups else set()
        self._trial_step = None
