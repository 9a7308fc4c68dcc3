"""The clients of a run: open-loop readers and editors, the treasurer and the operator."""

import asyncio
import contextlib
import gc
import itertools
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator

from msgspec.structs import replace

from guildhall import schemas
from guildhall.accounting.pay.settlement import Settlement
from guildhall.accounting.profiles import MaxUpdateNorm, Profile, Rules, list_relaxed_rules
from guildhall.client.key_files import SigningKey
from guildhall.client.signing import require_signing_key, sign_edit
from guildhall.testing.recording.history import Request, encode_body, read_clock, sleep_until
from guildhall.testing.recording.session import ENTRY_PAGE_SIZE, RecordingSession
from guildhall.testing.workload.cooperative import create_own_rules, draw_rules
from guildhall.testing.workload.spec import Cohort, ReadKind, Workload

STATUS_REQUEST = Request("status", "auditor")
STATUS_INTERVAL_SECONDS = 0.05
STATUS_TIMEOUT_SECONDS = 2.0
READ_TIMEOUT_SECONDS = 15.0
# Requests that are unanswered this long after the timed interval count as failed.
DRAIN_TIMEOUT_SECONDS = 20.0
# uvloop rounds a shorter sleep to zero, which would turn waiting into polling.
TIMER_RESOLUTION_SECONDS = 0.001
# One edit in this many is followed by a delayed retry, a conflicting edit, an unauthorized edit and an
# unsigned relaxation.
EDIT_PROBE_INTERVAL = 5
PAYOUT_MEMBER_COUNT = 8
CONCURRENT_PROFILE_READS = 32


