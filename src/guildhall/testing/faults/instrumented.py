"""Runs a production service with the fault injector's hooks.

Usage: python -m guildhall.testing.faults.instrumented ROLE run --config FILE
"""

import sys
from pathlib import Path
from unittest import mock

from guildhall.cli.main import main
from guildhall.cluster.layout import HostLayout
from guildhall.ledger.leadership import Leadership
from guildhall.ledger.treasury import Treasury
from guildhall.testing.faults.hooks import (
    Breakpoint,
    HookState,
    SyncJournal,
    install_clock_hook,
    register_process,
)
from guildhall.testing.workload.launch import get_host_directory


def add_breakpoints(
    state: HookState, owner: type, method_name: str, before: Breakpoint, after: Breakpoint
) -> None:
    method = getattr(owner, method_name)

    async def call_method(*arguments: object, **keywords: object) -> object:
        state.stop_if_armed(before)
        result = await method(*arguments, **keywords)
        state.stop_if_armed(after)
        return result

    mock.patch.object(owner, method_name, call_method).start()


def install_hooks(host: HostLayout, name: str) -> None:
    state = register_process(host.directory, name)
    install_clock_hook(state)
    SyncJournal(host.directory, name).install_hook(state, host.get_data_directory(name))
    add_breakpoints(state, Leadership, "commit_steps", Breakpoint.BEFORE_COMMIT, Breakpoint.AFTER_COMMIT)
    add_breakpoints(
        state,
        Treasury,
        "_store_settlement",
        Breakpoint.BEFORE_SETTLEMENT_WRITE,
        Breakpoint.AFTER_SETTLEMENT_WRITE,
    )


if __name__ == "__main__":
    install_hooks(HostLayout(get_host_directory()), Path(sys.argv[-1]).stem)
    main()
