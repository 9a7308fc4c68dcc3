from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.records import compute_sha256
from guildhall.data.batch import encode_batch
from guildhall.data.examples import encode_examples
from guildhall.data.own_labels import encode_own_labels
from guildhall.errors import IntegrityError, InvalidInputError
from guildhall.learning.carry_over import carry_samples
from guildhall.member.skills import read_probe, verify_probe
from guildhall.schemas import Skill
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


@pytest.mark.parametrize("has_own_labels", [False, True])
def test_probe_verifies_after_the_sequence_length_was_raised(tmp_path, has_own_labels):
    def write_probe(name):
        rows = (
            f"{name} {index} {'word ' * 20},insurance-risk,{('low', 'high')[index % 2]}" for index in range(8)
        )
        (path := tmp_path / f"{name}.csv").write_text("\n".join(["text,task,label", *rows, ""]))
        return path

    earlier_spec, spec = (replace(STANDIN_SPEC, sequence_length=length) for length in (16, 32))
    examples, _ = read_probe(path := write_probe("own"), earlier_spec, has_own_labels=has_own_labels)
    labels = ("high", "low") if has_own_labels else ()
    probe = (
        encode_own_labels(earlier_spec, examples)[0] if labels else encode_examples(earlier_spec, examples)
    )
    digest = compute_sha256(encode_batch(carry_samples(probe, earlier_spec, spec)))
    client = Mock()
    client.get_cooperative.return_value = Mock(manifest=Mock(model=spec), first_model_version=5)
    client.get_model_manifest.return_value = Mock(manifest=Mock(model=earlier_spec), first_version=0)
    client.list_skills.return_value = [
        Skill(name="risk", probe=digest, sample_count=len(probe), owner_id=None, labels=labels)
    ]
    assert verify_probe(client, "risk", path) == digest
    with pytest.raises(IntegrityError):
        verify_probe(client, "risk", write_probe("other"))
