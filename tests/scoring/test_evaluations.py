"""Probes, rules and scores as a host computes them, compared with plain float64 evaluations."""

import asyncio
import pickle

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Reason, Status
from guildhall.accounting.profiles import MaxSkillGain, MaxSkillLoss, MaxTotalSkillGain
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.validation_draw import ValidationDraw
from guildhall.backends.selection import BACKEND_VARIABLE, BACKENDS
from guildhall.data.batch import FITTED_ROW, MEASURED_ROW, Batch, encode_batch
from guildhall.dataplane.arena import Arena, ExpiredHandleError, Shared
from guildhall.dataplane.collective import Collective
from guildhall.dataplane.models import ModelState
from guildhall.errors import NotFoundError, UnavailableError
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.learning.skill_baseline import SkillBaseline, evaluate_probe
from guildhall.learning.validation_pool import select_samples
from guildhall.scoring.assets import create_asset_loader
from guildhall.scoring.evaluations import DirectionRequest, HostEvaluations
from guildhall.scoring.jobs import evaluate_skill_rule
from guildhall.scoring.probe_exchange import ProbeExchange
from guildhall.scoring.probes import HostProbes
from guildhall.scoring.rules import RuleEvaluator
from guildhall.scoring.scores import score_updates
from guildhall.scoring.service import ScoringService
from guildhall.testing.simulator.backend import SimulatedBackend, get_flat_model
from guildhall.testing.simulator.model import compute_gradients, compute_losses, create_genesis, get_samples
from guildhall.wire.step_messages import HostLayout
from tests.support.coroutines import run_async
from tests.support.peers import MemoryNetwork

WEIGHTS = np.array([0.5, -0.4, 0.3, 0.6], np.float32)
UPDATES = np.random.default_rng(0).normal(0, 0.002, (5, len(WEIGHTS))).astype(np.float32)
SAMPLE_COUNT = 48


@pytest.fixture(autouse=True)
def use_small_jobs(monkeypatch):
    monkeypatch.setitem(BACKENDS, "simulated", SimulatedBackend)
    monkeypatch.setenv(BACKEND_VARIABLE, "simulated")
    monkeypatch.setattr(ScoringService, "samples_per_job", 4)


class InlineQueue:
    """Runs all jobs in this process, and therefore with the caches of one scorer."""

    def __init__(self):
        self._arena = Arena()
        self.shared_results = []

    def run_job(self, priority, function, *arguments):
        result = asyncio.get_running_loop().create_future()
        result.set_result(function(get_flat_model(), *pickle.loads(pickle.dumps(arguments))))
        return result

    def run_shared_job(self, priority, function, *arguments):
        def share_result(*values):
            self.shared_results.append(self._arena.share_value(function(*values)))
            return Shared(self.shared_results[-1].handle)

        return self.run_job(priority, share_result, *arguments)


class Host:
    """The digest of an asset is the seed of its samples."""

    def __init__(self, layout, peers):
        self.has_replicas = self.has_assets = True
        self.drawn_rows = {}
        self.arena = Arena()
        self.parent = self.share_model(WEIGHTS)
        self.scoring = ScoringService(
            get_flat_model(), self.arena, InlineQueue(), create_asset_loader(self._get_asset, self.arena)
        )
        self.evaluations = HostEvaluations(self.scoring, Collective(1, layout, peers))
        self.exchange = ProbeExchange(1, layout, peers, self.scoring)
        self._probes = HostProbes(self.scoring, self.exchange)

    async def obtain_probe(self, control, parent=None, owner=None, step=0):
        return await self._probes.obtain_probe(control, step, parent or self.parent, "first", owner)

    def create_evaluator(self, probe, parent=None):
        arrival = asyncio.get_running_loop().create_future()
        arrival.set_result(probe)
        return RuleEvaluator(self.scoring, parent or self.parent, {"first": arrival}.__getitem__)

    def share_model(self, weights):
        return self.arena.share_value(ModelState(weights, np.ones_like(weights)))

    async def compute_scores(self, control, draw=None, step=0):
        baseline = await self.evaluations.create_baseline(control, step, self.parent, draw)
        self.drawn_rows[draw] = baseline.drawn_rows
        updates = list(map(self.arena.share_value, UPDATES))
        results = await score_updates(self.scoring, self.parent, baseline, updates)
        return [result.score / SCORE_UNITS_PER_LOSS for result in results]

    async def evaluate_rule(self, control, rule, update):
        evaluator = self.create_evaluator(await self.obtain_probe(control))
        return await evaluator.evaluate_rules(self.arena.share_value(update), [rule], {}, {})

    async def _get_asset(self, sha256):
        if not self.has_replicas:
            raise UnavailableError("no replica is reachable")
        if not self.has_assets:
            raise NotFoundError(f"no asset has sha256={sha256}")
        return encode_batch(get_samples(int(sha256), SAMPLE_COUNT))


