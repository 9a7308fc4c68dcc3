"""Measures the slowest transaction of several clients while one replica fails and returns."""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import typer
import uvloop
from msgspec.structs import replace

from guildhall.ledger.etcd.client.store import EtcdClient
from tests.support.etcd import EtcdCluster

CLIENT_COUNT = 4
FAULT_SECONDS = 3
REQUEST_INTERVAL_SECONDS = 0.02


async def record_latencies(client, latencies):
    while True:
        start_time = time.monotonic()
        await client.run_transaction([], [])
        latencies.append(time.monotonic() - start_time)
        await asyncio.sleep(REQUEST_INTERVAL_SECONDS)


async def inject_fault(cluster, fault, role):
    leader_index = await cluster.find_leader()
    index = leader_index if role == "leader" else (leader_index + 1) % len(cluster.indexes)
    if fault == "kill":
        await asyncio.to_thread(cluster.kill_replicas, index)
        await asyncio.sleep(FAULT_SECONDS)
        cluster.start_replicas(index)
    else:
        with cluster.pause_replicas(index):
            await asyncio.sleep(FAULT_SECONDS)
    await cluster.wait_until_serving(index)
    await asyncio.sleep(1)


async def measure_faults(directory, replica_count, round_trip_seconds, trial_count):
    async with EtcdCluster(directory, replica_count) as cluster, asyncio.TaskGroup() as group:
        cluster.topology = replace(cluster.topology, round_trip_seconds=round_trip_seconds)
        await cluster.start_and_wait(*cluster.indexes)
        clients = [EtcdClient(cluster.topology, cluster.tls) for _ in range(CLIENT_COUNT)]
        latencies = []
        tasks = [group.create_task(record_latencies(client, latencies)) for client in clients]
        await asyncio.sleep(FAULT_SECONDS)
        print(f"no fault: median {1000 * statistics.median(latencies):.0f} ms")
        for fault, role in [("kill", "leader"), ("pause", "leader"), ("pause", "follower")]:
            maxima = []
            for _ in range(trial_count):
                latencies.clear()
                await inject_fault(cluster, fault, role)
                maxima.append(round(1000 * max(latencies)))
            print(f"{fault} {role}: slowest of each trial {sorted(maxima)} ms", flush=True)
        for task, client in zip(tasks, clients, strict=True):
            task.cancel()
            await client.close()


def main(replica_count: int = 3, round_trip_seconds: float = 0.0, trial_count: int = 12):
    """round_trip_seconds only scales the timeouts; add the delay itself to the network."""
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_faults(Path(directory), replica_count, round_trip_seconds, trial_count))


if __name__ == "__main__":
    typer.run(main)
