"""Linearizable reads of the ledger's metadata, and changes to the control log."""

import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.events import Change, Event, list_event_assets
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.records import Head
from guildhall.errors import GuildhallError, RateLimitError, UnavailableError
from guildhall.ledger.control import control_log
from guildhall.ledger.control.admission import ChangeAdmission, Precondition, get_member_id, normalize_change
from guildhall.ledger.control.record_budget import RecordBudget, check_budget, measure_change
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.batching import Batcher
from guildhall.ledger.keyspace.transactions import (
    Get,
    Put,
    RevisionCondition,
    TransactionResult,
    TransactionStore,
)
from guildhall.ledger.keyspace.write_guard import StaleReadError, WriteGuard
from guildhall.ledger.months.calendar import decode_calendar, finish_month_end
from guildhall.ledger.training.leadership import LeaderStatus, decode_leader

# An attempt fails only because another writer's succeeded.
_MAX_APPEND_ATTEMPTS = 256
# Keeps one stalled append from giving the next one a distant effective_step.
_MAX_STEP_SLACK = 4
# The payouts grow with members and months, and each transaction has a fixed deadline.
DUMP_PAGE_KEY_COUNT = 500
_CALENDAR_READS = (Get(keys.CALENDAR), keys.create_prefix_read(keys.SETTLEMENT_DIGESTS))


class _Append(Struct, frozen=True):
    change: Change
    preconditions: Sequence[Precondition]
    has_read_view: bool
    guard: WriteGuard
    is_recovery: bool


class LedgerView(Struct, frozen=True):
    """The metadata at one etcd revision."""

    head: Head
    # Includes pending_events: those that are acknowledged but not yet embedded in a committed step.
    control: ControlState
    epoch: int
    leader: str | None
    leader_status: LeaderStatus
    steps_in_flight: int
    # In order; the last one is open.
    months: tuple[Month, ...]
    pending_events: tuple[Event, ...] = ()
    heartbeat_revision: int = 0
    revision: int = 0
    calendar_revision: int = 0
    # The value of keys.ROLLBACK.
    rollback_reason: str | None = None
    # By month. A month that an earlier release settled has none.
    settlement_digests: dict[str, keys.SettlementDigest] = {}

    @property
    def open_month(self) -> str:
        return self.months[-1].month

    def list_assets(self) -> list[str]:
        """Return the SHA-256 of the assets that no committed record names."""
        digests = self.settlement_digests.values()
        return [*list_event_assets(self.pending_events), *(digest.sha256 for digest in digests)]


class _LogState(Struct, frozen=True):
    """The parts of a view that are read incrementally, as of revision."""

    generation: int
    control: ControlState
    revision: int = 0
    next_step: int = 0
    pending_events: tuple[Event, ...] = ()
    # Possibly older than revision, because an append does not read it.
    calendar: keys.Calendar = keys.Calendar(())
    calendar_revision: int = 0
    settlement_digests: dict[str, keys.SettlementDigest] = {}

    def apply_result(self, result: TransactionResult, *, has_calendar_reads: bool) -> "_LogState | None":
        """result has the view read after this state's sequence. Return None after a trim or a restore.

        has_calendar_reads says whether it has all of _CALENDAR_READS. A guard can read keys.CALENDAR alone.
        """
        events = control_log.decode_events(result)
        sequence = keys.decode_number(result, keys.SEQUENCE)
        generation = get_generation(keys.decode_number(result, keys.EPOCH))
        if generation != self.generation or self.control.sequence + len(events) != sequence:
            return None
        known_events = self.pending_events + events
        pending_count = sequence - keys.get_head(result).control_sequence
        state = replace(
            self,
            control=apply_events(self.control, events),
            revision=result.revision,
            next_step=keys.decode_number(result, keys.NEXT_STEP),
            pending_events=known_events[len(known_events) - pending_count :],
        )
        if has_calendar_reads and (stored := result.values.get(keys.CALENDAR)):
            key_values = {key: each.value for key, each in result.values.items()}
            return replace(
                state,
                calendar=decode_calendar(result),
                calendar_revision=stored.mod_revision,
                settlement_digests=keys.decode_settlement_digests(key_values),
            )
        return state


