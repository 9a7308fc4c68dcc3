from msgspec.structs import replace

from guildhall.accounting.control.events import Event, SampleLimitChanged
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import decode_record
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.workers import WorkerPool
from guildhall.testing.simulator.model import SAMPLES_PER_NODE, create_genesis
from guildhall.transport.routes import Router


def test_quotas_follow_the_smaller_of_the_reported_count_and_the_sample_limit():
    genesis = create_genesis({"limited": ["node"], "other": ["node"]})
    control = apply_events(None, decode_record(genesis.record).events)
    control = replace(control, policy=TrainingPolicy(target_batch_size=40))
    membership = Membership(1, control, WorkerPool(1), Router([]))

    def set_limit(max_sample_count):
        change = SampleLimitChanged("limited", max_sample_count)
        membership.add_events((Event(membership.control.sequence + 1, change),))
        return membership.table.allocation.quotas

    assert set_limit(SAMPLES_PER_NODE // 4) == {"limited": 8, "other": 32}
    assert set_limit(None) == {"limited": 20, "other": 20}
    assert set_limit(4 * SAMPLES_PER_NODE) == {"limited": 20, "other": 20}
