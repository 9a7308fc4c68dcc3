"""Changes to profiles, datasets, members, nodes and tokens on a running cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxSkillLoss, MaxUpdateNorm
from guildhall.data.batch import decode_batch
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError, PermissionDeniedError
from guildhall.member.skills import read_probe, verify_probe
from guildhall.schemas.problems import AuthenticationError
from guildhall.transport.certificates import create_key_and_request
from tests.support.api import (
    assert_problem,
    create_client,
    create_examples,
    open_http,
    send_request,
)
from tests.support.cluster import wait_for_status
from tests.support.waiting import wait_until


def edit_concurrently(cluster, member_id, bodies):
    """Send each body on its own connection, alternating between the two servers."""

    def send_edit(index):
        with open_http(cluster, index % 2) as http:
            token = cluster.admin.read_token(member_id)
            return send_request(http, "PUT", f"/v1/members/{member_id}/profile", token, json=bodies[index])

    with ThreadPoolExecutor(len(bodies)) as executor:
        return list(executor.map(send_edit, range(len(bodies))))


def test_edit_is_in_force_from_its_effective_step(cluster, clients):
    receipt = clients["member-000"].edit_profile("member-000", 0, [DenyAll()])
    wait_for_status(cluster, lambda status: status.model_version > receipt.effective_step)
    [entry] = clients["member-000"].get_step(receipt.effective_step).entries
    assert (entry.status, entry.reason, entry.rule_index) == ("vetoed", "deny_all", 0)
    assert (entry.profile_version, entry.score, entry.path) == (1, 0, ())


def test_identical_retry_returns_the_same_receipt_after_later_edits(cluster, clients):
    client, edits = clients["member-001"], [(MaxUpdateNorm(limit),) for limit in (1.0, 2.0, 3.0)]

    def send_edits():
        return [client.edit_profile("member-001", version, rules) for version, rules in enumerate(edits)]

    # While training is paused the edits are only in etcd; afterward the replicas serve them.
    clients["operator"].set_paused(True)
    receipts = send_edits()
    assert send_edits() == receipts
    clients["operator"].set_paused(False)
    wait_for_status(cluster, lambda status: status.model_version > receipts[-1].effective_step)
    assert send_edits() == receipts
    assert [client.get_profile("member-001", version).rules for version in range(4)] == [(), *edits]
    for base_version in (0, 2, 4):
        with pytest.raises(ConflictError, match=f"base_version={base_version}"):
            client.edit_profile("member-001", base_version, [DenyAll()])
    with pytest.raises(NotFoundError):
        client.get_profile("member-001", 4)


def test_concurrent_edits_create_one_version(cluster):
    duplicates = edit_concurrently(cluster, "member-002", [{"base_version": 0, "rules": []}] * 8)
    assert {(response.status_code, response.text) for response in duplicates} == {(200, duplicates[0].text)}
    bodies = [
        {"base_version": 1, "rules": [{"type": "max_update_norm", "limit": limit}]} for limit in range(8)
    ]
    statuses = [response.status_code for response in edit_concurrently(cluster, "member-002", bodies)]
    assert sorted(statuses) == [200] + [409] * 7


def test_small_probe_needs_confirmation(clients):
    examples = create_examples("small", 255)
    with pytest.raises(InvalidInputError, match="allow_small_probe"):
        clients["operator"].register_skill("small", examples)
    assert clients["operator"].register_skill("small", examples, allow_small_probe=True).owner_id is None


def test_skill_is_immutable_and_private(clients):
    owner, other, examples = clients["member-002"], clients["member-003"], create_examples("private", 256)
    skill = owner.register_skill("private", examples)
    assert owner.register_skill("private", examples) == skill
    assert len(decode_batch(owner.download_probe("private"))) == 256
    assert owner.edit_profile(
        "member-002", owner.get_profile("member-002").version, [MaxSkillLoss("private")]
    )
    with pytest.raises(ConflictError, match="immutable"):
        owner.register_skill("private", create_examples("different", 256))
    assert skill in owner.list_skills()
    assert skill not in other.list_skills()
    with pytest.raises(NotFoundError):
        other.download_probe("private")
    with pytest.raises(InvalidInputError, match="not registered"):
        other.edit_profile("member-003", 0, [MaxSkillGain("private")])
    other_skill = other.register_skill("private", other_examples := create_examples("other", 256))
    assert other.register_skill("private", other_examples) == other_skill != skill
    assert other.download_probe("private") != owner.download_probe("private")
    with pytest.raises(PermissionDeniedError):
        other.download_probe("private", member_id="member-002")


def test_skill_with_its_own_labels_needs_no_task(clients, tmp_path):
    owner, path = clients["member-001"], tmp_path / "risk.csv"
    path.write_text("text,label\n" + "".join(f"case {index},{'ab'[index % 2]}\n" for index in range(256)))
    examples, _ = read_probe(path, owner.get_cooperative().manifest.model, has_own_labels=True)
    with pytest.raises(InvalidInputError, match=r"examples\[0\]: task is missing"):
        owner.register_skill("risk", examples)
    with pytest.raises(InvalidInputError, match="label_count=1"):
        owner.register_skill("risk", examples[::2], allow_small_probe=True, has_own_labels=True)
    skill = owner.register_skill("risk", examples, has_own_labels=True)
    assert (skill.labels, skill.sample_count) == (("a", "b"), 256)
    assert owner.register_skill("risk", examples, has_own_labels=True) == skill in owner.list_skills()
    assert verify_probe(owner, "risk", path) == skill.probe
    assert clients["operator"].register_skill("shared-risk", examples, has_own_labels=True).owner_id is None


def test_validation_set_and_probes_stay_disjoint(clients):
    operator, validation, probe = (
        clients["operator"],
        create_examples("held-out", 64),
        create_examples("probe", 256),
    )
    operator.register_skill("disjoint", probe)
    with pytest.raises(InvalidInputError, match="shared_count=1"):
        operator.replace_validation_set(validation + probe[:1])
    sha256 = operator.replace_validation_set(validation).sha256
    with pytest.raises(InvalidInputError, match="shared_count=2"):
        operator.register_skill("overlapping", probe + validation[:2])
    wait_until(lambda: operator.get_step(operator.get_status().model_version - 1).validation_set == sha256)
    assert len(decode_batch(operator.download_validation_set())) == 64


def test_certificate_lifecycle(cluster, clients):
    member, csr_pem = clients["member-000"], create_key_and_request()[1]

    def get_serials():
        return member.get_member("member-000").nodes["extra"].certificate_serials

    with create_client(cluster, member.issue_token("enrollment", "member-000").token) as node:
        with pytest.raises(InvalidInputError, match="csr_pem"):
            node.enroll_node("member-000", "extra", "not a request")
        with pytest.raises(ConflictError, match="replace_existing"):
            node.enroll_node("member-000", "member-000-node-0", csr_pem)
        first = node.enroll_node("member-000", "extra", csr_pem).serial
        with pytest.raises(AuthenticationError):
            node.enroll_node("member-000", "another", csr_pem)
    # The response to the first renewal is lost, and the retry must keep the certificate that is in use.
    lost = member.renew_certificate("member-000", "extra", csr_pem, first).serial
    second = member.renew_certificate("member-000", "extra", csr_pem, first).serial
    assert get_serials() == (first, lost, second)
    third = member.renew_certificate("member-000", "extra", csr_pem, second).serial
    assert get_serials() == (second, third)
    assert member.revoke_node("member-000", "extra").certificate_serials == ()
    with pytest.raises(ConflictError, match="enroll the node again"):
        member.renew_certificate("member-000", "extra", csr_pem, third)


def test_revoked_token_is_refused_by_every_server_at_once(cluster, clients):
    issued = clients["operator"].issue_token("auditor")
    with open_http(cluster, 0) as first, open_http(cluster, 1) as second:
        assert all(
            send_request(http, "GET", "/v1/status", issued.token).is_success for http in (first, second)
        )
        clients["operator"].revoke_token(issued.token_sha256)
        for http in (first, second):
            assert_problem(send_request(http, "GET", "/v1/status", issued.token), 401)
    clients["operator"].revoke_token(issued.token_sha256)


def test_operator_token_cannot_revoke_itself(clients):
    with pytest.raises(ConflictError, match="cannot revoke itself"):
        clients["operator"].revoke_token(clients["operator"].get_identity().token_sha256)


def test_departed_member_still_reads_and_requests_its_payout(clients):
    operator, member = clients["operator"], clients["member-003"]
    assert operator.remove_member("member-003") == operator.remove_member("member-003")
    wait_until(lambda: member.get_step(member.get_status().model_version - 1).entries == [])
    with pytest.raises(ConflictError, match="has left"):
        member.edit_profile("member-003", 0, [])
    month = member.get_status().open_month
    settlement = clients["treasurer"].settle_month(month, 10**6, end_early=True)
    assert member.get_balance("member-003").credit > 0
    assert member.request_payout(month, "member-003").amount_cents == settlement.amounts["member-003"]
    assert operator.admit_member("member-003").index == 3