class MetadataStore:
    """load_control_state returns the state at a head, from the replicas.

    At least min_step_slack steps may begin during an append without causing a retry.
    max_running_reads above 1 lets a read start while earlier ones wait for distant replicas.
    """

    def __init__(
        self,
        store: TransactionStore,
        load_control_state: Callable[[Head], Awaitable[ControlState]],
        min_step_slack: int = 0,
        max_running_reads: int = 1,
    ) -> None:
        # The result of the last read_view, which may be outdated.
        self.latest_view: LedgerView | None = None
        self.record_budget = RecordBudget(store)
        self._store = store
        self._load_control_state = load_control_state
        self._min_step_slack = min_step_slack
        # The steps that began during the last append. On slow disks, one begins during each transaction.
        self._recent_step_slack = 0
        # At least as recent as every view that read_view has returned.
        self._state: _LogState | None = None
        self._reads: Batcher[None, LedgerView] = Batcher(
            self._read_batch, max_running_count=max_running_reads
        )
        self._appends: Batcher[_Append, Event] = Batcher(self._append_batch, control_log.MAX_APPEND_SIZE)

    def close(self) -> None:
        self._appends.close()
        self._reads.close()

    async def read_view(self, *, allow_rollback: bool = False) -> LedgerView:
        """Return a linearizable view. Callers that wait at the same time share one transaction.

        Unless allow_rollback is set, raises UnavailableError if the ledger is known to have lost entries.
        """
        view = await self._reads.submit_request(None)
        if view.rollback_reason and not allow_rollback:
            raise UnavailableError(view.rollback_reason)
        return view

    async def append_change(
        self,
        change: Change,
        *preconditions: Precondition,
        has_read_view: bool = False,
        is_by_staff: bool = False,
        guard: WriteGuard | None = None,
        is_recovery: bool = False,
    ) -> Event:
        """Validate and acknowledge change, atomically with preconditions and guard.

        After UnavailableError the change may still take effect, at most once; any other error is a refusal.
        has_read_view saves a transaction if the caller's request has already called read_view.
        Unless is_by_staff, change counts toward the record budget of the member that it names.
        See ChangeAdmission.admit_change for is_recovery.
        """
        change = normalize_change(change)
        member_id = get_member_id(change)
        append = _Append(change, preconditions, has_read_view, guard or WriteGuard(), is_recovery)
        if is_by_staff or member_id is None:
            return await self._appends.submit_request(append)
        async with self.record_budget.charge_bytes(member_id, measure_change(change)) as used_bytes:
            preconditions += (functools.partial(check_budget, member_id, used_bytes, change),)
            return await self._appends.submit_request(replace(append, preconditions=preconditions))

    async def read_head(self) -> tuple[int, Head]:
        """Return the current epoch and head without contacting a replica."""
        result = await self._store.run_transaction([], [Get(keys.EPOCH), Get(keys.HEAD)])
        return keys.decode_number(result, keys.EPOCH), keys.get_head(result)

    async def read_incarnation(self, name: str) -> tuple[int, Head]:
        """Return the current incarnation of the replica called name, or 0, and the head."""
        key = keys.INCARNATIONS + name
        result = await self._store.run_transaction([], [Get(key), Get(keys.HEAD)])
        return keys.decode_number(result, key) if key in result.values else 0, keys.get_head(result)

    async def register_replica(self, name: str) -> tuple[int, int, Head]:
        """Invalidate the replica's earlier acknowledgements. Return its new incarnation, the epoch and head.

        Every commit that counted an earlier incarnation is within the returned head.
        """
        key = keys.INCARNATIONS + name
        reads = [Get(key), Get(keys.EPOCH), Get(keys.HEAD)]
        result = await self._store.run_transaction([], reads)
        # An initialization in progress could overwrite the incarnation.
        keys.get_head(result)
        previous = result.values.get(key)
        write = Put(key, keys.encode_number(int(previous.value) + 1 if previous else 1))
        condition = RevisionCondition(key, previous.mod_revision if previous else 0)
        # If the condition fails, a duplicate or a terminated predecessor has incremented the key.
        result = await self._store.run_transaction([condition], [write, *reads], reads)
        return keys.decode_number(result, key), keys.decode_number(result, keys.EPOCH), keys.get_head(result)

    async def dump_keys(self) -> dict[str, bytes]:
        """Return all keys at one revision. keys.create_restored_keys prepares them for a new cluster."""
        result = await self._store.run_transaction([], [Get(keys.HEAD)])
        keys.get_head(result)
        read = replace(
            keys.create_prefix_read(keys.PREFIX), limit=DUMP_PAGE_KEY_COUNT, revision=result.revision
        )
        key_values: dict[str, bytes] = {}
        while page := (await self._store.run_transaction([], [read])).values:
            key_values.update((key, stored.value) for key, stored in page.items())
            read = replace(read, key=max(page) + "\0")
        return key_values

    async def _read_batch(self, requests: Sequence[None]) -> list[LedgerView]:
        state, result = await self._read_state()
        head, leader = keys.get_head(result), decode_leader(result)
        view = self.latest_view = LedgerView(
            head=head,
            control=state.control,
            epoch=leader.epoch,
            leader=leader.name,
            leader_status=leader.status,
            steps_in_flight=state.next_step - head.model_version,
            months=state.calendar.months,
            pending_events=state.pending_events,
            heartbeat_revision=leader.heartbeat_revision,
            revision=state.revision,
            calendar_revision=state.calendar_revision,
            rollback_reason=keys.get_rollback_reason(result),
            settlement_digests=state.settlement_digests,
        )
        return [view] * len(requests)

    async def _read_state(self) -> tuple[_LogState, TransactionResult]:
        """Each call extends its own copy of the state, so the results of concurrent calls cannot mix."""
        state = self._state
        while True:
            if state is None:
                epoch, head = await self.read_head()
                state = _LogState(get_generation(epoch), await self._load_control_state(head))
            reads = [keys.create_view_read(state.control.sequence)]
            is_calendar_unchanged = RevisionCondition(keys.CALENDAR, state.calendar_revision)
            previous_state = self._state
            result = await self._store.run_transaction(
                [is_calendar_unchanged], reads, [*reads, *_CALENDAR_READS]
            )
            if state := state.apply_result(result, has_calendar_reads=not result.succeeded):
                self._keep_newer_state(state, previous_state)
                if not state.calendar.is_ending:
                    return state, result
                await finish_month_end(self._store, state.calendar, keys.get_head(result).model_version)

    def _keep_newer_state(self, state: _LogState, previous_state: _LogState | None) -> None:
        """state was requested after previous_state was kept, so it is newer even if a restore intervened."""
        kept = self._state
        if (
            kept is None
            or kept is previous_state
            or (state.generation, state.revision) > (kept.generation, kept.revision)
        ):
            self._state = state

    async def _append_batch(self, appends: Sequence[_Append]) -> list[Event | GuildhallError]:
        # The append's own condition detects an outdated state, and its result has the current one.
        state = self._state if all(append.has_read_view for append in appends) else None
        stale_reads: dict[int, StaleReadError] = {}
        for _ in range(_MAX_APPEND_ATTEMPTS):
            if state is None:
                state, _ = await self._read_state()
            refusals = _find_refusals(state, appends, stale_reads)
            accepted = {index: append for index, append in enumerate(appends) if index not in refusals}
            if not accepted:
                return _order_outcomes(refusals, ())
            previous_state = self._state
            step_slack = max(self._min_step_slack, min(self._recent_step_slack, _MAX_STEP_SLACK))
            events, result = await control_log.append_events(
                self._store,
                state.control.sequence,
                state.next_step,
                [append.change for append in accepted.values()],
                step_slack,
                _combine_guards([append.guard for append in accepted.values()]),
            )
            self._recent_step_slack = keys.decode_number(result, keys.NEXT_STEP) - state.next_step
            if state := state.apply_result(result, has_calendar_reads=False):
                self._keep_newer_state(state, previous_state)
            # A refusal can depend on an earlier change of the batch, so it is final only after the append.
            if events is not None:
                return _order_outcomes(refusals, events)
            for index, append in accepted.items():
                if error := append.guard.find_stale_read(result):
                    stale_reads[index] = error
        raise RateLimitError(f"other writers preceded this change {_MAX_APPEND_ATTEMPTS} times; retry it")


