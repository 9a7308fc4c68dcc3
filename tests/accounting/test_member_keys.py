"""Every way in which a holder of the member's tokens, but not of its keys, could weaken a rule."""

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain, MaxTotalSkillGain, MaxUpdateNorm
from guildhall.accounting.records import decode_record, encode_record
from guildhall.client.key_files import create_recovery_key
from guildhall.errors import ConflictError, IntegrityError, InvalidInputError, PermissionDeniedError
from guildhall.ledger.control.admission import normalize_change
from guildhall.ledger.control.restrictions import is_veto
from guildhall.ledger.store.state import advance_state
from tests.accounting.test_control import apply_changes
from tests.accounting.test_model_changes import MEMBER_ID, SKILL, TASK, create_change
from tests.support.member_keys import (
    create_confirmation,
    create_registration,
    create_signed_edit,
    create_signing_key,
    sign_state,
)
from tests.support.replica_chain import Chain

RECOVERY_KEY = create_recovery_key("test", MEMBER_ID)
KEY = RECOVERY_KEY.create_signing_key()
OPERATOR_KEY = create_signing_key(MEMBER_ID)
RULES = (MaxTotalSkillGain("own", 0.5), ExcludeTask(TASK.name))


def create_control(rules=RULES):
    node = events.NodeEnrolled(MEMBER_ID, "node", ("1",))
    control = apply_changes(
        Chain().control, [replace(SKILL, sample_count=16), node, events.ProfileEdited(MEMBER_ID, 1, rules)]
    )
    return apply_changes(control, [create_registration(KEY, control)])


@pytest.fixture(scope="module")
def control():
    return create_control()


@pytest.mark.parametrize(
    "rules", [RULES[::-1], (*RULES, DenyAll()), (MaxTotalSkillGain("own", 0.25), RULES[1])]
)
def test_tightening_needs_no_signature(control, rules):
    member = apply_changes(control, [events.ProfileEdited(MEMBER_ID, 2, rules)]).members[MEMBER_ID]
    assert (member.profile.rules, member.signed_profile) == (rules, control.members[MEMBER_ID].signed_profile)


@pytest.mark.parametrize(
    "rules",
    [
        (),
        RULES[:1],
        (MaxTotalSkillGain("own", 0.75), RULES[1]),
        (MaxSkillGain("own"), RULES[1]),
        (*RULES, MaxSkillGain("own", is_projected=True)),
        (DenyAll(),),
    ],
)
@pytest.mark.parametrize("format_version", [1, 5])
def test_relaxation_needs_the_members_signature(control, rules, format_version):
    event = events.Event(
        control.sequence + 1, events.ProfileEdited(MEMBER_ID, 2, rules), 0, 0, format_version
    )
    with pytest.raises(PermissionDeniedError, match="needs the signing key"):
        apply_events(control, [event])
    with pytest.raises(PermissionDeniedError, match="belongs to recovery_key"):
        apply_changes(control, [create_signed_edit(OPERATOR_KEY, control, rules)])
    edited = apply_changes(control, [create_signed_edit(KEY, control, rules)])
    assert edited.members[MEMBER_ID].profile.rules == rules


def test_projection_is_encoded_only_if_it_is_on_and_never_ends_without_a_signature():
    plain, projected = MaxSkillGain("own", is_projected=False), MaxSkillGain("own", is_projected=True)
    assert msgspec.json.encode(plain) == b'{"type":"max_skill_gain","skill":"own","limit":0.0}'
    assert msgspec.convert(msgspec.to_builtins(plain) | {"is_projected": False}, MaxSkillGain) == plain
    control = create_control((projected,))
    with pytest.raises(PermissionDeniedError, match="removing or relaxing"):
        apply_changes(control, [events.ProfileEdited(MEMBER_ID, 2, (plain,))])
    veto = events.ProfileEdited(MEMBER_ID, 2, (projected, DenyAll()))
    assert is_veto(control, veto) and apply_changes(control, [veto])
    assert not is_veto(create_control(), events.ProfileEdited(MEMBER_ID, 2, (*RULES, projected)))


def test_replica_refuses_a_record_with_an_unsigned_relaxation():
    chain = Chain()
    chain.append_step(events.ProfileEdited(MEMBER_ID, 1, (MaxUpdateNorm(1),)))
    chain.append_step(create_registration(KEY, chain.control))
    chain.append_step(create_signed_edit(KEY, chain.control, ()))
    *earlier_payloads, payload = chain.payloads
    state = None
    for earlier in earlier_payloads:
        state = advance_state(state, earlier.record)
    advance_state(state, payload.record)
    record = decode_record(payload.record)
    unsigned = replace(record.events[0], change=events.ProfileEdited(MEMBER_ID, 2, ()))
    with pytest.raises(PermissionDeniedError, match="needs the signing key"):
        advance_state(state, encode_record(replace(record, events=(unsigned,))))


def test_earlier_format_has_no_signatures(control):
    with pytest.raises(IntegrityError, match="format_version=4"):
        apply_events(
            control, [events.Event(control.sequence + 1, create_signed_edit(KEY, control, ()), 0, 0, 4)]
        )


