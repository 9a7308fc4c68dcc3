"""The validation pool and the held-out set of a running cluster."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.export_format import read_export
from guildhall.data.batch import count_shared_samples, decode_batch
from guildhall.errors import InvalidInputError
from guildhall.testing.checks.ledger import ExportedLedger
from tests.support.api import create_examples
from tests.support.waiting import wait_until


def wait_for_new_steps(client, step_count):
    status = client.get_status()
    end_version = status.model_version + status.steps_in_flight + step_count
    wait_until(lambda: client.get_status().model_version >= end_version)


def test_pool_and_held_out_set_stay_disjoint(clients):
    operator = clients["operator"]
    held_out = create_examples("progress", 16)
    pool = create_examples("pay", 200)
    assert operator.replace_held_out_set(held_out).sample_count == 16
    assert operator.replace_validation_set(held_out[:3] + pool).sample_count == 200
    with pytest.raises(InvalidInputError, match=r"held-out set .* shared_count=2"):
        operator.replace_held_out_set(held_out + pool[:2])
    with pytest.raises(InvalidInputError, match="would be empty"):
        operator.replace_validation_set(held_out)
    stored = [
        decode_batch(data) for data in (operator.download_held_out_set(), operator.download_validation_set())
    ]
    assert (*map(len, stored), count_shared_samples(*stored)) == (16, 200, 0)


def test_member_cannot_find_pool_texts_by_registering_them_as_a_probe(clients):
    examples = create_examples("secret", 256)
    clients["operator"].replace_validation_set(examples)
    assert clients["member-000"].register_skill("guess", examples).sample_count == 256
    assert clients["operator"].replace_validation_set(examples[:200]).sample_count == 200


def test_changed_sizes_apply_from_the_first_step_that_pins_them(clients, tmp_path):
    operator = clients["operator"]
    policy = replace(operator.get_cooperative().policy, scoring="sampled", max_validation_draw_size=0)
    for draw_size, subset_size in (64, 16), (64, 8), (32, 8):
        operator.set_policy(replace(policy, validation_draw_size=draw_size, scoring_subset_size=subset_size))
        wait_for_new_steps(operator, 12)
    clients["auditor"].download_export(tmp_path / "ledger.export")
    ledger = ExportedLedger(read_export(tmp_path / "ledger.export"))
    for record, policy in zip(ledger.steps, ledger.policies, strict=True):
        max_size = policy.max_validation_draw_size or policy.validation_draw_size
        assert policy.validation_draw_size <= record.validation_draw.sample_count <= max_size
        assert len(record.scoring_subset.indexes) == policy.scoring_subset_size
    assert len(ledger.steps[-1].scoring_subset.indexes) == 8
    assert len({record.validation_draw.seed for record in ledger.steps}) == ledger.step_count


def test_sensitivity_covers_the_requested_steps(clients):
    wait_for_new_steps(clients["auditor"], 10)
    result = clients["auditor"].get_pool_sensitivity(step_count=10)
    assert 2 <= result.step_count <= 10
    assert 0 <= result.payout_distance <= 1
