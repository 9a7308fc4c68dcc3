"""Each kind of task reads its files as their tools write them, and no other cell trains."""

import codecs
import csv
import gzip
import io
import json
import os
import random

import numpy as np
import pyarrow.ipc
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data import formats, json_rows, tmx
from guildhall.data.examples import (
    Document,
    Example,
    ExampleParser,
    encode_examples,
    read_examples,
    stream_documents,
)
from guildhall.data.index import blocks
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import describe_usage
from guildhall.data.kinds import validate_batch
from guildhall.errors import InvalidInputError
from guildhall.member.node_data import estimate_mean_token_count
from tests.data.test_file_dataset import open_files
from tests.support.models import TEXT_SPEC
from tests.support.task_kinds import MIXED_SPEC

SPEC = replace(MIXED_SPEC, sequence_length=16)
ENTITIES = [
    Example(
        "Take acetylsalicylic acid for migraine", "entities", spans=((5, 25, "drug"), (30, 38, "disease"))
    ),
    Example("# No findings", "entities", spans=()),
    Example("flu fever", "entities", spans=((0, 3, "disease"), (4, 9, "disease"))),
]
TAGS = ["O B-drug I-drug O B-disease", "O O O", "B-disease B-disease"]
CODES = [Example("first", "codes", labels=("a", "c")), Example("second", "codes", labels=("b",))]
PAIRS = [("It rains, she said.", "Es regnet, sagte sie."), ("Salt & pepper", "Salz & Pfeffer für 2")]
TRANSLATIONS = [Example(first, "memory", text_pair=second) for first, second in PAIRS]
JUDGEMENTS = [Example(first, "entailment", "yes", second) for first, second in PAIRS]
SCORES = [Example(first, "quality", text_pair=second, score=3.5) for first, second in PAIRS]
SENTENCES = [
    "The parish kept a register of every baptism, marriage and burial from the year 1538 on",
    "Index",
]


def format_json_lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def format_table(rows, delimiter=","):
    csv.writer(stream := io.StringIO(), delimiter=delimiter, lineterminator="\n").writerows(rows)
    return stream.getvalue()


def format_conll(line_format="{token} {tag}", tags=TAGS):
    return "".join(
        "".join(
            line_format.format(number=number, token=token, tag=tag) + "\n"
            for number, (token, tag) in enumerate(zip(example.text.split(), names.split(), strict=True), 1)
        )
        + "\n"
        for example, names in zip(ENTITIES, tags, strict=True)
    )


def format_unit(first, second, languages=("en-US", "de")):
    variants = zip(languages, (first, second), strict=True)
    content = "".join(
        f'<tuv xml:lang="{tag}"><note>secret</note><seg>{text}</seg></tuv>' for tag, text in variants
    )
    return f'<tu tuid="1"><prop type="client">secret</prop>{content}</tu>\n'


def format_tmx(*units, doctype='<!DOCTYPE tmx SYSTEM "tmx14.dtd">', encoding="UTF-8"):
    header = f'<?xml version="1.0" encoding="{encoding}"?>\n{doctype}\n<tmx version="1.4"><header/>'
    return f"{header}<body>\n{''.join(units)}</body></tmx>\n"


def create_task(text, *annotations):
    """Return a task of Label Studio."""
    return {"data": {"text": text, "note": "secret"}, "annotations": list(annotations), "predictions": [{}]}


def list_regions(example):
    return [
        {"start": start, "end": end, "text": example.text[start:end], "labels": [name]}
        for start, end, name in example.spans
    ]


