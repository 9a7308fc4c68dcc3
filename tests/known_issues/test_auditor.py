"""Open bugs of `guildhall audit --follow`. Each test asserts the promised behavior."""

import pytest

from guildhall.proofs.verification.auditor import CheckpointAuditor
from tests.proofs.test_auditor import audit_latest, save_disks
from tests.support.memory_service import run_memory_service


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each export has every settlement")
def test_download_of_a_round_does_not_repeat_audited_settlements(tmp_path):
    with run_memory_service() as service:
        auditor = CheckpointAuditor(service, tmp_path)
        for _ in range(8):
            service.commit_steps(1)
            month = service.run_coroutine(service.ledger.metadata.read_view()).open_month
            service.run_coroutine(service.ledger.treasury.settle_month(month, 10_000, end_early=True))
            service.sign_checkpoint()
            auditor.verify_latest()

    assert service.export_sizes[-1] < 1.5 * service.export_sizes[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a checkpoint names only the latest restore")
def test_all_lost_steps_are_named_after_two_restores_between_two_checks(tmp_path):
    with run_memory_service() as service:
        service.commit_steps(2)
        roll_back = save_disks(service)
        service.commit_steps(6)
        audit_latest(service, tmp_path)
        roll_back()
        for _ in range(2):
            service.run_coroutine(service.ledger.restore_from_dump())
            service.commit_steps(2)

        assert "the steps from 2 to 7 were lost" in "\n".join(audit_latest(service, tmp_path))
