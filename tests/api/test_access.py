"""Every endpoint with every role, no token, an unknown token and a revoked token."""

import itertools

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from guildhall.accounting.profiles import DenyAll
from guildhall.client.signing import require_signing_key, sign_context
from guildhall.proofs.checkpoints import AuditedCheckpoint
from guildhall.proofs.signatures import sign_message
from guildhall.transport.certificates import create_key_and_request
from tests.support.api import assert_problem, create_client, create_examples, send_request
from tests.support.webhook_receiver import run_receiver

# The {member_id} of each path is that of "member" and "enrollment".
CALLERS = {"operator", "treasurer", "auditor", "member", "other_member", "enrollment", "other_enrollment"}
STAFF = {"operator", "treasurer", "auditor"}
MEMBERS = {"member", "other_member"}
READERS = STAFF | MEMBERS
INSPECTORS = {"operator", "auditor"}

ALLOWED_CALLERS = {
    "GET /v1/status": READERS,
    "GET /v1/health": READERS,
    "GET /v1/certificates": READERS,
    "GET /v1/cooperative": CALLERS,
    "POST /v1/tickets": CALLERS,
    "PUT /v1/training/pause": {"operator"},
    "PUT /v1/training/policy": {"operator"},
    "PUT /v1/training/retention": {"operator"},
    "GET /v1/models/latest": READERS,
    "GET /v1/models/best": READERS,
    "GET /v1/models/{version}": READERS,
    "GET /v1/models/{version}/manifest": READERS,
    "GET /v1/models/{version}/weights": READERS,
    "GET /v1/models/{version}/optimizer-state": READERS,
    "GET /v1/history": READERS,
    "GET /v1/quality": READERS,
    "GET /v1/members/{member_id}/explanation": STAFF | {"member"},
    "PUT /v1/months/{month}/adjustments/{member_id}": {"operator"},
    "GET /v1/months/{month}/adjustments": READERS,
    "GET /v1/months/{month}/breakdowns/{member_id}": STAFF | {"member"},
    "GET /v1/pay-rules": READERS,
    "PUT /v1/pay-rules": {"operator"},
    "GET /v1/standings": READERS,
    "GET /v1/export": STAFF,
    "GET /v1/steps/{step}": READERS,
    "GET /v1/balances": STAFF,
    "GET /v1/members/{member_id}/balance": STAFF | {"member"},
    "GET /v1/members/{member_id}/entries": STAFF | {"member"},
    "GET /v1/members/{member_id}/profile": INSPECTORS | {"member"},
    "PUT /v1/members/{member_id}/profile": {"member"},
    "PUT /v1/members/{member_id}/trial": {"member"},
    "GET /v1/members/{member_id}/trial": INSPECTORS | {"member"},
    "DELETE /v1/members/{member_id}/trial": {"member"},
    "GET /v1/members/{member_id}/signing-context": INSPECTORS | {"member", "enrollment"},
    "PUT /v1/members/{member_id}/keys": {"member", "enrollment"},
    "GET /v1/members/{member_id}/steps/{step}/inputs": INSPECTORS | {"member"},
    "GET /v1/members/{member_id}/held-out-gains": INSPECTORS | {"member"},
    "GET /v1/skills": INSPECTORS | MEMBERS,
    "PUT /v1/skills/{name}": MEMBERS | {"operator"},
    "GET /v1/skills/{name}/probe": INSPECTORS | MEMBERS,
    "GET /v1/probe-format": MEMBERS | {"operator"},
    "POST /v1/probe-examples": MEMBERS | {"operator"},
    "GET /v1/validation-set": INSPECTORS,
    "GET /v1/validation-set/sensitivity": INSPECTORS,
    "GET /v1/held-out-set": INSPECTORS,
    "PUT /v1/held-out-set": {"operator"},
    "PUT /v1/validation-set": {"operator"},
    "GET /v1/members": STAFF,
    "GET /v1/members/{member_id}": STAFF | {"member"},
    "PUT /v1/members/{member_id}": {"operator"},
    "PUT /v1/members/{member_id}/sample-limit": {"operator"},
    "PUT /v1/members/{member_id}/webhook": {"operator"},
    "GET /v1/members/{member_id}/webhook": {"operator", "member"},
    "DELETE /v1/members/{member_id}/webhook": {"operator"},
    "DELETE /v1/members/{member_id}": {"operator", "member"},
    "POST /v1/members/{member_id}/nodes/{node_id}/enrollment": {"enrollment"},
    "POST /v1/members/{member_id}/nodes/{node_id}/certificates": {"member"},
    "DELETE /v1/members/{member_id}/nodes/{node_id}/certificates": {"operator", "member"},
    "GET /v1/identity": CALLERS,
    "GET /v1/tokens": READERS,
    "POST /v1/tokens": {"operator", "member"},
    "DELETE /v1/tokens/{token_sha256}": {"operator", "member"},
    "PUT /v1/currency": {"treasurer"},
    "GET /v1/months": READERS,
    "POST /v1/months/{month}/end": {"treasurer"},
    "GET /v1/months/{month}/settlement/preview": READERS,
    "POST /v1/months/{month}/settlement": {"treasurer"},
    "GET /v1/months/{month}/settlement": READERS,
    "GET /v1/months/{month}/payouts": READERS,
    "POST /v1/months/{month}/payouts/{member_id}": {"member"},
    "PUT /v1/months/{month}/payouts/{member_id}/payment": {"treasurer"},
    "PUT /v1/months/{month}/payments": {"treasurer"},
    "GET /v1/restore": STAFF,
    "POST /v1/restore/review": {"operator"},
    "POST /v1/members/{member_id}/profile/confirmation": {"member"},
    "POST /v1/restore/reconciliation": {"treasurer"},
    "POST /v1/signed-checkpoints": READERS,
    "GET /v1/signed-checkpoints/latest": INSPECTORS,
    "GET /v1/signed-checkpoints": INSPECTORS,
    "GET /v1/signed-checkpoints/{sequence}/cosignatures": READERS,
    "PUT /v1/signed-checkpoints/{sequence}/cosignature": {"auditor"},
    "GET /v1/members/{member_id}/proof": STAFF | {"member"},
}
MEMBER_ID, OTHER_MEMBER_ID, NODE_ID = "member-000", "member-001", "spare-node"