TOKEN_ROWS = [(each.text.split(), tags.split()) for each, tags in zip(ENTITIES, TAGS, strict=True)]
UNITS = [format_unit(*(text.replace("&", "&amp;") for text in pair)) for pair in PAIRS]
FILES = {
    "plain.conll": (format_conll(), ENTITIES),
    "conll2003.txt": ("-DOCSTART- -X- -X- O\n\n" + format_conll("{token} NN B-NP {tag}"), ENTITIES),
    "numbered.iob2": ("# sent_id = secret\n" + format_conll("{number}\t{token}\t{tag}\tO"), ENTITIES),
    "tag_first.bio": (format_conll("{tag}\t{token}"), ENTITIES),
    "headed.tsv": ("text\ttag\n" + format_conll("{token}\t{tag}").replace("\n\n", "\n\t\n"), ENTITIES),
    "iob1.conll": (
        format_conll(tags=["O I-drug I-drug O I-disease", "O O O", "I-disease B-disease"]),
        ENTITIES,
    ),
    "bilou.conll": (
        format_conll(tags=["O B-DRUG L-DRUG O U-disease", "O O O", "S-disease E-disease"]),
        ENTITIES,
    ),
    "tokens.jsonl": (format_json_lines({"tokens": a, "ner_tags": b} for a, b in TOKEN_ROWS), ENTITIES),
    "pandas.csv": (format_table([("tokens", "tags"), *TOKEN_ROWS]), ENTITIES),
    "numpy.csv": (
        format_table([("tokens", "ner_tags"), *(map(np.array, row) for row in TOKEN_ROWS)]),
        ENTITIES,
    ),
    "answer=accept/doccano.jsonl": (
        format_json_lines(
            {"text": each.text, "label": each.spans, "Comments": ["secret"]} for each in ENTITIES
        ),
        ENTITIES,
    ),
    "answer=accept/doccano_relations.jsonl": (
        format_json_lines(
            {
                "text": each.text,
                "entities": [{"label": c, "start_offset": a, "end_offset": b} for a, b, c in each.spans],
            }
            for each in ENTITIES
        ),
        ENTITIES,
    ),
    "label_studio.json": (
        json.dumps(
            [
                create_task("secret"),
                create_task("secret", {"result": [], "was_cancelled": True}),
                *(
                    create_task(
                        each.text, {"result": [{"type": "labels", "value": x} for x in list_regions(each)]}
                    )
                    for each in ENTITIES
                ),
            ],
            indent=2,
        ),
        ENTITIES,
    ),
    "label_studio.csv": (
        format_table([("id", "text", "label"), (1, ENTITIES[0].text, json.dumps(list_regions(ENTITIES[0])))]),
        ENTITIES[:1],
    ),
    "answer=accept/doccano_labels.csv": (
        format_table([("text", "labels"), *((each.text, list(each.spans)) for each in ENTITIES)]),
        ENTITIES,
    ),
    "flags.csv": ("id,text,D,a,b,c\nsecret,first,0,1,0,1\nsecret,second,false,FALSE,TRUE,0.0\n", CODES),
    "doccano_lists.jsonl": (
        format_json_lines({"text": each.text, "label": each.labels} for each in CODES),
        CODES,
    ),
    "lists.jsonl": (
        format_json_lines({"text": each.text, "labels": each.labels[::-1]} for each in CODES)
        + '{"text": "none", "labels": []}\n',
        [*CODES, Example("none", "codes", labels=())],
    ),
    **{
        f"joined_{index}.csv": (format_table([("text", "labels"), ("first", cell), ("second", "B")]), CODES)
        for index, cell in enumerate(
            ["a,c", "a; c;", "c|a", "a#c", "a c", "{a,c}", "['a', 'c']", '{"choices": ["a", "c"]}']
        )
    },
    "glue.tsv": (
        format_table(
            [("id", "sentence1", "sentence2", "label"), *(("secret", *pair, "yes") for pair in PAIRS)], "\t"
        ),
        JUDGEMENTS,
    ),
    "nli.jsonl": (
        format_json_lines({"premise": a, "hypothesis": b, "label": "yes"} for a, b in PAIRS),
        JUDGEMENTS,
    ),
    "scores.csv": (
        format_table([("Text", "Text Pair", "Score"), *((*pair, "3,5") for pair in PAIRS)], ";"),
        SCORES,
    ),
    "task=quality/glue.jsonl": (
        format_json_lines({"sentence1": a, "sentence2": b, "label": 3.5} for a, b in PAIRS),
        SCORES,
    ),
    "memory.tmx": (format_tmx(f"<!-- {format_unit('secret', 'secret')} -->", *UNITS), TRANSLATIONS),
    "inline.tmx": (
        format_tmx(
            format_unit(
                'It <bpt i="1">&lt;a title="<sub>secret</sub>"&gt;</bpt>'
                '<hi>rains</hi><ept i="1">&lt;/a&gt;</ept>,\n  she said.',
                "Es regnet,<ph>&lt;br/&gt;</ph><![CDATA[sagte]]> sie&#46;",
            )
        ).replace("xml:lang", "lang"),
        TRANSLATIONS[:1],
    ),
    "task=memory/bare.tsv": (format_table(PAIRS, "\t"), TRANSLATIONS),
    "task=memory/bare.txt": (format_table(PAIRS, "\t"), TRANSLATIONS),
    "languages.csv": (format_table([("Our memory", ""), ("English", "de_DE"), *PAIRS], ";"), TRANSLATIONS),
    "translation.jsonl": (
        format_json_lines({"translation": {"en": a, "de": b}} for a, b in PAIRS),
        TRANSLATIONS,
    ),
    "lines.txt": (
        "".join(each + "\n" for each in SENTENCES),
        [Example(each, "archive") for each in SENTENCES],
    ),
}