def test_altered_statement_or_certificate_is_refused(control):
    edit = create_signed_edit(KEY, control, RULES[:1])
    signed = edit.signed_profile
    own_signature = create_signed_edit(OPERATOR_KEY, control, RULES[:1]).signed_profile
    own_certificate = replace(own_signature.certificate, recovery_key=RECOVERY_KEY.public_key)
    for forged in (
        replace(signed, statement=signed.statement.replace("0.5", "9.5")),
        replace(own_signature, certificate=own_certificate),
        replace(signed, certificate=replace(signed.certificate, sequence=signed.certificate.sequence + 1)),
    ):
        with pytest.raises(PermissionDeniedError, match="is invalid"):
            apply_changes(control, [replace(edit, signed_profile=forged)])


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("cooperative", "other"),
        ("member_id", "other"),
        ("version", 2),
        ("rules", ()),
        ("probes", {"own": "d" * 64}),
        ("model_digest", "other"),
        ("first_model_version", 7),
        ("restore_step", 7),
    ],
)
def test_signature_covers_each_term(control, name, value):
    signed = sign_state(KEY, control, "confirmation", **{name: value})
    with pytest.raises(ConflictError, match=f"has {name}="):
        apply_changes(control, [events.ProfileConfirmed(MEMBER_ID, 1, signed)])


def test_signature_serves_one_purpose_once(control):
    confirmation = create_confirmation(KEY, control)
    with pytest.raises(ConflictError, match="not the latest"):
        apply_changes(control, [confirmation, confirmation])
    with pytest.raises(ConflictError, match="purpose="):
        apply_changes(control, [replace(confirmation, signed_profile=sign_state(KEY, control, "keys"))])


def test_relaxation_that_a_later_veto_overtook_is_refused(control):
    relaxation = create_signed_edit(KEY, control, ())
    veto = events.ProfileEdited(MEMBER_ID, 2, (*RULES, DenyAll()))
    with pytest.raises(ConflictError, match="version=2; expected 3"):
        apply_changes(control, [veto, replace(relaxation, version=3)])


@pytest.mark.parametrize("change", [create_change(), events.LedgerRestored()], ids=["model", "restore"])
def test_only_a_later_signature_confirms_a_model_change_or_a_restore(control, change):
    changed = apply_changes(control, [change])
    assert changed.members[MEMBER_ID].needs_confirmation
    with pytest.raises(PermissionDeniedError, match="needs the signing key"):
        apply_changes(changed, [events.ProfileConfirmed(MEMBER_ID, 1)])
    with pytest.raises(ConflictError, match="the signed statement has"):
        apply_changes(changed, [create_confirmation(KEY, control)])
    assert (
        not apply_changes(changed, [create_confirmation(KEY, changed)]).members[MEMBER_ID].needs_confirmation
    )


def test_member_without_rules_confirms_no_model_change():
    assert not apply_changes(create_control(()), [create_change()]).members[MEMBER_ID].needs_confirmation


def test_probe_that_the_operator_replaces_invalidates_the_confirmation(control):
    outdated = apply_changes(control, [create_change(probes={})])
    confirmation = create_confirmation(KEY, apply_changes(outdated, [SKILL]))
    with pytest.raises(ConflictError, match="probes="):
        apply_changes(outdated, [replace(SKILL, probe="d" * 64), confirmation])


def test_readmission_keeps_the_keys(control):
    changes = [events.MemberRemoved(MEMBER_ID), events.MemberAdmitted(MEMBER_ID)]
    with pytest.raises(PermissionDeniedError, match="needs the signing key"):
        apply_changes(control, [*changes, events.ProfileEdited(MEMBER_ID, 2, ())])


def test_rotation_ends_a_stolen_signing_key_whatever_sequence_it_signed(control):
    terms = control.get_profile_terms(control.members[MEMBER_ID])
    stolen = events.ProfileConfirmed(MEMBER_ID, 1, KEY.sign_profile(terms, "confirmation", 2**53 - 2))
    control = apply_changes(control, [stolen])
    next_key = RECOVERY_KEY.create_signing_key(KEY.certificate.sequence)
    control = apply_changes(control, [create_registration(next_key, control)])
    assert control.members[MEMBER_ID].nodes["node"].certificate_serials
    with pytest.raises(PermissionDeniedError, match="was replaced"):
        apply_changes(control, [create_signed_edit(KEY, control, ())])
    assert (
        not apply_changes(control, [create_signed_edit(next_key, control, ())])
        .members[MEMBER_ID]
        .profile.rules
    )


def test_another_recovery_key_revokes_every_node(control):
    member = apply_changes(control, [create_registration(OPERATOR_KEY, control)]).members[MEMBER_ID]
    assert member.profile.rules == RULES
    assert not any(node.certificate_serials for node in member.nodes.values())


def test_statement_needs_no_canonical_encoding_but_has_no_unknown_option(control):
    def sign_text(rule):
        edit = create_signed_edit(KEY, control, (MaxUpdateNorm(1),))
        fields = msgspec.json.decode(edit.signed_profile.statement) | {"rules": [rule]}
        text = msgspec.json.format(msgspec.json.encode(fields, order="sorted")).decode()
        signature = KEY.sign_message(f"guildhall profile\n{text}".encode())
        return replace(edit, signed_profile=replace(edit.signed_profile, statement=text, signature=signature))

    rule = {"limit": 1, "type": "max_update_norm"}
    assert apply_changes(control, [sign_text(rule)]).members[MEMBER_ID].profile.version == 2
    with pytest.raises(InvalidInputError, match="unknown field"):
        apply_changes(control, [sign_text(rule | {"option": True})])


def test_largest_signed_edit_fits_into_an_event(control):
    names = [f"{index:063}" for index in range(32)]
    rules = tuple(MaxTotalSkillGain(name, 1.2345678901234567e-100) for name in names)
    signed = sign_state(KEY, control, "edit", rules=rules, probes=dict.fromkeys(names, "a" * 64))
    edit = events.ProfileEdited(names[0], 2**31, rules, signed)
    assert normalize_change(edit) == edit
