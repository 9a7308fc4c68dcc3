"""Builds one step's requests to protected nodes."""

from collections.abc import Awaitable, Callable, Iterable
from typing import cast

from guildhall.accounting.control import Member
from guildhall.accounting.profiles import get_skill_names
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.data.batch import encode_batch
from guildhall.dataplane.models import ModelState
from guildhall.formats.wire.agent_messages import EvaluatedProbe, ShareRequest
from guildhall.formats.wire.step_messages import SessionKey
from guildhall.learning.update import compute_scale
from guildhall.scoring.jobs import SharedProbe
from guildhall.worker.attempts import ShareAttempt
from guildhall.worker.plan import StepPlan


class ShareRequests:
    """backend describes the one that evaluates the probes."""

    def __init__(self, plan: StepPlan, parent: ModelState, backend: str) -> None:
        self._plan = plan
        self._parent = parent
        self._backend = backend
        self._scale = compute_scale(plan.control.policy, parent.second_moment)
        self._probes: dict[str, EvaluatedProbe] = {}

    async def load_probes(
        self, members: Iterable[Member], receive_probe: Callable[[str], Awaitable[SharedProbe | None]]
    ) -> None:
        """This precedes all visits, so that no visit's duration includes the wait."""
        for skill in sorted(get_skill_names(rule for member in members for rule in member.profile.rules)):
            if probe := await receive_probe(skill):
                self._probes[skill] = copy_probe(probe)

    def create_request(self, attempt: ShareAttempt, skill_totals: MemberTotals) -> ShareRequest:
        member, message, policy = attempt.request.member, self._plan.message, self._plan.control.policy
        skills = get_skill_names(member.profile.rules) & self._probes.keys()
        return ShareRequest(
            *attempt.list_request_fields(),
            weights=self._parent.weights.data,
            session_key=cast(SessionKey, message.session_key),
            member_index=member.index,
            scale=self._scale.data,
            learning_rate=message.learning_rate,
            batch_size=message.batch_size,
            policy_learning_rate=policy.learning_rate,
            clip_factor=policy.clip_factor,
            discount=message.discounts[member.index],
            skill_totals=skill_totals,
            probes={skill: self._probes[skill] for skill in skills},
            backend=self._backend,
        )


def copy_probe(probe: SharedProbe) -> EvaluatedProbe:
    """Raises ExpiredHandleError, because a reused slot could contain another member's update."""
    result = probe.result.value
    copy = EvaluatedProbe(
        samples=encode_batch(probe.samples.value),
        sample_losses=result.sample_losses.tobytes(),
        gradient=memoryview(result.gradient.tobytes()),
        gradient_norm=result.gradient_norm,
        gradient_error=result.gradient_error,
        logit_error=result.logit_error,
    )
    probe.samples.verify()
    probe.result.verify()
    return copy
