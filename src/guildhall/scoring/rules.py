"""Decides rules by dot products on the worker where that suffices, and by passes on the scorers otherwise."""

import asyncio
import functools
from collections.abc import Callable, Mapping, Sequence

from guildhall.accounting.entries import Status
from guildhall.accounting.profiles import MaxTotalSkillGain, Rule, SkillRule
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.formats.weights import Vector
from guildhall.learning.filter import RuleContext, combine_verdicts, evaluate_rule
from guildhall.learning.skill_baseline import SkillBaseline
from guildhall.learning.verdict import Verdict
from guildhall.scoring.jobs import SharedProbe, create_skill_baseline, evaluate_skill_rule
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService


class _DirectionalCheck:
    """Finds only the violations that need no pass over the probe."""

    def __init__(self, baseline: SkillBaseline) -> None:
        self.find_violation = baseline.find_certain_violation
        self.compute_gain = baseline.compute_gain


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
        self._checks: dict[str, _DirectionalCheck] = {}

    async def evaluate_rules(
        self,
        update: Shared[Vector],
        rules: Sequence[Rule],
        task_counts: Mapping[str, int],
        skill_totals: MemberTotals,
    ) -> Verdict:
        context = RuleContext(self._checks.__getitem__, task_counts, skill_totals)
        undecided = []
        for index, rule in enumerate(rules):
            probe = await self._wait_for_probe(rule.skill) if isinstance(rule, SkillRule) else None
            if not (probe and isinstance(rule, MaxTotalSkillGain)):
                verdict = evaluate_rule(update.value, rule, index, context)
                if verdict.status != Status.APPLIED:
                    return verdict
            if probe:
                undecided.append((self._parent, probe, update, rule, index, skill_totals))
        passes = [self._queue.run_job(Priority.URGENT, evaluate_skill_rule, *each) for each in undecided]
        return combine_verdicts(await asyncio.gather(*passes))

    def verify_inputs(self) -> None:
        """Raises ExpiredHandleError if a verdict may have been computed from a reused slot."""
        self._parent.verify()
        for probe in self._probes.values():
            probe.samples.verify()
            probe.result.verify()

    async def _wait_for_probe(self, skill: str) -> SharedProbe | None:
        probe = await self._receive_probe(skill)
        if probe and skill not in self._probes:
            self._probes[skill] = probe
            self._checks[skill] = _DirectionalCheck(create_skill_baseline(self._model, self._parent, probe))
        return probe