class Scenario:
    """Sends a valid request to any endpoint, so that only the caller decides the outcome."""

    def __init__(self, cluster, clients, http, receiver):
        self._webhook = {"url": receiver.url, "secret": receiver.secret, "allow_private_address": True}
        self._cluster, self._operator, self._http = cluster, clients["operator"], http
        self._csr_pem = create_key_and_request()[1]
        self._signing_key = require_signing_key(
            cluster.admin.key_directories, self._operator.get_signing_context(MEMBER_ID)
        )
        self._skill_numbers = itertools.count()
        self._month = self._operator.get_status().open_month
        self._operator.adjust_member(self._month, MEMBER_ID, 10, "Repeated rows")
        clients["treasurer"].settle_month(self._month, 100, end_early=True)
        clients[MEMBER_ID].start_trial(MEMBER_ID, [DenyAll()], update_count=1)
        revoked = self._operator.issue_token("operator")
        self._operator.revoke_token(revoked.token_sha256)
        self.tokens = {role: cluster.admin.read_token(role) for role in STAFF} | {
            "member": cluster.admin.read_token(MEMBER_ID),
            "other_member": cluster.admin.read_token(OTHER_MEMBER_ID),
            "other_enrollment": self._operator.issue_token("enrollment", OTHER_MEMBER_ID).token,
            "missing": None,
            "unknown": "guildhall_unknown",
            "revoked": revoked.token,
        }
        self.restore_state()

    def restore_state(self):
        """Recreate what a successful write can remove: the membership, a webhook, the node and a token."""
        self._operator.admit_member(MEMBER_ID)
        self._operator.set_webhook(MEMBER_ID, **self._webhook)
        with create_client(
            self._cluster, self._operator.issue_token("enrollment", MEMBER_ID).token
        ) as client:
            self._serial = client.enroll_node(MEMBER_ID, NODE_ID, self._csr_pem, replace_existing=True).serial
        self._enrollment = self._operator.issue_token("enrollment", MEMBER_ID)
        self.tokens["enrollment"] = self._enrollment.token

    def call_endpoint(self, endpoint, caller):
        method, template = endpoint.split()
        response = send_request(self._http, "GET", "/v1/signed-checkpoints/latest", self.tokens["operator"])
        checkpoint = msgspec.json.decode(response.content, type=AuditedCheckpoint).checkpoint.body
        path = template.format(
            sequence=checkpoint.sequence,
            version=1,
            step=1,
            member_id=MEMBER_ID,
            node_id=NODE_ID,
            month=self._month,
            token_sha256=self._enrollment.token_sha256,
            name="insurance-risk" if method == "GET" else f"skill-{next(self._skill_numbers)}",
        )
        body = self._create_body(template.rpartition("/")[2]) if method in ("PUT", "POST") else None
        if template.endswith("cosignature"):
            body = msgspec.to_builtins(sign_message(Ed25519PrivateKey.generate(), checkpoint))
        return send_request(
            self._http, method, path, self.tokens[caller], json=body, params={"revenue_cents": 100}
        )

    def _create_body(self, last_segment):
        context = self._operator.get_signing_context(MEMBER_ID)
        bodies = {
            "pause": {"is_paused": False},
            "sample-limit": {"max_sample_count": None},
            "profile": {"base_version": 0, "rules": []},
            "{name}": {"examples": create_examples("probe", 4), "allow_small_probe": True},
            "probe-examples": {
                "format": "jsonl",
                "content": msgspec.json.encode(create_examples("probe", 1)[0]).decode(),
            },
            "held-out-set": {"examples": create_examples("held-out", 8)},
            "validation-set": {"examples": create_examples("validation", 8)},
            "enrollment": {"csr_pem": self._csr_pem, "replace_existing": True},
            "certificates": {"csr_pem": self._csr_pem, "current_serial": self._serial},
            "tokens": {"role": "member", "member_id": MEMBER_ID},
            "settlement": {"revenue_cents": 100},
            "keys": {"signed_profile": sign_context(self._signing_key, context, "keys")},
            "confirmation": {
                "version": context.terms.version,
                "signed_profile": sign_context(self._signing_key, context, "confirmation"),
            },
            "{member_id}": {"discount_percent": 10, "reason": "Repeated rows"},
            "trial": {"rules": [DenyAll()], "update_count": 1},
            "webhook": self._webhook,
            "currency": {"decimal_count": 2},
            "reconciliation": {"revenue_cents_by_month": {}, "payments": []},
            "payment": {"payment_reference": "transfer-1"},
            "payments": {"member_ids": [MEMBER_ID], "payment_reference": "transfer-1"},
        }
        return msgspec.to_builtins(bodies.get(last_segment, {}))


