"""Everything that a run recorded, and the times that follow from the clients' observations alone."""

import functools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Self, TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall import schemas
from guildhall.accounting.export_format import read_export
from guildhall.accounting.pay.settlement import Settlement
from guildhall.config import load_config
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.reference_schedule import ScheduleRule, replay_schedule
from guildhall.testing.recording.history import FaultRecord, Operation, OperationKind, read_json_lines
from guildhall.testing.recording.run_directory import RunDirectory, TimedInterval
from guildhall.testing.workload.spec import Workload

T = TypeVar("T")
Times = NDArray[np.float64]


class _Versioned(Struct):
    model_version: int


@dataclass(frozen=True)
class Observation:
    """A response which shows that a nondecreasing value was between minimum and maximum, inclusive."""

    operation: Operation
    minimum: float
    maximum: float


@dataclass(frozen=True)
class Evidence:
    workload: Workload
    interval: TimedInterval
    operations: Sequence[Operation]
    faults: Sequence[FaultRecord]
    ledger: ExportedLedger

    @classmethod
    def load(cls, run: RunDirectory) -> Self:
        return cls(
            load_config(run.workload_file, Workload),
            load_config(run.interval_file, TimedInterval),
            read_json_lines(run.history_file, Operation),
            read_json_lines(run.faults_file, FaultRecord),
            ExportedLedger(read_export(run.export_file)),
        )

    def select_operations(self, *kinds: OperationKind) -> list[Operation]:
        return [operation for operation in self.operations if operation.request.kind in kinds]

    def select_responses(
        self, response_type: type[T], *kinds: OperationKind
    ) -> Iterator[tuple[Operation, T]]:
        for operation in self.select_operations(*kinds):
            if operation.is_success:
                yield operation, operation.decode_response(response_type)

    @functools.cached_property
    def statuses(self) -> list[tuple[Operation, schemas.ClusterStatus]]:
        """In invocation order."""
        responses = self.select_responses(schemas.ClusterStatus, "status")
        return sorted(responses, key=lambda response: response[0].invocation_time)

    @functools.cached_property
    def version_observations(self) -> list[Observation]:
        bounds = ((operation, _get_version_bounds(operation)) for operation in self.operations)
        return [Observation(operation, *bound) for operation, bound in bounds if bound]

    @functools.cached_property
    def commit_times(self) -> Times:
        """By step: when a response first showed it as committed. Infinite if none did."""
        times = np.full(self.ledger.step_count + 1, np.inf)
        for observation in self.version_observations:
            version = min(int(observation.minimum), self.ledger.step_count)
            times[version] = min(times[version], observation.operation.response_time)
        return np.minimum.accumulate(times[::-1])[::-1][1:]

    @functools.cached_property
    def earliest_begin_times(self) -> Times:
        """By step: the invocation of the last status read that showed it as not begun. -inf if none did."""
        times = np.full(self.ledger.step_count, -np.inf)
        for operation, status in self.statuses:
            if (next_step := status.model_version + status.steps_in_flight) < len(times):
                times[next_step] = operation.invocation_time
        return np.maximum.accumulate(times)

    @functools.cached_property
    def schedule_violations(self) -> dict[ScheduleRule, list[str]]:
        violations: dict[ScheduleRule, list[str]] = {rule: [] for rule in ScheduleRule}
        for rule, message in replay_schedule(self.ledger.records, self.workload.preloaded_step_count):
            violations[rule].append(message)
        return violations


# Yields a description of each violation.
Check = Callable[[Evidence], Iterator[str]]


def find_regressions(observations: Sequence[Observation], value_name: str) -> Iterator[str]:
    """Describe each observation that is older than one which completed before it was invoked."""
    by_response = sorted(observations, key=lambda observation: observation.operation.response_time)
    completed_count = 0
    newest: Observation | None = None
    for current in sorted(observations, key=lambda observation: observation.operation.invocation_time):
        while (
            completed := by_response[completed_count]
        ).operation.response_time < current.operation.invocation_time:
            completed_count += 1
            if newest is None or completed.minimum > newest.minimum:
                newest = completed
        if newest and current.maximum < newest.minimum:
            yield (
                f"{current.operation} shows {value_name}<={current.maximum} "
                f"after {newest.operation} showed {value_name}>={newest.minimum}"
            )


def _get_version_bounds(operation: Operation) -> tuple[float, float] | None:
    kind, number = operation.request.kind, operation.request.number
    if kind in ("step", "weights"):
        version = number + 1 if kind == "step" else number
        if operation.status_code == HTTPStatus.NOT_FOUND:
            return 0, version - 1
        return (version, np.inf) if operation.is_success else None
    if not operation.is_success:
        return None
    if kind in ("settle", "settlement"):
        return operation.decode_response(Settlement).end_step, np.inf
    if kind == "model":
        return (operation.decode_response(schemas.ModelVersion).version,) * 2
    if kind in ("status", "balance", "balances", "entries"):
        return (operation.decode_response(_Versioned).model_version,) * 2
    return None
