"""A main module whose replica repairs no model file while the file in FILE_VARIABLE exists."""

import os
import runpy
from pathlib import Path

from guildhall.ledger.replica.repair import Repairer

FILE_VARIABLE = "GUILDHALL_TEST_BLOCKING_FILE"
repair_blobs = Repairer.repair_blobs


async def repair_blobs_unless_blocked(*arguments):
    if not Path(os.environ[FILE_VARIABLE]).exists():
        await repair_blobs(*arguments)


if __name__ == "__main__":
    Repairer.repair_blobs = repair_blobs_unless_blocked
    runpy.run_module("guildhall", run_name="__main__")
