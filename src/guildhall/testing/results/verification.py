"""Verifies and measures a recorded run, offline."""

import logging
from collections.abc import Iterable

import msgspec

from guildhall.accounting.audit.exports import audit_frames
from guildhall.accounting.export_format import Frame, read_export
from guildhall.errors import GuildhallError
from guildhall.testing.checks import profiles, reads, settlements, steps, validation
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import Participation, find_learning_shortfalls
from guildhall.testing.checks.recomputation import RecomputationResult, choose_steps, recompute_steps
from guildhall.testing.checks.requests import find_request_shortfalls
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.results.measurements import measure_run
from guildhall.testing.results.report import Findings, Report

HISTORY_CHECKS = (
    *steps.CHECKS,
    *reads.CHECKS,
    *profiles.CHECKS,
    *settlements.CHECKS,
    *validation.CHECKS,
)

logger = logging.getLogger(__name__)


def verify_run(run: RunDirectory) -> Report:
    """Run the history checker, the audit and the recomputation. Writes the report to run.report_file."""
    logger.info("Verifying the history and the ledger")
    evidence = Evidence.load(run)
    participation = Participation(evidence)
    chosen_steps = choose_steps(evidence, participation.steps.tolist())
    recomputation = recompute_steps(evidence, read_export(run.export_file), chosen_steps)
    report = Report(
        workload=evidence.workload,
        operation_count=len(evidence.operations),
        violations=find_violations(evidence, read_export(run.export_file), recomputation),
        shortfalls=_collect_findings(
            {
                "participation": participation.find_shortfalls(),
                "requests": find_request_shortfalls(evidence),
                "learning": find_learning_shortfalls(evidence),
            }
        ),
        recomputation=recomputation,
        measurements=measure_run(evidence, participation.counted_steps),
        usage=evidence.interval.usage,
        commit_times=evidence.commit_times.tolist(),
    )
    run.report_file.write_bytes(msgspec.json.encode(report))
    return report


def find_violations(
    evidence: Evidence, frames: Iterable[Frame], recomputation: RecomputationResult
) -> Findings:
    results: dict[str, Iterable[str]] = {check.__name__: check(evidence) for check in HISTORY_CHECKS}
    try:
        audit_frames(frames)
    except GuildhallError as error:
        results["audit"] = [str(error)]
    return _collect_findings(results | {"recomputation": recomputation.violations})


def _collect_findings(results: dict[str, Iterable[str]]) -> Findings:
    return {name: messages for name, result in results.items() if (messages := list(result))}
