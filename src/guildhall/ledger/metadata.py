"""Linearizable reads of the ledger's metadata, and changes to the control log."""

import functools
from collections.abc import Awaitable, Callable, Sequence

from msgspec import Struct

from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.epochs import get_generation
from guildhall.accounting.events import Change, Event
from guildhall.accounting.months import Month
from guildhall.accounting.records import Head
from guildhall.errors import GuildhallError, RateLimitError
from guildhall.ledger import control_log, keys
from guildhall.ledger.admission import ChangeAdmission, Precondition, get_member_id, normalize_change
from guildhall.ledger.batching import Batcher
from guildhall.ledger.calendar import decode_calendar, finish_month_end
from guildhall.ledger.leadership import LeaderStatus, decode_leader
from guildhall.ledger.record_budget import RecordBudget, check_budget, measure_change
from guildhall.ledger.transactions import Get, Put, RevisionCondition, TransactionResult, TransactionStore

# An attempt fails only because another writer's succeeded.
_MAX_APPEND_ATTEMPTS = 256


class _Append(Struct, frozen=True):
    change: Change
    preconditions: Sequence[Precondition]
    has_read_view: bool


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

    @property
    def open_month(self) -> str:
        return self.months[-1].month


class _ViewCache(Struct):
    """The parts of a view that are read incrementally."""

    generation: int
    control: ControlState
    pending_events: tuple[Event, ...] = ()
    calendar: keys.Calendar = keys.Calendar(())
    calendar_revision: int = 0

    def apply_result(self, result: TransactionResult) -> bool:
        """Advance to result. Return False if trimmed events or a restore make that impossible."""
        events = control_log.decode_events(result)
        sequence = keys.decode_number(result, keys.SEQUENCE)
        generation = get_generation(keys.decode_number(result, keys.EPOCH))
        if generation != self.generation or self.control.sequence + len(events) != sequence:
            return False
        self.control = apply_events(self.control, events)
        events = self.pending_events + events
        pending_count = sequence - keys.get_head(result).control_sequence
        self.pending_events = events[len(events) - pending_count :]
        if stored := result.values.get(keys.CALENDAR):
            self.calendar, self.calendar_revision = decode_calendar(result), stored.mod_revision
        return True


class MetadataStore:
    """load_control_state returns the state at a head, from the replicas.

    step_slack is how many steps may begin during an append without causing a retry.
    """

    def __init__(
        self,
        store: TransactionStore,
        load_control_state: Callable[[Head], Awaitable[ControlState]],
        step_slack: int = 0,
    ) -> None:
        # The result of the last read_view, which may be outdated.
        self.latest_view: LedgerView | None = None
        self.record_budget = RecordBudget(store)
        self._store = store
        self._load_control_state = load_control_state
        self._step_slack = step_slack
        self._cache: _ViewCache | None = None
        # The view that the last append extended, and so made outdated.
        self._appended_view: LedgerView | None = None
        self._reads: Batcher[None, LedgerView] = Batcher(self._read_batch)
        self._appends: Batcher[_Append, Event] = Batcher(self._append_batch, control_log.MAX_APPEND_SIZE)

    def close(self) -> None:
        self._appends.close()
        self._reads.close()

    async def read_view(self) -> LedgerView:
        """Return a linearizable view. Callers that wait at the same time share one transaction."""
        return await self._reads.submit_request(None)

    async def append_change(
        self,
        change: Change,
        *preconditions: Precondition,
        has_read_view: bool = False,
        is_by_staff: bool = False,
    ) -> Event:
        """Validate and acknowledge change, atomically with preconditions.

        After UnavailableError the change may still take effect, at most once; any other error is a refusal.
        has_read_view saves a transaction if the caller's request has already called read_view.
        Unless is_by_staff, change counts toward the record budget of the member that it names.
        """
        change = normalize_change(change)
        member_id = get_member_id(change)
        if is_by_staff or member_id is None:
            return await self._appends.submit_request(_Append(change, preconditions, has_read_view))
        async with self.record_budget.charge_bytes(member_id, measure_change(change)) as used_bytes:
            preconditions += (functools.partial(check_budget, member_id, used_bytes, change),)
            return await self._appends.submit_request(_Append(change, preconditions, has_read_view))

    async def read_head(self) -> tuple[int, Head]:
        """Return the current epoch and head without contacting a replica."""
        result = await self._store.run_transaction([], [Get(keys.EPOCH), Get(keys.HEAD)])
        return keys.decode_number(result, keys.EPOCH), keys.get_head(result)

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
        result = await self._store.run_transaction([], [keys.create_prefix_read(keys.PREFIX)])
        keys.get_head(result)
        return {key: stored.value for key, stored in result.values.items()}

    async def _read_batch(self, requests: Sequence[None]) -> list[LedgerView]:
        cache, result = await self._refresh_cache()
        head, leader = keys.get_head(result), decode_leader(result)
        view = self.latest_view = LedgerView(
            head=head,
            control=cache.control,
            epoch=leader.epoch,
            leader=leader.name,
            leader_status=leader.status,
            steps_in_flight=keys.decode_number(result, keys.NEXT_STEP) - head.model_version,
            months=cache.calendar.months,
            pending_events=cache.pending_events,
            heartbeat_revision=leader.heartbeat_revision,
        )
        return [view] * len(requests)

    async def _refresh_cache(self) -> tuple[_ViewCache, TransactionResult]:
        while True:
            if self._cache is None:
                epoch, head = await self.read_head()
                self._cache = _ViewCache(get_generation(epoch), await self._load_control_state(head))
            cache = self._cache
            reads = [keys.create_view_read(cache.control.sequence)]
            is_calendar_unchanged = RevisionCondition(keys.CALENDAR, cache.calendar_revision)
            result = await self._store.run_transaction(
                [is_calendar_unchanged], reads, [*reads, Get(keys.CALENDAR)]
            )
            if not cache.apply_result(result):
                self._cache = None
            elif cache.calendar.is_ending:
                await finish_month_end(self._store, cache.calendar, keys.get_head(result).model_version)
            else:
                return cache, result

    async def _append_batch(self, appends: Sequence[_Append]) -> list[Event | GuildhallError]:
        # The append's own condition detects an outdated view.
        view = self.latest_view if all(append.has_read_view for append in appends) else None
        for _ in range(_MAX_APPEND_ATTEMPTS):
            if view is None or view is self._appended_view:
                view = await self.read_view()
            refusals = _find_refusals(view, appends)
            accepted = [append.change for index, append in enumerate(appends) if index not in refusals]
            if not accepted:
                return list(refusals.values())
            self._appended_view = view
            next_step = view.head.model_version + view.steps_in_flight + self._step_slack
            events = await control_log.append_events(self._store, view.control.sequence, next_step, accepted)
            # A refusal can depend on an earlier change of the batch, so it is final only after the append.
            if events is not None:
                remaining = iter(events)
                return [refusals.get(index) or next(remaining) for index in range(len(appends))]
        raise RateLimitError(f"other writers preceded this change {_MAX_APPEND_ATTEMPTS} times; retry it")


def _find_refusals(view: LedgerView, appends: Sequence[_Append]) -> dict[int, GuildhallError]:
    admission = ChangeAdmission(view.control, view.pending_events)
    refusals = {}
    for index, append in enumerate(appends):
        try:
            admission.admit_change(append.change, *append.preconditions)
        except GuildhallError as error:
            refusals[index] = error
    return refusals
