"""Each test breaks one mechanism of the production code and expects the simulator to report the damage."""

import asyncio
import dataclasses
import re

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.steps import earlier_schedule
from guildhall.dataplane import models
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.collective import Collective, CountedSum
from guildhall.ledger.keyspace import keys
from guildhall.ledger.replica import payloads
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.leadership import Leadership
from guildhall.orchestrator import storage
from guildhall.orchestrator.pipeline import Pipeline
from guildhall.orchestrator.step import PendingStep, PlannerState
from guildhall.orchestrator.uploads import Uploader
from guildhall.scheduling import planning
from guildhall.scheduling.durations import DurationEstimate
from guildhall.scheduling.periods import choose_periods
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.faults import Fault, Phase
from guildhall.testing.simulator.loop import Scheduler, ViolationError
from guildhall.testing.simulator.run import run_scenario, run_seed
from guildhall.worker import updates
from guildhall.worker.coordination import StepCounts
from guildhall.worker.passes import VisitPasses
from guildhall.worker.shard import Shard
from guildhall.worker.training import EpochTrainer

MAX_SEED_COUNT = 100
MAX_CAMPAIGN_SEED_COUNT = 300
SMALL_SHAPE = ClusterShape(member_count=4, nodes_per_member=1, has_pay_rules=True)
DISTRIBUTED_SHAPE = ClusterShape(worker_count=5, workers_per_machine=2, region_count=2, nodes_per_member=1)
DISTANT_SHAPE = ClusterShape(
    member_count=4,
    nodes_per_member=1,
    member_round_trips=(0.4,),
    small_member_count=1,
    target_batch_size=48,
    min_step_interval_seconds=0.1,
)


def remove_commit_fence(monkeypatch):
    commit_steps = Leadership.commit_steps

    async def commit_in_any_epoch(self, epoch, *arguments):
        unfenced = Leadership(UnfencedStore(self._store), self._name)
        await commit_steps(unfenced, epoch, *arguments)

    monkeypatch.setattr(Leadership, "commit_steps", commit_in_any_epoch)


class UnfencedStore:
    def __init__(self, store, key_prefix=keys.EPOCH):
        self._store = store
        self._key_prefix = key_prefix

    async def run_transaction(self, conditions, *branches):
        return await self._store.run_transaction(
            [each for each in conditions if not each.key.startswith(self._key_prefix)], *branches
        )


def store_settlements_nowhere(monkeypatch):
    put_settlement = ReplicaClient.put_settlement
    monkeypatch.setattr(ReplicaClient, "put_settlement", lambda self, data: put_settlement(self, data + b" "))


def remove_incarnation_fence(monkeypatch):
    commit_steps = Leadership.commit_steps

    async def commit_with_any_incarnation(self, *arguments):
        unfenced = Leadership(UnfencedStore(self._store, keys.INCARNATIONS), self._name, self._replicas)
        await commit_steps(unfenced, *arguments)

    monkeypatch.setattr(Leadership, "commit_steps", commit_with_any_incarnation)


def pin_stale_profiles(monkeypatch):
    record_begin = Pipeline.record_begin
    monkeypatch.setattr(
        Pipeline, "record_begin", lambda self, revision, _, *times: record_begin(self, revision, (), *times)
    )
    # The replicas would refuse these steps.
    monkeypatch.setattr(payloads, "verify_successor", lambda *_: None)


def reset_optimizer_on_failover(monkeypatch):
    load_training_state = models.load_training_state

    async def load_changed_state(*arguments, **options):
        weights, checkpoint = await load_training_state(*arguments, **options)
        return weights, dataclasses.replace(checkpoint, second_moment=np.full_like(weights, 0.1))

    monkeypatch.setattr(models, "load_training_state", load_changed_state)


def reset_planner_array_on_failover(monkeypatch, name):
    load_planner_state = storage.load_planner_state

    async def load_changed_state(*arguments):
        checkpoint = await load_planner_state(*arguments)
        return dataclasses.replace(checkpoint, **{name: np.zeros_like(getattr(checkpoint, name))})

    monkeypatch.setattr(storage, "load_planner_state", load_changed_state)


def reset_cursors_on_failover(monkeypatch):
    reset_planner_array_on_failover(monkeypatch, "cursors")


