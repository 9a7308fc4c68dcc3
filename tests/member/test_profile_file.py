import re
import stat

import pytest

from guildhall.accounting.profiles import VETO_REASONS, DenyAll, MaxSkillGain
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.member.profile_file import ProfileDraft, read_draft, update_base_version, write_draft

HEADER = 'member_id = "clinic"\nbase_version = 3  # reviewed\n'
TEXT = f"""{HEADER}
[[rules]]
type = "max_skill_gain"
skill = "risk"
limit = 0.5

[[rules]]
type = "deny_all"
"""
DRAFT = ProfileDraft(member_id="clinic", base_version=3, rules=(MaxSkillGain("risk", 0.5), DenyAll()))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "profile.toml"


def test_written_draft_reads_back_and_is_never_replaced(path):
    write_draft(path, DRAFT)
    with pytest.raises(ConflictError, match="already exists"):
        write_draft(path, ProfileDraft(member_id="clinic", base_version=0, rules=()))
    assert read_draft(path) == DRAFT


def test_template_requires_a_choice_and_its_examples_are_valid(path):
    write_draft(path, ProfileDraft(member_id="clinic", base_version=0, rules=()))
    template = path.read_text()
    with pytest.raises(InvalidInputError, match="missing required field `rules`"):
        read_draft(path)
    path.write_text(template.replace("# rules = []", "rules = []"))
    assert read_draft(path).rules == ()
    path.write_text(re.sub(r"(?m)^# (\[\[|type =|skill =|task =|limit =)", r"\1", template))
    assert set(map(type, read_draft(path).rules)) == set(VETO_REASONS)


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + TEXT,
        TEXT.replace("\n", "\r\n"),
        TEXT.replace("\n", "\r"),
        TEXT.replace("\n", "  \n\n\t"),
        TEXT.replace('"', "'").rstrip(),
        "# Geprüft\n" + TEXT,
        HEADER + 'rules = [{type = "max_skill_gain", skill = "risk", limit = 5e-1}, {type = "deny_all"}]',
    ],
)
def test_variant_gives_the_same_draft_and_can_be_advanced(path, text):
    path.write_bytes(text.encode())
    assert read_draft(path) == DRAFT
    update_base_version(path, 4)
    assert read_draft(path) == ProfileDraft(member_id="clinic", base_version=4, rules=DRAFT.rules)


INVALID_TEXTS = {
    "missing required field `member_id`": "",
    "missing required field `rules`": HEADER,
    "unknown field `rule`": TEXT.replace("[[rules]]", "[[rule]]", 1),
    "unknown field `Rules`": TEXT.replace("[[rules]]", "[[Rules]]", 1),
    "unknown field `limt`": TEXT.replace("limit", "limt"),
    "unknown field `type`": TEXT.replace("[[rules]]", "# [[rules]]", 1),
    "unknown field `rules`": TEXT + "rules = []",
    "Expected `array`, got `object`": HEADER + '[rules]\ntype = "deny_all"',
    "line 9": TEXT.replace('[[rules]]\ntype = "deny', 'type = "deny'),
    "line 7": TEXT.replace("0.5", "0,5"),
    "line 5": TEXT.replace(HEADER, HEADER + "rules = []\n"),
    "'deny-all'": TEXT.replace("deny_all", "deny-all"),
    "rules[0].limit": TEXT.replace("0.5", "nan"),
    "length <= 128": TEXT + '[[rules]]\ntype = "deny_all"\n' * 127,
    "nested too deeply": "rules = " + "[" * 5000,
    "may have 65536": TEXT + "#" * 70_000,
}


@pytest.mark.parametrize("cause", INVALID_TEXTS)
def test_invalid_file_is_refused_with_its_cause(path, cause):
    path.write_text(INVALID_TEXTS[cause])
    with pytest.raises(InvalidInputError, match=rf"profile\.toml: .*{re.escape(cause)}"):
        read_draft(path)


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_advancing_changes_only_the_base_version(path, newline):
    text = TEXT.replace("\n", newline)
    path.write_bytes(text.encode())
    path.chmod(0o640)
    update_base_version(path, 10)
    assert path.read_bytes().decode() == text.replace("= 3", "= 10")
    assert stat.S_IMODE(path.stat().st_mode) == 0o640