def create_hosts(host_count=1):
    layout = [HostLayout((f"worker-{index}",)) for index in range(host_count)]
    return [Host(layout, peer) for peer in MemoryNetwork(layout).peers.values()]


def create_control(seed, scoring="direct"):
    """Return a state whose probe, pool and held-out set are the samples of seed."""
    control = apply_events(None, decode_record(create_genesis({}, scoring=scoring).record).events)
    skills = {"first": replace(control.skills["first"], probe=str(seed))}
    return replace(control, skills=skills, validation_set=str(seed), held_out_set=str(seed))


def compute_gains(pool, drawn_rows=None, first_task_weight=1):
    samples = select_samples(pool, drawn_rows)
    losses = compute_losses(WEIGHTS.astype(np.float64), samples)
    gains = losses - [compute_losses((WEIGHTS + each).astype(np.float64), samples) for each in UPDATES]
    gains *= np.where(samples.tasks == 0, first_task_weight, 1)
    return (gains * (drawn_rows.decode_weights() if drawn_rows else 1)).mean(axis=1)


@run_async
async def test_changed_probe_or_model_is_not_answered_from_a_cache():
    (host,) = create_hosts()
    for seed, weights in [(1, WEIGHTS), (2, WEIGHTS), (2, -2 * WEIGHTS), (1, WEIGHTS)]:
        control = create_control(seed)
        samples = get_samples(seed, SAMPLE_COUNT)

        probe = await host.obtain_probe(control, host.share_model(weights))
        held_out_loss = await host.evaluations.compute_held_out_loss(control, 0, host.share_model(weights))

        result = probe.result.value
        assert result.sample_losses == pytest.approx(compute_losses(weights, samples))
        assert result.gradient == pytest.approx(compute_gradients(weights, samples).mean(axis=0))
        losses = compute_losses(weights, samples)
        assert held_out_loss.mean == pytest.approx(losses.mean())
        task_indexes = range(len(control.manifest.model.tasks))
        expected_task_losses = [losses[samples.tasks == index].mean() for index in task_indexes]
        assert held_out_loss.task_losses == pytest.approx(expected_task_losses)
        accuracies = [(losses[samples.tasks == index] < np.log(2)).mean() for index in task_indexes]
        assert held_out_loss.task_metrics == pytest.approx(accuracies)


@pytest.mark.parametrize("host_count", [1, 4])
@pytest.mark.parametrize(("scoring", "tolerance"), [("direct", 1e-8), ("sampled", 1e-5)])
@run_async
async def test_repeated_step_is_scored_on_its_own_pool_and_draw(scoring, tolerance, host_count):
    hosts = create_hosts(host_count)
    for seed, draw in [(1, None), (2, None), (2, ValidationDraw(1, 32)), (2, ValidationDraw(2, 32))]:
        control = create_control(seed, scoring)

        scores = await asyncio.gather(*(host.compute_scores(control, draw) for host in hosts))

        expected = compute_gains(get_samples(seed, SAMPLE_COUNT), hosts[0].drawn_rows[draw])
        assert scores[0] == pytest.approx(expected, abs=tolerance)
        assert scores == [scores[0]] * host_count


@pytest.mark.parametrize("draw", [None, ValidationDraw(1, 32), ValidationDraw(1, SAMPLE_COUNT)])
@pytest.mark.parametrize(("scoring", "tolerance"), [("direct", 3e-8), ("sampled", 1e-5)])
@run_async
async def test_task_weight_multiplies_the_gain_on_that_task(draw, scoring, tolerance):
    (host,) = create_hosts()
    control = create_control(1, scoring)
    policy = replace(control.policy, task_weights={control.manifest.model.tasks[0].name: 3.0})

    scores = await host.compute_scores(replace(control, policy=policy), draw)

    pool = get_samples(1, SAMPLE_COUNT)
    assert scores == pytest.approx(compute_gains(pool, host.drawn_rows[draw], 3), abs=tolerance)
    assert scores != pytest.approx(compute_gains(pool, host.drawn_rows[draw]), abs=tolerance)


