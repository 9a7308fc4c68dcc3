"""Cached reads of the committed prefix that a view identifies."""

import functools
import itertools
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.control.months import get_month_of_step
from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import StepRecord, compute_sha256, decode_record
from guildhall.accounting.steps.balances import Balances
from guildhall.accounting.steps.validation_draw import get_held_out_interval, get_held_out_samples
from guildhall.data.kinds import list_kinds
from guildhall.errors import NotFoundError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.schemas import HistoryPoint
from guildhall.schemas.quality import QualityPoint, TaskQuality
from guildhall.system.loading_cache import LoadingCache


@dataclass(frozen=True)
class CommittedStep:
    hash: str
    record: StepRecord


class LedgerReader:
    def __init__(self, replicas: ReplicaClient) -> None:
        self._replicas = replicas
        self._steps: LoadingCache[CommittedStep] = LoadingCache(max_size=128)
        self._balances: LoadingCache[Balances] = LoadingCache(max_size=128)
        self._history_points: LoadingCache[HistoryPoint] = LoadingCache(max_size=4096)
        self._quality_points: LoadingCache[QualityPoint] = LoadingCache(max_size=2048)
        self._comparison_starts: LoadingCache[int] = LoadingCache(max_size=1024)

    async def get_step(self, view: LedgerView, step: int) -> CommittedStep:
        """Step -1 is the genesis record. Raises NotFoundError for a step that view does not include."""

        async def load_step() -> CommittedStep:
            [data] = await self._replicas.get_records(view.head, step, step + 1)
            return CommittedStep(compute_sha256(data), decode_record(data))

        return await self._steps.get_value(_get_step_key(view, step), load_step)

    async def get_validation_loss(self, view: LedgerView, version: int) -> float:
        """Return the held-out loss of version, or else that of the last earlier one at which it was due."""
        loss = (await self._find_measurement(view, version)).validation_loss
        assert loss is not None
        return loss

    async def get_measured_version(self, view: LedgerView, version: int) -> int:
        """Return the version to which the result of get_validation_loss belongs."""
        return (await self._find_measurement(view, version)).model_version

    async def list_comparison_starts(self, view: LedgerView) -> list[int]:
        """Return 0, and the first version after each change of the model or of the held-out samples."""

        async def read_basis(version: int) -> object:
            control = await self._replicas.get_control_state(view.head, version)
            return control.first_model_version, get_held_out_samples(control)

        async def find_change(low: int, high: int) -> int:
            basis = await read_basis(low)
            while high - low > 1:
                middle = (low + high) // 2
                low, high = (middle, high) if await read_basis(middle) == basis else (low, middle)
            return high

        # Each earlier basis has one best version, so the next basis begins between two of those.
        versions = (await self._replicas.get_progress(view.head)).earlier_best_versions
        starts = [0]
        for low, high in itertools.pairwise((*versions, view.head.model_version)):
            load_start = functools.partial(find_change, low, high)
            starts.append(await self._comparison_starts.get_value(_get_step_key(view, low), load_start))
        return starts

    async def get_quality_point(self, view: LedgerView, version: int) -> QualityPoint:
        """Describe version, or else the last earlier one at which a measurement was due."""

        async def load_point() -> QualityPoint:
            record = await self._find_measurement(view, version)
            manifest, first_version = view.control.get_manifest(record.model_version)
            metrics = record.task_metrics or [None] * len(record.task_losses)
            rows = zip(list_kinds(manifest.model), record.task_losses, metrics, strict=False)
            return QualityPoint(
                version=record.model_version,
                first_model_version=first_version,
                timestamp=record.timestamp,
                month=get_month_of_step(view.months, max(0, record.step)).month,
                tasks={
                    kind.task.name: TaskQuality(loss, kind.held_out_metric_name, metric)
                    for kind, loss, metric in rows
                    # A task without held-out samples has neither.
                    if loss or metric is not None
                },
            )

        return await self._quality_points.get_value(_get_step_key(view, version - 1), load_point)

    async def get_history_point(self, view: LedgerView, version: int) -> HistoryPoint:
        async def load_point() -> HistoryPoint:
            step = await self.get_step(view, version - 1)
            counts = np.bincount(
                decode_entries(step.record.entries)["status"], minlength=len(Status)
            ).tolist()
            return HistoryPoint(
                version=version,
                timestamp=step.record.timestamp,
                validation_loss=await self.get_validation_loss(view, version),
                measured_version=await self.get_measured_version(view, version),
                applied_count=counts[Status.APPLIED],
                vetoed_count=counts[Status.VETOED],
                skipped_count=counts[Status.SKIPPED],
            )

        return await self._history_points.get_value(_get_step_key(view, version - 1), load_point)

    async def get_balances(self, view: LedgerView, version: int) -> Balances:
        return await self._balances.get_value(
            _get_step_key(view, version - 1), lambda: self._replicas.get_balances(view.head, version)
        )

    async def get_profile(self, view: LedgerView, member_id: str, version: int) -> Profile:
        current = view.control.get_member(member_id).profile
        if version == current.version:
            return current
        if version > current.version:
            raise NotFoundError(
                f"member_id={member_id!r} has no profile version={version}; the latest is {current.version}"
            )
        if version == 0:
            # The replicas do not know a member whose admission is pending.
            return Profile()
        for event in view.pending_events:
            edit = event.change
            if isinstance(edit, ProfileEdited) and (edit.member_id, edit.version) == (member_id, version):
                return Profile(version, edit.rules, event.effective_step)
        return await self._replicas.get_profile(view.head, member_id, version)

    async def _find_measurement(self, view: LedgerView, version: int) -> StepRecord:
        record = (await self.get_step(view, version - 1)).record
        if record.validation_loss is not None:
            return record
        manifest, first_version = view.control.get_manifest(version)
        # Before format version 3, the interval did not grow after the early steps.
        is_constant = record.format_version < 3
        interval = manifest.held_out_interval if is_constant else get_held_out_interval(manifest, version)
        return await self._find_measurement(view, max(version - version % interval, first_version))


def require_committed_step(view: LedgerView, step: int) -> None:
    if step >= view.head.model_version:
        raise NotFoundError(
            f"step={step}, which creates model version {step + 1}, is not committed; "
            f"the latest model version is {view.head.model_version}"
        )


def _get_step_key(view: LedgerView, step: int) -> tuple[int, int]:
    """A restore from a backup starts a new generation, in which a step number can have another record."""
    require_committed_step(view, step)
    return get_generation(view.epoch), step
