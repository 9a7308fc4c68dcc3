"""A node against a service that states whatever profile it likes."""

import threading

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile, verify_claim
from guildhall.accounting.control.member_keys import ProfileTerms
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain, get_skill_names
from guildhall.accounting.records import compute_sha256
from guildhall.agent import profile_guard
from guildhall.agent.profile_guard import ProfileGuard
from guildhall.client.key_files import create_recovery_key
from guildhall.config import load_config
from guildhall.config.model_config import replace_profile
from guildhall.errors import ProfileRefusedError
from guildhall.wire.agent_messages import EvaluatedProbe, ForwardRequest, ShareRequest
from tests.support.member_keys import create_signing_key

RECOVERY_KEY = create_recovery_key("test", "alder")
KEY = RECOVERY_KEY.create_signing_key()
SAMPLES = b"samples"
PROBE = compute_sha256(SAMPLES)
SKILL_RULE, TASK_RULE = MaxSkillGain("risk", 0.5), ExcludeTask("loans")
# Later than the clock, so that each test chooses the order of its signatures.
BASE_SEQUENCE = 2**50


def sign_claim(sequence, *rules, key=KEY, probe=PROBE, model_digest="first"):
    probes = dict.fromkeys(get_skill_names(rules), probe)
    terms = ProfileTerms(
        cooperative="test",
        member_id="alder",
        version=sequence,
        rules=rules,
        probes=probes,
        model_digest=model_digest,
        first_model_version=0,
        restore_step=None,
    )
    return ClaimedProfile(rules, probes, key.sign_profile(terms, "edit", BASE_SEQUENCE + sequence))


INITIAL = sign_claim(0)
SIGNED = sign_claim(1, SKILL_RULE)
TIGHTENED = replace(SIGNED, rules=(SKILL_RULE, TASK_RULE))


def create_struct(struct_type, **fields):
    return struct_type(**dict.fromkeys(struct_type.__struct_fields__) | fields)


@pytest.fixture
def path(tmp_path, monkeypatch):
    """The guard's write ends before check_request returns."""
    monkeypatch.setattr(profile_guard.threading.Thread, "start", threading.Thread.run)
    return tmp_path / "data" / "profile.toml"


def run_visits(path, *claims, pinned=INITIAL, model_digest="first"):
    """Each call is a new start of the agent."""
    guard = ProfileGuard(path, pinned and verify_claim(pinned, "first"), model_digest)
    for claim in claims:
        guard.check_request(create_struct(ForwardRequest, profile=claim))
    return guard


@pytest.mark.parametrize(
    ("claim", "message"),
    [
        (SIGNED, r"relaxes \[exclude_task"),
        (replace(SIGNED, rules=(MaxSkillGain("risk", 1), TASK_RULE)), r"relaxes \[max_skill_gain"),
        (replace(TIGHTENED, rules=(*TIGHTENED.rules, MaxSkillGain("risk", 0, True))), "is_projected=True"),
        (INITIAL, "this node has seen"),
        (replace(INITIAL, rules=TIGHTENED.rules, probes=TIGHTENED.probes), "this node has seen"),
        (ClaimedProfile(), "has no keys"),
        (sign_claim(2, key=create_signing_key()), "has pinned"),
        (
            replace(SIGNED, signed_profile=replace(sign_claim(2).signed_profile, signature="0" * 128)),
            "invalid",
        ),
        (replace(TIGHTENED, probes={"risk": "a" * 64}), "has probe="),
        (replace(TIGHTENED, probes={}), "not those that the rules name"),
        (sign_claim(2, SKILL_RULE, probe="a" * 64), "has probe="),
        (replace(sign_claim(2, TASK_RULE), rules=()), "without a signature"),
    ],
)
@pytest.mark.parametrize("pinned", [INITIAL, None], ids=["pinned", "adopted"])
def test_weaker_profile_is_refused_before_and_after_a_restart(path, claim, message, pinned):
    with pytest.raises(ProfileRefusedError, match=message):
        run_visits(path, SIGNED, TIGHTENED, claim, pinned=pinned)
    with pytest.raises(ProfileRefusedError, match=message):
        run_visits(path, claim, pinned=pinned)
    run_visits(path, TIGHTENED, sign_claim(2), pinned=pinned)


