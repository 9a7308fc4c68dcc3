"""Builds the leaves of a signed checkpoint. The service and the auditor run the same code."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.settlement import Settlement
from guildhall.accounting.profiles import Profile
from guildhall.accounting.steps.balances import Balances
from guildhall.proofs.checkpoints import Leaf, ProfileOpening, Proof, SignedCheckpoint
from guildhall.proofs.entry_digests import EntryDigests
from guildhall.proofs.merkle import MerkleTree

# Leaf.amounts by member_id.
SettledAmounts = Mapping[str, dict[str, int]]


class LeafTree:
    """Each checkpoint has a new salt_seed, so a path does not even show whether another leaf has changed."""

    def __init__(self, salt_seed: str, leaves: Sequence[Leaf]) -> None:
        self.salt_seed = salt_seed
        self.leaves = leaves
        self._tree = MerkleTree(
            leaf.encode_salted(_derive_salt(salt_seed, "leaf", index)) for index, leaf in enumerate(leaves)
        )

    @property
    def root(self) -> str:
        return self._tree.root.hex()

    def create_proof(self, checkpoint: SignedCheckpoint, index: int, profile: Profile | None) -> Proof:
        """profile is the one that the leaf at index names, or None to withhold it."""
        return Proof(
            checkpoint=checkpoint,
            leaf=self.leaves[index],
            salt=_derive_salt(self.salt_seed, "leaf", index),
            index=index,
            path=tuple(node.hex() for node in self._tree.get_path(index)),
            profile=_open_profile(self.salt_seed, index, profile) if profile else None,
        )


def create_tree(
    salt_seed: str, control: ControlState, balances: Balances, digests: EntryDigests, amounts: SettledAmounts
) -> LeafTree:
    """Return the tree of every member, including the departed ones."""
    leaves = []
    for member_id, member in control.members.items():
        credit, penalty = balances.get_totals(member.index)
        certificate = member.signed_profile.certificate if member.signed_profile else None
        leaf = Leaf(
            member_id=member_id,
            signing_key=certificate.signing_key if certificate else None,
            recovery_key=certificate.recovery_key if certificate else None,
            profile_version=member.profile.version,
            profile_sha256=_open_profile(salt_seed, member.index, member.profile).compute_sha256(),
            entries_sha256=digests.get_digest(member.index).hex(),
            credit=credit,
            penalty=penalty,
            amounts=amounts.get(member_id, {}),
        )
        leaves.append(leaf)
    return LeafTree(salt_seed, leaves)


def collect_amounts(settlements: Iterable[Settlement]) -> SettledAmounts:
    """settlements are in calendar order."""
    amounts: dict[str, dict[str, int]] = {}
    for settlement in settlements:
        for member_id, cents in settlement.amounts.items():
            if cents:
                amounts.setdefault(member_id, {})[settlement.month] = cents
    return amounts


def _open_profile(salt_seed: str, index: int, profile: Profile) -> ProfileOpening:
    return ProfileOpening(_derive_salt(salt_seed, "profile", index), profile.rules)


def _derive_salt(salt_seed: str, purpose: str, index: int) -> str:
    return hashlib.blake2s(f"{purpose} {index}".encode(), key=bytes.fromhex(salt_seed)).hexdigest()
