from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import MemberAdmitted, ProfileEdited
from guildhall.accounting.profiles import DenyAll, Profile
from guildhall.api.reader import LedgerReader
from guildhall.errors import NotFoundError
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger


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
async def test_first_profile_of_a_member_whose_admission_is_pending():
    ledger = MemoryLedger()
    for change in MemberAdmitted("elm"), ProfileEdited("elm", 1, (DenyAll(),)):
        await ledger.metadata.append_change(change)
    ledger.replicas.get_profile = AsyncMock(side_effect=NotFoundError)
    view = await ledger.metadata.read_view()
    assert await LedgerReader(ledger.replicas).get_profile(view, "elm", 0) == Profile()