def test_confirmed_and_pinned_veto_outranks_a_relaxation_that_the_service_has_withheld(path):
    withheld, confirmation = sign_claim(2), sign_claim(3, *TIGHTENED.rules)
    with pytest.raises(ProfileRefusedError, match="this node has seen"):
        run_visits(path, withheld, pinned=confirmation)


def test_member_without_keys_relaxes_freely(path):
    run_visits(path, ClaimedProfile((TASK_RULE,)), ClaimedProfile(), pinned=None)
    assert not path.exists()


def test_node_answers_no_visit_under_deny_all(path):
    with pytest.raises(ProfileRefusedError, match="deny_all"):
        run_visits(path, replace(INITIAL, rules=(DenyAll(),)))


@pytest.mark.parametrize("content", [None, b"", b"\0" * 100], ids=["absent", "empty", "damaged"])
def test_lost_state_leaves_the_pinned_profile_and_accepts_any_later_one(path, content):
    if content is not None:
        path.parent.mkdir()
        path.write_bytes(content)
    with pytest.raises(ProfileRefusedError, match="without a signature"):
        run_visits(path, SIGNED, pinned=TIGHTENED)
    next_key = RECOVERY_KEY.create_signing_key(KEY.certificate.sequence)
    run_visits(path, sign_claim(0, key=next_key), pinned=TIGHTENED)
    with pytest.raises(ProfileRefusedError, match="this node has seen"):
        run_visits(path, sign_claim(9), pinned=TIGHTENED)


def test_unwritable_disk_still_enforces_until_a_restart(path, caplog):
    path.parent.touch()
    with pytest.raises(ProfileRefusedError, match="without a signature"):
        run_visits(path, TIGHTENED, SIGNED)
    assert "cannot store the profile" in caplog.text


@pytest.mark.parametrize("claim", [SIGNED, replace(INITIAL, rules=(TASK_RULE,))], ids=["signed", "unsigned"])
def test_rules_reach_another_model_only_with_a_signature(path, claim):
    run_visits(path, claim)
    with pytest.raises(ProfileRefusedError, match="has not confirmed"):
        run_visits(path, claim, model_digest="second")
    run_visits(
        path, sign_claim(2, *claim.rules, probe="a" * 64, model_digest="second"), model_digest="second"
    )


def test_member_without_rules_follows_a_model_change(path):
    guard = run_visits(path, INITIAL, replace(INITIAL, rules=(TASK_RULE,)), model_digest="second")
    with pytest.raises(ProfileRefusedError, match="without a signature"):
        guard.check_request(create_struct(ForwardRequest, profile=INITIAL))


def test_pinning_replaces_the_keys_that_the_node_has_seen(path):
    run_visits(path, TIGHTENED)
    replacement = sign_claim(0, key=create_signing_key())
    with pytest.raises(ProfileRefusedError, match="has pinned"):
        run_visits(path, replacement, TIGHTENED, pinned=replacement)
    run_visits(path, replacement, pinned=replacement)


def test_protected_node_evaluates_only_the_signed_probe(path):
    def create_request(samples):
        probe = create_struct(EvaluatedProbe, samples=samples)
        return create_struct(ShareRequest, profile=SIGNED, probes={"risk": probe})

    guard = run_visits(path)
    guard.check_request(create_request(SAMPLES))
    with pytest.raises(ProfileRefusedError, match="are not probe="):
        guard.check_request(create_request(b"harmless samples"))


def test_pinning_keeps_the_comments_of_a_configuration(tmp_path):
    path = tmp_path / "agent.toml"
    path.write_text("# Reviewed in March.\nformat_version = 3\n")
    for claim in TIGHTENED, SIGNED, INITIAL, TIGHTENED:
        profile = verify_claim(claim, "first")
        replace_profile(path, profile)
        assert load_config(path, dict)["profile"]["probes"] == profile.probes
        assert len(load_config(path, dict)["profile"]["rules"]) == len(profile.rules)
    assert path.read_text().startswith("# Reviewed in March.")
