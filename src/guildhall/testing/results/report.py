"""The result of a run, and its printed form."""

from collections.abc import Iterator

import msgspec
from msgspec import Struct
from rich import box
from rich.console import Console
from rich.table import Table

from guildhall.testing.checks.recomputation import RecomputationResult
from guildhall.testing.recording.resources import ResourceUsage
from guildhall.testing.results.measurements import Measurements
from guildhall.testing.workload.spec import Workload

# Descriptions by the name of the check that produced them.
Findings = dict[str, list[str]]

MAX_PRINTED_FINDINGS_PER_CHECK = 10
MEBIBYTE = 1 << 20
GIGABYTE = 10**9
SUMMARY_MEASUREMENTS = (
    "steps_per_second",
    "applied_per_step",
    "commit_gap_p99_seconds",
    "commit_gap_max_seconds",
    "read_p99_ms",
    "edit_p99_ms",
    "applied_samples_per_step",
    "download_bytes_per_visit",
    "upload_bytes_per_visit",
    "download_bytes_per_member_month",
    "upload_bytes_per_member_month",
    "complete_step_gap_max_seconds",
)


class Report(Struct, frozen=True, kw_only=True):
    workload: Workload
    operation_count: int
    # Broken guarantees.
    violations: Findings
    # Unmet conditions on participation and learning, which an overloaded machine can also cause.
    shortfalls: Findings
    recomputation: RecomputationResult
    measurements: Measurements
    usage: ResourceUsage
    # By step: the Unix time at which a client first saw it committed.
    commit_times: list[float]

    @property
    def is_valid(self) -> bool:
        return not (self.violations or self.shortfalls)


def print_report(report: Report) -> None:
    """Print the report. The last line is a JSON summary."""
    console = Console(markup=False, highlight=False, width=120)
    if report.usage.cpu_seconds:
        console.print(_create_resource_table(report))
    if report.measurements.fault_impacts:
        console.print(_create_fault_table(report.measurements))
    for line in (*_describe_run(report), *_describe_findings(report), _encode_summary(report)):
        console.print(line, soft_wrap=True)


def _encode_summary(report: Report) -> str:
    workload = report.workload
    figures = {name: getattr(report.measurements, name) for name in SUMMARY_MEASUREMENTS}
    summary = {
        "valid": report.is_valid,
        **{name: value and round(value, 4) for name, value in figures.items()},
        "member_count": len(workload.get_member_cohorts()),
        "agent_process_count": workload.count_agents(),
        "scoring": workload.policy.scoring,
        **msgspec.structs.asdict(report.measurements.loss_target),
        "seed": workload.seed,
    }
    return msgspec.json.encode(summary).decode()


def _describe_run(report: Report) -> Iterator[str]:
    result, recomputation = report.measurements, report.recomputation
    yield (
        f"Steps: {result.counted_step_count} counted in {result.duration_seconds:.1f} s, "
        f"at most {result.max_steps_in_flight} in flight; "
        f"{result.steps_per_second * result.applied_per_step:.1f} scored updates/s"
    )
    if result.download_bytes_per_member_month and result.upload_bytes_per_member_month:
        yield (
            f"Members' links: {report.usage.links.visit_count} visits; per member and month, "
            f"{result.download_bytes_per_member_month / GIGABYTE:,.0f} GB of download and "
            f"{result.upload_bytes_per_member_month / GIGABYTE:,.0f} GB of upload"
        )
    yield f"Validation loss: {result.initial_loss:.4f} to {result.final_loss:.4f}"
    yield f"Requests: {result.read_count} reads, {result.edit_count} edits, {result.unanswered_count} failed"
    yield f"Edit acknowledgement to last old-profile commit: p99 {result.edit_effect_p99_seconds:.3f} s"
    yield f"History: {report.operation_count} operations checked against {len(report.commit_times)} steps"
    yield (
        f"Recomputed steps {recomputation.steps}: {recomputation.verdict_count} verdicts; "
        f"{recomputation.score_count} scores, {recomputation.protected_score_count} of them protected; "
        f"largest error of an unprotected score {recomputation.max_score_error:.1e}; "
        f"largest model error {recomputation.max_relative_model_error:.1e} of the median update"
    )


def _describe_findings(report: Report) -> Iterator[str]:
    for label, findings in ("VIOLATION", report.violations), ("INVALID", report.shortfalls):
        for name, messages in findings.items():
            yield from (f"{label} {name}: {message}" for message in messages[:MAX_PRINTED_FINDINGS_PER_CHECK])
            if omitted := messages[MAX_PRINTED_FINDINGS_PER_CHECK:]:
                yield f"{label} {name}: {len(omitted)} more, listed in report.json of --output-directory"


def _create_resource_table(report: Report) -> Table:
    table = Table(
        *("Role", "Processes", "CPU s/step", "Cores", "PSS MiB", "USS MiB", "File descriptors"),
        box=box.SIMPLE_HEAD,
        caption="Memory and file descriptors: mean per process, at the start and at the end",
    )
    for role, final in sorted(report.usage.final_footprints.items()):
        initial = report.usage.initial_footprints.get(role, final)
        cpu_seconds = report.usage.cpu_seconds[role]
        table.add_row(
            role,
            str(final.process_count),
            f"{cpu_seconds / max(1, report.measurements.counted_step_count):.3f}",
            f"{cpu_seconds / report.measurements.duration_seconds:.2f}",
            f"{initial.pss_bytes / MEBIBYTE:.1f} -> {final.pss_bytes / MEBIBYTE:.1f}",
            f"{initial.uss_bytes / MEBIBYTE:.1f} -> {final.uss_bytes / MEBIBYTE:.1f}",
            f"{initial.descriptor_count:.0f} -> {final.descriptor_count:.0f}",
        )
    return table


def _create_fault_table(measurements: Measurements) -> Table:
    table = Table(
        *(
            "Fault",
            "Targets",
            "Duration s",
            "Commit gap s",
            "Complete-step gap s",
            "Read p99 ms",
            "Edit p99 ms",
        ),
        box=box.SIMPLE_HEAD,
    )
    for impact in measurements.fault_impacts:
        fault = impact.fault
        table.add_row(
            fault.kind,
            fault.targets[0] if len(fault.targets) == 1 else str(len(fault.targets)),
            f"{fault.end_time - fault.start_time:.1f}",
            f"{impact.commit_gap_seconds:.2f}",
            f"{impact.complete_step_gap_seconds:.2f}",
            f"{impact.read_p99_ms:.0f}",
            f"{impact.edit_p99_ms:.0f}",
        )
    return table
