"""The tree, the entry digests and the signed formats, without a cluster."""

import hashlib

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from guildhall.accounting.control.months import Month
from guildhall.accounting.control.state import ControlState, Member, Node
from guildhall.accounting.entries import ENTRY_DTYPE, Reason, Status, create_entries
from guildhall.accounting.profiles import (
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Profile,
)
from guildhall.accounting.records import Head
from guildhall.accounting.steps.balances import Balances
from guildhall.api.entries import _describe_chunk
from guildhall.errors import IntegrityError
from guildhall.formats.entries import Codec
from guildhall.ledger.signed_checkpoints import decode_tree, encode_tree
from guildhall.proofs.checkpoints import CheckpointBody, SignedCheckpoint
from guildhall.proofs.entry_digests import ROW_DTYPE, EntryDigests, encode_rows
from guildhall.proofs.leaves import create_tree
from guildhall.proofs.merkle import MerkleTree, compute_root
from guildhall.proofs.signatures import derive_service_key, encode_public_key, sign_message
from guildhall.proofs.verification.entries import convert_entries
from guildhall.schemas import Entry

KEY = derive_service_key(ec.derive_private_key(12345, ec.SECP256R1()))
RULES = (
    *(rule_type("risk", 0.5) for rule_type in (MaxSkillGain, MaxSkillLoss, MaxTotalSkillGain)),
    *(ExcludeTask("risk"), MaxUpdateNorm(1e-7), DenyAll()),
)
PROFILE = Profile(2, RULES)
AMOUNTS = {"m0": {"2027-01": 10**25}, "m1": {"2027-01": 777_777}}


def compute_reference_root(leaves):
    """The recursive definition of RFC 6962, section 2.1."""
    if len(leaves) <= 1:
        return hashlib.sha256(b"".join(b"\x00" + leaf for leaf in leaves)).digest()
    split = 1 << (len(leaves) - 1).bit_length() - 1
    children = compute_reference_root(leaves[:split]) + compute_reference_root(leaves[split:])
    return hashlib.sha256(b"\x01" + children).digest()


def create_test_tree(salt_seed="00" * 32):
    members = {f"m{index}": Member(f"m{index}", index, profile=PROFILE) for index in range(3)}
    control = ControlState(sequence=4, manifest=None, policy=None, validation_set="", members=members)
    balances = Balances(*np.arange(12).reshape(4, 3))
    return create_tree(salt_seed, control, balances, EntryDigests(7, [b"a" * 32]), AMOUNTS)


def sign_tree(tree):
    body = CheckpointBody(
        service_key=encode_public_key(KEY),
        generation=0,
        restored_step=None,
        sequence=1,
        timestamp=1_800_000_000,
        head=Head(7, "ab" * 32, 3),
        control_sequence=4,
        months=(Month("2027-01", 0, 5, is_settled=True), Month("2027-02", 5)),
        first_step=0,
        member_count=len(tree.leaves),
        root=tree.root,
    )
    return SignedCheckpoint(body, sign_message(KEY, body))


@pytest.mark.parametrize("leaf_count", range(20))
def test_tree_equals_the_reference_and_a_path_proves_only_its_leaf(leaf_count):
    leaves = [b"leaf %d" % index for index in range(leaf_count)]
    tree = MerkleTree(leaves)

    assert tree.root == compute_reference_root(leaves)
    for index, leaf in enumerate(leaves):
        path = tree.get_path(index)
        roots = [compute_root(leaf, other, leaf_count, path) for other in range(leaf_count + 1)]
        assert [root == tree.root for root in roots] == [other == index for other in range(leaf_count + 1)]
        assert compute_root(b"other", index, leaf_count, path) != tree.root


