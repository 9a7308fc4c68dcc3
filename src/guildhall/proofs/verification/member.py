"""Verifies what the service shows one member against a signed checkpoint and against the earlier ones."""

import contextlib
import functools
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.control.member_keys import verify_signatures
from guildhall.accounting.profiles import Rules, describe_rules, list_relaxed_rules
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.errors import (
    ConflictError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
)
from guildhall.ledger.data_directory import lock_data_directory
from guildhall.member.checks import Check, create_check
from guildhall.proofs.checkpoints import Proof
from guildhall.proofs.consistency import is_restore
from guildhall.proofs.files import (
    PROOF_SUFFIX,
    STATE_FILE,
    Document,
    ProofFile,
    read_document,
    write_document,
    write_evidence,
)
from guildhall.proofs.signatures import Hex32
from guildhall.proofs.verification.entries import (
    EntryObserver,
    EntryPrefix,
    EntryReader,
    find_prefix,
    read_first_prefix,
)
from guildhall.proofs.verification.node_logs import NodeLogCheck
from guildhall.proofs.verification.offline import check_extension, check_inclusion, check_receipt
from guildhall.proofs.verification.statements import StatementCheck, read_statement
from guildhall.proofs.visit_log import get_log_directory

DEFAULT_TIMEOUT_SECONDS = 60.0
POLL_INTERVAL_SECONDS = 0.25
# Three times the interval at which the service signs.
MAX_AGE_SECONDS = 900


class MemberState(Document, frozen=True, kw_only=True):
    # The latest that extends all earlier ones.
    proof: Proof | None = None
    auditor_key: Hex32 | None = None
    # Ascending. A run reads entries from the last of these that it can.
    prefixes: tuple[EntryPrefix, ...] = ()
    # By node_id: the first step that was not compared with the node's log.
    node_steps: dict[str, int] = {}


@dataclass(frozen=True, kw_only=True)
class VerificationOptions:
    configs: Sequence[AgentConfig] = ()
    statement_files: Sequence[Path] = ()
    # Receipts and other files with a proof, which the latest checkpoint must extend.
    proof_files: Sequence[Path] = ()
    # The key whose cosignature is required, in this run and the later ones.
    auditor_key: str | None = None
    # The key that must have signed. None accepts that of the earlier runs, or any key in the first run.
    service_key: str | None = None
    # How long to wait for the cosignature.
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS


def verify_member(
    client: Client, member_id: str, directory: Path, options: VerificationOptions | None = None
) -> list[Check]:
    """directory keeps the state between runs, and receives the evidence of a violation or a restore."""
    with lock_data_directory(directory):
        return _Verification(client, member_id, directory, options or VerificationOptions()).run_checks()