def reset_standings_on_failover(monkeypatch):
    reset_planner_array_on_failover(monkeypatch, "standings")


def reset_skill_totals_on_failover(monkeypatch):
    monkeypatch.setattr(
        storage, "PlannerState", lambda *arguments: PlannerState(*arguments[:2], {}, *arguments[3:])
    )
    # The replicas would refuse some of these steps.
    monkeypatch.setattr(payloads, "verify_skill_gains", lambda *_: None)


def make_nodes_ignore_exclusions(monkeypatch):
    monkeypatch.setattr("guildhall.agent.visits.list_excluded_tasks", lambda *_: ())


def trust_nodes_to_exclude_tasks(monkeypatch):
    make_nodes_ignore_exclusions(monkeypatch)
    monkeypatch.setattr(updates, "count_tasks", lambda *_: {})


def apply_updates_twice(monkeypatch):
    add_vectors = Collective.add_vectors

    def add_doubled_vectors(self, step, name, term, *arguments):
        factor = 2 if name == "update" else 1
        return add_vectors(self, step, name, term._replace(vector=factor * term.vector), *arguments)

    monkeypatch.setattr(Collective, "add_vectors", add_doubled_vectors)
    # The replicas would refuse these steps.
    monkeypatch.setattr(payloads, "verify_fingerprints", lambda *_: None)


def swap_scores(monkeypatch):
    record_scores = PendingStep.record_scores

    def record_swapped_scores(self, name, message):
        scores = dict(zip(message.scores, reversed(message.scores.values()), strict=True))
        record_scores(self, name, replace(message, scores=scores))

    monkeypatch.setattr(PendingStep, "record_scores", record_swapped_scores)


def ignore_lost_workers(monkeypatch):
    monkeypatch.setattr(Pipeline, "fail_worker", lambda *_: None)


def ignore_lost_uploaders(monkeypatch):
    monkeypatch.setattr(Uploader, "handle_disconnect", lambda *_: None)


def ignore_broken_links_between_workers(monkeypatch):
    monkeypatch.setattr(EpochTrainer, "handle_peer_failure", lambda *_: None)


def continue_without_a_silent_host(monkeypatch):
    receive_slice = Collective._receive_slice

    async def receive_slice_or_zeros(self, sender, topic, template):
        try:
            async with asyncio.timeout(0.5 if topic.name.startswith("update") else None):
                return await receive_slice(self, sender, topic, template)
        except TimeoutError:
            return CountedSum(np.zeros_like(template), (0,) * len(StepCounts._fields))

    monkeypatch.setattr(Collective, "_receive_slice", receive_slice_or_zeros)
    # The orchestrator compares the hosts' models, and the replicas would refuse these steps.
    monkeypatch.setattr("guildhall.orchestrator.step._identify_result", lambda _: None)
    monkeypatch.setattr(payloads, "verify_fingerprints", lambda *_: None)


def trust_reused_slots(monkeypatch):
    monkeypatch.setattr(Shared, "verify", lambda _: None)


def reuse_gradients_of_aborted_steps(monkeypatch):
    complete_gradient = VisitPasses.complete_gradient

    def get_cached_gradient(self, attempt):
        gradient = complete_gradient(self, attempt)
        cache = vars(self).setdefault("cached_gradients", {})
        # The key lacks the epoch and the step.
        key = attempt.request.excluded_tasks, attempt.node.index, attempt.sample_start, attempt.row_count
        gradient.value[:] = cache.setdefault(key, gradient.value.copy())
        return gradient

    monkeypatch.setattr(VisitPasses, "complete_gradient", get_cached_gradient)


def keep_cursors_of_aborted_steps(monkeypatch):
    assign_members = Shard.assign_members

    def assign_with_own_cursors(self, states):
        # The session registry outlives the epoch.
        earlier_cursors = vars(self._sessions).setdefault("earlier_cursors", {})
        assign_members(self, states)
        for member_id, cursors in self._cursors.items():
            for index, cursor in earlier_cursors.get(member_id, {}).items():
                cursors[index] = max(cursors[index], cursor)
            earlier_cursors[member_id] = cursors

    monkeypatch.setattr(Shard, "assign_members", assign_with_own_cursors)


def reset_periods_on_failover(monkeypatch):
    monkeypatch.setattr(
        storage, "PlannerState", lambda *arguments: PlannerState(*arguments[:3], b"", *arguments[4:])
    )


