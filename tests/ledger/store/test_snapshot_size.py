"""The size that one member can add to a snapshot has a bound, whatever the number of its changes."""

import random
import string

from guildhall.accounting.control import events
from guildhall.accounting.control import state as control
from guildhall.accounting.control.dataset_priority import MAX_EARLIER_REPORT_COUNT
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import MAX_IDENTIFIER_LENGTH
from guildhall.accounting.profiles import MaxSkillLoss
from guildhall.api.renewals import MAX_SUCCESSOR_COUNT
from guildhall.api.routes.tokens import MAX_TOKEN_COUNT
from guildhall.ledger.store.state import advance_state, encode_snapshot
from tests.support.replica_chain import Chain

MEMBER_ID = "member-0"
DOCUMENTED_MAX_BYTES = 125_000


def generate_text(generator, length=MAX_IDENTIFIER_LENGTH, alphabet=string.ascii_lowercase + string.digits):
    return "".join(generator.choices(alphabet, k=length))


def generate_replacements(generator, state, node_ids):
    """Yield changes that replace every token, certificate, dataset and rule with one of maximum size."""
    member = state.members[MEMBER_ID]
    yield from map(events.TokenRevoked, state.tokens)
    for role in ["member", "enrollment"] * MAX_TOKEN_COUNT:
        yield events.TokenIssued(generator.randbytes(32).hex(), role, MEMBER_ID, generator.getrandbits(31))
    yield from (events.NodeEnrolled(MEMBER_ID, node_id, ()) for node_id in member.nodes)
    for index, node_id in enumerate(node_ids):
        serials = tuple(generator.randbytes(20).hex() for _ in range(1 + MAX_SUCCESSOR_COUNT))
        yield events.NodeEnrolled(MEMBER_ID, node_id, serials[:1])
        digest = generate_text(generator, 128, string.ascii_letters + string.digits)
        yield events.NodeDataChanged(MEMBER_ID, node_id, generator.getrandbits(40), digest)
        is_active = index >= len(node_ids) - control.MAX_NODES_PER_MEMBER
        for serial_count in range(2, len(serials) + 1) if is_active else [0]:
            yield events.NodeEnrolled(MEMBER_ID, node_id, serials[:serial_count])
    rules = tuple(MaxSkillLoss(name, generator.random()) for name in state.skills)
    yield events.ProfileEdited(MEMBER_ID, member.profile.version + 1, rules)


def test_snapshot_stops_growing_while_a_member_keeps_replacing_its_state():
    generator, chain = random.Random(0), Chain()
    state = advance_state(None, chain.payloads[0].record)

    def measure_snapshot(*changes):
        nonlocal state
        # A snapshot includes its last record, so that one has no events.
        for payload in (chain.append_step(*changes), chain.append_step()):
            state = advance_state(state, payload.record)
        return sum(map(len, encode_snapshot(state)))

    month = chain.control.manifest.first_month
    initial_size = measure_snapshot(
        events.PayRulesScheduled(PayRules(), month), events.PayRulesAdopted(month)
    )
    for _ in range(control.MAX_SKILLS_PER_MEMBER):
        probe = generator.randbytes(32).hex()
        measure_snapshot(events.SkillRegistered(generate_text(generator), probe, 256, MEMBER_ID))
    node_ids = [*chain.control.members[MEMBER_ID].nodes]
    node_ids += (generate_text(generator) for _ in range(control.MAX_NODE_IDS_PER_MEMBER - 1))
    sizes = [
        measure_snapshot(*generate_replacements(generator, chain.control, node_ids)) - initial_size
        for _ in range(MAX_EARLIER_REPORT_COUNT + 4)
    ]
    assert max(sizes) <= DOCUMENTED_MAX_BYTES
    assert sizes[-1] - sizes[MAX_EARLIER_REPORT_COUNT] < 1000
