"""What a later signed checkpoint has lost or changed of an earlier one. It needs no access to the ledger."""

from collections.abc import Iterator

from guildhall.accounting.steps.treasury_facts import TreasuryFacts, describe_lost_facts
from guildhall.proofs.checkpoints import CheckpointBody, Proof


def is_restore(earlier: CheckpointBody, later: CheckpointBody) -> bool:
    """Return whether later announces a restore from a backup, which permits the loss of anything."""
    return later.generation > earlier.generation and later.restored_step is not None


def describe_checkpoint_losses(earlier: CheckpointBody, later: CheckpointBody) -> Iterator[str]:
    if not is_restore(earlier, later):
        if later.generation != earlier.generation:
            yield f"the ledger has returned from generation={earlier.generation} to {later.generation}"
        if later.sequence < earlier.sequence:
            yield f"the latest signed checkpoint is number {later.sequence}, after number {earlier.sequence}"
        if later.sequence == earlier.sequence and later != earlier:
            yield f"two different signed checkpoints have the number {later.sequence}"
        if later.first_step != earlier.first_step:
            yield f"first_step has changed from {earlier.first_step} to {later.first_step}"
        if later.member_count < earlier.member_count:
            yield f"member_count has fallen from {earlier.member_count} to {later.member_count}"
    if (step := _find_first_lost_step(earlier, later)) is not None:
        yield f"the steps from {step} to {earlier.head.model_version - 1} were lost"
    elif later.head.model_version == earlier.head.model_version and later.head != earlier.head:
        yield _describe_fork(earlier)
    if later.control_sequence < earlier.control_sequence:
        yield f"the changes from number {later.control_sequence + 1} to {earlier.control_sequence} were lost"
    yield from describe_lost_facts(get_month_facts(earlier), get_month_facts(later))
    for month in earlier.settled_months:
        if month not in later.settled_months:
            yield f"{month=} is no longer settled"


def describe_losses(earlier: Proof, later: Proof) -> Iterator[str]:
    """Both proofs are verified and of one member, and has_attestation holds."""
    old_body, new_body = earlier.checkpoint.body, later.checkpoint.body
    old, new = earlier.leaf, later.leaf
    yield from describe_checkpoint_losses(old_body, new_body)
    assert later.attestation
    is_longer = new_body.head.model_version > old_body.head.model_version
    is_forked = is_longer and later.attestation.body.hash != old_body.head.hash
    if is_forked and _find_first_lost_step(old_body, new_body) is None:
        yield _describe_fork(old_body)
    has_same_steps = (new_body.head, new_body.first_step) == (old_body.head, old_body.first_step)
    if has_same_steps and new.entries_sha256 != old.entries_sha256:
        yield f"the entries before step={old_body.head.model_version} have changed"
    if new.credit < old.credit or new.penalty < old.penalty:
        yield f"(credit, penalty) has fallen from {old.credit, old.penalty} to {new.credit, new.penalty}"
    has_other_rules = earlier.profile and later.profile and earlier.profile.rules != later.profile.rules
    if new.profile_version < old.profile_version or (
        new.profile_version == old.profile_version and has_other_rules
    ):
        yield f"profile version {old.profile_version} was lost or replaced"
    for month in old_body.settled_months:
        old_cents, new_cents = old.amounts.get(month, 0), new.amounts.get(month, 0)
        if month in new_body.settled_months and new_cents != old_cents:
            yield f"the amount of {month=} has changed from {old_cents} to {new_cents} cents"


def has_attestation(earlier: Proof, later: Proof) -> bool:
    """Return whether the service has stated that later follows earlier."""
    body, attestation = earlier.checkpoint.body, later.attestation
    expected = body.compute_sha256(), body.head.model_version
    return bool(
        attestation and (attestation.body.earlier_sha256, attestation.body.earlier_version) == expected
    )


def get_month_facts(body: CheckpointBody) -> TreasuryFacts:
    return TreasuryFacts(body.months, body.head.model_version, {}, {})


def _find_first_lost_step(earlier: CheckpointBody, later: CheckpointBody) -> int | None:
    """The steps that follow a restore replace those of earlier, so later's head does not show the loss."""
    step = later.head.model_version
    if later.restored_step is not None and is_restore(earlier, later):
        step = min(step, later.restored_step)
    return step if step < earlier.head.model_version else None


def _describe_fork(earlier: CheckpointBody) -> str:
    return f"the service has signed two different histories of model_version={earlier.head.model_version}"
