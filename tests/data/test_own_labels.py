import pytest
from msgspec.structs import replace

from guildhall.cluster.genesis import create_genesis, create_manifest, load_skills
from guildhall.cluster.spec import CooperativeSpec, SkillSpec, SyntheticProbe, SyntheticValidation
from guildhall.config import FileSource
from guildhall.data.batch import FITTED_ROW, MEASURED_ROW
from guildhall.data.documents import Example
from guildhall.data.examples import encode_examples
from guildhall.data.own_labels import encode_own_labels
from guildhall.errors import InvalidInputError
from guildhall.member.skills import read_probe
from guildhall.models.factory import build_model
from tests.support.models import TEXT_SPEC, create_variant_spec
from tests.support.task_kinds import MIXED_SPEC

EXAMPLES = [Example(f"case {index}", label="low" if index % 3 else "high") for index in range(12)]


@pytest.mark.parametrize("spec", [TEXT_SPEC, MIXED_SPEC])
def test_examples_of_each_label_alternate_and_a_long_text_has_one_role(spec):
    examples = [Example("word " * 20, label=" HIGH"), *EXAMPLES]
    probe, labels = encode_own_labels(spec, examples)
    assert labels == ("HIGH", "low")
    assert probe.tasks[probe.labels == 0].tolist() == [FITTED_ROW] * 3 + [MEASURED_ROW, FITTED_ROW] * 2
    assert probe.tasks[probe.labels == 1].tolist() == [FITTED_ROW, MEASURED_ROW] * 4


@pytest.mark.parametrize(
    ("examples", "expected_message"),
    [
        ([], "label_count=0; expected 2 to 32"),
        (EXAMPLES[::3], "label_count=1; expected 2 to 32"),
        ([Example(f"t{index}", label=str(index % 33)) for index in range(132)], "label_count=33"),
        (EXAMPLES[:9], r"examples\[0\]: its label has example_count=3"),
        ([*EXAMPLES, Example("other")], r"examples\[12\]: label is missing"),
        ([*EXAMPLES, Example(" ", label="low")], r"examples\[12\]: text"),
        ([*EXAMPLES, Example("other", label="x" * 65)], "at most 64 printable characters"),
        ([*EXAMPLES, Example("other", label="lo\0w")], "at most 64 printable characters"),
        ([*EXAMPLES, Example("Case  1", label="Low")], r"repeats examples\[1\]"),
        ([*EXAMPLES, Example("other", "stars", "low")], "names another task"),
        ([*EXAMPLES, Example("other", label="low", text_pair="second")], "has text_pair"),
        ([*EXAMPLES, Example("other", label="low", score=0.0)], "has score"),
        ([*EXAMPLES, Example("word " * 999, label="low")], "exceed max_sample_count=100"),
    ],
)
def test_invalid_examples_are_refused(examples, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        encode_own_labels(TEXT_SPEC, examples, max_sample_count=100)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", "Text,Label\nsmokes,1\nruns,0\nsmokes,1\nSMOKES,1\n"),
        ("a.tsv", "label\ttext\n1\tsmokes\n0\truns\n1\tsmokes\n1\tsmokes\n"),
        ("a.jsonl", '{"text":"smokes","label":[1]}\n' + '{"text":"runs","label":0}\n' * 3),
    ],
)
def test_file_may_have_any_labels(tmp_path, name, content):
    (tmp_path / name).write_text(content)
    examples, duplicate_count = read_probe(tmp_path / name, MIXED_SPEC, has_own_labels=True)
    assert (examples, duplicate_count) == ([Example("smokes", label="1"), Example("runs", label="0")], 2)


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("a.csv", "text,label\nsmokes,high\nruns,\n", "a.csv: line 3: label is missing"),
        ("a.csv", "note,label\nsmokes,high\n", "a.csv: .*text"),
        ("a.csv", "text,label\n", "a.csv: has no examples"),
        ("a.txt", "smokes\n", "a.txt: line 1: label is missing"),
        ("a.jsonl", '{"text":"a","label":"x"}\n{"text":\n', "a.jsonl: line 2"),
        ("a.jsonl", '{"text":"a","label":["x","y"]}\n', "line 1: label is a list of 2"),
        ("a.csv", "text,label\n" + "a,b\n" * 4097, "more than 4096 examples"),
    ],
    ids=lambda value: value[:20],
)
def test_malformed_file_is_refused(tmp_path, name, content, expected_message):
    (tmp_path / name).write_text(content)
    with pytest.raises(InvalidInputError, match=expected_message):
        read_probe(tmp_path / name, TEXT_SPEC, has_own_labels=True)


def test_operator_probe_must_not_have_a_text_of_the_pool(tmp_path):
    path = tmp_path / "risk.csv"
    path.write_text("text,task,label\n" + "".join(f"{each.text},risk,{each.label}\n" for each in EXAMPLES))
    skill = SkillSpec(name="risk", probe=FileSource(paths=(path,)), has_own_labels=True)
    spec = CooperativeSpec(model=TEXT_SPEC, validation=SyntheticValidation(), skills=(skill,))
    manifest = create_manifest(spec, build_model(TEXT_SPEC))
    pool = encode_examples(TEXT_SPEC, [Example(text, "stars", "2") for text in ("case 12", "case 11")])
    [(change, _)] = load_skills(spec, manifest, pool[:1])
    assert change.labels == ("high", "low")
    with pytest.raises(InvalidInputError, match="shares 1 samples"):
        load_skills(spec, manifest, pool)


def test_model_that_trains_no_encoder_parameter_is_refused():
    skill = SkillSpec(name="risk", probe=SyntheticProbe(task_index=0), has_own_labels=True)
    spec = CooperativeSpec(model=TEXT_SPEC, validation=SyntheticValidation(sample_count=8), skills=(skill,))
    with pytest.raises(InvalidInputError, match="trains no parameter of its encoder"):
        create_genesis(replace(spec, model=create_variant_spec("frozen_encoder")), {}, ())
