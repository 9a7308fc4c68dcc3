"""Times one step of the custodian's server without its connections, for shares that all arrive at once.

Usage: OPENBLAS_NUM_THREADS=1 python -m experiments.custodian_throughput [OPTIONS]
"""

import asyncio
import time

import numpy as np
import typer

from guildhall.codecs.shares import prepare_shares
from guildhall.custodian.checker_processes import CheckerProcesses
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.server import CustodianServer, JobRunners
from guildhall.protection import sealing
from guildhall.protection.key_streams import create_seed
from guildhall.system.runtime import configure_allocator
from guildhall.transport.certificates import Authority
from guildhall.transport.tls import PeerIdentity
from guildhall.wire import custodian_messages as messages
from guildhall.wire.step_messages import StepKey

PEER = PeerIdentity("worker-0", "worker", "", "")


async def time_step(
    core: CustodianCore,
    runners: JobRunners,
    sealers: list[sealing.SeedSealer],
    step: StepKey,
    basis: messages.Basis,
) -> str:
    requests, random_seed = [], create_seed()
    for index, sealer in enumerate(sealers):
        context = messages.ShareContext(index, 10**7, 1024 * 10**6, 22.0, 15, 4.6, 1)
        seeds = sealing.ShareSeeds(create_seed(), create_seed())
        sealed_seed = sealer.seal_seed(seeds, step, context)
        share = messages.SealedShare(context, sealed_seed, (0.0,) * messages.RANDOM_PRODUCT_COUNT, 1e12)
        requests.append(messages.CheckShares(step, PEER.name, random_seed, (share,)))
    start_time, start_cpu_seconds = time.perf_counter(), time.process_time()
    async with asyncio.TaskGroup() as tasks:
        server = CustodianServer(core, runners, tasks)
        await server.handle_request(messages.SetBasis(step, basis), PEER)
        for request in requests:
            await server.handle_request(request, PEER)
        await server.handle_request(messages.ReleaseSum(step, frozenset(range(len(sealers))), b""), PEER)
    step_ms, cpu_ms = (
        1000 * (time.perf_counter() - start_time),
        1000 * (time.process_time() - start_cpu_seconds),
    )
    return f"{step_ms=:.1f} parent_cpu_ms_per_share={cpu_ms / len(sealers):.2f}"


def measure_throughput(
    share_count: int = 2000, parameter_count: int = 140_576, checker_count: int = 4
) -> None:
    """The first step includes the start of the checkers and the nodes' key exchanges."""
    configure_allocator()
    authority = Authority.create("custodian")
    core = CustodianCore(authority.key, checker_count)
    prepare_shares()
    runners = JobRunners(CheckerProcesses(core.opener).run_check, asyncio.to_thread)
    custodian_key = sealing.format_custodian_key(authority.key.public_key())
    sealers = [sealing.SeedSealer(core.session_key, custodian_key) for _ in range(share_count)]
    directions = np.random.default_rng(0).standard_normal((7, parameter_count), np.float32)
    basis = messages.Basis(parameter_count, 0, directions.data)
    for step in range(4):
        print(f"{step=}", asyncio.run(time_step(core, runners, sealers, StepKey(1, step), basis)))


if __name__ == "__main__":
    typer.run(measure_throughput)
