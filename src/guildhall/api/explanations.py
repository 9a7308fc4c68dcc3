"""Explains in plain words what limits a member's earnings. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import datetime
from itertools import pairwise

from guildhall.accounting.control.state import Member
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.schemas import Entry
from guildhall.schemas.pay_schemas import Cause, Explanation, Standing, describe_findings
from guildhall.transport.certificates import get_serial_expiry

# With fewer interruptions, a skip's reason has ended as soon as the member answers a visit.
MIN_INTERMITTENT_GAP_COUNT = 3
SKIP_CAUSES = {
    "absent": "no node was connected. Start each agent, or run `guildhall node preflight` on its machine.",
    "small_nodes": "its usable nodes have too few rows to supply its whole quota. Check that its larger "
    "nodes are running and answer in time.",
    "late": "no node answered the visit in time. Check the nodes' load and network connection.",
    "unresponsive": "its nodes have not answered in time since they missed a visit. Check their load and "
    "network connection.",
    "slow_nodes": "its nodes compute too slowly, or their network delays vary too much, to be visited in "
    "every step. Give them more processor time, or a steadier connection.",
    "profile_refused": "a node refused a request that would have weakened the profile. The agent's log has "
    "the cause; see docs/keys.md.",
    "node_error": "its nodes could not complete the visit. The agent's log has the cause.",
    "not_due": "its nodes are distant, so it supplies all of its samples in fewer, larger visits.",
    "invalid": "a node's reply was malformed or not finite, or made the validation loss undefined. Run "
    "`guildhall node preflight` on its machine.",
    "undefined_loss": "the service left out some members while it searched for the update that makes the "
    "validation loss undefined. If that lasts, tell the operator.",
    "no_data": "no node had usable data. Run `guildhall node data` on their machines.",
    "small_group": "the step had fewer members with noise than min_member_count in the node's agent.toml. "
    "Before release 0.5.0, it was too small to hide the node's words; see docs/privacy.md.",
    "no_custodian": "the service reached no custodian, which a protected node needs. Tell the operator.",
    "rule_error": "a profile rule could not be evaluated, so the update was withheld. Tell the operator.",
    "profile_cost": "the profile's probes are too large to evaluate in every step. Use smaller ones.",
    "all_excluded": "the profile excludes the tasks of all samples that were drawn.",
    "unconfirmed": "the member has not confirmed its profile. Run `guildhall restore confirm` after a "
    "restore, and `guildhall profile confirm` after a model change.",
    "model_change": "the operator changed the model. Run `guildhall node update-model` for each node.",
    "unreviewed": "the operator has not reinstated the member since the ledger was restored.",
}
VETO_CAUSES = {
    "deny_all": "it refuses every update",
    "exclude_task": "the update contained an excluded task",
    "max_skill_gain": "the update raised the skill by more than the limit",
    "max_skill_loss": "the update lowered the skill by more than the limit",
    "max_total_skill_gain": "the update took the total gain of the skill above the limit",
    "max_update_norm": "the update was larger than the limit",
}


def explain_earnings(
    member: Member,
    entries: Sequence[Entry],
    standing: Standing | None,
    pause_reason: str | None,
    now: datetime,
    has_task_heads: bool = False,
) -> Explanation:
    """entries are the member's latest. standing is None for a departed member."""
    applied_count = sum(entry.status == "applied" for entry in entries)
    net_score = sum(entry.score for entry in entries)
    causes = [
        *_explain_state(member, pause_reason),
        *_explain_nodes(member, now),
        *_explain_verdicts(entries),
        *_explain_exclusions(member, entries),
    ]
    if standing:
        latest_path = next((entry.path for entry in reversed(entries) if entry.path), ())
        is_norm_free = has_task_heads or any(visit.is_protected for visit in latest_path)
        if standing.norm_discount is None:
            # A treasurer's standing lacks this part, which each applied entry records if it is free.
            free_discounts = (each.norm_discount for each in reversed(entries) if each.status == "applied")
            free_discount = min(standing.discount, next(free_discounts, 0))
        else:
            free_discount = standing.norm_discount if is_norm_free else 0
        causes += _explain_standing(standing, free_discount)
    if applied_count and net_score <= 0:
        message = (
            "Together, the applied updates did not lower the validation loss. That is normal once the model "
            "has converged. If it is still improving, check the labels, and ask whether the pool covers "
            "your tasks."
        )
        causes.append(Cause("no_net_credit", message))
    return Explanation(
        entry_count=len(entries), applied_count=applied_count, net_score=net_score, causes=causes
    )


