"""Which agents may keep a session on a worker, and the routes that they are sent. No I/O."""

import math
from collections.abc import Container, Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.manifest import Manifest, ReferenceOutput
from guildhall.accounting.profiles import DenyAll
from guildhall.accounting.steps.member_counts import MemberDemand, find_unmet_demands, trains_encoder
from guildhall.config import Disclosure, Endpoint
from guildhall.errors import IntegrityError
from guildhall.models.code_identity import find_code_mismatch
from guildhall.wire.agent_messages import MESSAGE_RELEASE, MESSAGE_VERSION, Hello, Route
from guildhall.wire.step_messages import SessionKey, UpdateDemands
from guildhall.worker.actions import Reject, Send
from guildhall.worker.duplicates import DuplicateArbiter
from guildhall.worker.sessions import AgentSession, SessionRegistry

# Per agent. Each may open a connection, whose handshake occupies its new worker for about a tenth of this.
ROUTE_INTERVAL_SECONDS = 0.05


class AgentAdmission:
    """model_digest and the two outputs identify the worker's model, which every agent must share."""

    def __init__(
        self,
        sessions: SessionRegistry,
        workers: Iterable[Endpoint],
        model_digest: str,
        reference_output: ReferenceOutput,
        precise_output: ReferenceOutput,
    ) -> None:
        self._sessions = sessions
        self._duplicates = DuplicateArbiter()
        self._endpoints = {endpoint.name: endpoint for endpoint in workers}
        self._model_digest = model_digest
        self.reference_output = reference_output
        self.precise_output = precise_output
        self._routes: dict[str, tuple[str, ...]] = {}
        # By member_id, the sessions that have not been sent their current route.
        self._outdated_sessions: dict[str, list[AgentSession]] = {}
        self._next_route_time = -math.inf
        self.demands = UpdateDemands(b"")

    def verify_manifest(self, manifest: Manifest) -> None:
        """Raises IntegrityError unless the worker's model is the one that manifest requires."""
        if manifest.model_digest != self._model_digest:
            raise IntegrityError(
                f"the worker has model_digest={self._model_digest}; "
                f"the ledger requires {manifest.model_digest}. "
                "After `guildhall model change`, restart the worker with the configuration that it wrote"
            )
        if reason := find_code_mismatch(self, manifest):
            raise IntegrityError(reason)

    def admit_agent(
        self,
        session: AgentSession,
        control: ControlState | None,
        session_keys: tuple[SessionKey, ...] = (),
        now: float = 0.0,
    ) -> list[Send | Reject]:
        """Without control, the check of the certificate is left to reject_unauthorized_agents."""
        if reason := (
            _find_version_mismatch(session.hello)
            or self._find_model_mismatch(session)
            or _find_rejection_reason(session, control)
        ):
            self._sessions.record_refusal(session.peer)
            return [Reject(session.link, reason)]
        route = Route(self._list_route(session), message_version=MESSAGE_VERSION)
        if session.hello.is_preflight:
            if control:
                if reason := _find_skip_reason(session, control, self.demands):
                    return [Reject(session.link, reason)]
                member = control.members[session.peer.member_id]
                rules = member.profile.rules
                claim = ClaimedProfile(
                    rules, control.get_probes(member.member_id, rules), member.signed_profile
                )
                route = replace(route, profile=claim)
            return [Send(session.link, replace(route, session_keys=session_keys))]
        node = session.find_node(control) if control else None
        incumbent = self._sessions.find_session(session.peer.member_id, node) if node else None
        if incumbent and (actions := self._duplicates.defend_session(incumbent, session, now)):
            return actions
        session.route = self._routes.get(session.peer.member_id, ())
        route = replace(route, all_workers=tuple(self._endpoints.values()))
        return [*self._sessions.add_session(session), Send(session.link, route)]

    def reject_unauthorized_agents(
        self, control: ControlState, exempt_member_ids: Container[str] = ()
    ) -> Iterator[Reject]:
        self._sessions.invalidate_status()
        for session in list(self._sessions.by_link.values()):
            reason = _find_rejection_reason(session, control)
            if reason and session.peer.member_id not in exempt_member_ids:
                self._sessions.remove_session(session.link)
                self._sessions.record_refusal(session.peer)
                yield Reject(session.link, reason)

    def update_workers(self, workers: Iterable[Endpoint]) -> list[Send | Reject]:
        """Tell the agents at once, since their own workers may be removed next."""
        previous_endpoints, self._endpoints = (
            self._endpoints,
            {endpoint.name: endpoint for endpoint in workers},
        )
        if self._endpoints == previous_endpoints:
            return []
        all_workers = tuple(self._endpoints.values())
        return [self._send_route(session, all_workers) for session in self._sessions.by_link.values()]

    def update_routes(self, routes: dict[str, tuple[str, ...]]) -> list[Send]:
        """A route that keeps one of an agent's workers is not urgent, so send_delayed_routes sends it."""
        self._routes, self._outdated_sessions, sends = routes, {}, []
        for session in self._sessions.by_link.values():
            route = routes.get(session.peer.member_id, ())
            if route == session.route:
                continue
            if set(route).intersection(session.route):
                self._outdated_sessions.setdefault(session.peer.member_id, []).append(session)
            else:
                sends.append(self._send_route(session))
        return sends

    def send_delayed_routes(self, now: float) -> list[Send]:
        """A member's agents move together, because a worker with only some of them may have to skip it."""
        if not self._outdated_sessions or now < self._next_route_time:
            return []
        sessions = self._outdated_sessions.pop(next(iter(self._outdated_sessions)))
        self._next_route_time = now + ROUTE_INTERVAL_SECONDS * len(sessions)
        return list(map(self._send_route, sessions))

    def _send_route(self, session: AgentSession, all_workers: tuple[Endpoint, ...] = ()) -> Send:
        session.route = self._routes.get(session.peer.member_id, ())
        return Send(session.link, Route(self._list_route(session), all_workers=all_workers))

    def _list_route(self, session: AgentSession) -> tuple[Endpoint, ...]:
        names = self._routes.get(session.peer.member_id, ())
        return tuple(self._endpoints[name] for name in names if name in self._endpoints)

    def _find_model_mismatch(self, session: AgentSession) -> str | None:
        if session.hello.model_digest != self._model_digest:
            return (
                f"model_digest={session.hello.model_digest} differs from the cooperative's "
                f"{self._model_digest}: check the model, tasks and tokenizer in the agent's configuration. "
                "If the cooperative has changed its model, run `guildhall node update-model` and restart"
            )
        return find_code_mismatch(session.hello, self)


