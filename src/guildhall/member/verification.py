"""Compares a committed entry with what the member's own data and profile produce."""

import math
from collections.abc import Sequence

import numpy as np

from guildhall.accounting.entries import Status
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.accounting.profiles import DenyAll, Rules
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.data.sources import DatasetChangedError
from guildhall.errors import NotFoundError
from guildhall.formats.weights import Vector
from guildhall.learning.verdict import Verdict
from guildhall.member.checks import Check, create_check
from guildhall.member.recomputation import UpdateRecomputer
from guildhall.member.step_state import StepState, download_step_state
from guildhall.schemas import Entry

# Allows for float32 rounding on another processor. See journal/member-recomputation.md.
RELATIVE_TOLERANCE = 1e-4
# Allows for the float32 error of a measured gain near zero. See journal/veto-precision.md.
MEASUREMENT_TOLERANCE = 4e-6


def verify_entry(client: Client, member_id: str, step: int, configs: Sequence[AgentConfig]) -> list[Check]:
    """Return the comparisons for the member's entry in step; the entry is consistent if none failed.

    The score of an applied update is not recomputed, because members cannot read the validation set.
    Raises MissingNodeError if configs lacks the visited node, and ExpiredError if the parent model expired.
    """
    entry = _get_entry(client, member_id, step)
    rules = client.get_profile(member_id, entry.profile_version).rules
    checks = [_check_profile_version(client, entry)]
    if entry.status != "applied":
        checks.append(create_check("score", entry.score == 0, f"{entry.status} with score={entry.score}"))
    if entry.status == "skipped":
        return [*checks, Check("verdict", "skipped", f"no update to recompute: reason={entry.reason}")]
    if not entry.path:
        return [*checks, _check_unvisited_entry(entry, rules)]
    recomputer = UpdateRecomputer(client, member_id, configs)
    return [*checks, *_check_update(recomputer, entry, download_step_state(client, entry), rules)]


def _get_entry(client: Client, member_id: str, step: int) -> Entry:
    for entry in client.get_step(step).entries:
        if (entry.member_id, entry.step) == (member_id, step):
            return entry
    raise NotFoundError(f"step={step} has no entry of member_id={member_id!r}, which was not enrolled then")


def _check_profile_version(client: Client, entry: Entry) -> Check:
    detail = f"the entry used profile_version={entry.profile_version}"
    if client.get_profile(entry.member_id).version == entry.profile_version:
        return Check("profile", "ok", f"{detail}, the latest")
    successor = client.get_profile(entry.member_id, entry.profile_version + 1)
    detail += f"; version={successor.version} has effective_step={successor.effective_step}"
    return create_check("profile", entry.step < successor.effective_step, detail)


def _check_unvisited_entry(entry: Entry, rules: Rules) -> Check:
    is_ok = (entry.status, entry.reason) == ("vetoed", "deny_all") and DenyAll() in rules
    cause = "as deny_all requires" if is_ok else "which only a deny_all veto explains"
    return create_check("verdict", is_ok, f"{entry.status} without a visit, {cause}")


def _check_update(recomputer: UpdateRecomputer, entry: Entry, state: StepState, rules: Rules) -> list[Check]:
    try:
        update = recomputer.recompute_update(entry, state)
    except DatasetChangedError as error:
        return [Check("data", "failed", str(error))]
    [visit] = entry.path
    checks = [
        Check("data", "ok", f"{visit.sample_count} samples of node_id={visit.node_id}, which is unchanged"),
        _check_verdict(entry, recomputer.evaluate_rules(state, update, rules)),
    ]
    if entry.status == "applied":
        checks.append(_check_fingerprint(entry, update, recomputer.manifest.seed))
    return checks


def _check_verdict(entry: Entry, verdict: Verdict) -> Check:
    recorded, recomputed = entry.status, verdict.status.name.lower()
    if entry.status == "vetoed":
        recorded += f" by {entry.reason} at rule_index={entry.rule_index}"
    if verdict.status != Status.APPLIED:
        recomputed += f" by {verdict.reason.name.lower()} at rule_index={verdict.rule_index}"
    if recorded != recomputed or verdict.status == Status.APPLIED:
        return create_check(
            "verdict", recorded == recomputed, f"recorded {recorded}; recomputed {recomputed}"
        )
    measurement = entry.measurement or 0.0
    is_close = math.isclose(
        measurement, verdict.measurement, rel_tol=RELATIVE_TOLERANCE, abs_tol=MEASUREMENT_TOLERANCE
    )
    detail = f"{recorded}: recorded measurement={measurement:.6g}; recomputed {verdict.measurement:.6g}"
    return create_check("verdict", is_close, detail)


def _check_fingerprint(entry: Entry, update: Vector, seed: int) -> Check:
    fingerprint = Fingerprinter(seed, len(update)).compute_fingerprint(update).tolist()
    if entry.fingerprint is None or len(entry.fingerprint) != len(fingerprint):
        return Check("fingerprint", "failed", f"the applied entry has fingerprint={entry.fingerprint}")
    distance = math.dist(fingerprint, entry.fingerprint)
    tolerance = RELATIVE_TOLERANCE * float(np.linalg.norm(update))
    detail = f"recorded and recomputed differ by distance={distance:.3g}; tolerance={tolerance:.3g}"
    return create_check("fingerprint", distance <= tolerance, detail)