@run_async
async def test_hosts_draw_the_same_weighted_rows_however_many_steps_they_overlap():
    fast_host, slow_host = create_hosts(2)
    control = create_control(1)
    draws = [ValidationDraw(step, 16) for step in range(12)]

    overlapping = asyncio.gather(*(fast_host.compute_scores(control, draw, draw.seed) for draw in draws))
    scores = [await slow_host.compute_scores(control, draw, draw.seed) for draw in draws]

    assert await overlapping == scores
    assert fast_host.drawn_rows == slow_host.drawn_rows
    last_rows = fast_host.drawn_rows[draws[-1]]
    assert len(last_rows.distinct_weights) > 2
    assert scores[-1] == pytest.approx(compute_gains(get_samples(1, SAMPLE_COUNT), last_rows), abs=1e-8)


@pytest.mark.parametrize(
    ("rule_type", "sign"), [(MaxSkillGain, 1), (MaxTotalSkillGain, 1), (MaxSkillLoss, -1)]
)
@run_async
async def test_rule_vetoes_exactly_the_updates_that_exceed_its_limit(rule_type, sign):
    (host,) = create_hosts()

    verdicts = [await host.evaluate_rule(create_control(1), rule_type("first"), each) for each in UPDATES]

    gains = compute_gains(get_samples(1, SAMPLE_COUNT))
    expected = [Status.VETOED if sign * gain > 0 else Status.APPLIED for gain in gains]
    assert [verdict.status for verdict in verdicts] == expected
    assert len(set(expected)) == 2


@pytest.mark.parametrize("rule", [MaxSkillGain("first", 100), MaxTotalSkillGain("first", 100)])
@run_async
async def test_update_is_blocked_only_while_its_probe_is_unavailable(rule):
    (host,) = create_hosts()
    for host.has_assets, expected_reason in [(False, Reason.RULE_ERROR), (True, Reason.NONE)]:
        assert (await host.evaluate_rule(create_control(1), rule, UPDATES[0])).reason == expected_reason


@run_async
async def test_worker_that_cannot_reach_a_replica_for_a_probe_fails_instead_of_skipping_members():
    (host,) = create_hosts()
    host.has_replicas = False
    with pytest.raises(UnavailableError):
        await host.obtain_probe(create_control(1))


@pytest.mark.parametrize("samples_per_job", [4, SAMPLE_COUNT])
@run_async
async def test_probes_and_baseline_outlive_the_scorer_that_computed_them(monkeypatch, samples_per_job):
    monkeypatch.setattr(ScoringService, "samples_per_job", samples_per_job)
    (host,) = create_hosts()
    control = create_control(1)
    probe = await host.obtain_probe(control)
    baseline = await host.evaluations.create_baseline(control, 0, host.parent, None)
    evaluator = host.create_evaluator(probe)
    update = host.arena.share_value(UPDATES[0])

    host.scoring.queue.shared_results.clear()

    verdict = await evaluator.evaluate_rules(update, [MaxSkillGain("first", 100)], {}, {})
    (result,) = await score_updates(host.scoring, host.parent, baseline, [update])
    assert verdict.status == Status.APPLIED
    expected_gain = compute_gains(get_samples(1, SAMPLE_COUNT))[0]
    assert result.score / SCORE_UNITS_PER_LOSS == pytest.approx(expected_gain, abs=1e-8)


@run_async
async def test_lost_probe_is_not_recorded_as_a_rule_error():
    (host,) = create_hosts()
    probe = await host.obtain_probe(create_control(1))
    released_handle = host.arena.share_value(probe.result.value).handle
    probe = probe._replace(result=Shared(released_handle))
    update = host.arena.share_value(UPDATES[0])

    with pytest.raises(ExpiredHandleError):
        evaluate_skill_rule(get_flat_model(), host.parent, probe, update, MaxSkillGain("first", 100), 0, {})


@run_async
async def test_no_score_or_verdict_is_published_after_the_parent_was_released():
    (host,) = create_hosts()
    parent = Shared(host.parent.handle)
    baseline = await host.evaluations.create_baseline(create_control(1), 0, parent, None)
    updates = [host.arena.share_value(UPDATES[0])]
    await score_updates(host.scoring, parent, baseline, updates)
    evaluator = host.create_evaluator(None, parent)

    host.parent = None

    with pytest.raises(ExpiredHandleError):
        await score_updates(host.scoring, parent, baseline, updates)
    with pytest.raises(ExpiredHandleError):
        evaluator.verify_inputs()


