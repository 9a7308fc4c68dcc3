"""Runs the worker's Shard and VisitPasses against agents in the same process."""

import functools
import os
from collections import deque
from collections.abc import Mapping, Sequence

import numpy as np

from experiments.agents import Agent, VisitContext
from guildhall.accounting.control.state import Member
from guildhall.accounting.steps.skill_totals import SkillTotals
from guildhall.codecs.visits import ParameterCodecs
from guildhall.config import Disclosure
from guildhall.data.masking import find_labelled_rows
from guildhall.dataplane.arena import Arena
from guildhall.formats.weights import Vector
from guildhall.learning.exclusion import omit_tasks
from guildhall.learning.planner import get_sample_indexes
from guildhall.learning.sketches import hash_texts
from guildhall.learning.traversal import EncoderPass, is_computed_by_node, run_local_visit, run_trunk
from guildhall.models.flat import FlatModel
from guildhall.scheduling.deadlines import TimerSettings
from guildhall.transport.tls import PeerIdentity
from guildhall.wire.agent_messages import (
    BackwardReply,
    BackwardRequest,
    EmptyReply,
    ForwardReply,
    ForwardRequest,
    Hello,
    LocalReply,
    LocalRequest,
)
from guildhall.wire.step_messages import MemberState
from guildhall.worker.actions import Send
from guildhall.worker.attempts import Attempt, LocalAttempt, SplitAttempt
from guildhall.worker.fallback import FallbackLimiter
from guildhall.worker.passes import ConsentingRequests, VisitPasses
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.shard import FilterJob, Shard
from guildhall.worker.visits import RequestForward, TrunkJob

# The shard's clock does not advance, so no timer expires.
_NOW = 0.0


def create_shard(members: Sequence[Member], cursors: Mapping[int, int], skill_totals: SkillTotals) -> Shard:
    """Only each member's first node is connected, so it supplies all of the member's samples."""
    sessions, states = SessionRegistry(), []
    for member in members:
        node = next(iter(member.nodes.values()))
        peer = PeerIdentity(node.node_id, "agent", member.member_id, node.certificate_serials[0])
        hello = Hello("", node.sample_count, node.dataset_digest, disclosure=Disclosure.MEMBERS)
        list(sessions.add_session(AgentSession(node.index, peer, hello)))
        member_cursors = {node.index: cursors.get(node.index, 0)}
        states.append(MemberState(member.member_id, member_cursors, skill_totals.get(member.index, {})))
    shard = Shard(
        sessions,
        TimerSettings(min_deadline_seconds=1, max_deadline_seconds=1, sample_seconds=0),
        FallbackLimiter(),
    )
    shard.assign_members(states)
    return shard


def create_passes(model: FlatModel, sketch_seed: int = 0) -> VisitPasses:
    return VisitPasses(model, _get_arena(os.getpid()), np.random.default_rng(sketch_seed))


def visit_member(
    shard: Shard,
    passes: VisitPasses,
    member: Member,
    agent: Agent,
    context: VisitContext,
    requests: ConsentingRequests | None = None,
) -> FilterJob | None:
    """Perform the actions of member's visit. Returns None if shard skips member.

    Without requests, nothing is rounded.
    """
    actions = deque(shard.start_visit(member, _NOW))
    while actions:
        match action := actions.popleft():
            case RequestForward(SplitAttempt() | LocalAttempt() as attempt):
                request = requests.create_request(attempt) if requests else None
                node = _NodeVisit(agent, context, passes.codecs[attempt.codec], request)
                actions += shard.handle_reply(attempt.session, node.run_forward(attempt), _NOW)
            case TrunkJob():
                result = action.attempt.trunk_result = passes.run_trunk(action.attempt, context.weights)
                actions += shard.handle_trunk_result(attempt, result.cut_gradient.data, _NOW)
            case Send(_, BackwardRequest() as backward):
                actions += shard.handle_reply(attempt.session, node.run_backward(backward), _NOW)
            case FilterJob():
                return action
    return None


class _NodeVisit:
    """The replies of one visit, as altered by agent."""

    def __init__(
        self,
        agent: Agent,
        context: VisitContext,
        codecs: ParameterCodecs,
        request: ForwardRequest | LocalRequest | None,
    ) -> None:
        self._agent = agent
        self._context = context
        self._codecs = codecs
        self._weights = context.weights
        if request:
            codec = codecs.model if isinstance(request, LocalRequest) else codecs.encoder
            self._weights = codec.decode_vector("weights", request.weights)

    def run_forward(self, attempt: Attempt) -> ForwardReply | LocalReply | EmptyReply:
        context, request, node = self._context, attempt.request, attempt.node
        model, seed, encoder_size = context.model, request.dropout_seed, context.model.encoder_parameter_count
        self._seed = seed
        indexes = get_sample_indexes(
            request.permutation_seed,
            node.index,
            node.sample_count,
            attempt.sample_start,
            attempt.sample_count,
        )
        batch = omit_tasks(self._agent.read_batch(context, indexes), request.excluded_tasks)
        if not len(batch):
            return EmptyReply(attempt.key)
        rows = find_labelled_rows(model.spec, batch.tasks)
        gradient = None
        if is_computed_by_node(model, len(rows), len(batch)):
            activations, gradient = run_local_visit(model, self._weights, batch, seed)
        else:
            self._encoder_pass = EncoderPass(model, self._weights[:encoder_size], batch, seed)
            activations = self._agent.send_activations(context, self._encoder_pass.activations)
            if isinstance(attempt, LocalAttempt):
                cut_gradient, gradient = run_trunk(
                    model, self._weights, activations, batch.tasks, batch.labels, seed
                )
                gradient = gradient[:encoder_size] + self._compute_encoder_gradient(cut_gradient)
        fields = (
            attempt.key,
            np.ascontiguousarray(activations[rows], np.float32).ravel().data,
            np.ascontiguousarray(batch.tasks, np.int32).data,
            np.ascontiguousarray(batch.labels[rows], np.int32).data,
            None,
        )
        text_hashes = hash_texts(batch)[rows].tobytes()
        return (
            ForwardReply(*fields, text_hashes=text_hashes)
            if gradient is None
            else LocalReply(*fields, self._encode_gradient(gradient), text_hashes=text_hashes)
        )

    def run_backward(self, request: BackwardRequest) -> BackwardReply:
        gradient = self._compute_encoder_gradient(np.asarray(request.cut_gradient))
        return BackwardReply(request.visit, self._encode_gradient(gradient))

    def _encode_gradient(self, gradient: Vector) -> memoryview:
        is_whole = len(gradient) == self._context.model.parameter_count
        codec = self._codecs.model if is_whole else self._codecs.encoder
        return codec.encode_vector(np.ascontiguousarray(gradient, np.float32), self._seed)

    def _compute_encoder_gradient(self, cut_gradient: Vector) -> Vector:
        return self._agent.send_gradient(self._context, self._encoder_pass.run_backward(cut_gradient))


@functools.cache
def _get_arena(process_id: int) -> Arena:
    """A forked process must not allocate from its parent's arena."""
    return Arena()