class TrafficGenerator:
    def __init__(self, workload: Workload, session: RecordingSession) -> None:
        self._workload = workload
        self._session = session
        self._generator = workload.create_generator("traffic")
        self._cohorts = workload.get_member_cohorts()
        self._ranked_ids = self._generator.sample(list(self._cohorts), len(self._cohorts))
        ranks = range(1, len(self._ranked_ids) + 1)
        self._cumulative_weights = list(
            itertools.accumulate(rank**-workload.traffic.zipf_exponent for rank in ranks)
        )
        self._profiles: dict[str, Profile] = {}
        # Of the members with keys.
        self._signers: dict[str, tuple[SigningKey, schemas.SigningContext]] = {}
        self._edit_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._first_edits: dict[str, Request] = {}
        self._edit_counter = itertools.count()
        self._model_version = workload.preloaded_step_count

    def exclude_member(self, member_id: str) -> None:
        self._ranked_ids.remove(member_id)
        self._cumulative_weights.pop()

    async def load_profiles(self) -> None:
        for start in range(0, len(self._ranked_ids), CONCURRENT_PROFILE_READS):
            await asyncio.gather(
                *map(self._load_profile, self._ranked_ids[start:][:CONCURRENT_PROFILE_READS])
            )

    async def poll_status(self, stop: asyncio.Event) -> None:
        """Observe commits at a fixed rate, whatever the workload's read rate, until stop is set."""
        await _run_open_loop(itertools.repeat(STATUS_INTERVAL_SECONDS), self._read_status, stop)

    async def generate_load(self, stop: asyncio.Event) -> None:
        """Send reads and edits as Poisson processes until stop is set, then wait for their responses."""
        # A full garbage collection of this process, which has imported PyTorch, would count as latency.
        gc.freeze()
        traffic = self._workload.traffic
        bursts_per_second = traffic.edits_per_second / traffic.edit_burst_size
        streams = (traffic.reads_per_second, self._send_read), (bursts_per_second, self._send_edit_burst)
        async with asyncio.TaskGroup() as tasks:
            for rate, send_request in streams:
                if rate:
                    intervals = map(self._generator.expovariate, itertools.repeat(rate))
                    tasks.create_task(_run_open_loop(intervals, send_request, stop))

    async def close_month(self, revenue_cents: int) -> Settlement:
        """Settle the open month, amid concurrent, repeated and invalid requests."""
        send_request = self._session.send_request
        month = (await self._session.fetch_response(STATUS_REQUEST, schemas.ClusterStatus)).open_month
        member_ids = self._ranked_ids[:PAYOUT_MEMBER_COUNT]
        payouts = [Request("payout", member_id, member_id, month) for member_id in member_ids]
        close, conflicting_close = (
            Request(
                "settle", "treasurer", month=month, body=encode_body(schemas.SettlementRequest(cents, True))
            )
            for cents in (revenue_cents, revenue_cents + 1)
        )
        await send_request(payouts[0])
        await asyncio.gather(*(self._session.fetch_response(close, Settlement) for _ in range(2)))
        unauthorized_payout = Request("payout", member_ids[-1], member_ids[0], month)
        requests = [close, conflicting_close, unauthorized_payout, *payouts, *payouts]
        await asyncio.gather(*map(send_request, requests))
        return await self._session.fetch_response(Request("settlement", "auditor", month=month), Settlement)

    async def set_enrollment(self, cohort: Cohort, is_enrolled: bool) -> None:
        for member_id, member_cohort in self._cohorts.items():
            if member_cohort is cohort:
                request = Request("admit" if is_enrolled else "remove", "operator", member_id)
                await self._session.fetch_response(request, schemas.MemberInfo)

    async def _read_status(self, _scheduled_time: float) -> None:
        operation = await self._session.send_request(STATUS_REQUEST, timeout_seconds=STATUS_TIMEOUT_SECONDS)
        if operation.is_success:
            self._model_version = operation.decode_response(schemas.ClusterStatus).model_version

    async def _send_read(self, scheduled_time: float) -> None:
        weights = self._workload.traffic.read_weights
        request = self._create_read(self._generator.choices(list(weights), list(weights.values()))[0])
        await self._session.send_request(request, scheduled_time, READ_TIMEOUT_SECONDS)

    def _create_read(self, kind: ReadKind) -> Request:
        member_id, version = self._draw_member(), self._model_version
        match kind:
            case "balances":
                return Request(kind, "auditor")
            case "step":
                # The last committed step, the first uncommitted step, or any step.
                steps = max(0, version - 1), version, self._generator.randint(0, version)
                return Request(kind, "auditor", number=self._generator.choice(steps))
            case "weights":
                versions = version, self._generator.randint(self._workload.preloaded_step_count, version)
                return Request(kind, member_id, number=self._generator.choice(versions))
            case "entries":
                return Request(kind, member_id, member_id, number=max(0, version - ENTRY_PAGE_SIZE // 2))
            case _:
                return Request(kind, member_id, member_id)

    async def _send_edit_burst(self, scheduled_time: float) -> None:
        edit_count = self._workload.traffic.edit_burst_size
        await asyncio.gather(*(self._send_edit(scheduled_time) for _ in range(edit_count)))

    async def _send_edit(self, scheduled_time: float) -> None:
        """Replace a member's rules by as many new ones. Waiting for its previous edit counts as latency."""
        member_id = self._draw_member()
        async with self._edit_locks[member_id]:
            profile = self._profiles[member_id]
            cohort = self._workload.get_member_cohorts()[member_id]
            own_rules = create_own_rules(self._workload, member_id, cohort)
            rules = own_rules or draw_rules(self._workload.rules, len(profile.rules), self._generator)
            body = encode_body(self._create_edit(member_id, profile, rules))
            request = Request("edit", member_id, member_id, body=body)
            if not (await self._session.send_request(request, scheduled_time)).is_success:
                await self._load_profile(member_id)
                return
            self._profiles[member_id] = Profile(profile.version + 1, rules)
        self._first_edits.setdefault(member_id, request)
        if next(self._edit_counter) % EDIT_PROBE_INTERVAL == 0:
            await self._probe_edit(member_id, profile.version, rules)

    def _create_edit(self, member_id: str, profile: Profile, rules: Rules) -> schemas.ProfileEdit:
        if member_id not in self._signers or not list_relaxed_rules(profile.rules, rules):
            return schemas.ProfileEdit(profile.version, rules)
        key, context = self._signers[member_id]
        signed = sign_edit(
            key, replace(context, terms=replace(context.terms, version=profile.version)), rules
        )
        self._signers[member_id] = key, replace(context, signed_profile=signed)
        return schemas.ProfileEdit(profile.version, rules, signed)

    async def _probe_edit(self, member_id: str, base_version: int, rules: Rules) -> None:
        """Send requests that must leave the edit of base_version in force."""

        def create_edit(client: str, version: int) -> Request:
            edit = schemas.ProfileEdit(version, (MaxUpdateNorm(self._generator.random()),))
            return Request("edit", client, member_id, body=encode_body(edit))

        other_client = next((other for other in self._ranked_ids if other != member_id), "operator")
        for request in (
            self._first_edits[member_id],
            create_edit(member_id, base_version),
            create_edit(other_client, base_version + 1),
            Request("earlier_profile", member_id, member_id, number=self._generator.randint(0, base_version)),
        ):
            await self._session.send_request(request)
        if rules and member_id in self._signers:
            body = encode_body(schemas.ProfileEdit(base_version + 1, ()))
            await self._session.send_request(Request("edit", member_id, member_id, body=body))

    async def _load_profile(self, member_id: str) -> None:
        request = Request("profile", member_id, member_id)
        self._profiles[member_id] = await self._session.fetch_response(request, Profile)
        request = Request("signing_context", member_id, member_id)
        context = await self._session.fetch_response(request, schemas.SigningContext)
        if context.signed_profile:
            self._signers[member_id] = require_signing_key(self._session.key_directories, context), context

    def _draw_member(self) -> str:
        return self._generator.choices(self._ranked_ids, cum_weights=self._cumulative_weights)[0]


async def _run_open_loop(
    intervals: Iterator[float],
    send_request: Callable[[float], Coroutine[None, None, None]],
    stop: asyncio.Event,
) -> None:
    """Start send_request(scheduled_time) after each interval, without waiting for earlier responses."""
    scheduled_time = read_clock() + next(intervals)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as drain_timeout, asyncio.TaskGroup() as tasks:
            while not stop.is_set():
                await sleep_until(
                    min(scheduled_time, read_clock() + STATUS_INTERVAL_SECONDS) + TIMER_RESOLUTION_SECONDS
                )
                now = read_clock()
                while scheduled_time <= now:
                    tasks.create_task(send_request(scheduled_time))
                    scheduled_time += next(intervals)
            drain_timeout.reschedule(asyncio.get_running_loop().time() + DRAIN_TIMEOUT_SECONDS)
