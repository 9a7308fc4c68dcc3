"""The CPU time and the size of a signed checkpoint, by the numbers of members and of settled months.

Run `python -m experiments.signed_checkpoint_cost`. See journal/signed-checkpoints.md.
"""

import os
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from guildhall.accounting.control.member_keys import KeyCertificate, SignedProfile
from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.entries import Status, create_entries, encode_entries
from guildhall.accounting.profiles import MaxSkillGain, Profile
from guildhall.accounting.records import StepRecord, encode_record
from guildhall.accounting.steps.balances import Balances
from guildhall.ledger.signed_checkpoints import decode_tree, encode_tree
from guildhall.proofs.entry_digests import EntryDigests
from guildhall.proofs.leaves import create_tree

# More than 4,000 members commit between two rounds of hashing.
STEP_COUNT = 16
RUN_COUNT = 5


def create_control(member_count: int) -> ControlState:
    members = {}
    for index in range(member_count):
        keys = {name: os.urandom(32).hex() for name in ("recovery_key", "signing_key")}
        certificate = KeyCertificate(**keys, sequence=0, signature="")
        members[f"member-{index:04}"] = Member(
            f"member-{index:04}",
            index,
            profile=Profile(3, (MaxSkillGain("insurance-risk"),) * 4),
            signed_profile=SignedProfile(certificate=certificate, statement="", signature=""),
        )
    unused: Any = None
    return ControlState(sequence=0, manifest=unused, policy=unused, validation_set="", members=members)


def create_record(member_count: int, generator: np.random.Generator) -> bytes:
    entries = create_entries(member_count)
    entries["member_index"], entries["status"], entries["sample_count"] = (
        range(member_count),
        Status.APPLIED,
        8,
    )
    entries["score"] = generator.integers(-(10**6), 10**6, member_count)
    entries["fingerprint"] = generator.standard_normal((member_count, 4))
    record = StepRecord(
        step=0,
        parent_hash="",
        epoch=0,
        begin_revision=0,
        control_sequence=0,
        events=(),
        timestamp=0.0,
        batch_size=8 * member_count,
        learning_rate=0.0,
        scoring="direct",
        validation_set="",
        validation_loss=None,
        weights_sha256="",
        checkpoint_sha256=None,
        workers=(),
        entries=encode_entries(entries),
    )
    return encode_record(record)


def measure_milliseconds(function: Callable[[], object]) -> str:
    durations = []
    for _ in range(RUN_COUNT):
        start_time = time.thread_time()
        function()
        durations.append(1000 * (time.thread_time() - start_time))
    return f"{min(durations):.0f} to {max(durations):.0f} ms"


def print_costs(member_count: int, month_count: int) -> None:
    generator, control = np.random.default_rng(0), create_control(member_count)
    records = [create_record(member_count, generator) for _ in range(STEP_COUNT)]
    balances = Balances(*generator.integers(10**12, size=(4, member_count)))
    months = [f"{2027 + index // 12}-{index % 12 + 1:02}" for index in range(month_count)]
    # The service collects these once per settlement.
    amounts = {member_id: dict.fromkeys(months, 12_345) for member_id in control.members}
    key = Ed25519PrivateKey.generate()

    def sign_checkpoint() -> bytes:
        digests = EntryDigests(0).add_records(records)
        tree = create_tree(os.urandom(32).hex(), control, balances, digests, amounts)
        key.sign(tree.root.encode())
        return encode_tree(tree)

    leaves = sign_checkpoint()
    print(
        f"{member_count=}, {month_count=}: signing {measure_milliseconds(sign_checkpoint)}, of which hashing "
        f"{STEP_COUNT} steps {measure_milliseconds(lambda: EntryDigests(0).add_records(records))}; "
        f"loading {measure_milliseconds(lambda: decode_tree(leaves, amounts))}; {len(leaves):,} bytes in etcd"
    )


if __name__ == "__main__":
    for counts in ((400, 1), (4000, 1), (4000, 120)):
        print_costs(*counts)
