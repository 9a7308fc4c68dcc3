"""A replica that misses writes, as a distant one always does while training is fast."""

import asyncio
import random
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from guildhall.cluster import readiness
from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import UnavailableError
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replica.repair_queue import RepairQueue
from guildhall.ledger.replica.writer import Writer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import get_segment_versions
from tests.support.coroutines import run_async
from tests.support.replica_set import REPLICA_NAMES, ReplicaSet, run_with_replicas
from tests.support.waiting import wait_until_async

DISTANT_NAME = "ledger-2"


async def commit_step_without_distant_replica(replicas):
    await replicas.begin_steps(1)
    tls, chain = replicas.certificates.create_service_tls("leader", "orchestrator"), replicas.chain
    async with ReplicaClient(replicas.topology.exclude_replica(DISTANT_NAME), tls) as client:
        incarnations = await client.store_payloads(replicas.epoch, replicas.head, chain.payloads[-1:])
    await replicas.leadership.commit_steps(replicas.epoch, replicas.head, chain.head, incarnations)


def test_replica_that_copies_the_newest_model_is_complete_only_for_what_preceded_it(tmp_path, monkeypatch):
    async def run_scenario(replicas):
        async def get_status():
            return (await replicas.client.get_statuses())[DISTANT_NAME]

        async def copy_later(*arguments, copy_blob=Writer.copy_blob):
            is_copying.set()
            await may_copy.wait()
            await copy_blob(*arguments)

        async def fetch_states(head_version, earlier=None):
            versions = dict.fromkeys(REPLICA_NAMES, head_version)
            monkeypatch.setattr(readiness, "_read_head_versions", mock.AsyncMock(return_value=versions))
            tls = replicas.certificates.create_service_tls("operator", "operator")
            return await readiness.fetch_readiness(replicas.topology, tls, None, earlier)

        def follow_version(version):
            configuration = replace(ClusterConfiguration.from_topology(replicas.topology), version=version)
            servers[DISTANT_NAME].follow_configuration(configuration)

        async def wait_for_complete_version(version):
            async def is_complete():
                return (await get_status()).complete_configuration_version == version

            await wait_until_async(is_complete)

        is_copying, may_copy = asyncio.Event(), asyncio.Event()
        await replicas.commit_steps(2)
        await replicas.wait_until_identical()
        follow_version(1)
        await wait_for_complete_version(1)
        monkeypatch.setattr(Writer, "copy_blob", copy_later)
        await commit_step_without_distant_replica(replicas)
        await asyncio.wait_for(is_copying.wait(), 120)

        status = await get_status()
        assert (status.model_version, status.complete_model_version) == (3, 2)
        assert status.complete_configuration_version == 1
        first_states = await fetch_states(head_version=2)
        assert first_states[DISTANT_NAME].problem is None
        assert (await fetch_states(head_version=3))[DISTANT_NAME].problem == "repairing"
        assert (await fetch_states(head_version=3, earlier=first_states))[DISTANT_NAME].problem is None
        follow_version(2)
        await wait_for_complete_version(0)
        may_copy.set()
        await wait_for_complete_version(2)

    def record_server(replicas, name, *arguments, create_server=ReplicaSet.create_server):
        servers[name] = create_server(replicas, name, *arguments)
        return servers[name]

    servers = {}
    monkeypatch.setattr(readiness, "PROBE_TIMEOUT", 0)
    monkeypatch.setattr(ReplicaSet, "create_server", record_server)
    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("seed", range(8))
@run_async
async def test_complete_version_excludes_every_missing_file_and_follows_the_head(seed):
    """Steps are missed during every pass, old files are damaged, and copies fail."""
    generator, queue, missing_versions, head_version = random.Random(seed), RepairQueue(), set(), 0

    def check_queue():
        assert queue.find_complete_version(head_version) < min(missing_versions, default=head_version + 1)

    def miss_steps():
        nonlocal head_version
        first_version, head_version = head_version + 1, head_version + generator.randint(1, 100)
        missing_versions.update(range(first_version, head_version + 1))
        queue.add_versions(first_version, head_version)

    async def complete_segment(segment_index):
        versions = missing_versions.intersection(get_segment_versions(segment_index))
        miss_steps()
        if has_faults and generator.random() < 0.2:
            missing_versions.add(version := generator.randrange(head_version))
            queue.add_blob(version, "weights")
            versions.discard(version)
        check_queue()
        if has_faults and generator.random() < 0.2:
            raise UnavailableError("no peer answers")
        missing_versions.difference_update(versions)

    repairer = Repairer(SimpleNamespace(store=None, repairs=queue, retention=()), None, None)
    repairer._complete_segment = complete_segment
    miss_steps()
    for index in range(40):
        has_faults, start_version = index < 30, head_version
        try:
            await repairer.repair_blobs()
        except UnavailableError:
            assert has_faults
        check_queue()
        assert has_faults or queue.find_complete_version(head_version) >= start_version
