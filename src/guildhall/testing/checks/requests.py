"""Conditions on the traffic of a valid run: every request was answered, and the client kept up."""

from collections import Counter
from collections.abc import Iterator

from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import HEALTHY_AFTER_SECONDS
from guildhall.testing.recording.history import FaultRecord, Operation, list_outcomes

# Beyond this fraction of one core, the client's event loop queues its own requests.
MAX_CLIENT_UTILIZATION = 0.85


def find_request_shortfalls(evidence: Evidence) -> Iterator[str]:
    failed_counts = Counter(
        outcome.request.kind
        for outcome in list_outcomes(evidence.operations)
        if not outcome.is_final and not _overlaps_fault(evidence, outcome)
    )
    for kind, count in failed_counts.most_common():
        yield f"{count} requests of kind={kind} received no answer, outside any fault of the API"
    if (utilization := evidence.interval.client_utilization) > MAX_CLIENT_UTILIZATION:
        yield (
            f"the benchmark's client was saturated at {utilization:.0%} of a core, so the latencies are its "
            "own; lower traffic.reads_per_second"
        )


def _overlaps_fault(evidence: Evidence, operation: Operation) -> bool:
    return any(
        fault.start_time <= operation.response_time
        and operation.invocation_time <= fault.end_time + HEALTHY_AFTER_SECONDS
        and _can_interrupt_api(evidence, fault)
        for fault in evidence.faults
    )


def _can_interrupt_api(evidence: Evidence, fault: FaultRecord) -> bool:
    names = set(fault.targets).difference(node_id for _, node_id in evidence.ledger.nodes)
    return not fault.targets or any(not name.startswith(("worker", "orchestrator")) for name in names)
