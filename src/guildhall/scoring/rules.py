"""Decides rules by dot products on the worker where that suffices, and by passes on the scorers otherwise."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence

from guildhall.accounting.entries import Status
from guildhall.accounting.profiles import MaxTotalSkillGain, Rule, SkillRule
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.formats.weights import Vector
from guildhall.learning.filter import RuleContext, combine_verdicts, evaluate_rule
from guildhall.learning.skill_baseline import DirectionalCheck, SkillBaseline
from guildhall.learning.verdict import Verdict
from guildhall.scoring.jobs import SharedProbe, create_skill_baseline, evaluate_skill_rule
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService

# The signature of RuleEvaluator.evaluate_rules.
EvaluateRules = Callable[
    [Shared[Vector], Sequence[Rule], Mapping[str, int], MemberTotals], Awaitable[Verdict]
]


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
        """receive_probe is called at most once per skill. Its result is None if the evaluation failed."""
        self._model = scoring.model
        self._queue = scoring.queue
        self._parent = parent
        self._receive_probe = functools.cache(receive_probe)
        self._probes: dict[str, SharedProbe] = {}
        self._baselines: dict[str, SkillBaseline] = {}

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
        if not (isinstance(rule, SkillRule) and (probe := await self._receive_probe(rule.skill))):
            return {}
        if rule.skill not in self._probes:
            self._probes[rule.skill] = probe
            self._baselines[rule.skill] = create_skill_baseline(self._model, self._parent, probe)
        return {rule.skill: DirectionalCheck(self._baselines[rule.skill])}
