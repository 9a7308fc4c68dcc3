"""Members with labelled rows, unlabelled text and both train together on a real cluster."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain
from guildhall.cluster.genesis import create_genesis
from guildhall.cluster.spec import MemberSpec, SkillSpec
from guildhall.config import FileSource
from guildhall.data.examples import Example, read_examples
from guildhall.data.masking import find_masked_rows, move_masks
from guildhall.errors import InvalidInputError
from guildhall.learning.planner import derive_visit_seed
from tests.e2e.test_ethics_officer import pause_training, verify_forged_entry
from tests.integration.test_file_training import write_reviews
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_members

MEMBER_IDS = ["labelled", "archive", "mixed", "limited", "excluded"]


class MaskedRun(RecordedRun):
    def read_samples(self, entries):
        """Only the length of the result is used if there are several entries."""
        member_index = MEMBER_IDS.index(entries[0].member_id)
        seed = derive_visit_seed(self.spec.seed, entries[0].path[0].model_version, member_index)
        return move_masks(self.spec.model, super().read_samples(entries), seed)


def write_sentences(path, line_count, first_number=0):
    generator = random.Random(path.name)
    phrases = ["the river floods every spring", "old letters fill this archive"]
    numbers = range(first_number, first_number + line_count)
    path.write_text("".join(f"{generator.choice(phrases)} {n // 20} {n % 20}\n" for n in numbers))
    return FileSource(paths=(path,))


def write_mixed_files(directory, name, row_count):
    reviews = write_reviews(directory / f"{name}.csv", row_count)
    return FileSource(paths=reviews.paths + write_sentences(directory / f"{name}.txt", row_count).paths)


@pytest.fixture(scope="module")
def cluster_and_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("unlabelled")
    sources = [
        write_reviews(directory / "labelled.csv", 100),
        write_sentences(directory / "archive.txt", 100),
        write_mixed_files(directory, "mixed", 50),
        write_sentences(directory / "limited.txt", 100),
        write_sentences(directory / "excluded.txt", 100),
    ]
    rules = {"limited": (MaxSkillGain("prose"),), "excluded": (ExcludeTask("text"),)}
    members = tuple(
        MemberSpec(member_id=name, nodes=(source,), disclosure="members", rules=rules.get(name, ()))
        for name, source in zip(MEMBER_IDS, sources, strict=True)
    )
    spec = create_training_spec(
        len(members),
        model=MASKED_SPEC,
        members=members,
        validation=write_mixed_files(directory, "validation", 32),
        skills=(SkillSpec(name="prose", probe=write_sentences(directory / "probe.txt", 32, 200)),),
    )
    with run_cluster(directory / "cluster", spec) as cluster:
        wait_for_members(cluster)
        wait_for_steps(cluster, 60)
        with pause_training(cluster):
            yield cluster, MaskedRun(cluster, spec)


def test_steps_match_the_float64_reference_and_lower_the_masked_token_loss(cluster_and_run):
    _, run = cluster_and_run
    run.verify_steps()
    samples = run.held_out_set[find_masked_rows(MASKED_SPEC, run.held_out_set.tasks)]
    first_loss, last_loss = (run.reference.compute_loss(run.weights[index], samples) for index in (0, -1))
    assert last_loss < first_loss - 0.3
    assert np.sum([entry.score for entry in run.list_entries("archive")]) > 0


def test_rules_apply_to_unlabelled_text(cluster_and_run):
    _, run = cluster_and_run
    assert "max_skill_gain" in {entry.reason for entry in run.list_entries("limited")}
    assert {entry.reason for entry in run.list_entries("excluded") if entry.path} == {"all_excluded"}


@pytest.mark.parametrize("member_id", ["labelled", "archive", "mixed"])
def test_member_verifies_its_entry_and_detects_a_forged_range(cluster_and_run, member_id):
    cluster, run = cluster_and_run
    entry = [entry for entry in run.list_entries(member_id) if entry.status == "applied"][-1]
    assert verify_forged_entry(cluster, entry) == set()
    assert "fingerprint" in verify_forged_entry(
        cluster, entry, path=(replace(entry.path[0], sample_start=1),)
    )


def test_member_registers_a_probe_of_unlabelled_text(cluster_and_run):
    cluster, _ = cluster_and_run
    with cluster.create_client("archive") as client:
        skill = client.register_skill("letters", [Example(f"letter {index}") for index in range(256)])
    assert skill.sample_count == 256


def test_pool_without_unlabelled_text_is_refused_at_creation_and_replacement(cluster_and_run, tmp_path):
    source = write_reviews(tmp_path / "validation.csv", 32)
    with pytest.raises(InvalidInputError, match="no sample of task='text'"):
        create_genesis(create_training_spec(1, model=MASKED_SPEC, validation=source), {}, [])
    examples = list(read_examples(write_reviews(tmp_path / "pool.csv", 64).paths[0], MASKED_SPEC))
    with (
        cluster_and_run[0].create_client("operator") as operator,
        pytest.raises(InvalidInputError, match="no sample of task='text'"),
    ):
        operator.replace_validation_set(examples)