def write_file(path, content):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    # An index waits for a last row that may still grow.
    os.utime(path, (0, 0))
    return path


def list_results(path, spec=SPEC):
    """Return the text of each valid row, and the message of each error."""
    results = [
        each.text if isinstance(each, Document) else str(each) for each in stream_documents(path, spec)
    ]
    assert not any("secret" in each for each in results)
    return [each.removeprefix(f"{path}: ") for each in results]


def read_all_samples(dataset):
    return dataset.read_batch(np.arange(dataset.sample_count))


@pytest.fixture(autouse=True)
def use_small_buffers(monkeypatch):
    for module in json_rows, tmx:
        monkeypatch.setattr(module, "READ_SIZE", 7)
    monkeypatch.setattr(formats, "CHUNK_BYTES", 50)
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 1)


@pytest.mark.parametrize("name", FILES)
def test_file_gives_its_examples_with_any_line_break_and_in_an_index(tmp_path, name):
    content, examples = FILES[name]
    paths = [
        write_file(tmp_path / name, content),
        write_file(
            tmp_path / f"{name}.gz",
            gzip.compress((content if examples is ENTITIES else content.rstrip()).encode()),
        ),
        write_file((tmp_path / name).with_stem("windows"), "\ufeff" + content.replace("\n", "\r\n")),
        write_file((tmp_path / name).with_stem("macintosh"), content.replace("\n", "\r")),
    ]
    for path in paths:
        assert read_examples(path, SPEC) == examples
    assert len({open_files(path, spec=SPEC).digest for path in paths}) == 1
    # The pairs of a set need others as their negatives.
    expected = encode_examples(SPEC, [*examples, Example("a", "memory", text_pair="b"), *TRANSLATIONS])
    validate_batch(SPEC, expected)
    batch = read_all_samples(open_files(paths[0], spec=SPEC))
    assert np.array_equal(batch.tokens, expected.tokens[:-3])
    assert np.array_equal(batch.targets[:, :16], expected.targets[:-3, :16])


