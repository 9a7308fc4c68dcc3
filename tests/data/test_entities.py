"""An entity keeps its characters from the export to the tags of the samples."""

import json
import random

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.data.batch import NO_TARGET
from guildhall.data.examples import Example, ExampleParser, encode_examples, read_examples
from guildhall.data.index.catalog import Catalog
from guildhall.errors import InvalidInputError
from tests.data.test_file_dataset import open_files
from tests.support.task_kinds import MIXED_SPEC, TASKS

SPEC = replace(MIXED_SPEC, tasks=TASKS[1:2], sequence_length=16, vocabulary_size=512)
WORDS = ["aspirin", "flu", "x-ray", "Übelkeit", "(B12)", "\N{PILL}", "頭痛", "दवा", "with", "and"]
SEPARATORS = [" ", " ", " ", ", ", "  ", "\n", "\r\n"]


@pytest.fixture(scope="module", params=["hashing", "word-piece", "byte-level", "metaspace"])
def spec(request, tmp_path_factory):
    if request.param == "hashing":
        return SPEC
    tokenizers = pytest.importorskip("tokenizers")
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE())
    tokenizer.pre_tokenizer = {
        "word-piece": tokenizers.pre_tokenizers.BertPreTokenizer,
        "byte-level": tokenizers.pre_tokenizers.ByteLevel,
        "metaspace": tokenizers.pre_tokenizers.Metaspace,
    }[request.param]()
    # Few merges, so that most words have several tokens.
    trainer = tokenizers.trainers.BpeTrainer(
        vocab_size=70, special_tokens=["<s>", "</s>"], show_progress=False
    )
    tokenizer.train_from_iterator([" ".join(WORDS + SEPARATORS)], trainer)
    tokenizer.post_processor = tokenizers.processors.BertProcessing(("</s>", 1), ("<s>", 0))
    directory = tmp_path_factory.mktemp("tokenizer")
    tokenizer.save(str(directory / "tokenizer.json"))
    return replace(SPEC, tokenizer=str(directory), revision="", sequence_length=40)


def create_example(generator, word_count):
    text, spans = "", []
    for _ in range(word_count):
        phrase = " ".join(generator.choices(WORDS, k=generator.randint(1, 3)))
        if generator.random() < 0.3:
            spans.append((len(text), len(text) + len(phrase), generator.choice(SPEC.tasks[0].labels)))
        text += phrase + generator.choice(SEPARATORS)
    return Example(text, spans=tuple(spans))


def read_entities(tmp_path, row):
    (path := tmp_path / "rows.jsonl").write_text(json.dumps(row))
    (example,) = read_examples(path, SPEC)
    return [example.text[start:end] for start, end, _ in example.spans]


def test_tags_of_a_long_text_spell_its_entities(spec):
    example = create_example(random.Random(0), 1000)
    parser = ExampleParser(spec)
    (reader,), entities, token_count = parser.readers, [], 0
    passages = reader.split_document(parser.resolve_example(example))
    for passage in passages:
        windows = reader.list_windows(passage)
        assert reader.inspect_passage(passage) == (len(windows), False)
        token_count -= len(reader.tokenizer.locate_tokens(passage.text))
        for sample, words in windows:
            assert len(sample.tokens) <= spec.sequence_length
            token_count += len(sample.tokens) - sum(reader.tokenizer.special_token_counts)
            spans = []
            for position, start, end in words:
                if (tag := sample.targets[position]) % 2:
                    spans.append([start, end, spec.tasks[0].labels[tag // 2]])
                elif tag:
                    spans[-1][1] = end
            entities += [(passage.text[start:end], name) for start, end, name in spans]
    assert len(passages) > 5
    assert token_count == 0
    assert entities == [(example.text[start:end], name) for start, end, name in example.spans]


def test_row_with_very_many_entities_is_read_from_a_copy(tmp_path):
    example = create_example(random.Random(0), 4000)
    (path := tmp_path / "rows.jsonl").write_text(json.dumps({"text": example.text, "spans": example.spans}))
    dataset, expected = open_files(path, spec=SPEC), encode_examples(SPEC, [example])
    assert Catalog([path], SPEC, tmp_path / "cache").has_copied_text
    assert dataset.sample_count == len(expected)
    assert np.array_equal(dataset.read_batch(np.arange(50)).targets, expected.targets[:50])


def test_entity_that_cuts_a_word_has_no_target_and_the_others_keep_theirs(spec):
    example = Example("with aspirin flu and flu", spans=((8, 16, "drug"), (21, 24, "disease")))
    targets = encode_examples(spec, [example]).targets[0]
    assert targets[targets != NO_TARGET].tolist() == [0, 0, 3]


def test_entity_that_exceeds_a_sample_continues_in_the_next():
    targets = encode_examples(SPEC, [Example("a " * 20, spans=((0, 39, "drug"),))]).targets
    assert targets[targets != NO_TARGET].tolist() == [1] + [2] * 19


@pytest.mark.parametrize("has_quotes", [False, True])
@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-32-le"])
@pytest.mark.parametrize("line_break", ["\r\n", "\n"])
def test_offsets_in_any_unit_give_the_right_entities_or_an_error(tmp_path, has_quotes, encoding, line_break):
    generator, error_count = random.Random(0), 0
    for _ in range(100):
        example = create_example(generator, 12)
        entities = [example.text[start:end] for start, end, _ in example.spans]

        def count_units(offset, text=example.text):
            return len(text[:offset].replace("\r\n", line_break).encode(encoding)) // len(
                "a".encode(encoding)
            )

        regions = [
            {
                "start": count_units(start),
                "end": count_units(end),
                "label": name,
                "text": entity if has_quotes else None,
            }
            for (start, end, name), entity in zip(example.spans, entities, strict=True)
        ]
        try:
            assert read_entities(tmp_path, {"text": example.text, "label": regions}) == entities
        except InvalidInputError as error:
            assert "which tools count differently" in str(error)
            error_count += 1
    # With so few words, two units often fit.
    assert error_count <= (2 if has_quotes else 25)


def test_column_spans_always_counts_code_points(tmp_path):
    row = {"text": "\N{PILL}頭痛薬", "label": [[2, 3, "drug"]]}
    with pytest.raises(InvalidInputError, match="which tools count differently"):
        read_entities(tmp_path, row)
    assert read_entities(tmp_path, {"text": row["text"], "spans": row["label"]}) == ["痛"]


def test_offsets_that_count_grapheme_clusters_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="which tools count differently"):
        read_entities(tmp_path, {"text": "दवा दवा aspirin", "label": [[6, 13, "drug"]]})
