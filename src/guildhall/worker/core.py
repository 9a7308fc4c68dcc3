"""The worker's protocol state machine. Each handler returns the actions that the driver must perform."""

import math
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.entries import Reason
from guildhall.accounting.events import ProfileEdited
from guildhall.accounting.manifest import ReferenceOutput
from guildhall.accounting.records import ScoringSubset
from guildhall.config import Endpoint
from guildhall.errors import IntegrityError
from guildhall.formats.wire import agent_messages, step_messages
from guildhall.formats.wire.step_messages import ShardFailed, StepKey
from guildhall.learning.contribution import FilterResult
from guildhall.transport.tls import PeerIdentity
from guildhall.worker.actions import (
    Action,
    CancelJobs,
    Close,
    FilterJob,
    Link,
    LossJob,
    ModelLossJob,
    Send,
    StepContext,
    TrunkJob,
    TrunkResult,
)
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.latency import LatencyTracker
from guildhall.worker.relay import Relay
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.shard import ShardStep, StepRequest
from guildhall.worker.visits import MemberTraversal


class WorkerCore:
    """now is a monotonic time in seconds. The driver calls handle_tick every few milliseconds."""

    def __init__(
        self,
        workers: Iterable[Endpoint],
        model_digest: str,
        encoder_parameter_count: int,
        latency: LatencyTracker,
        reference_output: ReferenceOutput = (),
        backend: str = "",
    ) -> None:
        self._backend = backend
        self.sessions = SessionRegistry(latency)
        self.steps: dict[StepKey, ShardStep] = {}
        self._admission = AgentAdmission(self.sessions, workers, model_digest, reference_output)
        self._encoder_parameter_count = encoder_parameter_count
        self._leader_link: Link | None = None
        self._epoch = 0
        self._relay = Relay()
        # Requests that wait for their parent model.
        self._requests: dict[StepKey, StepRequest] = {}
        self._control: ControlState | None = None
        self._sent_status: step_messages.WorkerStatus | None = None
        self._model_jobs: set[LossJob] = set()
        self._leaving_member_ids: set[str] = set()

    def handle_orchestrator_message(
        self, link: Link, message: step_messages.OrchestratorMessage, now: float
    ) -> Iterable[Action]:
        if isinstance(message, step_messages.StartEpoch):
            return self._start_epoch(link, message)
        if link != self._leader_link or self._control is None:
            return []
        match message:
            case step_messages.UpdateControl(events):
                self._control = apply_events(self._control, events)
                if all(isinstance(event.change, ProfileEdited) for event in events):
                    return []
                return self._reject_unauthorized_agents(self._control)
            case step_messages.UpdateRoutes(routes):
                return self._admission.update_routes(routes)
            case step_messages.StartBroadcast() | step_messages.ModelChunk():
                return self.handle_relay_message(link, message, now)
            case step_messages.StartStep(key):
                if (sequence := message.control_sequence) != self._control.sequence:
                    reason = f"control_sequence={sequence}; the worker has {self._control.sequence}"
                    return self.handle_job_failure(key, reason)
                self._requests[key] = StepRequest(link, self._control, message)
                return self._serve_requests(now)
            case step_messages.EvaluateModel(key, validation_set, weights):
                job = ModelLossJob(
                    key,
                    validation_set,
                    np.frombuffer(weights, np.float32),
                    draw=message.draw,
                    seed=self._control.manifest.seed,
                    validation_pool=self._control.validation_set,
                    next_subset_request=message.next_subset_request,
                )
                self._model_jobs.add(job)
                return [job]

    def handle_relay_message(
        self, link: Link, message: step_messages.PeerMessage, now: float
    ) -> Iterator[Action]:
        """A generator, so that the driver forwards the last chunk before the step is started."""
        if self._leader_link is None or message.key.epoch != self._epoch:
            return
        try:
            yield from self._relay.handle_message(link, message)
            yield from self._serve_requests(now)
        except IntegrityError as error:
            yield from self.handle_job_failure(message.key, str(error))

    def handle_peer_connect(self, name: str, link: Link) -> list[Action]:
        previous_link, self._relay.peers[name] = self._relay.peers.get(name), link
        self.sessions.is_status_stale = True
        return [] if previous_link is None else [Close(previous_link)]

    def handle_peer_disconnect(self, name: str, link: Link) -> list[Action]:
        if self._relay.peers.get(name) == link:
            del self._relay.peers[name]
            self.sessions.is_status_stale = True
        reason = "its connection to its relay parent was lost"
        return [
            Send(self._leader_link, ShardFailed(key, reason, name))
            for key in self._relay.list_dependent_steps(link)
        ]

    def handle_agent_hello(self, link: Link, peer: PeerIdentity, hello: agent_messages.Hello) -> list[Action]:
        return self._admission.admit_agent(AgentSession(link, peer, hello), self._control)

    def handle_agent_message(
        self, link: Link, message: agent_messages.MessageFromAgent, now: float
    ) -> list[Action]:
        session = self.sessions.by_link.get(link)
        if session is None or isinstance(message, agent_messages.Hello):
            return []
        if isinstance(message, agent_messages.Pong):
            self.sessions.record_pong(session, max(0.0, now - message.send_time))
            return []
        if not self.sessions.accept_reply(session, message, now):
            return []
        key = message.visit.step_key
        traversal = self._find_traversal(key, session.peer.member_id)
        return self._advance_step(key, traversal.handle_reply(session, message, now)) if traversal else []

    def handle_disconnect(self, link: Link, *, is_protocol_error: bool = False) -> list[Action]:
        """is_protocol_error means that the peer sent an oversized or malformed frame."""
        if link == self._leader_link:
            self._leader_link = None
            return self._discard_steps()
        session = self.sessions.remove_session(link)
        if session and session.pending_visit and is_protocol_error:
            key = session.pending_visit.step_key
            if traversal := self._find_traversal(key, session.peer.member_id):
                traversal.skip_member(Reason.INVALID)
                return self._advance_step(key)
        return []

    def handle_trunk_result(self, job: TrunkJob, result: TrunkResult | None, now: float) -> list[Action]:
        """result is None if the ForwardReply was invalid."""
        key = job.visit.step.key
        traversal = self._find_traversal(key, job.visit.member.member_id)
        if traversal is None:
            return []
        return self._advance_step(key, traversal.handle_trunk_result(job.visit, result, now))

    def handle_filter_result(self, job: FilterJob, result: FilterResult) -> list[Action]:
        key = job.visit.step.key
        traversal = self._find_traversal(key, job.visit.member.member_id)
        if traversal is None or traversal.completed_visit is not job.visit or traversal.result:
            return []
        return self._advance_step(key, self.steps[key].record_filter_result(traversal, result))

    def handle_loss(
        self, job: LossJob, loss: float, next_subset: ScoringSubset | None = None, sketches: bytes = b""
    ) -> list[Action]:
        if not math.isfinite(loss):
            return self.handle_job_failure(job.key, f"validation loss={loss} is not finite")
        if job in self._model_jobs:
            self._model_jobs.remove(job)
            return [Send(self._leader_link, step_messages.ModelLoss(job.key, loss, next_subset, sketches))]
        if job.key not in self.steps:
            return []
        self.steps[job.key].record_loss(job, loss)
        return self._advance_step(job.key)

    def handle_job_failure(self, key: StepKey, reason: str) -> list[Action]:
        if self._leader_link is None or key.epoch != self._epoch:
            return []
        self.steps.pop(key, None)
        self._requests.pop(key, None)
        return [Send(self._leader_link, ShardFailed(key, reason))]

    def handle_tick(self, now: float) -> list[Action]:
        actions: list[Action] = []
        for key, step in list(self.steps.items()):
            if visiting := [traversal for traversal in step.traversals.values() if traversal.needs_visit]:
                checks = (action for traversal in visiting for action in traversal.check_attempts(now))
                actions += self._advance_step(key, checks)
        if self._control and self._leaving_member_ids:
            actions += self._reject_unauthorized_agents(self._control)
        return [*actions, *self.sessions.ping_slow_nodes(now), *self._send_status()]

    def _start_epoch(self, link: Link, message: step_messages.StartEpoch) -> list[Action]:
        # Without a leader any epoch is accepted: etcd fences commits, and a restored ledger reuses epochs.
        if self._leader_link is not None and message.epoch < self._epoch:
            return [Close(link)]
        self._admission.verify_manifest(message.control.manifest)
        closures = [] if self._leader_link in (None, link) else [Close(self._leader_link)]
        self._leader_link, self._epoch, self._control = link, message.epoch, message.control
        self._sent_status = None
        self._relay.parameter_count = sum(map(math.prod, message.control.manifest.parameter_shapes.values()))
        rejections = self._admission.reject_unauthorized_agents(message.control)
        return [*closures, *self._discard_steps(), *rejections, *self._send_status()]

    def _reject_unauthorized_agents(self, control: ControlState) -> list[Action]:
        """A removed member keeps its agents until the steps that began before the removal have visited it."""
        member_ids = {plan.member_id for request in self._requests.values() for plan in request.message.plans}
        member_ids.update(member_id for step in self.steps.values() for member_id in step.traversals)
        self._leaving_member_ids = {each for each in member_ids if not control.members[each].is_enrolled}
        return list(self._admission.reject_unauthorized_agents(control, self._leaving_member_ids))

    def _discard_steps(self) -> list[Action]:
        self.steps.clear()
        self._requests.clear()
        self._relay.discard_steps()
        self._model_jobs.clear()
        return [CancelJobs()]

    def _serve_requests(self, now: float) -> list[Action]:
        """Start each step whose traversed model has arrived, and the filters of each whose parent has."""
        actions: list[Action] = []
        for key, request in list(self._requests.items()):
            if key not in self.steps and (model := self._relay.models.get(key.step - key.staleness)):
                actions += self._start_step(request, request.create_context(model), now)
            if key in self.steps and (model := self._relay.models.get(key.step)):
                del self._requests[key]
                context = request.create_context(model) if key.staleness else self.steps[key].context
                actions += self._advance_step(key, self.steps[key].set_parent(context))
        return actions

    def _start_step(self, request: StepRequest, context: StepContext, now: float) -> list[Action]:
        encoder_weights = context.weights[: self._encoder_parameter_count].data
        traversals = [
            MemberTraversal(context, plan, self.sessions, encoder_weights, self._is_session_busy)
            for plan in request.message.plans
        ]
        self.steps[context.key] = ShardStep(context, request.link, self._relay, traversals)
        self.sessions.latency.update_typical_latency()
        return [action for traversal in traversals for action in traversal.start_visit(now)]

    def _is_session_busy(self, session: AgentSession) -> bool:
        traversals = (step.traversals.get(session.peer.member_id) for step in self.steps.values())
        return any(traversal and traversal.is_visiting(session) for traversal in traversals)

    def _find_traversal(self, key: StepKey, member_id: str) -> MemberTraversal | None:
        return self.steps[key].traversals.get(member_id) if key in self.steps else None

    def _advance_step(self, key: StepKey, actions: Iterable[Action] = ()) -> list[Action]:
        """Return actions followed by the results that they completed."""
        all_actions = [*actions, *self.steps[key].send_results()]
        if self.steps[key].is_complete:
            del self.steps[key]
        return all_actions

    def _send_status(self) -> Iterator[Send]:
        if self._leader_link is not None and self._control and self.sessions.is_status_stale:
            status = self.sessions.build_status(self._epoch, self._control)
            status = replace(status, peer_names=frozenset(self._relay.peers), backend=self._backend)
            if status != self._sent_status:
                self._sent_status = status
                yield Send(self._leader_link, status)
