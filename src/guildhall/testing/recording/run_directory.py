"""The files that a run records, which are all that its verification reads."""

from pathlib import Path

from msgspec import Struct

from guildhall.testing.recording.resources import ResourceUsage
from guildhall.testing.workload.spec import WORKLOAD_FILE


class TimedInterval(Struct, frozen=True, kw_only=True):
    """Times are on the clock of the history."""

    start_time: float
    end_time: float
    usage: ResourceUsage
    # The fraction of one core that the client's event loop used.
    client_utilization: float = 0.0


class RunDirectory:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.workload_file = directory / WORKLOAD_FILE
        self.interval_file = directory / "interval.toml"
        self.history_file = directory / "history.jsonl"
        self.faults_file = directory / "faults.jsonl"
        self.export_file = directory / "ledger.export"
        self.report_file = directory / "report.json"
        self.log_directory = directory / "logs"