def _find_rejection_reason(session: AgentSession, control: ControlState | None) -> str | None:
    if control and (member := control.members.get(session.peer.member_id)) and member.needs_review:
        return f"the operator has not reviewed member_id={member.member_id!r} since the restore"
    if control and not session.find_node(control):
        return (
            f"certificate serial={session.peer.serial} is not enrolled for "
            f"member_id={session.peer.member_id!r}, node_id={session.peer.name!r}"
        )
    return None


def _find_skip_reason(session: AgentSession, control: ControlState, demands: UpdateDemands) -> str | None:
    """Return why every step would skip the node. That fails a preflight, but rejects no agent."""
    member_id, min_member_count = session.peer.member_id, session.hello.min_member_count
    if control.members[member_id].needs_confirmation:
        return (
            f"{member_id=} trains only once it has confirmed its profile: run `guildhall restore confirm` "
            "after a restore, and `guildhall profile confirm` after a model change"
        )
    if min_member_count > 1 and not _can_meet_demand(session, control, demands):
        return (
            f"this node demands {min_member_count=}, but too few members count toward that: their nodes have "
            "another disclosure or a higher demand, or their rules stop training the encoder; "
            "see docs/privacy.md"
        )
    return None


def _can_meet_demand(session: AgentSession, control: ControlState, message: UpdateDemands) -> bool:
    """Return whether a step could apply the node's update, if it visited every member without a discount."""
    minimums = dict(enumerate(np.frombuffer(message.minimums, "<u2").reshape(-1, 2).tolist()))
    own_member, hello = control.members[session.peer.member_id], session.hello
    is_protected = hello.disclosure == Disclosure.PROTECTED
    minimums[own_member.index] = (hello.min_member_count, 0) if is_protected else (0, hello.min_member_count)
    protected: dict[int, MemberDemand] = {}
    others: dict[int, MemberDemand] = {}
    for member in control.list_enrolled_members():
        if member is own_member or DenyAll() not in member.profile.rules:
            for demands, count in zip((protected, others), minimums.get(member.index, (1, 1)), strict=True):
                if count:
                    demands[member.index] = MemberDemand(
                        count, 0, trains_encoder(control, member.member_id, member.profile.rules)
                    )
    unmet_indexes = find_unmet_demands(protected)
    if is_protected:
        return own_member.index not in unmet_indexes
    included = {index: demand for index, demand in protected.items() if index not in unmet_indexes}
    others = {index: demand for index, demand in others.items() if index not in included}
    return own_member.index not in find_unmet_demands(others, included.values())


def _find_version_mismatch(hello: Hello) -> str | None:
    if hello.message_version < MESSAGE_VERSION:
        return f"this agent is outdated: upgrade Guildhall on the node to release {MESSAGE_RELEASE}"
    if hello.message_version > MESSAGE_VERSION:
        return f"this agent is newer than the service, which has the messages of release {MESSAGE_RELEASE}"
    return None
