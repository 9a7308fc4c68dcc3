"""A worker that lacks the replicas, its agents or the custodian gives way to one that has them."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import IntegrityError
from guildhall.orchestrator import storage
from guildhall.orchestrator.uploads import Uploader
from guildhall.orchestrator.workers import CUSTODIAN_GRACE_SECONDS, WorkerPool
from guildhall.wire.step_messages import HostLayout, StoreResult, WorkerStatus
from tests.support.coroutines import run_async
from tests.support.etcd_simulation import create_topology

MEMBER_IDS = frozenset({"alder", "birch"})
MAX_UPLOAD_COUNT = 20


class EndlessRetryError(Exception):
    pass


def create_pool(**fields_by_name):
    pool = WorkerPool(failure_timeout_seconds=1)
    for name, fields in fields_by_name.items():
        status = WorkerStatus(1, 2, MEMBER_IDS, (), sharing_domain=name, trained_epoch=1)
        pool.add_connection(name, 0)
        pool.record_status(name, replace(status, **fields), 1, 0)
    return pool


@pytest.mark.parametrize(("kept_name", "excluded_name"), ["ab", "ba"])
def test_broken_link_excludes_the_end_without_agents_or_else_the_one_that_failed(kept_name, excluded_name):
    pool = create_pool(a={"unreachable_peers": {"b"}}, b={"unreachable_peers": {"a"}})
    pool.record_failure(excluded_name, "reason", 1)
    assert list(pool.get_readiness(1)) == [kept_name]
    pool.record_failure(kept_name, "reason", 2)
    pool.statuses[excluded_name] = replace(pool.statuses[excluded_name], ready_member_ids=frozenset())
    assert list(pool.get_readiness(2)) == [kept_name]


@pytest.mark.parametrize(("kept_name", "excluded_name"), ["ab", "ba"])
def test_broken_link_within_a_machine_excludes_the_end_without_agents(kept_name, excluded_name):
    fields = {name: {"sharing_domain": "host", "unreachable_peers": {peer}} for name, peer in ("ab", "ba")}
    fields[excluded_name]["ready_member_ids"] = frozenset()
    assert list(create_pool(**fields).get_readiness(1)) == [kept_name]


def test_warming_worker_with_agents_replaces_a_warm_one_without():
    pool = create_pool(
        warm={"unreachable_peers": {"warming"}, "ready_member_ids": frozenset()}, warming={"trained_epoch": 0}
    )
    assert list(pool.get_readiness(1)) == ["warming"]


@pytest.mark.parametrize(
    ("cut_fields", "other_fields", "is_excluded"),
    [
        (
            {"is_custodian_unreachable": True},
            {"session_keys": ("key",), "protected_minimums": dict.fromkeys(MEMBER_IDS, 1)},
            True,
        ),
        ({"is_custodian_unreachable": True}, {"session_keys": ("key",)}, False),
        ({"is_custodian_unreachable": True}, {"protected_minimums": dict.fromkeys(MEMBER_IDS, 1)}, False),
        ({}, {"session_keys": ("key",), "protected_minimums": dict.fromkeys(MEMBER_IDS, 1)}, False),
    ],
    ids=["cut link", "no protected member", "custodian outage", "slow custodian"],
)
def test_only_a_lasting_cut_from_the_custodian_excludes_a_worker(cut_fields, other_fields, is_excluded):
    pool = create_pool(cut=cut_fields, other=other_fields)
    assert "cut" in pool.get_readiness(1)
    assert ("cut" not in pool.get_readiness(1 + CUSTODIAN_GRACE_SECONDS)) == is_excluded
    pool.statuses["cut"] = pool.statuses["other"]
    assert "cut" in pool.get_readiness(2 + CUSTODIAN_GRACE_SECONDS)


@pytest.mark.parametrize(
    ("worker_names", "pause_reason", "expected_error"),
    [
        (["cut", "other"], None, IntegrityError),
        (["cut", "other"], "the disk is full", EndlessRetryError),
        (["cut"], None, EndlessRetryError),
    ],
)
@run_async
async def test_failing_uploader_ends_its_epoch_only_if_another_worker_could_store(
    monkeypatch, worker_names, pause_reason, expected_error
):
    def fail_upload(sends):
        request = sends[0].message
        if request.request_id == MAX_UPLOAD_COUNT:
            raise EndlessRetryError
        uploader.handle_result("cut", StoreResult(1, request.request_id, error_name="UnavailableError"))

    async def get_statuses():
        return dict.fromkeys("abc", SimpleNamespace(pause_reason=pause_reason))

    monkeypatch.setattr(storage, "STORE_RETRY_DELAY_SECONDS", 0)
    pool = create_pool(**{name: {} for name in worker_names})
    membership = SimpleNamespace(
        epoch=1, pool=pool, hosts=[HostLayout(("cut",))], list_uploaders=lambda: ["cut"]
    )
    uploader = Uploader(membership, SimpleNamespace(send_messages=fail_upload))
    replicas = SimpleNamespace(get_statuses=get_statuses, tracker=ConfigurationTracker(create_topology(3)))
    writer = storage.LedgerWriter(create_topology(3), None, replicas)
    previous = SimpleNamespace(head=None, progress=None, state=SimpleNamespace(control=None))
    with pytest.raises(expected_error):
        await writer.commit_group(1, previous, [], uploader, None)
    assert bool(pool.failure_reasons) == (expected_error is IntegrityError)
