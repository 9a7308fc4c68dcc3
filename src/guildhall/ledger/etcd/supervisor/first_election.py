"""Has a generation's seed campaign as soon as it can win, instead of after etcd's election timeout."""

import asyncio
import contextlib

import aiohttp

from guildhall.config import ReplicaEndpoint
from guildhall.config.cluster import get_majority_size
from guildhall.ledger.etcd.client.gateway import ResponseHeader, format_address
from guildhall.ledger.etcd.supervisor.failover import request_campaign
from guildhall.ledger.etcd.supervisor.generations import (
    create_first_members,
    get_first_term,
    split_cluster_id,
)
from guildhall.ledger.etcd.supervisor.guard import RunMember

POLL_INTERVAL_SECONDS = 0.03


async def start_first_election(session: aiohttp.ClientSession, task: RunMember, own_address: str) -> None:
    """own_address is that of the seed's peer port. A candidate ignores further requests, so one is sent."""
    member_ids = create_first_members(task.cluster_id, task.seeded_replicas).keys()
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with session.get(f"https://{own_address}/members", raise_for_status=True) as reply:
                if {member["id"] for member in await reply.json() or ()} == member_ids:
                    break
    quorum_size = get_majority_size([replica.name for replica in task.seeded_replicas])
    waits = [asyncio.create_task(_read_version(session, replica)) for replica in task.seeded_replicas]
    try:
        answers = asyncio.as_completed(waits)
        versions = [await next(answers) for _ in range(quorum_size)]
    finally:
        for wait in waits:
            wait.cancel()
    term = get_first_term(split_cluster_id(task.cluster_id)[1])
    header = ResponseHeader(task.cluster_id, task.member_id)
    with contextlib.suppress(aiohttp.ClientError, OSError):
        await request_campaign(session, own_address, header, versions[0], term)


async def _read_version(session: aiohttp.ClientSession, replica: ReplicaEndpoint) -> str:
    """Wait until the member answers on its peer port. Its client port needs a leader."""
    url = f"https://{format_address(replica.host, replica.etcd_peer_port)}/version"
    while True:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with session.get(url, raise_for_status=True) as reply:
                return str((await reply.json())["etcdserver"])
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