def test_listed_entries_have_the_rows_of_the_stored_ones():
    generator = np.random.default_rng(0)
    entries = np.frombuffer(generator.bytes(500 * ENTRY_DTYPE.itemsize), ENTRY_DTYPE).copy()
    choices = {
        "status": list(Status),
        "reason": list(Reason),
        "codec": list(Codec),
        "sample_count": [0, 8, 65535],
        "period_exponent": [0, 8],
        "measurement": [0.0, -0.0, 0.1, np.inf, np.nan],
        "fingerprint": [0.0, -0.0, 1e-40, -0.3],
        **{name: [0, 1] for name in ("node_index", "is_protected", "has_noise")},
    }
    for name, values in choices.items():
        entries[name] = generator.choice(values, entries[name].shape)
    member = Member("m0", 0, nodes={f"n{index}": Node(f"n{index}", index, ()) for index in range(2)})
    listing = msgspec.json.encode(_describe_chunk(entries, ((step, member, "") for step in range(500))))

    listed_entries = convert_entries(msgspec.json.decode(listing, type=list[Entry]))

    assert encode_rows(range(500), listed_entries) == encode_rows(range(500), entries)


@pytest.mark.parametrize("name", ROW_DTYPE.names[1:])
def test_each_column_changes_the_row(name):
    entries = create_entries(2)
    entries["status"] = Status.VETOED if name in ("rule_index", "measurement") else Status.APPLIED
    entries["sample_count"] = entries["has_noise"] = 1
    entries[name][1] += 1

    assert len(set(encode_rows(0, entries))) == 2


def test_signed_formats_are_unchanged():
    """Members keep digests and proofs, so a change of these values needs a new format version."""
    entries = create_entries(2)
    for value, name in enumerate((*ROW_DTYPE.names[1:], "has_noise"), start=1):
        entries[name] = value
    entries["status"] = Status.APPLIED, Status.VETOED
    tree = create_test_tree()
    proof = tree.create_proof(sign_tree(tree), 0, PROFILE)

    assert hashlib.sha256(b"".join(encode_rows(9, entries))).hexdigest()[:16] == "c861b71d98ff275a"
    assert hashlib.sha256(msgspec.json.encode(proof)).hexdigest()[:16] == "6890cadc21637c16"


def test_stored_leaves_give_the_same_root():
    tree = create_test_tree()

    assert decode_tree(encode_tree(tree), AMOUNTS).root == tree.root


def test_proof_discloses_nothing_of_another_leaf():
    trees = create_test_tree(), create_test_tree("11" * 32)
    first, second = (tree.create_proof(sign_tree(tree), 0, PROFILE) for tree in trees)
    neighbor = trees[0].create_proof(first.checkpoint, 1, PROFILE)
    text = msgspec.json.encode(first).decode()

    secrets = ("m1", "777777", trees[0].salt_seed, neighbor.salt, neighbor.profile.salt)
    assert not any(secret in text for secret in secrets)
    # Unchanged leaves are unrecognizable, and so are equal rules.
    assert not set(first.path) & set(second.path)
    assert first.leaf.profile_sha256 != neighbor.leaf.profile_sha256


@pytest.mark.parametrize(
    "alter_proof",
    [
        lambda proof: replace(proof, leaf=replace(proof.leaf, amounts={"2027-01": 1})),
        lambda proof: replace(proof, index=1),
        lambda proof: replace(proof, path=proof.path[:-1]),
        lambda proof: replace(proof, profile=replace(proof.profile, rules=())),
        lambda proof: replace(
            proof, checkpoint=replace(proof.checkpoint, body=replace(proof.checkpoint.body, sequence=2))
        ),
        lambda proof: replace(
            proof, checkpoint=replace(proof.checkpoint, cosignatures=(sign_message(KEY, proof.leaf),))
        ),
    ],
)
def test_altered_proof_is_refused(alter_proof):
    tree = create_test_tree()
    proof = tree.create_proof(sign_tree(tree), 0, PROFILE)
    proof.verify_inclusion()

    with pytest.raises(IntegrityError):
        alter_proof(proof).verify_inclusion()