def _order_outcomes(
    refusals: Mapping[int, GuildhallError], events: Sequence[Event]
) -> list[Event | GuildhallError]:
    """Return the outcome of each append by its index. events belong to the indexes without a refusal."""
    remaining = iter(events)
    return [refusals.get(index) or next(remaining) for index in range(len(refusals) + len(events))]


def _combine_guards(guards: Sequence[WriteGuard]) -> WriteGuard:
    conditions = dict.fromkeys(condition for guard in guards for condition in guard.conditions)
    return WriteGuard(tuple(conditions), tuple(write for guard in guards for write in guard.writes))


def _find_refusals(
    state: _LogState, appends: Sequence[_Append], stale_reads: Mapping[int, StaleReadError]
) -> dict[int, GuildhallError]:
    admission = ChangeAdmission(state.control, state.pending_events)
    refusals: dict[int, GuildhallError] = dict(stale_reads)
    written_keys: set[str] = set()
    for index, append in enumerate(appends):
        if index in refusals:
            continue
        try:
            for condition in append.guard.conditions:
                if condition.key in written_keys:
                    raise StaleReadError(condition.key)
            admission.admit_change(append.change, *append.preconditions, is_recovery=append.is_recovery)
            written_keys.update(write.key for write in append.guard.writes)
        except GuildhallError as error:
            refusals[index] = error
    return refusals
