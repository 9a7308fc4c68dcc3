"""The subsets that workers have drawn for sampled scoring, until steps use them. No I/O."""

import random
from collections import deque
from dataclasses import dataclass, replace

from guildhall.accounting.control import ControlState
from guildhall.accounting.records import ScoringSubset
from guildhall.accounting.validation_draw import ValidationDraw, create_draw

MAX_QUEUED_SUBSETS = 8


@dataclass(frozen=True)
class ScoringPlan:
    validation_set: str
    draw: ValidationDraw | None
    # None under direct scoring.
    subset_size: int | None
    subset: ScoringSubset | None = None

    @property
    def settings(self) -> tuple[str, int | None, int | None]:
        return self.validation_set, self.draw.sample_count if self.draw else None, self.subset_size

    @property
    def subset_request(self) -> tuple[str, ValidationDraw | None, int] | None:
        return (self.validation_set, self.draw, self.subset_size) if self.subset_size else None


class SubsetQueue:
    """Any subset of a draw gives unbiased scores; a recent, unused one varies least."""

    def __init__(self, draw_generator: random.Random) -> None:
        self._draw_generator = draw_generator
        self._plans: deque[ScoringPlan] = deque(maxlen=MAX_QUEUED_SUBSETS)

    def create_plan(self, control: ControlState) -> ScoringPlan:
        """Return a plan with a new draw and no subset."""
        subset_size = control.policy.scoring_subset_size if control.policy.scoring == "sampled" else None
        return ScoringPlan(control.validation_set, create_draw(control, self._draw_generator), subset_size)

    def add_subset(self, plan: ScoringPlan, subset: ScoringSubset | None) -> None:
        if subset:
            self._plans.append(replace(plan, subset=subset))

    def take_plan(self, control: ControlState) -> ScoringPlan:
        """Return the plan of a step that pins control."""
        new_plan = self.create_plan(control)
        while self._plans and self._plans[0].settings != new_plan.settings:
            self._plans.popleft()
        return self._plans.popleft() if len(self._plans) > 1 else next(iter(self._plans), new_plan)
