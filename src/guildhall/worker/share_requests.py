"""Sends protected nodes the parent model and the requests of one step."""

from collections.abc import Awaitable, Callable, Iterable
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

ReceiveProbe = Callable[[str], Awaitable[SharedProbe | None]]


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
        # By skill, without those whose evaluation failed.
        self._probes: dict[str, SharedProbe] = {}
        self._encoded_probes: dict[str, EvaluatedProbe] = {}

    def send_model(self, session: AgentSession) -> None:
        for frame in self._models.take_frames(session):
            cast(Connection, session.link).send_frame(frame)

    async def load_probes(self, members: Iterable[Member]) -> None:
        """This precedes all visits, so that no visit's duration includes the wait."""
        for skill in sorted(get_skill_names(rule for member in members for rule in member.profile.rules)):
            if probe := await self._receive_probe(skill):
                self._probes[skill] = probe

    def send_request(self, attempt: ShareAttempt, skill_totals: MemberTotals) -> None:
        request, session = attempt.request, attempt.session
        index, message, policy = request.member.index, self._plan.message, self._plan.control.policy
        digests = {skill: digest for skill, digest in request.profile.probes.items() if skill in self._probes}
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
            samples, result = self._probes[skill].samples, self._probes[skill].result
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
