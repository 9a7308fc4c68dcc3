"""Open bugs of models whose loss is sometimes undefined."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.accounting.entries import Reason
from guildhall.backends.interface import SampleEvaluation
from guildhall.errors import UndefinedLossError
from guildhall.scoring.evaluations import HostEvaluations
from tests.orchestrator.test_undefined_loss import get_skips, run_steps
from tests.support.coroutines import run_async

HARMFUL_INDEX = 3


@pytest.mark.xfail(reason="two scored steps clear a harmful member", raises=AssertionError, strict=True)
def test_member_whose_updates_are_only_sometimes_harmful_gets_no_other_quarantined():
    generator = random.Random(0)

    history, _ = run_steps(lambda _, visited: HARMFUL_INDEX in visited and generator.random() < 0.3, 500)

    skips = (skip for reasons in history for skip in get_skips(reasons).items())
    assert {index for index, reason in skips if reason == Reason.INVALID} <= {HARMFUL_INDEX}


@pytest.mark.xfail(reason="one job's samples are evaluated", raises=pytest.fail.Exception, strict=True)
@run_async
async def test_model_whose_loss_is_undefined_on_one_sample_fails_the_check_before_its_commit():
    """Once it is committed, training pauses at the first step that needs the sample."""
    losses = np.append(np.ones(63), np.nan)

    async def run_shared_job(_priority, _function, _model, _samples, rows):
        return SimpleNamespace(value=SampleEvaluation(losses[rows]))

    host = SimpleNamespace(
        _is_assigned_to_host=lambda _: True,
        _scoring=SimpleNamespace(split_rows=lambda row_count: np.array_split(np.arange(row_count), 4)),
        _queue=SimpleNamespace(run_shared_job=run_shared_job),
    )
    with pytest.raises(UndefinedLossError):
        await HostEvaluations.verify_loss(host, 200, None, SimpleNamespace(value=losses))
