"""Open bugs of replica changes and of the recovery. Each test asserts the promised behavior."""

import contextlib

import pytest

from guildhall.errors import GuildhallError
from guildhall.ledger.etcd.supervisor.generations import (
    LogPosition,
    get_first_term,
)
from guildhall.ledger.etcd.supervisor.membership import Membership
from guildhall.ledger.etcd.supervisor.messages import Report
from guildhall.ledger.etcd.supervisor.recovery import RecoveryBlockedError, choose_seed
from guildhall.ledger.etcd.supervisor.transitions import Blocked, ReplicaState, plan_transition
from guildhall.ledger.replication.replica_client import ReplicaClient
from tests.ledger.etcd.test_growth import GROWING_CONFIGURATION, add_fourth_member
from tests.support.coroutines import run_async
from tests.support.etcd_simulation import create_configuration
from tests.support.replica_set import run_with_replicas


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an added member starts only after a commit")
@run_async
async def test_growth_keeps_a_quorum_if_a_replica_fails_just_as_the_fourth_member_is_added():
    assert (await add_fourth_member("abc", failing_name="a")).has_quorum


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="undoing needs a majority of five to stay")
def test_growth_can_be_undone_after_one_of_the_three_replicas_is_lost():
    membership = Membership(GROWING_CONFIGURATION, 0, 0, member_ids={"a": 1, "b": 2, "c": 3})
    version = GROWING_CONFIGURATION.version
    states = {name: ReplicaState(version, version, is_member_serving=name in "bc") for name in "bcde"}
    states["a"] = ReplicaState(problem="unreachable")

    assert not isinstance(plan_transition(membership, create_configuration(3), states), Blocked)


@pytest.mark.xfail(strict=True, raises=RecoveryBlockedError, reason="it needs the lost name and address")
def test_two_intact_disks_of_three_recover_with_a_replacement_machine():
    position = LogPosition(get_first_term(1), index=9, ledger_id=1)
    reports = {"a": Report(position), "b": Report(position), "d": Report(None, is_new=True)}

    assert choose_seed(create_configuration(3), reports)[1] == position


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replica checks only the authority and role")
def test_certificate_of_a_removed_host_cannot_write_to_the_ledger(tmp_path):
    async def scenario(replicas):
        await replicas.begin_steps(1)
        # The topology lists no replica of this name.
        tls, incarnations = replicas.certificates.create_service_tls("ledger-3", "ledger"), {}
        async with ReplicaClient(replicas.topology, tls) as client:
            with contextlib.suppress(GuildhallError):
                incarnations = await client.store_payloads(
                    replicas.epoch, replicas.head, replicas.chain.payloads[1:]
                )
        assert not incarnations

    run_with_replicas(tmp_path, scenario)
