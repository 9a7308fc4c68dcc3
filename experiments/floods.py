"""The most expensive requests that a member may send, repeated as fast as the servers answer."""

import asyncio
import contextlib
import enum
import random
import secrets
import ssl
from collections import Counter
from dataclasses import dataclass

import aiohttp
import msgspec
import uvloop

from guildhall import schemas
from guildhall.accounting.profiles import MAX_RULE_COUNT, MaxUpdateNorm
from guildhall.client.signing import require_signing_key, sign_edit
from guildhall.cluster.admin import AdminDirectory
from guildhall.data.examples import Example
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.testing.recording.history import Request
from guildhall.testing.recording.session import ROUTES
from guildhall.testing.workload.spec import DEFAULT_READ_WEIGHTS
from guildhall.transport.certificates import create_key_and_request

# The servers do not limit TLS handshakes; see docs/api.md.
CONNECT_INTERVAL_SECONDS = 0.01


class FloodName(enum.StrEnum):
    STATUS = enum.auto()
    ENTRIES = enum.auto()
    BALANCES = enum.auto()
    PROFILES = enum.auto()
    INPUTS = enum.auto()
    HISTORY = enum.auto()
    WEIGHTS = enum.auto()
    OPTIMIZER_STATE = enum.auto()
    PAYOUTS = enum.auto()
    EDITS = enum.auto()
    TOKENS = enum.auto()
    ENROLLMENTS = enum.auto()
    SKILLS = enum.auto()
    # These two are not from one member: the auditor's whole steps, and all members' usual mix of reads.
    WHOLE_STEPS = enum.auto()
    ALL_MEMBERS = enum.auto()


_READ_PATHS = {
    FloodName.STATUS: "/status",
    FloodName.ENTRIES: "/members/{member_id}/entries?limit=1000&start_step={step}",
    FloodName.BALANCES: "/members/{member_id}/balance?model_version={step}",
    FloodName.PROFILES: "/members/{member_id}/profile?version={profile_version}",
    FloodName.INPUTS: "/members/{member_id}/steps/{step}/inputs",
    FloodName.HISTORY: "/history?point_count=512",
    FloodName.WEIGHTS: "/models/{recent_version}/weights",
    FloodName.OPTIMIZER_STATE: "/models/{recent_version}/optimizer-state",
    FloodName.PAYOUTS: "/months/{month}/payouts",
}


@dataclass(frozen=True)
class Flood:
    name: FloodName
    admin: AdminDirectory
    member_id: str
    connection_count: int
    duration_seconds: float


def run_flood(flood: Flood) -> Counter[int]:
    """Return the number of responses by HTTP status."""

    async def send_requests() -> Counter[int]:
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=flood.admin.ca_file), limit=0)
        async with aiohttp.ClientSession(connector=connector) as http:
            clients = [_FloodClient(flood, http, api_url) for api_url in flood.admin.api_urls]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(flood.duration_seconds), asyncio.TaskGroup() as tasks:
                    for index in range(flood.connection_count):
                        tasks.create_task(clients[index % len(clients)].repeat_requests())
                        await asyncio.sleep(CONNECT_INTERVAL_SECONDS)
        return sum((client.status_counts for client in clients), Counter[int]())

    return uvloop.run(send_requests())


