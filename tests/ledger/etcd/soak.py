"""Random faults against real etcd under continuous writes. Too long for the test suite.

Run from the repository root: python -m tests.ledger.etcd.soak DIRECTORY --seed 1
"""

import asyncio
import contextlib
import random
import signal
import statistics
import time
from collections import Counter
from pathlib import Path

import psutil
import typer
import uvloop

from tests.support.etcd import EtcdCluster

DAMAGES = ("none", "empty", "old", "corrupt")
FAULTS = ("restart", "restart_all", "pause", "etcd_crash", "full_disk")


def corrupt_disk(cluster, index, generator):
    paths = [path for path in sorted(cluster.get_data_directory(index).rglob("*")) if path.is_file()]
    for path in generator.sample(paths, generator.randint(1, len(paths))):
        used_bytes = len(path.read_bytes().rstrip(b"\0"))
        with path.open("r+b") as file:
            for _ in range(generator.choice((1, 20))):
                file.seek(generator.randrange(used_bytes + 1))
                file.write(generator.randbytes(8))


def damage_disk(cluster, damage, generator):
    index, *other_indexes = generator.sample(cluster.indexes, generator.randint(1, len(cluster.indexes)))
    cluster.kill_replicas(index, *other_indexes)
    if damage == "empty":
        cluster.erase_disk(index)
    elif damage == "old":
        cluster.restore_disk(index)
    elif damage == "corrupt":
        corrupt_disk(cluster, index, generator)
    else:
        cluster.save_disk(index)
    cluster.start_replicas(index, *other_indexes)


async def inject_fault(cluster, fault, generator):
    indexes = generator.sample(cluster.indexes, generator.randint(1, cluster.topology.quorum_size))
    duration_seconds = generator.uniform(0, 3)
    if fault in ("restart", "restart_all"):
        indexes = indexes if fault == "restart" else cluster.indexes
        for index in indexes:
            cluster.kill_replicas(index)
            await asyncio.sleep(generator.choice((0, duration_seconds / 2)))
        cluster.start_replicas(*indexes)
    elif fault == "etcd_crash":
        for child in (child for index in indexes for child in cluster.processes[index].children()):
            with contextlib.suppress(psutil.NoSuchProcess):
                # A failed version check at start-up ends the supervisor, which is not the fault meant here.
                if any(argument.startswith("--data-dir") for argument in child.cmdline()):
                    child.send_signal(signal.SIGKILL)
    else:
        with cluster.pause_replicas(*indexes) if fault == "pause" else cluster.fill_disks(*indexes):
            await asyncio.sleep(duration_seconds)


async def repeat_forever(function, *arguments):
    while True:
        await function(*arguments)


async def run_soak(cluster, generator, duration_seconds):
    counts, commit_seconds, recovery_seconds = Counter(), [], []
    async with cluster, asyncio.TaskGroup() as tasks:
        for index in cluster.indexes:
            cluster.save_disk(index)
        await cluster.start_and_wait(*cluster.indexes)
        # The empty transactions lengthen the log, so that members take and transfer snapshots.
        writers = [tasks.create_task(repeat_forever(cluster.run_transaction, [], [])) for _ in range(4)]
        writers.append(tasks.create_task(repeat_forever(cluster.increment_counter)))
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            damage, faults = generator.choice(DAMAGES), generator.choices(FAULTS, k=generator.randint(0, 3))
            counts.update([f"{damage}_damage", *faults])
            damage_disk(cluster, damage, generator)
            for fault in faults:
                await asyncio.sleep(generator.uniform(0.3, 3))
                await inject_fault(cluster, fault, generator)
            start_time = time.monotonic()
            await cluster.read_counter()
            commit_seconds.append(time.monotonic() - start_time)
            await cluster.wait_until_serving(*cluster.indexes)
            recovery_seconds.append(time.monotonic() - start_time)
            print(time.strftime("%X"), damage, *faults, f"{commit_seconds[-1]:.1f} s", flush=True)
            await asyncio.sleep(generator.uniform(0, 2))
        for writer in writers:
            writer.cancel()
    print(f"rounds={len(recovery_seconds)} writes={cluster.acknowledged_count} {dict(counts)}")
    for label, seconds in (("first commit", commit_seconds), ("all serving", recovery_seconds)):
        print(f"last fault to {label}: median {statistics.median(seconds):.1f} s, max {max(seconds):.1f} s")


def main(
    directory: Path,
    seed: int = 0,
    replica_count: int = 3,
    duration_seconds: float = 600,
    etcd_binary: Path | None = None,
):
    cluster = EtcdCluster(directory.absolute(), replica_count, etcd_binary=etcd_binary)
    uvloop.run(run_soak(cluster, random.Random(seed), duration_seconds))


if __name__ == "__main__":
    typer.run(main)
