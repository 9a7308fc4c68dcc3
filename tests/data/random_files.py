"""Random files in every format. MARKER is in each ignored cell and rejected annotation."""

import csv
import gzip
import io
import json

from msgspec.structs import replace

from guildhall.data.documents import Example
from tests.data.ambiguous_files import (
    ARCHIVE,
    CHOICE,
    ENTITIES,
    MEMORY,
    RISK,
    URGENCY,
    Case,
    create_result,
    create_task,
    encode_arrow,
    encode_lines,
    encode_parquet,
    encode_state,
    encode_tmx,
)

MARKER = "secret"
# In each row of RISK, which the member excludes.
EXCLUDED_MARKER = "excluded"
TASKS = (URGENCY, RISK, ENTITIES, MEMORY, ARCHIVE)
HEADER_WORDS = (
    "text",
    "Text",
    "label",
    "task",
    "Translation",
    "Tokens",
    "source",
    "target",
    "notes",
    "id",
    "tag",
)
TITLES = ("Export", "Export, March 2027", "Text", "Translation", "Tokens", "", f"Made by {MARKER}")
WORDS = ("take", "aspirin", "for", "fever", "Bob", "has", "no", "cough", "text", "label", "token", "tag")


def create_text(generator, index):
    return " ".join([*generator.sample(WORDS, 3), f"w{index}"]) + generator.choice(
        ("", ".", ", then", ' "a"')
    )


def create_ignored_cell(generator, index):
    kind = generator.choices(("marker", "sentence", "blank", "name"), (6, 3, 2, 1))[0]
    cells = {"marker": f"{MARKER}{index}", "sentence": f"A {MARKER}, no. {index}", "blank": ""}
    return cells.get(kind, generator.choice(HEADER_WORDS))


def create_rows(generator):
    """Return the directory, the rows and the examples of a table."""
    task = generator.choice(TASKS)
    directory = f"task={task.name}/" if task is RISK or generator.random() < 0.3 else ""
    ignored_names = generator.sample(("id", "notes", "owner", "kind"), generator.randrange(4))
    has_blank_task, rows, examples = generator.random() < 0.3, [], []
    for index in range(generator.choice((1, 3, 8, 25))):
        text = create_text(generator, index) + f" {EXCLUDED_MARKER}" * (task is RISK)
        example, row = Example(text, task.name), {"text": text}
        if task.labels == RISK.labels:
            row["label"] = generator.choice(task.labels)
            example = replace(example, label=row["label"])
        elif task is MEMORY:
            example, row = (
                replace(example, text_pair=f"Satz {index}"),
                {"source": text, "target": f"Satz {index}"},
            )
        elif task is ENTITIES:
            indent, end = generator.choice((0, 1, 4)), text.index(" ")
            row = {"text": " " * indent + text, "spans": json.dumps([[indent, indent + end, "DRUG"]])}
            example = replace(example, spans=((0, end, "DRUG"),))
        row |= {name: create_ignored_cell(generator, index) for name in ignored_names}
        rows.append(row | {"task": generator.choice((None, "", " "))} if has_blank_task else row)
        examples.append(example)
    names = generator.sample(list(rows[0]), len(rows[0]))
    return directory, [{name: row[name] for name in names} for row in rows], examples


def create_table(generator):
    directory, rows, examples = create_rows(generator)
    delimiter, names = generator.choice(",;\t|"), list(rows[0])
    if len(names) > 2 and generator.random() < 0.1:
        # No column has a name that a reader knows.
        names = [f"column {name}" for name in names]
    padding = [""] * generator.choice((0, len(names) - 1))
    titles = [[title, *padding] for title in generator.sample(TITLES, generator.choice((0, 0, 1, 2)))]
    if len(names) == 1:
        # Above one column, a title that is a name is the header.
        titles = [each for each in titles if each[0] not in HEADER_WORDS]
    lines = [*titles, names]
    for row in rows:
        lines += [list(row.values()), *[[]] * (generator.random() < 0.1)]
    stream = io.StringIO()
    csv.writer(stream, delimiter=delimiter, lineterminator=generator.choice(("\n", "\r\n"))).writerows(lines)
    content = stream.getvalue()
    if generator.random() < 0.2:
        content = content.rstrip("\r\n")[: generator.choice((None, -1, -3))]
    return {f"{directory}a.{'tsv' if delimiter == chr(9) else 'csv'}": content}, examples


