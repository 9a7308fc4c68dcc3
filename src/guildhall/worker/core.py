"""Which orchestrator a worker follows, which agents it admits, and what it reports about them. No I/O."""

from collections.abc import Callable, Set

from msgspec.structs import replace

from guildhall.accounting.control.events import Event, ProfileEdited
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.errors import GuildhallError
from guildhall.wire.step_messages import SessionKey, StartEpoch, WorkerStatus, hash_control
from guildhall.worker.actions import Link, Reject, Send
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.sessions import SessionRegistry

# After this long without a leader, agents get an empty route, which makes them ask other workers.
ROUTE_EXPIRY_SECONDS = 5.0


class WorkerCore:
    """now is a monotonic time in seconds. The driver calls handle_tick several times a second.

    planned_member_ids are the members that a step which has already begun may still visit.
    """

    def __init__(
        self, sessions: SessionRegistry, admission: AgentAdmission, backend: str, sharing_domain: str
    ) -> None:
        self.leader_link: Link | None = None
        self.epoch = 0
        self.control: ControlState | None = None
        # See WorkerStatus. The driver sets it at StartTraining.
        self.trained_epoch = 0
        self._earlier_trained_epoch = 0
        self._is_loading = True
        self._is_custodian_unreachable = False
        self._unreachable_peers: frozenset[str] = frozenset()
        self.session_keys: tuple[SessionKey, ...] = ()
        self._sessions = sessions
        self._admission = admission
        self.backend = backend
        self._sharing_domain = sharing_domain
        self._sent_status: WorkerStatus | None = None
        self._has_leaving_members = False
        self._route_expiry_time: float | None = None

    def accepts_epoch(self, epoch: int) -> bool:
        # Without a leader any epoch is accepted: etcd fences commits, and a restore under a wrong clock can
        # lower the epoch.
        return self.leader_link is None or epoch >= self.epoch

    def derive_control(self, message: StartEpoch) -> ControlState | None:
        """Return the control state of message, or None if the leader must send it."""
        if message.control or not self.control:
            return message.control
        try:
            control = apply_events(
                self.control, (each for each in message.events if each.sequence > self.control.sequence)
            )
        except GuildhallError:
            return None
        return control if hash_control(control) == message.control_sha256 else None

    def start_epoch(self, link: Link, epoch: int, control: ControlState) -> list[Send | Reject]:
        """Raises IntegrityError, with no effect, unless the worker has the ledger's model."""
        self._admission.verify_manifest(control.manifest)
        self.leader_link = link
        self.epoch = epoch
        self.control = control
        self._earlier_trained_epoch = self.trained_epoch
        self._sent_status = None
        return [*self._reject_unauthorized_agents(control, set()), *self._send_status()]

    def finish_loading(self) -> None:
        self._is_loading = False
        self._sessions.invalidate_status()

    def update_control(self, events: tuple[Event, ...], planned_member_ids: Set[str]) -> list[Reject]:
        self.control = apply_events(self.control, events)
        if all(isinstance(event.change, ProfileEdited) for event in events):
            return []
        return self._reject_unauthorized_agents(self.control, planned_member_ids)

    def record_unreachable_peers(self, names: Set[str]) -> list[Send]:
        self._unreachable_peers = frozenset(names)
        self._sessions.invalidate_status()
        return self._send_status()

    def record_session_keys(
        self, session_keys: tuple[SessionKey, ...], is_custodian_unreachable: bool = False
    ) -> list[Send]:
        self._is_custodian_unreachable = is_custodian_unreachable
        self.session_keys = session_keys
        self._sessions.invalidate_status()
        return self._send_status()

    def handle_tick(self, now: float, list_planned_member_ids: Callable[[], Set[str]]) -> list[Send | Reject]:
        rejections = []
        if self.control and self._has_leaving_members:
            rejections = self._reject_unauthorized_agents(self.control, list_planned_member_ids())
        pings = self._sessions.check_failed_nodes(now)
        routes = *self._admission.send_delayed_routes(now), *self._expire_routes(now)
        return [*rejections, *pings, *routes, *self._send_status()]

    def _expire_routes(self, now: float) -> list[Send]:
        if self.leader_link is not None:
            self._route_expiry_time = now + ROUTE_EXPIRY_SECONDS
        elif self._route_expiry_time is not None and now >= self._route_expiry_time:
            self._route_expiry_time = None
            return self._admission.update_routes({})
        return []

    def _reject_unauthorized_agents(
        self, control: ControlState, planned_member_ids: Set[str]
    ) -> list[Reject]:
        """A removed member keeps its agents until the steps that began before the removal have visited it."""
        leaving_ids = {each for each in planned_member_ids if not control.members[each].is_enrolled}
        self._has_leaving_members = bool(leaving_ids)
        return list(self._admission.reject_unauthorized_agents(control, leaving_ids))

    def _send_status(self) -> list[Send]:
        if self.leader_link is None or not self.control or not self._sessions.is_status_stale:
            return []
        status = replace(
            self._sessions.build_status(self.epoch, self.control),
            backend=self.backend,
            precise_output=self._admission.precise_output,
            sharing_domain=self._sharing_domain,
            trained_epoch=self._earlier_trained_epoch,
            is_loading=self._is_loading,
            unreachable_peers=self._unreachable_peers,
            session_keys=self.session_keys,
            is_custodian_unreachable=self._is_custodian_unreachable,
        )
        if status == self._sent_status:
            return []
        self._sent_status = status
        return [Send(self.leader_link, status)]
