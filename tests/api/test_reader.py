from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import HeldOutSetReplaced, MemberAdmitted, ProfileEdited
from guildhall.accounting.profiles import DenyAll, Profile
from guildhall.accounting.steps.progress import Progress
from guildhall.api.reader import LedgerReader
from guildhall.api.routes.models import get_model, get_quality
from guildhall.cli.losses import describe_loss
from guildhall.errors import NotFoundError
from guildhall.schemas.quality import TaskQuality
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger


@run_async
async def test_version_without_a_measured_loss_reports_the_last_due_one():
    ledger = MemoryLedger()
    for _ in range(5):
        await ledger.commit_step()
    records = ledger.replicas.records
    for version, loss in enumerate([0.9, None, None, None, 0.5, None]):
        records[version] = replace(records[version], validation_loss=loss)
    ledger.control = replace(ledger.control, manifest=replace(ledger.control.manifest, held_out_interval=4))
    reader = LedgerReader(ledger.replicas)
    losses = [await reader.get_validation_loss(ledger, version) for version in range(6)]
    assert losses == [0.9, 0.9, 0.9, 0.9, 0.5, 0.5]
    context = SimpleNamespace(view=ledger, services=SimpleNamespace(reader=reader))
    assert (await reader.get_history_point(ledger, 5)).measured_version == 4
    models = [await get_model(context, version) for version in (3, 4, 5)]
    assert [describe_loss(each.validation_loss, each.version, each.measured_version) for each in models] == [
        "validation loss 0.9000 at version 0",
        "validation loss 0.5000",
        "validation loss 0.5000 at version 4",
    ]


@run_async
async def test_quality_has_the_first_measurement_and_marks_each_replaced_held_out_set():
    ledger = MemoryLedger()
    for version in range(1, 33):
        if version in (11, 22):
            await ledger.metadata.append_change(HeldOutSetReplaced(f"{version:064}"))
        await ledger.commit_step()
        ledger.replicas.records[-1] = replace(ledger.replicas.records[-1], task_losses=(0.5,))
    ledger.replicas.get_progress = AsyncMock(return_value=Progress(earlier_best_versions=(4, 20)))
    view = await ledger.metadata.read_view()
    msgspec.structs.force_setattr(view.control.manifest, "held_out_interval", 2)
    context = SimpleNamespace(view=view, services=SimpleNamespace(reader=LedgerReader(ledger.replicas)))

    points = (await get_quality(context, point_count=5)).points

    expected = {2: 0, 8: 0, 16: 11, 24: 22, 32: 22}
    assert {point.version: point.first_comparable_version for point in points} == expected


@pytest.mark.parametrize(("format_version", "expected"), [(2, 0.4), (3, 0.5)])
@run_async
async def test_late_version_reports_the_loss_of_its_formats_interval(format_version, expected):
    ledger = MemoryLedger()
    for _ in range(135):
        await ledger.commit_step()
    records = ledger.replicas.records
    for version, loss in (128, 0.5), (132, 0.4), (135, None):
        records[version] = replace(records[version], validation_loss=loss)
    ledger.control = replace(ledger.control, manifest=replace(ledger.control.manifest, held_out_interval=4))
    reader = LedgerReader(ledger.replicas)
    step = await reader.get_step(ledger, 134)
    msgspec.structs.force_setattr(step.record, "format_version", format_version)
    assert await reader.get_validation_loss(ledger, 135) == expected


@run_async
async def test_quality_has_each_months_last_measurement_and_omits_what_a_release_did_not_record():
    ledger = MemoryLedger()
    for version in range(1, 12):
        await ledger.commit_step()
        if version == 7:
            await ledger.treasury.end_month(FIRST_MONTH)
    records, view = ledger.replicas.records, await ledger.metadata.read_view()
    measurements = {4: ((), ()), 6: ((0.6,), ()), 8: ((0.0,), (None,)), 10: ((0.2,), (0.9,))}
    for version in range(1, 12):
        losses, metrics = measurements.get(version, ((), ()))
        loss = None if version % 2 else 1.0
        records[version] = replace(
            records[version], validation_loss=loss, task_losses=losses, task_metrics=metrics
        )
    msgspec.structs.force_setattr(view.control.manifest, "held_out_interval", 2)
    context = SimpleNamespace(view=view, services=SimpleNamespace(reader=LedgerReader(ledger.replicas)))

    points = (await get_quality(context, point_count=4)).points

    name = view.control.manifest.model.tasks[0].name
    assert [(point.version, point.month, point.tasks) for point in points] == [
        (6, FIRST_MONTH, {name: TaskQuality(0.6, "accuracy", None)}),
        (10, view.open_month, {name: TaskQuality(0.2, "accuracy", 0.9)}),
    ]


@run_async
async def test_first_profile_of_a_member_whose_admission_is_pending():
    ledger = MemoryLedger()
    for change in MemberAdmitted("elm"), ProfileEdited("elm", 1, (DenyAll(),)):
        await ledger.metadata.append_change(change)
    ledger.replicas.get_profile = AsyncMock(side_effect=NotFoundError)
    view = await ledger.metadata.read_view()
    assert await LedgerReader(ledger.replicas).get_profile(view, "elm", 0) == Profile()
