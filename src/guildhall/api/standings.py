"""The report on each member's quota, discount and duplicate samples."""

import numpy as np

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import allocate_batch, count_distinct_samples
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.discounts import compute_discounts, compute_norm_discounts
from guildhall.accounting.steps.standings import UNIT
from guildhall.formats.standings import FlatRows, copy_rows
from guildhall.schemas.pay_schemas import Standing

# Independently written texts with one label are sometimes nearly equal, so smaller shares are no finding.
MIN_REPORTED_SHARE = 0.3
MIN_COMPARED_COUNT = 30


def describe_standings(
    control: ControlState, standings: FlatRows, step: int, member_id: str | None = None
) -> list[Standing]:
    """Describe each enrolled member, or only member_id. Findings do not require adopted pay rules."""
    members = control.list_enrolled_members()
    member_ids = list(control.members)
    rules = control.pay_rules or PayRules()
    allocation = allocate_batch(control)
    quotas = allocation.rotate_quotas(step).tolist()
    distinct_counts = count_distinct_samples(members)
    discounts = compute_discounts(control.pay_rules, allocation, standings).tolist()
    norm_discounts = compute_norm_discounts(control.pay_rules, allocation, standings).tolist()
    rows = copy_rows(standings, len(member_ids))
    described = []
    for position, member in enumerate(members):
        if member_id not in (None, member.member_id):
            continue
        row = rows[member.index]
        norm_ratio = int(row["norm_ratios"][0]) / UNIT
        novelty_ratio = 1 - int(row["novelty_deficits"][0]) / UNIT
        agreement_ratio = max(0, UNIT - int(row["agreement_deficits"][0])) / UNIT
        conditions = {
            "unverified_size": member.max_sample_count is None,
            "duplicate_dataset": distinct_counts[position] < member.sample_count,
            "small_dataset": allocation.size_discounts[position] > 0,
            "large_updates": 100 * norm_ratio > rules.max_norm_percent,
            "wrong_labels": 100 * agreement_ratio < rules.min_agreement_percent,
            "repeats": _is_reported(row, "repeat_count") and 100 * novelty_ratio < rules.min_novelty_percent,
            "copies": _is_reported(row, "copy_count"),
            "validation_overlap": _is_reported(row, "validation_count"),
        }
        standing = Standing(
            member_id=member.member_id,
            quota=quotas[position],
            discount=discounts[position],
            norm_discount=norm_discounts[position],
            norm_ratio=norm_ratio,
            novelty_ratio=novelty_ratio,
            agreement_ratio=agreement_ratio,
            repeat_share=_compute_share(row, "repeat_count"),
            copy_share=_compute_share(row, "copy_count"),
            validation_share=_compute_share(row, "validation_count"),
            copied_member_id=member_ids[int(row["copied_member_index"])] if conditions["copies"] else None,
            findings=[name for name, is_met in conditions.items() if is_met],
        )
        described.append(standing)
    return described


def _compute_share(row: np.void, name: str) -> float:
    return float(row[name] / row["compared_count"]) if row["compared_count"] else 0.0


def _is_reported(row: np.void, name: str) -> bool:
    return (
        row["compared_count"] >= UNIT * MIN_COMPARED_COUNT and _compute_share(row, name) >= MIN_REPORTED_SHARE
    )
