import asyncio
import math
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import MaxSkillGain
from guildhall.system.computation_runner import ComputationRunner
from guildhall.worker.collection import GradientCollector
from guildhall.worker.dispatch import Dispatcher, PrepareVisit, StartVisit, Wait
from guildhall.worker.share_requests import ShareRequests
from guildhall.worker.visits import count_visits_per_order
from tests.support.worker import create_control

CABLE, OTHER_CABLE, FIBER = MEMBERS = list(create_control(["a", "b", "c"]).members.values())


def create_dispatcher(round_trips, members_without_probes):
    return Dispatcher(MEMBERS, dict(enumerate(round_trips)), lambda each: each not in members_without_probes)


def take_actions(dispatcher, elapsed_seconds):
    """Return the type and the field of each action, up to the first Wait. Tuples alone would be equal."""
    actions = []
    while action := dispatcher.choose_action(elapsed_seconds):
        actions.append((type(action), action[0]))
        if isinstance(action, Wait):
            break
    return actions


def test_faster_members_yield_until_the_slowest_has_its_probes():
    blocked = [CABLE]
    dispatcher = create_dispatcher([0.36, 0.36, 0.06], blocked)
    assert take_actions(dispatcher, 0.0) == [
        (PrepareVisit, CABLE),
        (StartVisit, OTHER_CABLE),
        (Wait, pytest.approx(0.3)),
    ]
    blocked.clear()
    dispatcher.handle_probe()
    assert take_actions(dispatcher, 0.02) == [(StartVisit, CABLE), (StartVisit, FIBER)]


def test_slow_probe_delays_another_member_by_at_most_its_slack():
    dispatcher = create_dispatcher([0.36, 0.36, 0.06], [CABLE])
    take_actions(dispatcher, 0.0)
    dispatcher.handle_probe()
    assert take_actions(dispatcher, 0.3) == [(StartVisit, FIBER), (Wait, None)]


@pytest.mark.parametrize("round_trips", [[0.0015, 0.001, 0.001], [math.inf, 0.1, 0.0], [0.3, math.inf, 0.3]])
def test_no_member_yields_without_a_known_slack(round_trips):
    assert take_actions(create_dispatcher(round_trips, [CABLE]), 0.0) == [
        (PrepareVisit, CABLE),
        (StartVisit, OTHER_CABLE),
        (StartVisit, FIBER),
        (Wait, None),
    ]


def test_members_keep_their_order_when_their_probes_arrive():
    blocked = list(MEMBERS)
    dispatcher = create_dispatcher([0.0] * 3, blocked)
    take_actions(dispatcher, 0.0)
    blocked.remove(CABLE)
    blocked.remove(FIBER)
    dispatcher.handle_probe()
    assert take_actions(dispatcher, 0.0) == [(StartVisit, CABLE), (StartVisit, FIBER), (Wait, None)]


def test_later_probe_does_not_move_a_faster_member_ahead():
    blocked = list(MEMBERS)
    dispatcher = create_dispatcher([0.0] * 3, blocked)
    take_actions(dispatcher, 0.0)
    for member in CABLE, FIBER, OTHER_CABLE:
        blocked.remove(member)
        dispatcher.handle_probe()
    assert take_actions(dispatcher, 0.0) == [(StartVisit, member) for member in MEMBERS]


def test_large_cooperative_changes_nodes_less_often():
    counts = [count_visits_per_order(member_count) for member_count in (1, 127, 128, 400, 511, 6000)]
    assert counts == [16, 16, 128, 256, 256, 256]


def test_last_probe_starts_its_member_before_the_remaining_ones():
    started = []

    async def start_visits():
        probe = asyncio.get_running_loop().create_future()
        requests = ShareRequests.__new__(ShareRequests)
        requests._receive_probe = lambda _: probe
        requests._plan = Mock(control=Mock(resolve_rules=lambda member: member.profile.rules))
        cable = replace(CABLE, profile=replace(CABLE.profile, rules=(MaxSkillGain("risk", 0.0),)))

        def prepare_visit(*_):
            asyncio.get_running_loop().call_soon(probe.set_result, None)
            return []

        shard = Mock(
            prepare_visit=prepare_visit, start_visit=lambda each, _: started.append(each.index) or []
        )
        collector = GradientCollector(shard, None, None, None, requests, ComputationRunner(), None, None)
        plan = Mock(message=Mock(round_trip_seconds=dict.fromkeys(range(3), 0.0)))
        await collector._start_visits(plan, [cable, OTHER_CABLE, FIBER])

    asyncio.run(start_visits())
    assert started.index(CABLE.index) < started.index(FIBER.index)
