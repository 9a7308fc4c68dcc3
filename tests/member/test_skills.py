import pytest

from guildhall.errors import InvalidInputError
from guildhall.member.skills import read_probe
from tests.support.members import write_risk_examples
from tests.support.models import STANDIN_SPEC


def test_duplicates_do_not_enlarge_a_probe(tmp_path):
    path = tmp_path / "probe.csv"
    path.write_text("text,task,label\n" + "a,insurance-risk,low\nb,insurance-risk,high\n" * 200)
    examples, duplicate_count = read_probe(path, STANDIN_SPEC)
    assert ([example.text for example in examples], duplicate_count) == (["a", "b"], 398)


def test_oversized_probe_is_refused(tmp_path):
    (path,) = write_risk_examples(tmp_path / "probe.csv", 4097).paths
    with pytest.raises(InvalidInputError, match="more than 4096 examples"):
        read_probe(path, STANDIN_SPEC)