@pytest.mark.parametrize("name", ["rows.parquet", "data-00000-of-00001.arrow"])
def test_tags_and_labels_have_the_names_in_the_metadata(tmp_path, name):
    def write_table(directory, rows, column_name, names):
        feature = {"_type": "List", "feature": {"_type": "ClassLabel", "names": names}}
        metadata = {"huggingface": json.dumps({"info": {"features": {column_name: feature}}})}
        table = pyarrow.Table.from_pylist(rows, metadata=metadata)
        directory.mkdir()
        if name.endswith(".parquet"):
            pyarrow.parquet.write_table(table, directory / name)
            return
        with pyarrow.ipc.new_stream(directory / name, table.schema) as writer:
            writer.write_table(table)
        write_file(directory / "state.json", json.dumps({"_data_files": [{"filename": name}]}))
        for other_name in "dataset_info.json", "cache-0f.arrow":
            write_file(directory / other_name, "secret")

    names = ["B-disease", "I-drug", "O", "B-drug"]
    rows = [{"tokens": tokens, "ner_tags": list(map(names.index, tags))} for tokens, tags in TOKEN_ROWS]
    write_table(tmp_path / "a", rows, "ner_tags", names)
    write_table(tmp_path / "b", [{"text": "first", "labels": [0, 2]}], "labels", ["c", "b", "a"])
    assert read_examples(tmp_path, SPEC) == [*ENTITIES, CODES[0]]


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ({"tokens": ["secret"], "ner_tags": ["B-secret"]}, "an entity type of task='entities' is unknown"),
        ({"tokens": "['secret', 'a'", "ner_tags": "O O"}, "tokens is a malformed list"),
        ({"tokens": "secret", "ner_tags": "I-drug"}, "has one token"),
        ({"tokens": ["secret"], "ner_tags": [1]}, "has a tag that is blank or a number"),
        ({"tokens": ["secret", "a"], "ner_tags": ["O"]}, "has 2 tokens but 1 tags"),
        (
            {"text": "secret", "label": [[2, 7, "drug"]]},
            "span 1 has start=2 and end=7, so it is empty or outside",
        ),
        ({"text": "secret", "spans": [[-3, 6, "drug"]]}, "span 1 has start=-3"),
        ({"text": "secret", "spans": [[0, 2.5, "drug"]]}, "span 1 lacks a whole start"),
        ({"text": "a secret", "spans": [[0, 8, "drug"], [2, 8, "disease"]]}, "has entities that overlap"),
        (
            {"text": "a secret", "label": [{"start": 0, "end": 6, "text": "secret", "labels": ["drug"]}]},
            "span 1 quotes",
        ),
        ({"text": "secret", "label": []}, "task is missing, and the row's columns suit each of"),
        ({"text": "secret", "task": "entities"}, "label of task='entities' is missing"),
        ({"text": "secret", "task": "entities", "label": "drug"}, "has a label, but its task"),
        ({"text": "secret", "labels": "a,secret"}, "label of task='codes' is unknown"),
        ({"text": "secret", "labels": [0, 1, 1, 0]}, "has a flag for each label"),
        ({"text": "secret", "text_pair": "a", "score": 50}, "score is out of range"),
        (
            {"text": "secret", "text_pair": "a", "score": None},
            "has a second text, but no label",
        ),
        ({"text": "secret", "text_pair": "", "task": "entailment", "label": "no"}, "text_pair is empty"),
        (
            {"text": "secret", "text_pair": "a", "task": "memory", "score": 0},
            "has a value in the column 'score'",
        ),
        ({"text": "secret " * 9, "text_pair": "a " * 7, "label": "no"}, "the pair has 17 tokens"),
        (
            {"sentence1": "secret", "sentence2": "a", "gold_label": "no"},
            "has a value in the column 'gold_label'",
        ),
        ({"source": "secret", "target": "a " * 17}, "a text has about 17 tokens"),
        ({"text": "secret", "labels": [], "entities": [[0, 1, "x"]]}, "task is missing"),
        ({"text": "secret", "text_pair": "a"}, "has a second text"),
        ({"text": "secret", "a": 1, "b": 0}, "has a column for some labels"),
        ({"text": "secret", "Codes": "a"}, "has a value in the column 'codes', which is named like a task"),
        ({"premise": "secret", "hypothesis": "a"}, "has a second text"),
        ({"source": "secret@example.org", "target": "a@example.org"}, "has a second text"),
        ({"translation": {"en": "secret", "de": "a", "fr": "b"}}, "has 3 languages"),
        (
            create_task(
                "secret", *({"result": [{"type": "choices", "value": {"choices": [x]}}]} for x in "ab")
            ),
            "has 2 annotations that disagree",
        ),
        (
            create_task("secret", {"result": [{"type": "hypertextlabels"}]}),
            "as a task of Label Studio, has a result",
        ),
    ],
)
def test_invalid_row_names_its_cause_and_the_other_rows_train(tmp_path, row, cause):
    path = write_file(tmp_path / "rows.jsonl", format_json_lines([row, {"text": "valid", "labels": ["a"]}]))
    error, text = list_results(path)
    assert (error[: len(cause) + 8], text) == (f"line 1: {cause}", "valid")
    assert read_all_samples(open_files(path, spec=SPEC)).targets[:, :4].tolist() == [[1, 0, 0, 0]]


@pytest.mark.parametrize(
    ("encoding", "declaration", "mark"),
    [
        ("utf-16-le", "UTF-16", codecs.BOM_UTF16_LE),
        ("utf-16-be", "UTF-16", b""),
        ("cp1252", "windows-1252", b""),
        ("utf-8", "UTF-16", b""),
    ],
)
def test_tmx_is_read_in_its_encoding(tmp_path, encoding, declaration, mark):
    path = write_file(
        tmp_path / "memory.tmx", mark + format_tmx(*UNITS, encoding=declaration).encode(encoding)
    )
    assert read_examples(path, SPEC) == TRANSLATIONS


