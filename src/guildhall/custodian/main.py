"""Entry point of a custodian process. It imports neither PyTorch nor a model."""

import asyncio

from guildhall.codecs.shares import prepare_shares
from guildhall.config import CustodianConfig
from guildhall.custodian.checker_processes import CheckerProcesses
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.server import JobRunners, serve_custodian
from guildhall.system.limits import count_available_cores
from guildhall.system.metrics import start_metrics_server
from guildhall.system.runtime import configure_process, run_until_signal
from guildhall.transport.certificates import Authority


def run_custodian(config: CustodianConfig) -> None:
    configure_process(config.name)
    authority = Authority.load(config.authority_file, config.authority_key_file)
    prepare_shares()
    start_metrics_server(config)
    core = CustodianCore(authority.key, checker_count=count_available_cores())
    runners = JobRunners(CheckerProcesses(core.opener).run_check, asyncio.to_thread)
    run_until_signal(serve_custodian(config, core, runners))
