"""The simulator detects a replica that takes the remains of aborted steps for history."""

import pytest

from guildhall.accounting.records import decode_record
from guildhall.ledger.replica.repair import Repairer
from guildhall.testing.simulator.cluster import ClusterShape
from guildhall.testing.simulator.faults import Fault, Phase
from guildhall.testing.simulator.run import draw_shape, run_scenario

SHAPE = ClusterShape(
    nodes_per_member=1, min_steps_in_flight=50, min_step_interval_seconds=0.1, has_long_absence=True
)
PAIRS = [(Phase.COMMIT, Fault.CRASH)]


@pytest.mark.parametrize("seed", range(4))
def test_replica_recovers_from_a_long_absence(seed):
    assert run_scenario(seed, SHAPE, PAIRS).violation is None


def test_repair_that_trusts_the_next_segment_file_is_detected(monkeypatch):
    repair_records = Repairer._repair_records

    async def repair_with_unverified_hash(self, segment_index):
        if successors := self._store.read_segment(segment_index + 1):
            self._history.core.segment_hashes[segment_index] = decode_record(successors[0]).parent_hash
        await repair_records(self, segment_index)

    async def repair_oldest_first(self):
        for segment_index in sorted(self._queue.damaged_segments):
            await repair_with_unverified_hash(self, segment_index)
            await self._rebuild_snapshots()
            self._queue.damaged_segments.discard(segment_index)

    monkeypatch.setattr(Repairer, "repair_segments", repair_oldest_first)

    assert any(
        "sealed aborted steps" in (run_scenario(seed, SHAPE, PAIRS).violation or "") for seed in range(30)
    )


def test_some_campaign_seeds_have_a_long_absence():
    assert 10 <= sum(draw_shape(seed).has_long_absence for seed in range(140)) <= 40
