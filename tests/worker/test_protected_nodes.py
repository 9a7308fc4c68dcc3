import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import MaxTotalSkillGain
from guildhall.formats.wire.agent_messages import Hello
from guildhall.learning.verdict import Verdict
from guildhall.worker.shard import FilterJob
from tests.support.worker import WorkerHarness


def test_small_step_visits_only_the_consenting_node_of_a_member():
    worker = WorkerHarness()
    hello = Hello("model", 100, "data", discloses_to_members=True)
    worker.connect_agent("consenting", "archive", "second", "archive-second", hello)
    assert worker.sessions.build_status(1, worker.core.control).protected_member_ids == {"clinic"}
    for _ in range(10):
        decisions = worker.run_step(admits_protected_nodes=False)
        assert decisions["archive"].attempt.node.node_id == "second"
        assert decisions["clinic"].verdict == Verdict(Status.SKIPPED, Reason.SMALL_GROUP)
        assert worker.list_attempts("clinic") == []


@pytest.mark.parametrize(("is_withheld", "expected_totals"), [(False, {"skill": 5}), (True, {})])
def test_withheld_step_adds_no_skill_gain(is_withheld, expected_totals):
    worker = WorkerHarness(["archive"])
    worker.append_change(events.SkillRegistered("skill", "0" * 64, 64))
    worker.append_change(events.ProfileEdited("archive", 1, (MaxTotalSkillGain("skill", 1),)))
    worker.start_step()
    (decision,) = worker.shard.finish_step()
    decision.verdict = Verdict(Status.APPLIED, Reason.NONE, skill_gains=(5,))
    worker.shard.advance_skill_totals([decision], is_withheld=is_withheld)
    worker.run_step()
    assert [job.skill_totals for job in worker.list_actions(FilterJob)] == [expected_totals]