def create_json(generator):
    directory, rows, examples = create_rows(generator)
    is_array = generator.random() < 0.5
    return {f"{directory}a.json": json.dumps(rows) if is_array else encode_lines(*rows)}, examples


def create_parquet(generator):
    directory, rows, examples = create_rows(generator)
    return {f"{directory}a.parquet": encode_parquet(rows, {})}, examples


def create_arrow(generator):
    directory, rows, examples = create_rows(generator)
    data, name = encode_arrow(rows), "data-00000-of-00001.arrow"
    if generator.random() < 0.2:
        data = data[: generator.randrange(len(data) - 8)].ljust(len(data), b"\0")
    files = {name: data, "data-00001-of-00002.arrow": encode_arrow([{"text": MARKER}])}
    files["state.json"] = encode_state(name)
    if generator.random() < 0.1:
        files |= {
            "dataset_dict.json": '{"splits": ["train"]}',
            f"train/{name}": encode_arrow([{"text": MARKER}]),
        }
    return {directory + name: content for name, content in files.items()}, examples


def create_text_file(generator):
    is_excluded = generator.random() < 0.5
    lines = [create_text(generator, index) + " of the parish register" * 2 for index in range(12)]
    lines = [f"{line} {EXCLUDED_MARKER}\thigh\tlow" for line in lines] if is_excluded else lines
    lines[:0] = generator.sample(HEADER_WORDS, generator.randrange(2))
    content = "".join(f"{line}\n" for line in lines)[: generator.choice((None, None, -4))]
    return {"a.txt": content}, [Example(line, "archive") for line in lines]


def create_conll(generator):
    ignored_names = generator.sample(("patient", "number", "class", "flag"), generator.randrange(3))
    names = generator.sample(["token", "tag", *ignored_names], 2 + len(ignored_names))
    delimiter = "\t" if "flag" in names else generator.choice("\t ")
    lines, examples = [delimiter.join(names)] * (generator.random() < 0.5), []
    vocabulary = (
        [f"{word}{number}" for number, word in enumerate(WORDS)] if generator.random() < 0.2 else WORDS
    )
    for index in range(generator.choice((2, 10))):
        tokens = generator.sample(vocabulary, 4)
        lines += [f"# {MARKER}"] * (generator.random() < 0.2)
        for number, token in enumerate(tokens):
            cells = {"token": token, "tag": "O" if number else "B-DRUG", "patient": MARKER + "x" * index}
            cells |= {
                "number": f"{MARKER}{number}",
                "class": MARKER.upper() + "NVJR"[number],
                "flag": MARKER * (number == 3),
            }
            lines.append(delimiter.join(map(cells.get, names)))
        lines.append("")
        examples.append(Example(" ".join(tokens), "entities", spans=((0, len(tokens[0]), "DRUG"),)))
    return {generator.choice(("a.conll", "a.txt", "a.tsv")): "\n".join([*lines, ""])}, examples


def create_prodigy(generator):
    rows, examples = [], []
    for index in range(8):
        span = {"start": 0, "end": 3, "label": "PERSON", "comment": MARKER}
        row_fields, span_fields = generator.choice(
            [
                *[({}, {})] * 10,
                ({"_view_id": "review", "view_id": "ner"}, {}),
                ({"_view_id": "choice", "accept": ["high"]}, {}),
                ({"answer": generator.choice(("reject", "ignore"))}, {}),
                ({"_view_id": "ner"}, {}),
                ({}, {"answer": "reject"}),
                ({}, {MARKER: MARKER}),
            ]
        )
        text = f"Bob {MARKER if row_fields or span_fields else create_text(generator, index)}"
        row = {"text": text, "tokens": [{"text": "Bob"}], "meta": {"text": MARKER}, "answer": "accept"}
        has_span = MARKER in text or generator.random() < 0.5
        rows.append(row | row_fields | ({"spans": [span | span_fields]} if has_span else {}))
        examples.append(Example(text, "entities", spans=((0, 3, "PERSON"),) * has_span))
    return {"a.jsonl": encode_lines(*rows)}, examples


