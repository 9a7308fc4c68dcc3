from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.errors import NotFoundError
from guildhall.member import month_sample
from guildhall.member.month_sample import draw_retained_steps

MONTH = SimpleNamespace(month="2027-01", start_step=16, end_step=1000)
SAMPLE_STEPS = range(16, 32)


def draw_steps(max_step_count, **policy_fields):
    client = Mock()
    client.list_months.return_value = [MONTH]
    client.get_status.return_value.model_version = 1007
    client.get_cooperative.return_value.retention = RetentionPolicy(**policy_fields)
    return draw_retained_steps(client, MONTH.month, max_step_count)


@pytest.mark.parametrize(
    ("policy_fields", "expected_steps"),
    [
        ({}, range(16, 1000)),
        ({"keep_latest": 8}, []),
        ({"keep_latest": 16}, range(992, 1000)),
        ({"keep_latest": 16, "keep_sample_every": 5000}, [*SAMPLE_STEPS, *range(992, 1000)]),
        ({"keep_latest": 5000, "keep_sample_every": 5000}, range(16, 1000)),
        ({"keep_latest": 8, "keep_every": 100}, [200, 400, 600, 800]),
        ({"keep_latest": 8, "keep_every": 1}, range(16, 1000)),
    ],
)
def test_exactly_the_retained_steps_are_drawn(policy_fields, expected_steps):
    assert sorted(draw_steps(1000, **policy_fields)) == list(expected_steps)


def test_latest_steps_do_not_displace_the_sample():
    steps = draw_steps(10, keep_latest=900, keep_sample_every=5000)
    assert [step in SAMPLE_STEPS for step in steps] == [True, False] * 5


def test_skipped_entry_does_not_count_as_verified(monkeypatch):
    monkeypatch.setattr(month_sample, "draw_retained_steps", lambda *_: [16])
    monkeypatch.setattr(month_sample, "verify_entry", lambda *_: [])
    client = Mock()
    client.iterate_entries.return_value = [SimpleNamespace(status="skipped", path=[Mock()])]
    with pytest.raises(NotFoundError, match="none of 1 steps"):
        list(month_sample.verify_month(client, "clinic", MONTH.month, [], entry_count=1))