def test_entity_or_malformed_unit_costs_only_its_unit(tmp_path):
    outside_file = write_file(tmp_path / "outside.txt", "secret")
    entities = "".join(f'<!ENTITY e{level + 1} "{f"&e{level};" * 10}">' for level in range(12))
    doctype = (
        f'<!DOCTYPE tmx [<!ENTITY e0 "secret">{entities}<!ENTITY file SYSTEM "{outside_file.as_uri()}">]>'
    )
    units = [
        *(format_unit(text, "a") for text in ("&e12;", "&file;", "a &#x1E;")),
        format_unit("a", "b", ("&e12;", "de")),
        "<tu><tuv><seg>secret",
    ]
    results = list_results(write_file(tmp_path / "memory.tmx", format_tmx(*units, UNITS[0], doctype=doctype)))
    entity, malformed = "uses an XML entity", "is not well-formed"
    causes = [entity, entity, malformed, entity, malformed]
    assert [each[:26] for each in results] == [
        *(f"unit {number}: {cause}" for number, cause in enumerate(causes, 1)),
        PAIRS[0][0],
    ]


def test_languages_select_the_variants_and_the_task(tmp_path):
    tasks = [Task(tag, kind="pair-embedding", languages=("en", tag)) for tag in ("de", "pt-BR")]
    units = [format_unit("a", "b", tags) for tags in [("DE_at", "en-GB"), ("en", "pt"), ("en", "pt-PT")]]
    examples = read_examples(
        write_file(tmp_path / "a.tmx", format_tmx(*units)), replace(SPEC, tasks=tuple(tasks))
    )
    assert examples == [Example("b", "de", text_pair="a"), Example("a", "pt-BR", text_pair="b")]


@pytest.mark.parametrize(
    ("name", "content"), [("a.tsv", "en\tfr\na\tb\n"), ("a.jsonl", '{"fr": "b", "en": "a"}')]
)
def test_columns_named_by_languages_outweigh_the_default_task(tmp_path, name, content):
    tasks = [
        Task(tag, kind="pair-embedding", languages=("en", tag), is_default=tag == "de")
        for tag in ("de", "fr")
    ]
    examples = read_examples(write_file(tmp_path / name, content), replace(SPEC, tasks=tuple(tasks)))
    assert examples == [Example("a", "fr", text_pair="b")]


@pytest.mark.parametrize(
    "rows",
    [
        [(f"secret{index}@example.org", f"Some text {index}.") for index in range(9)],
        [(f"A secret number {index}.", "not spam") for index in range(9)],
        [("customer", "comment"), *((f"Secret {name}", f"{name} likes it.") for name in "abcde")],
        [("id", "en"), *((f"secret{index}", f"Some text {index}.") for index in range(9))],
        [(*pair, "secret source") for pair in PAIRS],
        [("Where does the secret hurt?", "In my left knee, mostly.")],
        [(f"Secret {name}son", f"{name} has a migraine") for name in "ABCDE"],
        [(f"secret patient {name}", f"Patient {name} has a migraine.") for name in "abcde"],
        [
            (f"Is secret {name} open?", f"Office {name} is open on all days but Sundays and holidays.")
            for name in "abcde"
        ],
    ],
)
def test_other_table_is_not_taken_for_translations(tmp_path, rows):
    (error,) = list_results(write_file(tmp_path / "rows.tsv", format_table(rows, "\t")))
    assert ("task=NAME" if len(rows[0]) == 2 else "none of the first 20 lines is a header") in error


def test_text_file_with_two_columns_trains_only_the_task_of_its_directory(tmp_path):
    content = format_table(PAIRS, "\t")
    (error,) = list_results(write_file(tmp_path / "rows.txt", content))
    assert "task=NAME" in error
    examples = read_examples(write_file(tmp_path / "task=archive/rows.txt", content), SPEC)
    assert {example.task for example in examples} == {"archive"}
    (error,) = list_results(write_file(tmp_path / "task=memory/rows.txt", "Quelle\tZiel\n" + content))
    assert "could be a header" in error


def test_second_text_that_may_continue_in_the_next_line_does_not_train(tmp_path):
    path = write_file(tmp_path / "rows.tsv", "source\ttarget\nwhole\tganz\ncut\tnur der\nAnfang\n")
    assert [example[:15] for example in list_results(path)] == ["whole", "line 3: its tex", "line 4: has few"]