class _FloodClient:
    def __init__(self, flood: Flood, http: aiohttp.ClientSession, api_url: str) -> None:
        self.status_counts: Counter[int] = Counter()
        self._flood = flood
        self._http = http
        self._api_url = api_url
        self._tokens = {name: flood.admin.read_token(name) for name in flood.admin.token_files}
        with flood.admin.create_client("auditor") as client:
            self._status = client.get_status()
            self._profile_version = client.get_profile(flood.member_id).version
            self._key = require_signing_key(
                client.key_directories, client.get_signing_context(flood.member_id)
            )
        self._csr_pem = create_key_and_request()[1]

    async def repeat_requests(self) -> None:
        send_request = {
            FloodName.EDITS: self._edit_profile,
            FloodName.TOKENS: self._replace_token,
            FloodName.ENROLLMENTS: self._enroll_node,
            FloodName.SKILLS: self._register_skill,
            FloodName.WHOLE_STEPS: self._read_whole_step,
            FloodName.ALL_MEMBERS: self._read_as_any_member,
        }.get(self._flood.name, self._read_path)
        while True:
            await send_request()

    async def _read_path(self) -> None:
        path = _READ_PATHS[self._flood.name].format(
            member_id=self._flood.member_id,
            step=random.randrange(self._status.model_version),
            recent_version=max(0, self._status.model_version - random.randrange(16)),
            profile_version=random.randint(0, self._profile_version),
            month=self._status.open_month,
        )
        await self._send_request("GET", path)

    async def _read_whole_step(self) -> None:
        step = random.randrange(self._status.model_version)
        await self._send_request("GET", f"/steps/{step}", token=self._tokens["auditor"])

    async def _read_as_any_member(self) -> None:
        (kind,) = random.choices(list(DEFAULT_READ_WEIGHTS), list(DEFAULT_READ_WEIGHTS.values()))
        member_id = random.choice(self._flood.admin.member_ids)
        client = "auditor" if kind in ("step", "balances") else member_id
        request = Request(kind, client, member_id, number=max(0, self._status.model_version - 10))
        data = await self._send_request("GET", ROUTES[kind][1].format(request), token=self._tokens[client])
        if data and kind == "status":
            self._status = msgspec.json.decode(data, type=schemas.ClusterStatus)

    async def _edit_profile(self) -> None:
        rules = tuple(MaxUpdateNorm(random.uniform(1e3, 1e6)) for _ in range(MAX_RULE_COUNT))
        path = f"/members/{self._flood.member_id}"
        if data := await self._send_request("GET", f"{path}/signing-context"):
            context = msgspec.json.decode(data, type=schemas.SigningContext)
            edit = schemas.ProfileEdit(context.terms.version, rules, sign_edit(self._key, context, rules))
            await self._send_request("PUT", f"{path}/profile", edit)

    async def _replace_token(self) -> None:
        body = schemas.TokenRequest("member", self._flood.member_id)
        if data := await self._send_request("POST", "/tokens", body):
            await self._send_request("DELETE", f"/tokens/{msgspec.json.decode(data)['token_sha256']}")

    async def _enroll_node(self) -> None:
        member_id = self._flood.member_id
        if data := await self._send_request("POST", "/tokens", schemas.TokenRequest("enrollment", member_id)):
            path = f"/members/{member_id}/nodes/flood-{random.randrange(50)}/enrollment"
            body = schemas.EnrollmentRequest(self._csr_pem, replace_existing=True)
            await self._send_request("POST", path, body, msgspec.json.decode(data)["token"])

    async def _register_skill(self) -> None:
        name = secrets.token_hex(8)
        task = SYNTHETIC_TASKS[0]
        examples = [Example(f"{name} " * 30, task.name, task.labels[0])] * schemas.MAX_PROBE_SAMPLES
        await self._send_request("PUT", f"/skills/{name}", schemas.SkillRequest(examples))

    async def _send_request(
        self, method: str, path: str, body: msgspec.Struct | None = None, token: str | None = None
    ) -> bytes | None:
        """Return the body of a successful response."""
        url = f"{self._api_url}/v1{path}"
        headers = {"Authorization": f"Bearer {token or self._tokens[self._flood.member_id]}"}
        content = msgspec.json.encode(body) if body else None
        try:
            async with self._http.request(method, url, data=content, headers=headers) as response:
                data = await response.read()
        except aiohttp.ClientError:
            self.status_counts[0] += 1
            return None
        self.status_counts[response.status] += 1
        return data if response.ok else None