class _Verification:
    def __init__(self, client: Client, member_id: str, directory: Path, options: VerificationOptions) -> None:
        self._client = client
        self._member_id = member_id
        self._directory = directory
        self._options = options
        # By profile version. The cache makes all checks use the same answer.
        self._get_rules: Callable[[int], Rules] = functools.cache(
            lambda version: client.get_profile(member_id, version).rules
        )
        self._statements = [read_statement(path) for path in options.statement_files]
        path = directory / STATE_FILE
        state = read_document(path, MemberState) if path.exists() else MemberState()
        self._state = replace(state, auditor_key=options.auditor_key or state.auditor_key)
        # By file.
        self._earlier_proofs = {path: state.proof} if state.proof else {}
        statement_proofs = [path.with_suffix(PROOF_SUFFIX) for path in options.statement_files]
        paths = *options.proof_files, *filter(Path.exists, statement_proofs)
        self._proof_files = {path: read_document(path, ProofFile) for path in paths}
        self._earlier_proofs |= {path: file.proof for path, file in self._proof_files.items()}
        for path, proof in self._earlier_proofs.items():
            if proof.leaf.member_id != member_id:
                raise InvalidInputError(f"{path} belongs to {proof.leaf.member_id!r}, not to {member_id=}")

    def run_checks(self) -> list[Check]:
        proofs = self._fetch_proofs()
        proof = proofs[0]
        checks = list(self._check_signatures(proofs))
        if _has_failed(checks):
            return checks + self._save_evidence(proof, self._state.proof, checks)
        for (path, earlier), later in zip(self._earlier_proofs.items(), proofs, strict=False):
            check = replace(check_extension(earlier, later), name=f"history since {path.name}")
            checks += [check, *(self._save_evidence(later, earlier, [check]) if check.status != "ok" else ())]
        if _has_failed(checks):
            return checks
        earlier_proof = self._state.proof
        self._adopt_proof(proof)
        leaf_checks = [
            self._check_cosignature(proof),
            self._check_profile(proof, earlier_proof),
            self._check_keys(proof, earlier_proof),
            self._check_relaxations(proof),
            self._check_amounts(proof),
            *self._check_entries(proof),
        ]
        if _has_failed(leaf_checks):
            leaf_checks += self._save_evidence(proof, None, leaf_checks)
        # A receipt that differs from its own proof is no evidence against the service.
        receipt_checks = [
            replace(check, name=f"receipt {path.name}")
            for path, file in self._proof_files.items()
            for check in check_receipt(file)
        ]
        return checks + receipt_checks + leaf_checks

    def _fetch_proofs(self) -> list[Proof]:
        """Return a proof with the attestation for each earlier proof, or one without any.

        Others can replace each checkpoint before the auditor has cosigned it, so this also polls the first.
        """
        self._client.sign_checkpoint()
        deadline = time.monotonic() + self._options.timeout_seconds
        bodies = [proof.checkpoint.body for proof in self._earlier_proofs.values()]
        first_proofs = None
        while True:
            proofs = [self._client.get_proof(self._member_id, body) for body in bodies]
            proofs = proofs or [self._client.get_proof(self._member_id)]
            if first_proofs and first_proofs[0].checkpoint.body != proofs[0].checkpoint.body:
                first_proofs = self._update_cosignatures(first_proofs)
            if _is_one_checkpoint(proofs):
                first_proofs = first_proofs or proofs
            for candidate in filter(None, (proofs, first_proofs)):
                if _is_one_checkpoint(candidate) and self._check_cosignature(candidate[0]).status != "failed":
                    return candidate
            if time.monotonic() >= deadline:
                return first_proofs or proofs
            time.sleep(POLL_INTERVAL_SECONDS)

    def _update_cosignatures(self, proofs: list[Proof]) -> list[Proof] | None:
        """Return None if the service no longer retains the checkpoint of proofs."""
        body = proofs[0].checkpoint.body
        with contextlib.suppress(ConflictError):
            if (checkpoint := self._client.get_cosigned_checkpoint(body.sequence)).body == body:
                return [replace(proof, checkpoint=checkpoint) for proof in proofs]
        return None

    def _check_signatures(self, proofs: Sequence[Proof]) -> Iterator[Check]:
        proof = proofs[0]
        yield check_inclusion(proof)
        for other in (*proofs[1:], *self._earlier_proofs.values()):
            if (check := check_inclusion(other)).status == "failed":
                yield check
        if not _is_one_checkpoint(proofs) or proof.leaf.member_id != self._member_id:
            yield Check("signed checkpoint", "failed", "the service shows different checkpoints or members")
        if time.time() - proof.checkpoint.body.timestamp > MAX_AGE_SECONDS:
            yield Check("age", "warning", "the checkpoint is old, so the service may be hiding later steps")
        key, requested_key = proof.checkpoint.body.service_key, self._options.service_key
        earlier_keys = {earlier.checkpoint.body.service_key for earlier in self._earlier_proofs.values()}
        if other_keys := ({requested_key} if requested_key else earlier_keys) - {key}:
            yield Check(
                "service key",
                "failed",
                f"{key} has signed instead of {min(other_keys)}; if the operator has announced new "
                "authorities, confirm the new key with the auditor and pass it as --service-key",
            )
        else:
            is_new = not (requested_key or earlier_keys)
            yield Check("service key", "ok", key + (", which later runs will require" if is_new else ""))

    def _adopt_proof(self, proof: Proof) -> None:
        body, earlier = proof.checkpoint.body, self._state.proof
        if earlier is None or is_restore(earlier.checkpoint.body, body):
            first_prefix = read_first_prefix(self._client, self._member_id, body.first_step)
            self._state = replace(self._state, prefixes=(first_prefix,), node_steps={})
        self._save_state(replace(self._state, proof=replace(proof, attestation=None)))

    def _check_cosignature(self, proof: Proof) -> Check:
        key = self._state.auditor_key
        if key is None:
            detail = "pass the auditor's key as --auditor-key, to verify that it is shown the same ledger"
            return Check("auditor", "skipped", detail)
        if any(cosignature.public_key == key for cosignature in proof.checkpoint.cosignatures):
            return Check("auditor", "ok", f"{key} has recomputed and cosigned the checkpoint")
        detail = f"{key} has not cosigned the checkpoint: it is not running, or it is shown another ledger"
        return Check("auditor", "failed", detail)

    def _check_profile(self, proof: Proof, earlier: Proof | None) -> Check:
        is_restored = earlier and is_restore(earlier.checkpoint.body, proof.checkpoint.body)
        for signed in (proof, earlier) if earlier and not is_restored else (proof,):
            version = signed.leaf.profile_version
            if signed.profile is None or signed.profile.rules != self._get_rules(version):
                return Check(
                    "profile", "failed", f"the service shows other rules of {version=} than it signed"
                )
        return Check("profile", "ok", f"version {proof.leaf.profile_version} is as signed")

    def _check_keys(self, proof: Proof, earlier: Proof | None) -> Check:
        key = proof.leaf.recovery_key
        for config in self._options.configs:
            if config.profile and (pinned_key := config.profile.recovery_key) != key:
                return Check(
                    "keys", "failed", f"the recovery key is {key}, but {config.name} pins {pinned_key}"
                )
        if earlier and (earlier_key := earlier.leaf.recovery_key) not in (None, key):
            return Check("keys", "warning", f"the recovery key has changed from {earlier_key} to {key}")
        if key is None:
            return Check("keys", "skipped", "you have none; see `guildhall key create`")
        return Check("keys", "ok", f"recovery key {key}, signing key {proof.leaf.signing_key}")

    def _check_relaxations(self, proof: Proof) -> Check:
        """A node cannot refuse what only the ledger states, such as a consenting node's skill rules."""
        leaf, name = proof.leaf, "relaxations"
        if leaf.recovery_key is None:
            return Check(name, "skipped", "without keys, a token suffices to remove your rules")
        signed = self._client.get_signing_context(self._member_id).signed_profile
        if not signed or signed.certificate.recovery_key != leaf.recovery_key:
            return Check(name, "failed", f"the service shows no signature under {leaf.recovery_key}")
        try:
            statement = verify_signatures(signed)
        except (InvalidInputError, PermissionDeniedError) as error:
            return Check(name, "failed", str(error))
        rules = statement.rules
        for version in range(statement.version, leaf.profile_version + 1):
            if relaxed_rules := list_relaxed_rules(rules, self._get_rules(version)):
                detail = f"{version=} relaxes {describe_rules(relaxed_rules)} without your signature"
                return Check(name, "failed", detail)
            rules = self._get_rules(version)
        return Check(name, "ok", f"no rule was relaxed since you signed version {statement.version}")

    def _check_amounts(self, proof: Proof) -> Check:
        body, leaf = proof.checkpoint.body, proof.leaf
        differences = []
        for month in body.settled_months:
            try:
                cents = self._client.get_settlement(month).amounts.get(self._member_id, 0)
            except NotFoundError:
                cents = None
            if cents != (signed_cents := leaf.amounts.get(month, 0)):
                differences.append(f"the service shows {cents} cents for {month}, but signed {signed_cents}")
        balance = self._client.get_balance(self._member_id, body.head.model_version)
        if (totals := (balance.credit, balance.penalty)) != (leaf.credit, leaf.penalty):
            differences.append(
                f"the service shows the balance {totals}, but signed {leaf.credit, leaf.penalty}"
            )
        detail = f"the balance and {len(body.settled_months)} settled months are as signed"
        return create_check("amounts", not differences, "; ".join(differences) or detail)

    def _check_entries(self, proof: Proof) -> list[Check]:
        state, body, leaf = self._state, proof.checkpoint.body, proof.leaf
        node_logs = [
            NodeLogCheck(
                config.name,
                get_log_directory(config.data_directory, config.name),
                state.node_steps.get(config.name, body.first_step),
                self._get_rules,
            )
            for config in self._options.configs
        ]
        observers: list[EntryObserver] = [
            *(StatementCheck(statement, proof) for statement in self._statements),
            *node_logs,
        ]
        end = EntryPrefix(body.head.model_version, leaf.entries_sha256, leaf.credit, leaf.penalty)
        start_step = min((observer.start_step for observer in observers), default=end.model_version)
        start = prefix = find_prefix(state.prefixes, start_step)
        reader = EntryReader(self._client, self._member_id, observers, self._get_rules)
        try:
            for target in (*state.prefixes[state.prefixes.index(start) + 1 :], end):
                prefix = reader.verify_entries(prefix, target)
        except IntegrityError as error:
            return [Check("entries", "failed", str(error))]
        checks = [observer.create_check() for observer in observers]
        node_steps = state.node_steps | {
            log.node_id: end.model_version for log in node_logs if log.create_check().status != "failed"
        }
        # Keep the prefixes from which a later run needs to read a month's entries or a node's.
        steps = {0, end.model_version, *node_steps.values(), *(month.start_step for month in body.months)}
        prefixes = (find_prefix((*state.prefixes, prefix), step) for step in sorted(steps))
        distinct_prefixes = tuple({each.model_version: each for each in prefixes}.values())
        self._save_state(replace(state, prefixes=distinct_prefixes, node_steps=node_steps))
        detail = f"the {reader.entry_count} entries from step {start.model_version} on are as signed"
        return [Check("entries", "ok", detail), *checks]

    def _save_state(self, state: MemberState) -> None:
        write_document(self._directory / STATE_FILE, state)
        self._state = state

    def _save_evidence(self, proof: Proof, earlier: Proof | None, checks: Sequence[Check]) -> list[Check]:
        findings = tuple(f"{check.name}: {check.detail}" for check in checks if check.status != "ok")
        evidence = ProofFile(proof=proof, earlier_proof=earlier, findings=findings)
        path = write_evidence(self._directory, evidence)
        return [Check("evidence", "warning", f"keep {path}; anyone can check it with `guildhall proof show`")]


def _has_failed(checks: Sequence[Check]) -> bool:
    return any(check.status == "failed" for check in checks)


def _is_one_checkpoint(proofs: Sequence[Proof]) -> bool:
    first = proofs[0]
    return all((proof.checkpoint.body, proof.leaf) == (first.checkpoint.body, first.leaf) for proof in proofs)