@pytest.mark.parametrize("name", ["memory.tmx", "label_studio.json", "tokens.jsonl", "numbered.iob2"])
def test_truncated_file_gives_only_whole_rows(tmp_path, name):
    content, examples = FILES[name]
    documents = [
        each
        for each in stream_documents(write_file(tmp_path / name, content), SPEC)
        if isinstance(each, Document)
    ]
    assert len(documents) == len(examples)
    for length in random.Random(0).sample(range(1, len(content.rstrip())), 100):
        results = list(stream_documents(write_file(tmp_path / name, content[:length]), SPEC))
        prefix = [each for each in results if isinstance(each, Document)]
        assert prefix == documents[: len(prefix)]
        is_between_rows = name.endswith(".jsonl") or content[:length].endswith("\n\n")
        assert not results or not isinstance(results[-1], Document) or is_between_rows


def test_line_of_prose_may_exceed_the_limit_of_a_row(tmp_path, monkeypatch):
    monkeypatch.setattr(formats, "MAX_ROW_BYTES", 1)
    text = " ".join(map(str, range(30_000)))
    examples = read_examples(write_file(tmp_path / "book.txt", text + "\n"), SPEC)
    assert len(examples) > 1
    assert " ".join(example.text for example in examples) == text


def test_error_of_a_validation_file_lists_all_pairs_that_are_too_long(tmp_path):
    rows = [{"source": "a " * length, "target": "b"} for length in (17, 1, 18, 19)]
    with pytest.raises(InvalidInputError, match=r"line 1: .* 2 more are too long: line 3, line 4$"):
        read_examples(write_file(tmp_path / "rows.jsonl", format_json_lines(rows)), SPEC)


def test_random_row_gives_an_error_or_an_example_that_uploads_unchanged(tmp_path):
    generator = random.Random(0)
    names = [
        "text",
        "text",
        "text_pair",
        "task",
        "label",
        "labels",
        "score",
        "spans",
        "entities",
        "tokens",
        "ner_tags",
        "tags",
        "translation",
    ]
    keys = ["start", "end", "label", "labels", "text", "en", "de", "choices"]
    scalars = [
        None,
        True,
        0,
        3,
        -1,
        2.5,
        float("nan"),
        "",
        " ",
        "a",
        "a b\r\nc",
        "O",
        "B-drug",
        "drug",
        "yes",
        "[",
        "['a']",
        "{1: 2}",
        "\ud83d",
        "\N{PILL} x",
        [0, 1, "drug"],
        *(task.name for task in SPEC.tasks),
    ]

    def create_value(depth):
        if not depth or generator.random() < 0.6:
            return generator.choice(scalars)
        items = [create_value(depth - 1) for _ in range(generator.randrange(4))]
        return (
            items if generator.random() < 0.7 else dict(zip(generator.sample(keys, 3), items, strict=False))
        )

    rows = [
        {**texts, **{name: create_value(2) for name in generator.sample(names, 2)}}
        for texts in [{"text": "a b"}, {"source": "a", "target": "b"}] * 4000
    ]
    parser, task_indexes = ExampleParser(SPEC), set()
    for each in stream_documents(write_file(tmp_path / "rows.jsonl", format_json_lines(rows)), SPEC):
        if isinstance(each, Document):
            example = parser.readers[each.task_index].create_example(each)
            assert parser.resolve_example(example) == replace(
                each, lacks_default_label=False, may_have_target=False
            )
            task_indexes.add(each.task_index)
    assert len(task_indexes) >= 6


def test_conll_sentence_without_a_blank_line_is_left_out(tmp_path):
    path = write_file(tmp_path / "a.conll", "flu B-disease\n\nTake O\nfolic B-drug\n")
    text, error = list_results(path)
    assert text == "flu" and error.startswith("from line 3 on: no blank line ends the last sentence")
    assert open_files(path, spec=SPEC).sample_count == 1


def test_index_follows_a_last_sentence_that_continues(tmp_path):
    content = format_conll()
    for length in content.index("# O"), content.index("findings"), len(content):
        dataset = open_files(write_file(tmp_path / "rows.conll", content[:length]), spec=SPEC)
    assert dataset.digest == open_files(write_file(tmp_path / "whole.conll", content), spec=SPEC).digest


