"""Checks that every response about models, steps and balances matches one committed prefix."""

from collections.abc import Iterable, Iterator
from http import HTTPStatus

import numpy as np

from guildhall import schemas
from guildhall.accounting.entries import Status
from guildhall.testing.checks.evidence import Check, Evidence, find_regressions
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.recording.history import Operation

# step, member_id, status, profile_version and score.
EntrySummary = tuple[int, str, str, int, int]


def check_observed_steps_are_retained(evidence: Evidence) -> Iterator[str]:
    for observation in evidence.version_observations:
        if observation.minimum > evidence.ledger.step_count:
            yield (
                f"{observation.operation} shows model_version={observation.minimum}; "
                f"the final ledger ends at {evidence.ledger.step_count}"
            )


def check_versions_never_decrease(evidence: Evidence) -> Iterator[str]:
    """Covers every pair of reads in real time, across clients, servers and endpoints."""
    return find_regressions(evidence.version_observations, "model_version")


def check_models_match_the_ledger(evidence: Evidence) -> Iterator[str]:
    digests = dict(enumerate(record.weights_sha256 for record in evidence.ledger.records))
    models = evidence.select_responses(schemas.ModelVersion, "model")
    downloads = evidence.select_responses(str, "weights")
    for operation, version, sha256 in (
        *((operation, model.version, model.sha256) for operation, model in models),
        *((operation, operation.request.number, sha256) for operation, sha256 in downloads),
    ):
        if sha256 != digests.get(version):
            yield f"{operation} has {sha256=} for {version=}; the final ledger has {digests.get(version)}"


def check_steps_match_the_ledger(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for operation, response in evidence.select_responses(schemas.Step, "step"):
        step = operation.request.number
        if step >= ledger.step_count or response.hash != ledger.hashes[step + 1]:
            yield f"{operation} has hash={response.hash} for {step=}, which is not in the final ledger"
            continue
        expected = [
            _summarize_row(ledger, step, int(index)) for index in np.flatnonzero(ledger.entry_counts[step])
        ]
        if _summarize_entries(response.entries) != sorted(expected):
            yield f"{operation} has other entries for {step=} than the final ledger"
        if response.month != ledger.get_month(step):
            yield f"{operation} has month={response.month} for {step=}; expected {ledger.get_month(step)}"


def check_entry_pages_match_the_ledger(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for operation, page in evidence.select_responses(schemas.EntryPage, "entries"):
        index = ledger.member_indexes[operation.request.member_id]
        end_step = min(page.model_version if page.next_step is None else page.next_step, ledger.step_count)
        steps = [
            step for step in range(operation.request.number, end_step) if ledger.entry_counts[step, index]
        ]
        if _summarize_entries(page.entries) != [_summarize_row(ledger, step, index) for step in steps]:
            yield f"{operation} differs from the final ledger below model_version={page.model_version}"


def check_balances_match_a_committed_prefix(evidence: Evidence) -> Iterator[str]:
    """Together with check_versions_never_decrease, this shows that credit and penalty never decrease."""
    for operation, balance in evidence.select_responses(schemas.Balance, "balance"):
        if not _is_correct_balance(
            evidence.ledger, balance.model_version, operation.request.member_id, balance
        ):
            yield f"{operation} has {balance}, which is not the sum of the member's entries"
    for operation, table in evidence.select_responses(schemas.BalanceTable, "balances"):
        for member_id in evidence.ledger.member_ids:
            totals = table.balances.get(member_id, schemas.Totals(0, 0))
            if not _is_correct_balance(evidence.ledger, table.model_version, member_id, totals):
                yield f"{operation} has {totals} for {member_id=}, which is not the sum of its entries"


def check_servers_have_no_internal_errors(evidence: Evidence) -> Iterator[str]:
    for operation in evidence.operations:
        is_internal_error = operation.status_code == HTTPStatus.INTERNAL_SERVER_ERROR
        is_valid_read = operation.request.kind not in ("edit", "payout", "settle", "step")
        is_valid_read &= not _is_withheld_from_former_member(evidence, operation)
        if is_internal_error or (is_valid_read and operation.is_final and not operation.is_success):
            yield f"{operation} has status_code={operation.status_code}: {bytes(operation.response)!r}"


def _is_withheld_from_former_member(evidence: Evidence, operation: Operation) -> bool:
    """A removed member may download a version only if it has an entry in the step that produced it."""
    ledger, request, step = evidence.ledger, operation.request, max(0, operation.request.number - 1)
    return (
        (request.kind, operation.status_code) == ("weights", HTTPStatus.FORBIDDEN)
        and _may_be_removed(evidence, operation)
        and not ledger.entry_counts[step : step + 1, ledger.member_indexes[request.client]].any()
    )


def _may_be_removed(evidence: Evidence, operation: Operation) -> bool:
    """Return whether a removal of its client began before operation ended, and no admission had undone it."""
    changes = [
        each
        for each in evidence.select_operations("admit", "remove")
        if each.request.member_id == operation.request.client
    ]
    admission_times = [
        each.invocation_time
        for each in changes
        if each.request.kind == "admit" and each.is_success and each.response_time < operation.invocation_time
    ]
    return any(
        each.request.kind == "remove"
        and each.invocation_time < operation.response_time
        and each.response_time >= max(admission_times, default=-np.inf)
        for each in changes
    )


def _is_correct_balance(ledger: ExportedLedger, version: int, member_id: str, totals: schemas.Totals) -> bool:
    index = version, ledger.member_indexes[member_id]
    return version <= ledger.step_count and (totals.credit, totals.penalty) == (
        ledger.credit[index],
        ledger.penalty[index],
    )


def _summarize_entries(entries: Iterable[schemas.Entry]) -> list[EntrySummary]:
    return sorted(
        (entry.step, entry.member_id, entry.status, entry.profile_version, entry.score) for entry in entries
    )


def _summarize_row(ledger: ExportedLedger, step: int, member_index: int) -> EntrySummary:
    row = ledger.entries[step, member_index]
    status = Status(row["status"]).name.lower()
    return step, ledger.member_ids[member_index], status, int(row["profile_version"]), int(row["score"])


CHECKS: tuple[Check, ...] = (
    check_observed_steps_are_retained,
    check_versions_never_decrease,
    check_models_match_the_ledger,
    check_steps_match_the_ledger,
    check_entry_pages_match_the_ledger,
    check_balances_match_a_committed_prefix,
    check_servers_have_no_internal_errors,
)
