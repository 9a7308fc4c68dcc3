"""Compares a committed entry with what the member's own data and profile produce."""

import math
from collections.abc import Callable, Sequence
from itertools import zip_longest

import numpy as np

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Status
from guildhall.accounting.profiles import MAX_MARGIN_EXPONENT, DenyAll, Rules, SkillRule, get_probe_name
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.noise_floor import SAMPLE_WEIGHT, compute_noise_terms
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.data.sources import DatasetChangedError
from guildhall.errors import NotFoundError
from guildhall.formats.entries import Codec
from guildhall.formats.weights import Vector
from guildhall.learning.verdict import Verdict
from guildhall.member.checks import Check, create_check
from guildhall.member.recomputation import RecomputedUpdate, UpdateRecomputer
from guildhall.member.step_state import StepState, download_step_state
from guildhall.protection.noise_keys import NoiseKeyError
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
    recomputer = UpdateRecomputer(client, member_id, configs, client.get_model_manifest(step))
    # A late visit was requested under an earlier version than the one that filtered it.
    exclusion_version = entry.path[0].exclusion_version
    visit_rules = client.get_profile(member_id, exclusion_version).rules if exclusion_version else ()
    state = download_step_state(client, entry)
    return [*checks, *_check_update(recomputer, entry, state, rules, visit_rules)]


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


def _check_update(
    recomputer: UpdateRecomputer, entry: Entry, state: StepState, rules: Rules, visit_rules: Rules
) -> list[Check]:
    try:
        batch = recomputer.read_visit(entry, state, visit_rules)
    except DatasetChangedError as error:
        return [Check("data", "failed", str(error))]
    [visit] = entry.path
    if (excluded_count := visit.sample_count - len(batch)) != visit.excluded_count or not len(batch):
        detail = f"recorded excluded_count={visit.excluded_count}; recomputed {excluded_count}"
        return [Check("data", "failed", f"{detail} of sample_count={visit.sample_count}")]
    try:
        noise_seed = recomputer.derive_noise_seed(entry)
    except NoiseKeyError as error:
        return [Check("noise", "failed", str(error))]
    projection = recomputer.create_projection(state, rules, min(visit.margin_exponent, MAX_MARGIN_EXPONENT))
    update = recomputer.recompute_update(state, batch, noise_seed, projection)

    def recompute_verdict(values: Vector) -> Verdict:
        totals = state.inputs.skill_totals
        return _recompute_verdict(
            entry, rules, lambda each: recomputer.evaluate_rules(state, values, each, batch, totals)
        )

    verdict = recompute_verdict(update.values)
    if _check_verdict(entry, verdict).status != "ok":
        others = map(recompute_verdict, recomputer.list_other_roundings(state, update, rules))
        verdict = next((each for each in others if _check_verdict(entry, each).status == "ok"), verdict)
    tolerance = MEASUREMENT_TOLERANCE
    if (
        state.codec == Codec.INT16_SHARES
        and verdict.status == Status.VETOED
        and isinstance(rule := rules[verdict.rule_index], SkillRule)
    ):
        tolerance += recomputer.compute_directional_error(state, update.values, get_probe_name(rule))
    checks = [
        Check("data", "ok", f"{len(batch)} samples of node_id={visit.node_id}, which is unchanged"),
        _check_verdict(entry, verdict, tolerance),
    ]
    if entry.status == "applied":
        checks.append(_check_fingerprint(entry, update, recomputer.manifest.seed, state.unit))
    if entry.status == "applied" and visit.noise_nonce and state.step.format_version >= 5:
        floor = (
            compute_noise_terms(recomputer.manifest.model, len(batch), entry.discount).floor / SAMPLE_WEIGHT
        )
        detail = (
            f"the step has the noise of {state.step.noise_sample_count:g} samples; the floor is {floor:g}"
        )
        checks.append(create_check("noise", state.step.noise_sample_count >= floor, detail))
    if entry.skill_gains or verdict.skill_gains:
        checks.append(
            _check_skill_gains(entry, verdict, recomputer.list_rounding_errors(state, update, rules))
        )
    return checks


def _recompute_verdict(entry: Entry, rules: Rules, evaluate_rules: Callable[[Rules], Verdict]) -> Verdict:
    """If several rules reject an update, its entry may name any of them."""
    if (index := entry.rule_index) is not None:
        verdict = evaluate_rules(rules[index : index + 1])
        if verdict.status == Status.VETOED:
            return Verdict(verdict.status, verdict.reason, index, verdict.measurement)
    return evaluate_rules(rules)


def _check_skill_gains(entry: Entry, verdict: Verdict, rounding_errors: Sequence[float]) -> Check:
    is_close = all(
        _is_same_measurement(
            recorded / SCORE_UNITS_PER_LOSS, recomputed / SCORE_UNITS_PER_LOSS, MEASUREMENT_TOLERANCE + error
        )
        for recorded, recomputed, error in zip_longest(
            entry.skill_gains, verdict.skill_gains, rounding_errors, fillvalue=0
        )
    )
    detail = f"recorded skill_gains={list(entry.skill_gains)}; recomputed {list(verdict.skill_gains)}"
    return create_check("gains", is_close, detail)


def _is_same_measurement(
    recorded: float, recomputed: float, tolerance: float = MEASUREMENT_TOLERANCE
) -> bool:
    return math.isclose(recorded, recomputed, rel_tol=RELATIVE_TOLERANCE, abs_tol=tolerance)


def _check_verdict(entry: Entry, verdict: Verdict, tolerance: float = MEASUREMENT_TOLERANCE) -> Check:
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
    is_close = _is_same_measurement(measurement, verdict.measurement, tolerance)
    detail = f"{recorded}: recorded measurement={measurement:.6g}; recomputed {verdict.measurement:.6g}"
    return create_check("verdict", is_close, detail)


def _check_fingerprint(entry: Entry, update: RecomputedUpdate, seed: int, unit: float) -> Check:
    values = update.values
    fingerprint = Fingerprinter(seed, len(values)).compute_fingerprint(values).tolist()
    if entry.fingerprint is None or len(entry.fingerprint) != len(fingerprint):
        return Check("fingerprint", "failed", f"the applied entry has fingerprint={entry.fingerprint}")
    distance = math.dist(fingerprint, entry.fingerprint)
    # In fixed point, that rounding moves a few elements by a whole unit.
    tolerance = RELATIVE_TOLERANCE * float(np.linalg.norm(values)) + unit * math.sqrt(len(values)) / 4
    # The elements on a rounding boundary have random signs in the fingerprint, and few of them differ.
    tolerance += 2 * float(np.linalg.norm(update.rounded_up - update.rounded_down))
    detail = f"recorded and recomputed differ by distance={distance:.3g}; tolerance={tolerance:.3g}"
    return create_check("fingerprint", distance <= tolerance, detail)
