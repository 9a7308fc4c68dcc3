"""The table that follows the changed members equals one that has read all of them."""

import random

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, MaxSkillGain
from guildhall.scheduling.members import MemberTable
from tests.support.worker import create_control


def draw_change(control, generator):
    member, number = generator.choice(control.list_enrolled_members()), control.sequence
    rules = generator.choice([(), (DenyAll(),), (MaxSkillGain(generator.choice(list(control.skills))),)])
    node_id = generator.choice(list(member.nodes) or ["first"])
    changes = [
        events.ProfileEdited(member.member_id, member.profile.version + 1, rules),
        events.MemberAdmitted(f"member-{number}"),
        events.NodeEnrolled(member.member_id, node_id, (str(number),) if node_id not in member.nodes else ()),
        events.SampleLimitChanged(member.member_id, generator.randrange(1, 500)),
        events.SkillRegistered(f"skill-{number}", "1" * 64, generator.choice([64, 2048])),
        events.PolicyChanged(
            TrainingPolicy(probe_sample_budget=generator.choice([64, 512]), max_quota=number)
        ),
    ]
    if member.nodes and member.nodes[node_id].certificate_serials:
        changes += 2 * [
            events.NodeDataChanged(member.member_id, node_id, generator.randrange(999), str(number % 3))
        ]
    if member.index:
        changes.append(events.MemberRemoved(member.member_id))
    return generator.choice(changes)


def assert_equal_tables(table, control):
    table.update_members(control)
    expected = MemberTable()
    expected.update_members(control)
    assert table.allocation.quotas == expected.allocation.quotas
    for name in vars(expected).keys() - {"allocation"}:
        np.testing.assert_equal(vars(table)[name], vars(expected)[name], name)


def test_table_follows_any_change_and_returns_to_an_earlier_state():
    generator, table, control = random.Random(0), MemberTable(), create_control(["a", "b", "c", "d"])
    change, states = events.SkillRegistered("skill", "1" * 64, 1024), []
    for _ in range(150):
        control = apply_events(control, [events.Event(control.sequence + 1, change)])
        states.append(control)
        # A new epoch starts from the committed state.
        assert_equal_tables(table, generator.choice(states[-4:]))
        assert_equal_tables(table, control)
        change = draw_change(control, generator)
