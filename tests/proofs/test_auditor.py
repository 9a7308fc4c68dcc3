"""An auditor that follows a ledger in memory, through restarts, rollbacks and restores."""

import copy
import json
import random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.audit import credit_audit
from guildhall.accounting.control.events import MemberAdmitted
from guildhall.errors import IntegrityError
from guildhall.ledger import signed_checkpoints
from guildhall.proofs.files import AuditorEvidence, ProofFile, write_document
from guildhall.proofs.verification import auditor as auditor_module
from guildhall.proofs.verification.auditor import CheckpointAuditor
from tests.support.memory_ledger import FIRST_MONTH
from tests.support.memory_service import run_memory_service
from tests.support.proofs import run_proof_command, select_failures, show_evidence


@pytest.fixture
def service():
    with run_memory_service() as service:
        service.commit_steps(3)
        yield service


def audit_latest(service, directory):
    """Run one round as a process that has just started, and return its notes."""
    service.sign_checkpoint()
    auditor = CheckpointAuditor(service, directory)
    notes = auditor.verify_latest()
    auditor.cosign_checkpoint()
    return notes


def save_disks(service):
    """Return a function that rolls every disk back to now."""
    ledger = service.ledger
    saved, store = copy.copy(ledger), copy.deepcopy(ledger.store)
    records, weights = list(ledger.replicas.records), list(ledger.replicas.weights)

    def roll_back():
        saved.replicas.records, saved.replicas.weights = records, weights
        saved.connect_store(store)
        service.connect_ledger(saved)

    return roll_back


def admit_member(service, member_id):
    service.run_coroutine(service.ledger.metadata.append_change(MemberAdmitted(member_id)))


def settle_month(service, revenue_cents):
    service.run_coroutine(service.ledger.treasury.settle_month(FIRST_MONTH, revenue_cents, end_early=True))


def pay_member(service, number):
    service.run_coroutine(service.ledger.treasury.mark_paid(FIRST_MONTH, "alder", f"transfer {number}"))


@pytest.mark.parametrize("is_rolled_back", [False, True])
@pytest.mark.parametrize(
    ("write_fact", "expected_text"),
    [
        (settle_month, "settlement of month=2027-01 was lost or replaced"),
        (pay_member, "payout_id=.* was lost or replaced"),
        (lambda service, number: admit_member(service, f"elm-{number}"), "MemberAdmitted .* was lost"),
    ],
)
def test_restarted_auditor_refuses_to_cosign_a_replaced_fact(
    service, tmp_path, write_fact, expected_text, is_rolled_back
):
    if write_fact is pay_member:
        settle_month(service, 100)
    roll_back = save_disks(service)
    write_fact(service, 10_000)
    audit_latest(service, tmp_path)
    if is_rolled_back:
        roll_back()
        write_fact(service, 4_000)
    # Every counter passes its earlier value.
    for index in range(3):
        admit_member(service, f"fir-{index}")
        service.sign_checkpoint()

    if not is_rolled_back:
        audit_latest(service, tmp_path)
        assert service.get_latest_checkpoint().checkpoint.cosignatures
        return
    for _ in range(2):
        with pytest.raises(IntegrityError, match=expected_text):
            audit_latest(service, tmp_path)
    assert not any(each.checkpoint.cosignatures for each in service.list_checkpoints())
    assert "was lost" in show_evidence(tmp_path)["the auditor's unsigned finding"]


@pytest.mark.parametrize(
    ("has_report", "expected_text"),
    [(True, "chain lacks the earlier"), (False, "does not contain the signed")],
)
def test_second_history_is_refused_although_no_counter_has_fallen(
    service, tmp_path, has_report, expected_text
):
    roll_back = save_disks(service)
    service.commit_steps(2)
    audit_latest(service, tmp_path)
    if not has_report:
        remove_report(tmp_path)
    roll_back()
    service.commit_steps(3)
    service.sign_checkpoint()
    service.commit_steps(1)

    with pytest.raises(IntegrityError, match=expected_text):
        audit_latest(service, tmp_path)


def remove_report(directory):
    """Release 0.5.0 stored only the checkpoint."""
    state = json.loads((directory / "state.json").read_text())
    del state["report"]
    (directory / "state.json").write_text(json.dumps(state))


def test_directory_without_a_report_still_serves(service, tmp_path):
    audit_latest(service, tmp_path)
    remove_report(tmp_path)
    service.commit_steps(1)

    audit_latest(service, tmp_path)
    assert service.get_latest_checkpoint().checkpoint.cosignatures


@pytest.mark.parametrize("seed", range(4))
def test_every_checkpoint_is_cosigned_however_often_it_is_replaced_during_a_round(service, tmp_path, seed):
    generator, auditor = random.Random(seed), CheckpointAuditor(service, tmp_path)

    def change_ledger():
        for _ in range(generator.randrange(4)):
            service.commit_steps(generator.randrange(3))
            admit_member(service, f"elm-{generator.getrandbits(32)}")
            if generator.random() < 0.7:
                service.sign_checkpoint()

    for round_index in range(16):
        if round_index == 4:
            settle_month(service, 10_000)
        change_ledger()
        sequence = service.sign_checkpoint().body.sequence
        service.commit_steps(generator.randrange(3))
        auditor.verify_latest()
        change_ledger()
        auditor.cosign_checkpoint()
        checkpoints = [each.checkpoint for each in service.list_checkpoints()]
        assert all(len(each.cosignatures) == (each.body.sequence <= sequence) for each in checkpoints)
    for checkpoint in checkpoints:
        checkpoint.verify_signatures()

    retained_count = signed_checkpoints.MAX_REPLACED_COUNT + 1
    assert len(checkpoints) == retained_count
    key_values = service.run_coroutine(service.ledger.metadata.dump_keys())
    assert sum(key.startswith(signed_checkpoints.COSIGNATURES) for key in key_values) <= retained_count


