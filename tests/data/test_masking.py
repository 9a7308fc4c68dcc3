import pickle

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.config import FileSource
from guildhall.data.batch import count_shared_samples
from guildhall.data.examples import Example, encode_examples, read_examples
from guildhall.data.masking import move_masks
from guildhall.data.sources import open_dataset
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from tests.support.masked_tokens import MASKED_SPEC, create_pretrained_spec
from tests.support.models import TEXT_SPEC

TEXT = "the river floods every spring"


def test_text_files_and_rows_without_a_label_are_samples_of_the_masked_task(tmp_path):
    (tmp_path / "a.txt").write_bytes(f"\ufeff{TEXT}\r\n\r\n".encode())
    (tmp_path / "b.csv").write_text("text,task,label\nno task,,\nnamed task,Text,\ngreat,stars,3\n")
    source = FileSource(paths=(tmp_path / "a.txt", tmp_path / "b.csv"))
    dataset = open_dataset(source, MASKED_SPEC, tmp_path / "index")
    batch = dataset.read_batch(np.arange(dataset.sample_count))

    assert batch.tasks.tolist() == [1, 1, 1, 2]
    assert ((batch.tokens == 0) & batch.create_mask()).sum(axis=1).tolist() == [1, 1, 1, 0]
    probe = encode_examples(MASKED_SPEC, read_examples(tmp_path / "b.csv", MASKED_SPEC))
    assert count_shared_samples(probe, batch) == 3


@pytest.mark.parametrize("create_spec", [lambda: MASKED_SPEC, create_pretrained_spec])
def test_visits_mask_each_token_of_the_text_and_no_other(create_spec):
    spec = create_spec()
    tokenizer = load_tokenizer(spec)
    tokens = np.array(tokenizer.encode_text(TEXT))
    batch = encode_examples(spec, [Example(TEXT), Example("a [MASK] b", "stars", "2")])
    positions = set()
    for seed in range(64):
        visit = move_masks(spec, batch, seed)
        [row], [position] = np.nonzero((visit.tokens == tokenizer.get_mask_token()) & visit.create_mask())
        assert row == 0
        assert np.flatnonzero(visit.tokens[0, : len(tokens)] != tokens).tolist() == [position]
        assert visit.labels.tolist() == [tokens[position], 1]
        assert (visit.tokens[1] == batch.tokens[1]).all()
        positions.add(position - tokenizer.special_token_counts[0])
    assert positions == set(range(5))


@pytest.mark.parametrize(
    ("example", "message"),
    [
        (Example(TEXT, "stars"), "label of task='stars' is missing"),
        (Example(TEXT, "text", "river"), "task='text' is for unlabelled text"),
        (Example(TEXT, "other"), "task is unknown"),
    ],
)
def test_example_whose_task_and_label_disagree_is_refused(example, message):
    with pytest.raises(InvalidInputError, match=message):
        encode_examples(MASKED_SPEC, [example])


def test_only_labelled_task_needs_no_name():
    spec = replace(MASKED_SPEC, tasks=MASKED_SPEC.tasks[1:])
    assert encode_examples(spec, [Example(TEXT, label="3"), Example(TEXT)]).tasks.tolist() == [1, 0]


@pytest.mark.parametrize(
    ("tasks", "message"),
    [
        ([{"name": "a", "labels": ["x"]}], "requires either"),
        ([{"name": "a", "kind": "masked-token", "labels": ["x", "y"]}], "requires either"),
        ([{"name": name, "kind": "masked-token"} for name in "ab"], "at most one"),
    ],
)
def test_invalid_tasks_are_refused(tasks, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert({"tasks": tasks}, ModelSpec)


def test_classification_task_keeps_its_encoding():
    # The indexing process receives its tasks pickled, and must derive the agent's index directory.
    task = pickle.loads(pickle.dumps(Task("a", ("x", "y"))))
    assert msgspec.json.encode(task) == b'{"name":"a","labels":["x","y"]}'
    assert not TEXT_SPEC.has_masked_task
