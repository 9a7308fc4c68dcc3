"""Decides rules by dot products on the worker where that suffices, and by passes on the scorers otherwise."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence

from guildhall.accounting.entries import Status
from guildhall.accounting.profiles import MaxTotalSkillGain, Rule, SkillRule, get_probe_name
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.formats.weights import Vector
from guildhall.learning.filter import RuleContext, combine_verdicts, evaluate_rule
from guildhall.learning.projection import DirectionBuilder, ProbeDirection
from guildhall.learning.skill_baseline import DirectionalCheck, SkillBaseline
from guildhall.learning.verdict import Verdict
from guildhall.scoring.jobs import SharedProbe, create_skill_baseline, evaluate_skill_rule
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService

# The signature of RuleEvaluator.evaluate_rules.
EvaluateRules = Callable[
    [Shared[Vector], Sequence[Rule], Mapping[str, int], MemberTotals], Awaitable[Verdict]
]
# The signature of RuleEvaluator.receive_direction.
ReceiveDirection = Callable[[str, DirectionBuilder], Awaitable[ProbeDirection | None]]


class RuleEvaluator:
    """Evaluates rules at parent. Call verify_inputs before publishing the verdicts.

    If several rules reject an update, the verdict names one that needs no pass, which may not be the first.
    """

    def __init__(
        self,
        scoring: ScoringService,
        parent: Shared[ModelState],
        receive_probe: Callable[[str], asyncio.Future[SharedProbe | None]],
    ) -> None:
        """receive_probe is called at most once per name. Its result is None if the evaluation failed."""
        self._model = scoring.model
        self._queue = scoring.queue
        self._parent = parent
        self._receive_probe = functools.cache(receive_probe)
        self._probes: dict[str, SharedProbe] = {}
        self._baselines: dict[str, SkillBaseline] = {}
        self._directions: dict[str, ProbeDirection] = {}

    async def receive_direction(self, probe_name: str, builder: DirectionBuilder) -> ProbeDirection | None:
        """Return None if the probe has failed, in which case evaluate_rules withholds the update."""
        if (probe := await self._receive_probe(probe_name)) and probe_name not in self._directions:
            gradient, has_own_labels = probe.result.value.gradient, probe.samples.value.has_own_labels
            self._directions[probe_name] = builder.create_direction(gradient, has_own_labels)
            self._probes[probe_name] = probe
        return self._directions.get(probe_name)

    async def evaluate_rules(
        self,
        update: Shared[Vector],
        rules: Sequence[Rule],
        task_counts: Mapping[str, int],
        skill_totals: MemberTotals,
    ) -> Verdict:
        undecided = []
        for index, rule in enumerate(rules):
            checks = await self._create_checks(rule)
            if not (checks and isinstance(rule, MaxTotalSkillGain)):
                context = RuleContext(checks.__getitem__, task_counts, skill_totals)
                verdict = evaluate_rule(update.value, rule, index, context)
                if verdict.status != Status.APPLIED:
                    return verdict
            for skill, check in checks.items():
                probe = self._probes[skill]
                undecided.append((self._parent, probe, update, rule, index, skill_totals, check.has_passed))
        passes = [self._queue.run_job(Priority.URGENT, evaluate_skill_rule, *each) for each in undecided]
        return combine_verdicts(await asyncio.gather(*passes))

    def verify_inputs(self) -> None:
        """Raises ExpiredHandleError if a verdict may have been computed from a reused slot."""
        self._parent.verify()
        for probe in self._probes.values():
            probe.samples.verify()
            probe.result.verify()

    async def _create_checks(self, rule: Rule) -> dict[str, DirectionalCheck]:
        """Return the check of rule's skill. It is absent if rule names none or its probe has failed."""
        if not isinstance(rule, SkillRule):
            return {}
        if not (probe := await self._receive_probe(name := get_probe_name(rule))):
            return {}
        if name not in self._baselines:
            self._probes[name] = probe
            self._baselines[name] = create_skill_baseline(self._model, self._parent, probe)
        return {name: DirectionalCheck(self._baselines[name])}
