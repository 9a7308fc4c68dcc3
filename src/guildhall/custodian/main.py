"""Entry point of a custodian process. It imports neither PyTorch nor a model."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

from guildhall.config import CustodianConfig
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.server import serve_custodian
from guildhall.protection.noise import prepare_noise
from guildhall.system.limits import count_available_cores
from guildhall.system.metrics import start_metrics_server
from guildhall.system.runtime import configure_process, run_until_signal
from guildhall.transport.certificates import Authority


def run_custodian(config: CustodianConfig) -> None:
    configure_process(config.name)
    authority = Authority.load(config.authority_file, config.authority_key_file)
    start_metrics_server(config)
    prepare_noise()
    core = CustodianCore(authority.key, count_available_cores())
    # The ciphers, kernels and matrix products of a job release the GIL.
    executor = ThreadPoolExecutor(core.thread_count, "check")

    def run_job(compute: Callable[[], None]) -> Awaitable[None]:
        return asyncio.get_running_loop().run_in_executor(executor, compute)

    run_until_signal(serve_custodian(config, core, run_job))
