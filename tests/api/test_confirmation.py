"""A confirmation covers only the model and the restore that the member has seen."""

from types import SimpleNamespace

import pytest

from guildhall.accounting.control import events
from guildhall.api.context import RequestContext
from guildhall.api.reader import LedgerReader
from guildhall.api.routes.restores import confirm_profile
from guildhall.errors import ConflictError
from guildhall.schemas import ProfileConfirmation
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger


async def create_restored_context():
    ledger, caller = MemoryLedger(), events.TokenIssued("a" * 64, "member", "alder")
    await ledger.restore_from_dump()
    await ledger.metadata.append_change(caller)
    services = SimpleNamespace(ledger=ledger, reader=LedgerReader(ledger.replicas))
    return RequestContext(services, caller, await ledger.metadata.read_view())


@run_async
async def test_confirmation_from_before_a_restore_is_refused():
    context = await create_restored_context()
    with pytest.raises(ConflictError, match="was restored"):
        await confirm_profile(context, "alder", ProfileConfirmation(0), 0, epoch=1)
    await confirm_profile(context, "alder", ProfileConfirmation(0), 0, context.view.epoch - 1)
    assert not context.view.control.members["alder"].needs_confirmation


@pytest.mark.parametrize("is_view_current", [False, True])
@run_async
async def test_confirmation_of_an_earlier_model_is_refused(is_view_current):
    context = await create_restored_context()
    control = context.view.control
    await context.ledger.metadata.append_change(
        events.ModelChanged(
            manifest=control.manifest,
            validation_set=control.validation_set,
            held_out_set=None,
            probes={},
            keeps_weights=True,
        )
    )
    if is_view_current:
        await context.refresh_view()
    with pytest.raises(ConflictError, match="model has changed"):
        await confirm_profile(context, "alder", ProfileConfirmation(0), 0, context.view.epoch)
    assert (await context.refresh_view()).control.members["alder"].needs_confirmation
