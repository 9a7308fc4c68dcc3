from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.routes import Router
from guildhall.wire.step_messages import WorkerStatus
from tests.support.worker import create_control

OUTPUT, ROUNDED_OUTPUT, OTHER_OUTPUT = (1.0,), (1 + 1e-9,), (1 + 1e-5,)


def test_ledger_without_a_precise_output_pauses_while_its_workers_differ():
    pool = WorkerPool(1)
    membership = Membership(1, create_control(["archive"]), pool, Router([]))
    for name, output in {"first": OUTPUT, "second": ROUNDED_OUTPUT, "changed": OTHER_OUTPUT}.items():
        pool.add_connection(name, 0)
        pool.record_status(name, WorkerStatus(1, 0, frozenset(), (), precise_output=output), 0, 0)

    assert "'first' and 'changed' have different model code" in membership.get_pause_reason(100)
    pool.remove_connection("changed")
    assert "model code" not in membership.get_pause_reason(100)