def change_periods_before_they_end(monkeypatch):
    def choose_in_every_step(step, quotas, previous_periods, *arguments):
        return choose_periods(step, quotas, np.ones_like(previous_periods), *arguments)

    monkeypatch.setattr(planning, "choose_periods", choose_in_every_step)


def keep_the_quota_of_one_step_for_a_period(monkeypatch):
    monkeypatch.setattr(planning, "compute_step_quotas", lambda quotas, *_: quotas)


def let_nearby_members_fill_the_batch(monkeypatch):
    monkeypatch.setattr(planning, "compute_step_quotas", earlier_schedule.compute_step_quotas)


def reset_backlogs_on_failover(monkeypatch):
    monkeypatch.setattr(storage, "PlannerState", lambda *arguments: PlannerState(*arguments[:5]))


def never_forget_an_overrun(monkeypatch):
    record_step = DurationEstimate.record_step

    def record_largest_overrun(self, *arguments):
        earlier_seconds = self.overrun_seconds.copy()
        record_step(self, *arguments)
        self.overrun_seconds = np.maximum(self.overrun_seconds, earlier_seconds)

    monkeypatch.setattr(DurationEstimate, "record_step", record_largest_overrun)


def reset_skill_totals_of_moved_members(monkeypatch):
    assign_members = Shard.assign_members

    def assign_without_totals(self, states):
        assign_members(
            self, [replace(state, skill_totals={}) for state in states] if self.member_ids else states
        )

    monkeypatch.setattr(Shard, "assign_members", assign_without_totals)
    monkeypatch.setattr(payloads, "verify_skill_gains", lambda *_: None)


# Each is a shape, and the pairs of phase and fault that it receives.
SCENARIOS = {
    "power_loss": (SMALL_SHAPE, [(Phase.COMMIT, Fault.POWER_LOSS)]),
    "lost_uploader": (SMALL_SHAPE, [(Phase.UPLOAD, Fault.MACHINE_LOSS)]),
    "lost_slice_owner": (DISTRIBUTED_SHAPE, [(Phase.REGION_TOTAL, Fault.CRASH)]),
    "paused_slice_owner": (DISTRIBUTED_SHAPE, [(Phase.REGION_TOTAL, Fault.PAUSE)]),
    "host_lost_between_hops": (SMALL_SHAPE, [(Phase.SLICE_TERM, Fault.MACHINE_LOSS)]),
    "broken_link": (SMALL_SHAPE, [(Phase.SLICE_TERM, Fault.BROKEN_LINK)]),
    "reused_slots": (
        DISTRIBUTED_SHAPE,
        [(Phase.SHARE_MODEL, Fault.REUSED_SLOTS), (Phase.FORWARD, Fault.REUSED_SLOTS)],
    ),
    "aborted_steps": (DISTANT_SHAPE, [(Phase.SCORE, Fault.UNKNOWN_OUTCOME)]),
    "slow_member": (dataclasses.replace(SMALL_SHAPE, slow_member_seconds=0.5), [(Phase.EDIT, Fault.REORDER)]),
    "moving_members": (
        SMALL_SHAPE,
        [(Phase.FORWARD, Fault.UNKNOWN_OUTCOME), (Phase.FORWARD, Fault.BROKEN_LINK)],
    ),
}
WRONG_RESULT = "the (score|status|gain|half difference|model|validation loss|optimizer state) "
NO_PROGRESS = "skips no member"
# The seeds of `guildhall simulate`, with their random shapes and faults, must find these.
CAMPAIGN_DEFECTS = [
    (store_settlements_nowhere, "the settlement of .* was committed while only"),
    (remove_commit_fence, "the epoch that committed|was committed while only"),
    (pin_stale_profiles, "its begin transaction requires|does not pin the acknowledged"),
    (reset_optimizer_on_failover, WRONG_RESULT),
    (reset_cursors_on_failover, "sample cursor"),
    (apply_updates_twice, "the model after"),
    (swap_scores, "the score of"),
    (ignore_lost_workers, f"{NO_PROGRESS}|orchestrator-. failed"),
    (keep_cursors_of_aborted_steps, "sample cursor"),
    (reset_periods_on_failover, "has period=. after previous_period"),
    (change_periods_before_they_end, "has period=. after previous_period"),
    (keep_the_quota_of_one_step_for_a_period, "has (sample_count|backlog)="),
    (let_nearby_members_fill_the_batch, "has (sample_count|backlog)="),
]
DEFECTS = [
    (reset_standings_on_failover, "power_loss", "has discount="),
    (reset_backlogs_on_failover, "power_loss", "has (backlog|sample_count|awaits_first_visit)="),
    (reset_skill_totals_on_failover, "power_loss", "the status .*MaxTotalSkillGain"),
    (trust_nodes_to_exclude_tasks, "moving_members", "is APPLIED .*ExcludeTask"),
    (ignore_lost_workers, "lost_slice_owner", f"{NO_PROGRESS}|orchestrator-. failed"),
    (ignore_lost_workers, "host_lost_between_hops", f"{NO_PROGRESS}|orchestrator-. failed"),
    (continue_without_a_silent_host, "paused_slice_owner", "the (model after|validation loss of)"),
    (ignore_lost_uploaders, "lost_uploader", NO_PROGRESS),
    (ignore_broken_links_between_workers, "broken_link", NO_PROGRESS),
    (trust_reused_slots, "reused_slots", f"not a model's|{WRONG_RESULT}"),
    (reuse_gradients_of_aborted_steps, "aborted_steps", WRONG_RESULT),
    (never_forget_an_overrun, "slow_member", f"{NO_PROGRESS}|as slow_nodes"),
    (reset_skill_totals_of_moved_members, "moving_members", "the status .*MaxTotalSkillGain"),
]


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_scenario_without_a_defect_has_faults_and_no_violation(scenario):
    result = run_scenario(0, *SCENARIOS[scenario])

    assert result.violation is None
    assert result.coverage