def create_choices(generator):
    """Prodigy keeps the label of its input beside the annotator's choice."""
    rows, examples = [], []
    for index in range(8):
        label = generator.choice(URGENCY.labels)
        options = generator.choice([*[[label]] * 12, [], ["low"], ["high"], ["low", "high"]])
        text = create_text(generator, index) if options == [label] else MARKER
        rows.append({"text": text, "label": label, "accept": options, **CHOICE})
        examples.append(Example(text, URGENCY.name, label))
    return {"a.jsonl": encode_lines(*rows)}, examples


def create_label_studio(generator):
    task, tasks, examples = generator.choice((URGENCY, RISK)), [], []
    for index in range(8):
        result = create_result("choices", {"choices": ["low"]}, from_name="risk" if task is RISK else "class")
        comment = create_result("textarea", {"text": [MARKER]})
        results, fields = generator.choice(
            [
                *[([result], {}), ([result, comment], {})] * 5,
                *(([result], {name: True}) for name in ("was_cancelled", "skipped", MARKER)),
                ([result], {"reviews": [{"accepted": False}]}),
                ([comment], {"id": 1}),
                ([result | {"value": {"choices": ["low"], "start": 0, "end": 3}}], {"id": 1}),
            ]
        )
        text = MARKER if fields else create_text(generator, index) + f" {EXCLUDED_MARKER}" * (task is RISK)
        text = f"/data/upload/1/{MARKER}.txt" if generator.random() < 0.05 else text
        tasks.append(create_task(text, *results, data={"notes": MARKER, "label": MARKER}, **fields))
        examples.append(Example(text, task.name, "low"))
    return {"a.json": json.dumps(tasks)}, examples


def create_flat_label_studio(generator):
    """The control "risk" is beside an imported label."""
    rows, examples = [], []
    for index in range(8):
        fields = {"risk": "high"} if generator.random() < 0.2 else {}
        text = MARKER if fields else create_text(generator, index)
        rows.append({"text": text, "label": "low", "annotation_id": index, **fields})
        examples.append(Example(text, URGENCY.name, "low"))
    return {"a.json": json.dumps(rows)}, examples


def create_tmx(generator):
    texts = [create_text(generator, index) for index in range(5)]
    codes = " ", "<ph>&lt;br/&gt;</ph>", f" <ph>{MARKER}</ph>", f"<ut>{MARKER}</ut>"
    content = encode_tmx(*(text.replace(" ", generator.choice(codes), 1) for text in texts))
    content = content.replace("<seg>", f"<note>{MARKER}</note><seg>")
    return {"a.tmx": content}, [Example(text, "memory", text_pair="Klinik") for text in texts]


WRITERS = (
    *(create_table, create_json, create_parquet, create_arrow, create_text_file),
    *(
        create_conll,
        create_prodigy,
        create_choices,
        create_label_studio,
        create_flat_label_studio,
        create_tmx,
    ),
)


def create_case(generator, writer):
    """Case.results has one example for each row. One with MARKER must not be used."""
    files, examples = writer(generator)
    # The end of a compressed stream terminates its last row, so a file that may be cut is not compressed.
    is_whole = all(isinstance(each, str) and each.endswith(("\n", "]")) for each in files.values())
    if is_whole and generator.random() < 0.2:
        files = {f"{name}.gz": gzip.compress(content.encode()) for name, content in files.items()}
    return Case(TASKS, files, examples)