@pytest.fixture(scope="module")
def scenario(cluster, clients, http):
    with run_receiver() as receiver:
        yield Scenario(cluster, clients, http, receiver)
        clients["operator"].remove_webhook(MEMBER_ID)


def test_table_lists_every_endpoint(http):
    paths = http.get("/openapi.json").json()["paths"]
    endpoints = {f"{method.upper()} {path}" for path, methods in paths.items() for method in methods}
    assert endpoints == {*ALLOWED_CALLERS, "GET /healthz"}


@pytest.mark.parametrize("endpoint", ALLOWED_CALLERS)
def test_endpoint_admits_exactly_the_listed_callers(scenario, endpoint):
    for caller in ("missing", "unknown", "revoked"):
        response = scenario.call_endpoint(endpoint, caller)
        assert_problem(response, 401)
        assert response.headers["www-authenticate"] == "Bearer"
    for caller in sorted(CALLERS - ALLOWED_CALLERS[endpoint]):
        assert_problem(scenario.call_endpoint(endpoint, caller), 403)
    for caller in sorted(ALLOWED_CALLERS[endpoint]):
        response = scenario.call_endpoint(endpoint, caller)
        assert response.is_success, (caller, response.text)
        if not endpoint.startswith("GET"):
            scenario.restore_state()


@pytest.mark.parametrize("caller", ["treasurer", "auditor", "member"])
@pytest.mark.parametrize("role", sorted(STAFF))
def test_only_the_operator_issues_tokens_of_other_roles(scenario, http, caller, role):
    response = send_request(http, "POST", "/v1/tokens", scenario.tokens[caller], json={"role": role})
    assert response.status_code == (200 if role == caller else 403)


@pytest.mark.parametrize("caller", sorted(STAFF))
def test_export_has_the_control_log_only_for_inspectors(scenario, http, caller):
    response = send_request(http, "GET", "/v1/export?include_weights=false", scenario.tokens[caller])
    assert (b"TokenIssued" in response.content) == (caller in INSPECTORS)


def test_treasurer_cannot_export_the_validation_set(scenario, http):
    response = send_request(http, "GET", "/v1/export?include_assets=true", scenario.tokens["treasurer"])
    assert_problem(response, 403, "role=treasurer")
