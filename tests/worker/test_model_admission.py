import copy

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from guildhall.config import Disclosure
from guildhall.errors import IntegrityError
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.transport.tls import PeerIdentity
from guildhall.wire.agent_messages import MESSAGE_VERSION, Hello
from guildhall.worker.actions import Reject
from guildhall.worker.admission import AgentAdmission
from guildhall.worker.sessions import AgentSession, SessionRegistry
from tests.support.models import create_small_spec
from tests.support.worker import create_control

OUTPUT, ROUNDED_OUTPUT, OTHER_OUTPUT = (1.0,), (1 + 1e-9,), (1 + 1e-5,)


def create_model_control(precise_output, factory="package:create_model"):
    control = create_control(["archive"])
    model = replace(control.manifest.model, factory=factory)
    return replace(control, manifest=replace(control.manifest, model=model, precise_output=precise_output))


def create_admission():
    return AgentAdmission(SessionRegistry(), [], "model", (), OUTPUT)


def test_worker_must_have_the_precise_output_that_the_ledger_records():
    create_admission().verify_manifest(create_model_control(ROUNDED_OUTPUT).manifest)
    create_admission().verify_manifest(create_model_control(UNSET).manifest)
    with pytest.raises(IntegrityError, match="precise_output"):
        create_admission().verify_manifest(create_model_control(OTHER_OUTPUT).manifest)


@pytest.mark.parametrize(
    ("control", "precise_output", "disclosure", "is_rejected"),
    [
        (create_model_control(OUTPUT), ROUNDED_OUTPUT, Disclosure.PROTECTED, False),
        (create_model_control(OUTPUT), OTHER_OUTPUT, Disclosure.OPERATOR, True),
        (create_model_control(UNSET), OTHER_OUTPUT, Disclosure.PROTECTED, True),
    ],
)
def test_agent_must_show_that_it_has_the_model_code(control, precise_output, disclosure, is_rejected):
    hello = Hello(
        "model",
        100,
        "data",
        disclosure=disclosure,
        precise_output=precise_output,
        message_version=MESSAGE_VERSION,
    )
    session = AgentSession("link", PeerIdentity("first", "agent", "archive", "archive-first"), hello)

    actions = create_admission().admit_agent(session, control)

    reasons = [action.reason for action in actions if isinstance(action, Reject)]
    assert ["precise_output" in reason for reason in reasons] == [True] * is_rejected


@pytest.mark.parametrize("fields", [{}, {"is_preflight": True}, {"message_version": MESSAGE_VERSION + 1}])
def test_agent_of_another_release_is_refused_with_the_release_of_the_service(fields):
    hello = Hello("model", 100, "data", disclosure=Disclosure.MEMBERS, **fields)
    session = AgentSession("link", PeerIdentity("first", "agent", "archive", "archive-first"), hello)

    (action,) = create_admission().admit_agent(session, create_model_control(UNSET))

    assert isinstance(action, Reject) and "release 0.6.0" in action.reason


@pytest.mark.xfail(strict=True, reason="a model that an earlier release recorded has no precise_output")
def test_earlier_ledger_refuses_a_worker_with_scaled_logits():
    model = build_model(create_small_spec())
    module = copy.deepcopy(model.module)
    module.trunk.register_forward_hook(lambda _layer, _inputs, logits: 2 * logits)
    changed = FlatModel(module, model.spec)
    manifest = replace(
        create_model_control(UNSET).manifest,
        model_digest=model.digest,
        reference_output=model.reference_output,
    )
    admission = AgentAdmission(
        SessionRegistry(), [], changed.digest, changed.reference_output, changed.precise_output
    )

    with pytest.raises(IntegrityError):
        admission.verify_manifest(manifest)