def test_wrong_root_of_a_replaced_checkpoint_is_not_cosigned(service, tmp_path, monkeypatch):
    for _ in range(2):
        service.commit_steps(1)
        service.sign_checkpoint()
    first, second = service.list_checkpoints()
    monkeypatch.setattr(service, "list_checkpoints", lambda _: [replace(first, salt_seed="00" * 32), second])

    with pytest.raises(IntegrityError, match="signed checkpoint 1 has root"):
        audit_latest(service, tmp_path)


def test_first_round_does_not_hold_the_ledgers_records(service, tmp_path, monkeypatch):
    service.commit_steps(40)
    held_counts, advance_to_head = [], auditor_module._Replay.advance_to_head

    def count_records(replay, head):
        held_counts.append(len(replay._records))
        advance_to_head(replay, head)
        held_counts.append(len(replay._records))

    monkeypatch.setattr(auditor_module._Replay, "advance_to_head", count_records)
    audit_latest(service, tmp_path)
    assert max(held_counts) == 0


def test_running_auditor_recomputes_a_settlement_once_and_notices_its_replacement(service, tmp_path):
    roll_back, auditor = save_disks(service), CheckpointAuditor(service, tmp_path)
    settle_month(service, 10_000)
    with mock.patch.object(credit_audit, "settle_totals", wraps=credit_audit.settle_totals) as settle_totals:
        for index in range(3):
            admit_member(service, f"elm-{index}")
            service.sign_checkpoint()
            auditor.verify_latest()
    assert settle_totals.call_count == 1

    roll_back()
    settle_month(service, 4_000)
    for index in range(4):
        admit_member(service, f"elm-{index}")
        service.sign_checkpoint()
    with pytest.raises(IntegrityError, match="settlement of month=2027-01 was lost or replaced"):
        auditor.verify_latest()


@pytest.mark.parametrize("later_step_count", [0, 2, 5, 7])
def test_restore_names_all_lost_steps_and_settlements(service, tmp_path, later_step_count):
    roll_back = save_disks(service)
    service.commit_steps(5)
    settle_month(service, 10_000)
    audit_latest(service, tmp_path)
    roll_back()
    service.run_coroutine(service.ledger.restore_from_dump())
    service.commit_steps(later_step_count)

    notes = "\n".join(audit_latest(service, tmp_path))
    assert "before step 3: the steps from 3 to 7 were lost" in notes
    assert "lost or replaced the settlement of month='2027-01'" in notes
    assert "the steps from 3 to 7 were lost" in show_evidence(tmp_path)["history"]
    assert not select_failures(show_evidence(tmp_path))


def test_auditors_evidence_shows_only_what_the_signatures_prove(service, tmp_path):
    def show_checkpoints(checkpoint, earlier):
        evidence = AuditorEvidence(checkpoint=checkpoint, earlier_checkpoint=earlier, finding="text")
        write_document(tmp_path / "evidence.json", evidence)
        return select_failures(run_proof_command("show", tmp_path / "evidence.json"))

    roll_back = save_disks(service)
    first = service.sign_checkpoint()
    service.commit_steps(2)
    second = service.sign_checkpoint()
    roll_back()
    service.commit_steps(1)

    assert show_checkpoints(first, None) == show_checkpoints(first, second) == {}
    assert "two different signed checkpoints" in show_checkpoints(service.sign_checkpoint(), first)["history"]
    forged = replace(second, body=replace(second.body, member_count=0))
    assert list(show_checkpoints(forged, first)) == ["signed checkpoint"]


@pytest.mark.parametrize("difference_cents", [-1, 0, 1])
@pytest.mark.parametrize("is_restored", [False, True])
def test_receipt_can_differ_from_the_settlement_only_after_a_restore(
    service, tmp_path, is_restored, difference_cents
):
    settle_month(service, 10_000)
    if is_restored:
        service.run_coroutine(service.ledger.restore_from_dump())
    service.sign_checkpoint()
    view = service.run_coroutine(service.ledger.metadata.read_view())
    checkpoint, tree, _ = service.run_coroutine(service.signer.read_latest(view))
    proof = tree.create_proof(checkpoint, 0, None)
    cents = proof.leaf.amounts.get(FIRST_MONTH, 0) + difference_cents
    receipt = ProofFile(proof=proof, member_id=proof.leaf.member_id, month=FIRST_MONTH, amount_cents=cents)
    (tmp_path / "receipt.json").write_bytes(msgspec.json.encode(receipt))

    expected_status = ("warning" if is_restored else "failed") if difference_cents else "ok"
    assert run_proof_command("show", tmp_path / "receipt.json")["receipt"].startswith(expected_status)