def _explain_state(member: Member, pause_reason: str | None) -> Iterator[Cause]:
    if not member.is_enrolled:
        yield Cause("departed", "The member has departed, so no step visits it.")
    if pause_reason:
        yield Cause("paused", f"No new credit is earned while training is paused: {pause_reason}.")
    if reason := member.withholding_reason:
        yield Cause("withheld", f"Every step skips the member: {SKIP_CAUSES[reason.name.lower()]}")


def _explain_nodes(member: Member, now: datetime) -> Iterator[Cause]:
    nodes = [node for node in member.nodes.values() if node.certificate_serials]
    if not nodes:
        yield Cause("no_nodes", "The member has no node with a certificate. See `guildhall node enroll`.")
    for node in nodes:
        if (expiry_time := get_serial_expiry(node.certificate_serials[-1])) and expiry_time <= now:
            message = f"Node {node.node_id} has an expired certificate. Run `guildhall node renew`."
            yield Cause("expired_certificate", message)
        elif not node.dataset_digest:
            message = f"Node {node.node_id} has never reported data. Run `guildhall node preflight` there."
            yield Cause("unreported_node", message)
        elif not node.sample_count:
            message = f"Node {node.node_id} has no usable data. Run `guildhall node data` there."
            yield Cause("empty_node", message)


def _explain_verdicts(entries: Sequence[Entry]) -> Iterator[Cause]:
    """Omit the skips that have ended. A veto names its profile version, whose rule may still be in force."""
    # Each skip or veto is located by the number of answered visits before it.
    positions, answer_count = defaultdict(list), 0
    for entry in entries:
        if entry.reason:
            positions[entry.status, entry.reason, _describe_verdict(entry, entry.reason)].append(answer_count)
        answer_count += entry.status != "skipped"
    for (status, reason, description), found in sorted(positions.items(), key=lambda item: -len(item[1])):
        if status == "vetoed" or _is_recurring(found, answer_count):
            yield Cause(reason, f"{len(found):,} of {len(entries):,} entries were {description}", len(found))


def _is_recurring(positions: Sequence[int], end_position: int) -> bool:
    """Return whether a skip lasts until end_position, or is intermittent and likely to return."""
    gaps = [later - earlier for earlier, later in pairwise(positions) if later > earlier]
    max_gap = max(gaps) if len(gaps) >= MIN_INTERMITTENT_GAP_COUNT else 0
    return end_position - positions[-1] <= 2 * max_gap


def _explain_exclusions(member: Member, entries: Sequence[Entry]) -> Iterator[Cause]:
    """A treasurer may read this, so it names no task."""
    visits = [
        visit for entry in entries if entry.profile_version == member.profile.version for visit in entry.path
    ]
    if counts := [visit.excluded_count for visit in visits if visit.excluded_count]:
        total_count = sum(visit.sample_count for visit in visits)
        message = (
            f"{sum(counts):,} of {total_count:,} samples were left out, because the profile excludes their "
            "tasks. Replace those rows with rows of other tasks, which earn."
        )
        yield Cause("excluded_tasks", message, len(counts))


def _describe_verdict(entry: Entry, reason: str) -> str:
    if entry.status == "skipped":
        return f"skipped: {SKIP_CAUSES[reason]}"
    rule = f"rule {entry.rule_index} ({reason}) of profile version {entry.profile_version}"
    return f"vetoed by {rule}: {VETO_CAUSES[reason]}."


def _explain_standing(standing: Standing, free_discount: int) -> Iterator[Cause]:
    """free_discount is the part of the discount that does not lower the pay."""
    if paid_discount := standing.discount - free_discount:
        omitted_names = ("unverified_size", "large_updates") if free_discount else ("unverified_size",)
        findings = [text for name, text in describe_findings(standing).items() if name not in omitted_names]
        message = f"The pay rules shrink each update by {standing.discount / DISCOUNT_SCALE:.1%}"
        if free_discount:
            message += f", and its pay by {paid_discount / DISCOUNT_SCALE:.1%}"
        yield Cause("discount", "; ".join([message, *findings]) + ".")
