"""Sends protected nodes the parent model and the requests of one step."""

import asyncio
from collections.abc import Callable, Iterable
from typing import cast

from msgspec.structs import replace

from guildhall.accounting.control.state import Member
from guildhall.accounting.profiles import SkillRule, get_probe_name, get_probe_skill
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.backends.selection import get_backend
from guildhall.models.flat import FlatModel
from guildhall.transport.connection import Connection
from guildhall.wire.agent_messages import EvaluatedProbe, ShareRequest
from guildhall.wire.step_messages import SessionKey
from guildhall.worker.attempts import ShareAttempt
from guildhall.worker.model_frames import ModelFrames
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession

ReceiveProbe = Callable[[str], asyncio.Future[EvaluatedProbe | None]]


class ShareRequests:
    """models has the step's parent model."""

    def __init__(
        self, plan: StepPlan, models: ModelFrames, model: FlatModel, receive_probe: ReceiveProbe
    ) -> None:
        self._plan = plan
        self._models = models
        self._backend = get_backend(model).description
        self._receive_probe = receive_probe
        # By member index, and by the member's name of a probe: the name with the skill's key.
        self._skills: dict[int, dict[str, str]] = {}
        # By the latter name. A result is None if the evaluation failed.
        self._probes: dict[str, asyncio.Future[EvaluatedProbe | None]] = {}

    def send_model(self, session: AgentSession) -> None:
        for frame in self._models.take_frames(session):
            cast(Connection, session.link).send_frame(frame)

    def request_probes(self, members: Iterable[Member]) -> Iterable[asyncio.Future[EvaluatedProbe | None]]:
        """Call this before the methods below."""
        self._skills = {member.index: self._map_probe_names(member) for member in members}
        names = {name for skills in self._skills.values() for name in skills.values()}
        self._probes = {name: self._receive_probe(name) for name in sorted(names)}
        return self._probes.values()

    def _map_probe_names(self, member: Member) -> dict[str, str]:
        pairs = zip(member.profile.rules, self._plan.control.resolve_rules(member), strict=True)
        return {
            get_probe_name(rule): get_probe_name(cast(SkillRule, resolved))
            for rule, resolved in pairs
            if isinstance(rule, SkillRule)
        }

    def has_probes(self, member: Member) -> bool:
        return all(self._probes[skill].done() for skill in self._skills[member.index].values())

    def send_request(self, attempt: ShareAttempt, skill_totals: MemberTotals) -> None:
        request, session = attempt.request, attempt.session
        index, message, policy = request.member.index, self._plan.message, self._plan.control.policy
        skills = sorted(self._skills[index].items())
        probes = {skill: probe for skill, key in skills if (probe := self._probes[key].result())}
        digests = {skill: request.profile.probes[get_probe_skill(skill)] for skill in probes}
        for skill, digest in digests.items():
            if digest in session.probe_digests:
                probes[skill] = replace(probes[skill], samples=b"")
        session.probe_digests = frozenset(digests.values())
        self.send_model(session)
        cast(Connection, session.link).send_message(
            ShareRequest(
                *attempt.list_request_fields(),
                model_digest=self._models.digest,
                session_key=cast(SessionKey, message.session_key),
                member_index=index,
                learning_rate=message.learning_rate,
                batch_size=message.batch_size,
                policy_learning_rate=policy.learning_rate,
                clip_factor=policy.clip_factor,
                epsilon=policy.epsilon,
                discount=message.discounts[index],
                skill_totals=skill_totals,
                probes=probes,
                backend=self._backend,
            )
        )