@pytest.mark.parametrize("owner_state", ["healthy", "without the probe", "other backend"])
@run_async
async def test_probe_of_another_host_gives_the_float64_verdicts(owner_state):
    owner, receiver = hosts = create_hosts(2)
    owner.has_assets = owner_state != "without the probe"
    if owner_state == "other backend":
        owner.exchange._backend = "other"
    control = create_control(1)

    _, probe = await asyncio.gather(*(host.obtain_probe(control, owner="worker-0") for host in hosts))

    has_evaluated_probe = bool(receiver.scoring.queue.shared_results)
    assert has_evaluated_probe == (owner_state != "healthy")
    samples = get_samples(1, SAMPLE_COUNT)
    weights = WEIGHTS.astype(np.float64)
    gradient = compute_gradients(weights, samples).mean(axis=0)
    evaluator = receiver.create_evaluator(probe)
    for update in UPDATES:
        measured_gain = (compute_losses(weights, samples) - compute_losses(weights + update, samples)).mean()
        gain = max(-gradient @ update, measured_gain)
        for offset, expected in (1e-11, Status.APPLIED), (-1e-11, Status.VETOED):
            rules = [MaxSkillGain("first", gain + offset)]
            verdict = await evaluator.evaluate_rules(receiver.arena.share_value(update), rules, {}, {})
            assert verdict.status == expected


@run_async
async def test_head_is_fitted_in_parts_and_reaches_the_other_hosts(monkeypatch):
    samples = get_samples(1, SAMPLE_COUNT)
    roles = np.resize(np.int32([FITTED_ROW, MEASURED_ROW]), SAMPLE_COUNT)
    batch = Batch(samples.tokens, samples.lengths, roles, samples.labels)
    monkeypatch.setitem(globals(), "get_samples", lambda *_: batch)
    _, receiver = hosts = create_hosts(2)

    _, probe = await asyncio.gather(
        *(host.obtain_probe(create_control(1), owner="worker-0") for host in hosts)
    )

    assert not receiver.scoring.queue.shared_results
    serial_probe = OwnLabelProbe(get_flat_model(), batch)
    expected = evaluate_probe(serial_probe, WEIGHTS)
    assert probe.result.value.head == pytest.approx(expected.head, abs=1e-14)
    evaluator, update = receiver.create_evaluator(probe), UPDATES[0]
    measured_gain = SkillBaseline(serial_probe, WEIGHTS, expected).compute_gain(update)
    rule_type = MaxSkillGain if measured_gain > 0 else MaxSkillLoss
    for factor, status in (1.1, Status.APPLIED), (0.9, Status.VETOED):
        rules = [rule_type("first", factor * abs(measured_gain))]
        verdict = await evaluator.evaluate_rules(receiver.arena.share_value(update), rules, {}, {})
        assert verdict.status == status


def test_each_group_of_hosts_has_one_owner_of_each_common_skill():
    layout = [HostLayout((f"worker-{index}",), "east" if index < 10 else "west") for index in range(11)]
    hosts = [Host(layout, peer) for peer in MemoryNetwork(layout).peers.values()]

    owners = [host.exchange.assign_owners(("first", "second")) for host in hosts]

    assert owners[:5] == [{"first": "worker-0", "second": "worker-1"}] * 5
    assert owners[5:10] == [{"first": "worker-5", "second": "worker-6"}] * 5
    assert owners[10] == {}


@run_async
async def test_rule_does_not_wait_for_the_probe_of_another_skill():
    (host,) = create_hosts()
    arrivals = {skill: asyncio.get_running_loop().create_future() for skill in ("first", "second")}
    arrivals["first"].set_result(await host.obtain_probe(create_control(1)))
    evaluator = RuleEvaluator(host.scoring, host.parent, arrivals.__getitem__)
    update = host.arena.share_value(UPDATES[0])

    waiting = asyncio.create_task(evaluator.evaluate_rules(update, [MaxSkillGain("second", 100)], {}, {}))
    await asyncio.sleep(0)
    verdict = await evaluator.evaluate_rules(update, [MaxSkillGain("first", 100)], {}, {})

    assert verdict.status == Status.APPLIED
    assert not waiting.done()
    arrivals["second"].set_result(None)
    assert (await waiting).reason == Reason.RULE_ERROR


@run_async
async def test_host_with_many_visits_has_its_directions_before_another_host_starts():
    control, results = create_control(1), [asyncio.Queue() for _ in range(2)]

    def start_baseline(host, batch_size, queue):
        request = DirectionRequest(np.ones_like(WEIGHTS), batch_size, queue.put_nowait)
        return asyncio.create_task(host.evaluations.create_baseline(control, 0, host.parent, None, request))

    first, second = create_hosts(2)
    first_baseline = start_baseline(first, 2 * SAMPLE_COUNT, results[0])
    own_directions = await asyncio.wait_for(results[0].get(), 60)
    assert not first_baseline.done()
    await asyncio.gather(first_baseline, start_baseline(second, SAMPLE_COUNT, results[1]))
    assert own_directions == pytest.approx(results[1].get_nowait(), abs=1e-6)
