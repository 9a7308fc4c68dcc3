"""Sends protected nodes the parent model and the requests of one step."""

import asyncio
from collections.abc import Callable, Iterable, Sequence, Set
from typing import cast

from msgspec.structs import replace

from guildhall.accounting.control import Member
from guildhall.accounting.profiles import get_skill_names
from guildhall.accounting.skill_totals import MemberTotals
from guildhall.backends.selection import get_backend
from guildhall.codecs.probe_gradients import choose_level_size, compute_product_error, encode_gradient
from guildhall.data.batch import Batch, encode_batch
from guildhall.formats.wire.agent_messages import EvaluatedProbe, ShareRequest
from guildhall.formats.wire.step_messages import SessionKey
from guildhall.learning.skill_baseline import ProbeResult
from guildhall.scoring.jobs import SharedProbe
from guildhall.scoring.service import ScoringService
from guildhall.transport.connection import Connection
from guildhall.worker.attempts import ShareAttempt
from guildhall.worker.model_frames import ModelFrames
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession

# A node evaluates a probe's gradient itself if the error of the received one could change its verdict. With 8
# bits, that is about one rule in a hundred, and the step waits for it. So the gradient has 16 bits if the
# probe's forward pass has more multiplications per parameter than this: the added byte is then faster.
MAX_FALLBACK_MULTIPLICATIONS = 4096

ReceiveProbe = Callable[[str], asyncio.Future[SharedProbe | None]]


class ShareRequests:
    """models has the step's parent model."""

    def __init__(
        self, plan: StepPlan, models: ModelFrames, scoring: ScoringService, receive_probe: ReceiveProbe
    ) -> None:
        self._plan = plan
        self._models = models
        self._backend = get_backend(scoring.model).description
        self._sample_multiplication_count = scoring.sample_multiplication_count
        self._receive_probe = receive_probe
        # By member index.
        self._skills: dict[int, Set[str]] = {}
        # By skill. A result is None if the evaluation failed.
        self._probes: dict[str, asyncio.Future[SharedProbe | None]] = {}
        self._encoded_probes: dict[str, EvaluatedProbe] = {}

    def send_model(self, session: AgentSession) -> None:
        for frame in self._models.take_frames(session):
            cast(Connection, session.link).send_frame(frame)

    def request_probes(self, members: Iterable[Member]) -> Iterable[asyncio.Future[SharedProbe | None]]:
        """Call this before the methods below."""
        self._skills = {member.index: get_skill_names(member.profile.rules) for member in members}
        self._probes = {
            skill: self._receive_probe(skill) for skill in sorted(set().union(*self._skills.values()))
        }
        return self._probes.values()

    @property
    def awaits_probes(self) -> bool:
        return not all(probe.done() for probe in self._probes.values())

    def has_probes(self, member: Member) -> bool:
        return all(self._probes[skill].done() for skill in self._skills[member.index])

    async def wait_for_probes(self, members: Sequence[Member]) -> None:
        """Return once one of members has all its probes."""
        while not any(map(self.has_probes, members)):
            pending_probes = [probe for probe in self._probes.values() if not probe.done()]
            await asyncio.wait(pending_probes, return_when=asyncio.FIRST_COMPLETED)

    def send_request(self, attempt: ShareAttempt, skill_totals: MemberTotals) -> None:
        request, session = attempt.request, attempt.session
        index, message, policy = request.member.index, self._plan.message, self._plan.control.policy
        digests = {
            skill: digest for skill, digest in request.profile.probes.items() if self._probes[skill].result()
        }
        probes = {skill: self._get_encoded_probe(skill) for skill in digests}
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

    def _get_encoded_probe(self, skill: str) -> EvaluatedProbe:
        """Raises ExpiredHandleError, because a reused slot could contain another member's update."""
        if skill not in self._encoded_probes:
            samples, result = cast(SharedProbe, self._probes[skill].result())
            multiplication_count = len(samples.value) * self._sample_multiplication_count
            is_precise = multiplication_count > MAX_FALLBACK_MULTIPLICATIONS * len(result.value.gradient)
            probe = encode_probe(samples.value, result.value, self._plan.step, is_precise=is_precise)
            samples.verify()
            result.verify()
            self._encoded_probes[skill] = probe
        return self._encoded_probes[skill]


def encode_probe(samples: Batch, result: ProbeResult, step: int, *, is_precise: bool) -> EvaluatedProbe:
    level_size = choose_level_size(result.gradient, result.gradient_norm, is_precise=is_precise)
    return EvaluatedProbe(
        samples=encode_batch(samples),
        sample_losses=result.sample_losses.tobytes(),
        gradient=encode_gradient(result.gradient, level_size, step % (1 << 32)),
        gradient_norm=result.gradient_norm,
        gradient_error=result.gradient_error + compute_product_error(level_size, result.gradient_norm),
        logit_error=result.logit_error,
    )