@pytest.mark.parametrize(
    ("introduce_defect", "scenario", "expected_pattern"),
    DEFECTS,
    ids=[f"{defect.__name__}-{scenario}" for defect, scenario, _ in DEFECTS],
)
def test_defect_is_detected(monkeypatch, introduce_defect, scenario, expected_pattern):
    introduce_defect(monkeypatch)

    violations = (run_scenario(seed, *SCENARIOS[scenario]).violation for seed in range(MAX_SEED_COUNT))

    assert re.search(expected_pattern, next(filter(None, violations), "no violation"))


def test_workers_veto_the_updates_of_nodes_that_ignore_exclusions(monkeypatch):
    make_nodes_ignore_exclusions(monkeypatch)

    assert [run_scenario(seed, *SCENARIOS["moving_members"]).violation for seed in range(3)] == [None] * 3


@pytest.mark.parametrize(
    ("introduce_defect", "expected_pattern"),
    CAMPAIGN_DEFECTS,
    ids=[defect.__name__ for defect, _ in CAMPAIGN_DEFECTS],
)
def test_random_campaign_detects_defect(monkeypatch, introduce_defect, expected_pattern):
    introduce_defect(monkeypatch)

    violations = (run_seed(seed).violation for seed in range(MAX_CAMPAIGN_SEED_COUNT))

    assert re.search(expected_pattern, next(filter(None, violations), "no violation"))


def erase_disk_between_acknowledgement_and_commit():
    """Return the final model version. Random seeds rarely combine the three faults that this needs."""
    with simulate_cluster(scheduler := Scheduler(seed=0), ClusterShape()) as cluster:

        def replace_disk():
            cluster.processes["ledger-0"].kill_process()
            cluster.disks["ledger-0"].erase_files()
            cluster.checker.record_damage("ledger-0")
            cluster.start_process("ledger-0")

        def delay_first_commit(packet):
            if Phase.COMMIT.matches_packet(packet):
                cluster.network.on_packet = None
                packet.delay_seconds = 0.2
                scheduler.schedule_call(0, replace_disk)

        cluster.processes["ledger-2"].kill_process()
        cluster.network.on_packet = delay_first_commit
        scheduler.advance_time(3)
    return cluster.checker.model_version


def test_missing_incarnation_fence_is_detected(monkeypatch):
    assert erase_disk_between_acknowledgement_and_commit() > 0

    remove_incarnation_fence(monkeypatch)

    with pytest.raises(ViolationError, match=re.escape("while only ['ledger-1'] had stored it")):
        erase_disk_between_acknowledgement_and_commit()
