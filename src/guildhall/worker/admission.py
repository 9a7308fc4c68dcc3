"""Which agents may keep a session on a worker, and the routes that they are sent. No I/O."""

import zlib
from collections.abc import Container, Iterable, Iterator

from guildhall.accounting.control import ControlState
from guildhall.accounting.manifest import Manifest, ReferenceOutput
from guildhall.config import Endpoint
from guildhall.errors import IntegrityError
from guildhall.formats.wire.agent_messages import Hello, Route
from guildhall.formats.wire.step_messages import SessionKey
from guildhall.models.code_identity import find_code_mismatch
from guildhall.worker.actions import Reject, Send
from guildhall.worker.sessions import AgentSession, SessionRegistry

NO_NOISE_REASON = (
    'this agent lacks disclosure="members" but sends no noise seed, so the model versions would '
    "reveal some of its words: upgrade Guildhall on the node"
)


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
        self._endpoints = {endpoint.name: endpoint for endpoint in workers}
        self._model_digest = model_digest
        self.reference_output = reference_output
        self.precise_output = precise_output
        self._routes: dict[str, tuple[str, ...]] = {}
        # By member_id and node_id, the nodes whose latest agent lacked the noise that it needs.
        self._outdated_nodes: set[tuple[str, str]] = set()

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
        self, session: AgentSession, control: ControlState | None, session_keys: tuple[SessionKey, ...] = ()
    ) -> list[Send | Reject]:
        """Without control, the check of the certificate is left to reject_unauthorized_agents."""
        self._record_agent_release(session)
        if reason := (
            self._find_model_mismatch(session)
            or _find_rejection_reason(session, control)
            or self._find_outdated_agent(session)
        ):
            self._sessions.record_refusal(session.peer)
            return [Reject(session.link, reason)]
        if session.hello.is_preflight:
            return [Send(session.link, Route(self._list_route(session), session_keys))]
        route = Route(self._list_route(session), all_workers=tuple(self._endpoints.values()))
        return [
            *self._sessions.add_session(session),
            Send(session.link, route, self._announce_workers(session)),
        ]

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

    def update_routes(self, routes: dict[str, tuple[str, ...]]) -> list[Send | Reject]:
        previous_routes, self._routes = self._routes, routes
        sends: list[Send | Reject] = []
        for session in self._sessions.by_link.values():
            previous_route = previous_routes.get(session.peer.member_id)
            if routes.get(session.peer.member_id) != previous_route:
                announcement = None if previous_route else self._announce_workers(session)
                sends.append(Send(session.link, Route(self._list_route(session)), announcement))
        return sends

    def redirect_older_agents(self, round_index: int) -> list[Send | Reject]:
        """Agents before 0.4.0 send no precise_output, and never leave a worker that sends an empty route."""
        endpoints = list(self._endpoints.values())
        sends: list[Send | Reject] = []
        for session in self._sessions.by_link.values():
            if len(endpoints) > 1 and not session.hello.precise_output:
                index = (zlib.crc32(session.peer.name.encode()) + round_index) % len(endpoints)
                sends.append(Send(session.link, Route((endpoints[index],))))
        return sends

    def _announce_workers(self, session: AgentSession) -> Route | None:
        """Agents before 0.4.0 ignore all_workers, but remember the workers of every route.

        The agent's own route must replace this one before the agent dials, which an empty route would not.
        """
        if session.hello.precise_output or not 0 < len(self._list_route(session)) < len(self._endpoints):
            return None
        return Route(tuple(self._endpoints.values()))

    def _list_route(self, session: AgentSession) -> tuple[Endpoint, ...]:
        names = self._routes.get(session.peer.member_id, ())
        return tuple(self._endpoints[name] for name in names if name in self._endpoints)

    def _record_agent_release(self, session: AgentSession) -> None:
        node_key = (session.peer.member_id, session.peer.name)
        if _lacks_noise(session.hello):
            self._outdated_nodes.add(node_key)
        elif not session.hello.is_preflight:
            self._outdated_nodes.discard(node_key)

    def _find_outdated_agent(self, session: AgentSession) -> str | None:
        """A preflight before 0.4.0 does not send its disclosure, so its node's latest agent decides."""
        is_earlier_preflight = session.hello.is_preflight and not session.hello.precise_output
        if is_earlier_preflight and (session.peer.member_id, session.peer.name) in self._outdated_nodes:
            return f"the agent that last connected as this node was refused, because {NO_NOISE_REASON}"
        return None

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
    if _lacks_noise(session.hello):
        return NO_NOISE_REASON
    if control and _has_unverified_verdicts(session.hello, control.manifest):
        return (
            'an agent with disclosure="protected" evaluates its member\'s rules, and this one sends no '
            "precise_output to show that it has the cooperative's model code: upgrade Guildhall on the node"
        )
    return None


def _lacks_noise(hello: Hello) -> bool:
    return hello.needs_noise and not (hello.supports_noise or hello.is_preflight)


def _has_unverified_verdicts(hello: Hello, manifest: Manifest) -> bool:
    """Every release has the same code for the stand-in, so model_digest identifies that model."""
    needs_precise_output = bool(manifest.precise_output) and manifest.model.factory != "standin"
    return needs_precise_output and hello.sends_shares and not hello.precise_output