def test_duplicates_have_the_same_texts_and_targets(tmp_path):
    rows = [
        *({"text": "flu shot", "spans": spans} for spans in ([], [[0, 3, "drug"]], [[0, 8, "drug"]])),
        {"text": "Flu  shot", "spans": [[0, 9, "drug"]]},
        *({"text": "a", "labels": labels} for labels in (["a"], ["a", "b"], ["b", "a"])),
        *({"source": a, "target": b} for a, b in ("ab", "ac", "BA")),
        *({"text": a, "text_pair": b, "label": "no"} for a, b in ("ab", "ba", "AB")),
        {"source": "a " * 17, "target": "b"},
        {"text": "fluoride", "spans": [[0, 3, "disease"]]},
    ]
    open_files(path := write_file(tmp_path / "rows.jsonl", format_json_lines(rows)), spec=SPEC)
    assert describe_usage(Catalog([path], SPEC, tmp_path / "cache")).split("; ") == [
        "10 samples from 15 rows in 1 file",
        "rows of task='entities': 5",
        "rows of task='codes': 3",
        "rows of task='entailment': 3",
        "rows of task='memory': 4",
        "rows that any exclude_task rule omits, unless they name a task or their directory is named "
        "task=NAME: 4",
        "duplicate samples left out: 4",
        "pairs left out because they exceed sequence_length=16: 1",
        "passages with an entity that cuts a word and so does not train: 1",
    ]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("blank.csv", "text,spans\nFever,\n"),
        ("unknown.csv", "text,icd\nFever,a\n"),
        ("spans.csv", 'text,ents\nTake aspirin,"[[5, 12, ""drug""]]"\n'),
        ("tags.txt", "aspirin drug\nfor O\nflu disease\n\n"),
        ("columns.txt", "It rains.\tEs regnet.\t4.8\n"),
        ("null_score.jsonl", '{"source": "It rains.", "target": "It is dry."}'),
        ("unknown_score.csv", "source,target,rating\nIt rains.,It is dry.,0\n"),
    ],
)
def test_exclusion_omits_rows_until_they_name_their_task(tmp_path, caplog, name, content):
    dataset = open_files(write_file(tmp_path / name, content), spec=SPEC)
    indexes = np.arange(dataset.sample_count)
    assert len(dataset.read_batch(indexes, excluded_tasks=[1])) == 0
    directory_name = f"task={SPEC.tasks[dataset.read_batch(indexes).tasks[0]].name}"
    assert len(caplog.messages) == 1 and name in caplog.text and directory_name in caplog.text
    named = open_files(write_file(tmp_path / directory_name / name, content), spec=SPEC)
    assert len(named.read_batch(indexes, excluded_tasks=[1])) == len(indexes) > 0


@pytest.mark.parametrize(
    ("name", "content", "kept_count"),
    [
        ("unknown.csv", "text,category\nMy parcel,delivery\n", 0),
        ("columns.txt", "My parcel\tdelivery\n", 0),
        ("blank.csv", "text,task,category\nMy parcel,,delivery\n", 0),
        ("named.csv", "text,task,category\nMy parcel,words,delivery\n", 1),
        ("single.csv", "text\nMy parcel\n", 0),
        ("plain.txt", "My parcel\n", 0),
        ("task=words/plain.txt", "My parcel\n", 1),
    ],
)
def test_exclusion_omits_masked_token_rows_that_name_no_task(tmp_path, name, content, kept_count):
    spec = replace(TEXT_SPEC, tasks=(*TEXT_SPEC.tasks, Task("words", kind="masked-token")))
    dataset = open_files(write_file(tmp_path / name, content), spec=spec)
    assert len(dataset.read_batch(np.arange(1), excluded_tasks=[0])) == kept_count
    # Entries of release 0.4.0 must still verify.
    assert len(dataset.read_batch(np.arange(1), excluded_tasks=[0], format_version=4)) == 1


@pytest.mark.parametrize("name", ["plain.conll", "memory.tmx", "task=memory/bare.tsv", "nli.jsonl"])
def test_classification_model_refuses_the_files_of_other_kinds(tmp_path, name):
    with pytest.raises(InvalidInputError, match=r"but the model has none|'text'"):
        read_examples(write_file(tmp_path / name, FILES[name][0]), TEXT_SPEC)


def test_mean_token_count_includes_both_texts_of_an_embedding_pair(tmp_path):
    rows = [{"text": "one two three four five six seven"}, {"source": "one two", "target": "eins zwei drei"}]
    path = write_file(tmp_path / "rows.jsonl", format_json_lines(rows))
    open_files(path, spec=SPEC)
    assert estimate_mean_token_count(Catalog((path,), SPEC, path.parent / "cache")) == 6
