"""The history checker excuses a refused download only while its member may be removed."""

from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.reads import check_servers_have_no_internal_errors
from guildhall.testing.recording.history import Operation, Request


def create_operation(request, time, status_code=200):
    times = {"scheduled_time": None, "invocation_time": time, "response_time": time + 1}
    return Operation(request_id=0, request=request, server="api", status_code=status_code, **times)


@pytest.mark.parametrize(
    ("time", "version", "violation_count"),
    [(5, 2, 1), (9.5, 2, 0), (15, 2, 0), (15, 1, 1), (20.5, 2, 0), (25, 2, 1)],
)
def test_refused_download_is_a_violation_unless_the_member_is_removed(time, version, violation_count):
    operations = [
        create_operation(Request("remove", "operator", "member"), 10),
        create_operation(Request("admit", "operator", "member"), 20),
        create_operation(Request("weights", "member", number=version), time, 403),
    ]
    ledger = SimpleNamespace(entry_counts=np.array([[1], [0]]), member_indexes={"member": 0})
    evidence = Evidence(None, None, operations, (), ledger)
    assert len(list(check_servers_have_no_internal_errors(evidence))) == violation_count
