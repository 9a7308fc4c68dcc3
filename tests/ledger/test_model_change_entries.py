"""The entries of a model change's steps have the discounts that the audit derives."""

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.steps.standings import UNIT
from guildhall.formats.standings import copy_rows
from guildhall.formats.weights import Checkpoint
from guildhall.ledger.training.model_change import _create_skipped_entries
from tests.support.memory_ledger import MemoryLedger
from tests.support.models import TEXT_SPEC
from tests.support.task_kinds import MIXED_SPEC


@pytest.mark.parametrize(("spec", "is_free"), [(TEXT_SPEC, False), (MIXED_SPEC, True)])
def test_discount_for_large_updates_is_recorded_as_free_only_with_task_heads(spec, is_free):
    control = MemoryLedger().control
    control = replace(control, manifest=replace(control.manifest, model=spec), pay_rules=PayRules())
    allocation = allocate_batch(control)
    standings = copy_rows(np.zeros(0, np.int64), len(control.members))
    standings["norm_ratios"][0] = 2 * UNIT * control.pay_rules.max_norm_percent // 100
    parent = Checkpoint(np.zeros(0, np.float32), np.zeros(0, np.int64), standings.view(np.int64))

    entries = _create_skipped_entries(control, allocation, parent)

    assert entries["discount"].tolist() == [500, 0, 0]
    assert entries["norm_discount"].tolist() == [500 * is_free, 0, 0]
