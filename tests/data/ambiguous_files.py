"""Files from which release 0.5.0 trained rows that their member did not mean, or which it refused.

tests/fixtures/write_version_5_indexes.py imports this under that release.
"""

import gzip
import json
import os
from typing import NamedTuple

import pyarrow.ipc
import pyarrow.parquet
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data.documents import Example
from tests.support.task_kinds import MIXED_SPEC

RISK = Task("risk", ("low", "high"))
URGENCY = Task("urgency", ("low", "high"), is_default=True)
ENTITIES = Task("entities", ("DRUG", "PERSON"), kind="token-tagging")
CODES = Task("codes", ("R50", "R05", "J10"), kind="multi-label")
MAIN_CODE = Task("main-code", CODES.labels)
MEMORY = Task("memory", kind="pair-embedding")
QUALITY = Task("quality", kind="pair-regression", score_range=(0, 5))
ARCHIVE = Task("archive", kind="masked-language-model")
WORDS = Task("words", kind="masked-token")


class Case(NamedTuple):
    tasks: tuple[Task, ...]
    # By path. Nothing that is named secret may train.
    files: dict[str, str | bytes]
    # For each row, its example or a part of the message that leaves it out.
    results: list[Example | str]

    @property
    def spec(self):
        return replace(MIXED_SPEC, tasks=self.tasks, sequence_length=16)

    def write_files(self, directory):
        for name, content in self.files.items():
            (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content.encode() if isinstance(content, str) else content)
            os.utime(path, (0, 0))
        return directory


def encode_lines(*rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def encode_arrow(*batches, class_names=None):
    features = {name: {"_type": "ClassLabel", "names": names} for name, names in (class_names or {}).items()}
    metadata = {"huggingface": json.dumps({"info": {"features": features}})}
    tables = [pyarrow.Table.from_pylist(rows, metadata=metadata) for rows in batches]
    with pyarrow.ipc.new_stream(sink := pyarrow.BufferOutputStream(), tables[0].schema) as writer:
        for table in tables:
            writer.write_table(table)
    return sink.getvalue().to_pybytes()


def encode_parquet(rows, metadata):
    table = pyarrow.Table.from_pylist(rows, metadata=metadata)
    pyarrow.parquet.write_table(table, sink := pyarrow.BufferOutputStream())
    return sink.getvalue().to_pybytes()


def encode_state(*names):
    return json.dumps({"_data_files": [{"filename": name} for name in names]})


def encode_tmx(*sources):
    units = (
        f'<tu><tuv xml:lang="en"><seg>{each}</seg></tuv><tuv xml:lang="de"><seg>Klinik</seg></tuv></tu>'
        for each in sources
    )
    return f"<tmx><body>{''.join(units)}</body></tmx>\n"


def create_result(kind, value, **fields):
    return {"type": kind, "from_name": "class", "to_name": "text", "value": value, **fields}


def create_task(text, *results, data=None, **fields):
    """Return a task of Label Studio."""
    return {"data": {"text": text, **(data or {})}, "annotations": [{"result": list(results), **fields}]}


def create_text(text):
    return Example(text, "archive")


def create_risk(text, label="high"):
    return Example(text, "risk", label)


def damage_tail(data, marker):
    return data[: data.index(marker)].ljust(len(data), b"\0")


HIGH = create_result("choices", {"choices": ["high"]})
CHOICE = {"_view_id": "choice", "answer": "accept"}
SPAN = {"start": 0, "end": 3, "label": "PERSON"}
REGION = create_result("labels", {"start": 0, "end": 3, "text": "Bob", "labels": ["PERSON"]}, id="a")
BOB = Example("Bob has cough", "entities", spans=((0, 3, "PERSON"),))
NO_ENTITY = Example("no cough", "entities", spans=())
SENTENCE = [("Bob", "B-PERSON"), ("has", "O"), ("cough", "O")]
RISK_NAMES = {"label": ["low", "high"]}
RISK_ROWS = [{"text": text, "label": 1} for text in ("first", "second", "third")]
SECRET_ROWS = [{"text": f"secret {index}", "label": 1} for index in range(3)]
TITLES = [f"The register of baptisms and burials of parish {name}" for name in "AB"]


def format_sentence(template):
    lines = (template.format(number, token, tag) for number, (token, tag) in enumerate(SENTENCE, 1))
    return "".join(f"{line}\n" for line in lines) + "\n"


CASES = {
    # The header
    "value that is a name": Case(
        (MEMORY, ENTITIES, ARCHIVE),
        {"a.csv": "id,text,notes\na,first,secret\nb,second,Translation\nc,third,Tokens\nd,fourth,secret\n"},
        list(map(create_text, ("first", "second", "third", "fourth"))),
    ),
    "service named translation": Case(
        (MEMORY,),
        {"a.csv": "source,target,service\none,eins,translation\ntwo,zwei,secret\n"},
        [Example("one", "memory", text_pair="eins"), Example("two", "memory", text_pair="zwei")],
    ),
    "title that is a name": Case(
        (MEMORY, ARCHIVE),
        {"a.csv": "Translation\nid;text;notes\n1;first;secret\n2;second;secret\n"},
        [create_text("first"), create_text("second")],
    ),
    "title without a header": Case(
        (ARCHIVE,),
        {
            "a.csv": "Text\nbody;notes\nfirst;secret\nsecond;secret\n",
            "b.csv": "Text\nbody; notes\nfirst; secret\n",
            "c.csv": "Text\nid;body;notes\n1; first;secret\n",
        },
        ["line 1 could be a header with one column, or the title of a table"] * 3,
    ),
    "row under an unknown header": Case(
        (ARCHIVE,),
        {"a.csv": "body,notes\nfirst,secret\nsecond,text\nthird,secret\n"},
        ["line 3 could be the header, or a row under an earlier one"],
    ),
    "notes that have a name": Case(
        (RISK, ARCHIVE),
        {"a.csv": "type,text\nauthor,secret\ntext,label\nfirst,high\n"},
        ["line 1 and line 3 could both be the header"],
    ),
    "row of names": Case(
        (ARCHIVE,),
        {"a.csv": "id,text,notes\na,first,\nb,notes,text\nc,second,secret\n"},
        [create_text("first"), "has a line that may be another header"],
    ),
    "appended header with a sentence": Case(
        (ARCHIVE,),
        {"a.csv": "text,note\nfirst,\nWhat is your email address?,text\nsecret,b\n"},
        [create_text("first"), "has a line that may be another header"],
    ),
    "appended header with another label": Case(
        (RISK,),
        {"a.csv": "text,label,note\nfirst,high,\nemail,class,text\nsecret,high,b\n"},
        [create_risk("first"), "has a line that may be another header"],
    ),
    "row names": Case(
        (ARCHIVE,),
        {"a.tsv": "text\tnote\nsecret1\tfirst\\\tx\nsecret2\tsecond\ty\n"},
        ["every row has one cell more than the header"],
    ),
    # The last row
    "cut text": Case(
        (ARCHIVE,),
        {"a.csv": "id,text\n1,first\n2,secret wo", "b.txt.gz": gzip.compress(b"second\nsecret wo", mtime=0)},
        [create_text("first"), "no line break ends", create_text("second"), create_text("secret wo")],
    ),
    "cut label": Case(
        (Task("risk", ("1", "2", "10")),),
        {"a.csv": "text,label\nfirst,1\nsecret,1", "b.csv": "text,label\nsecond,10"},
        [create_risk("first", "1"), "no line break ends", create_risk("second", "10")],
    ),
    "cut answer": Case(
        (RISK,),
        {"a.csv": "text,label,answer\nsecret,high,rej", "b.csv": "text,label,note\nfirst,high,secr"},
        ["no line break ends", create_risk("first")],
    ),
    "lines without punctuation": Case(
        (ARCHIVE,), {"a.txt": "".join(f"{each}\n" for each in TITLES)}, list(map(create_text, TITLES))
    ),
    # CoNLL
    "identifier under a header": Case(
        (ENTITIES,), {"a.tsv": "patient\ttoken\ttag\n" + format_sentence("secret\t{1}\t{2}")}, [BOB]
    ),
    "identifiers without a header": Case(
        (ENTITIES,),
        {"a.conll": format_sentence("secret {1} {2}"), "b.conll": format_sentence("7 {0} {1} {2}")},
        [BOB, BOB],
    ),
    "two columns of words": Case(
        (ENTITIES,), {"a.conll": format_sentence("secret{1} {1} {2}")}, ["no single column that could hold"]
    ),
    "two columns of tags": Case(
        (ENTITIES,),
        {
            "a.conll": format_sentence("{1} {2} O"),
            "b.conll": format_sentence("{1} {2} B-DRUG"),
            "c.conll": "token tag predicted\n" + format_sentence("{1} {2} B-DRUG"),
        },
        [BOB, "has several columns that could hold the tags", BOB],
    ),
    "appended columns in another order": Case(
        (ENTITIES,),
        {
            "a.conll": ("token patient tag\n" + format_sentence("{1} secret {2}")) * 2
            + ("patient token tag\n" + format_sentence("secret {1} {2}"))
        },
        [BOB, BOB, "has a header with other columns"],
    ),
    "blank last cell": Case(
        (ENTITIES,), {"a.conll": "Bob\tB-PERSON\tsecret\nhas\tO\t\ncough\tO\t\n\n"}, [BOB]
    ),
    "case numbers": Case(
        (RISK, ENTITIES),
        {"a.tsv": "case\tlabel\ttext\nS-1\thigh\tthe first\nS-2\thigh\tthe second\n"},
        [create_risk("the first"), create_risk("the second")],
    ),
    # The task
    "blank task": Case(
        (URGENCY, RISK),
        {
            "task=risk/a.csv": "text,task,label\nfirst, ,high\n",
            "task=risk/b.jsonl": encode_lines({"text": "second", "task": None, "label": "high"}),
            "task=risk/data-00000-of-00001.arrow": encode_arrow(
                [{"text": "third", "task": -1, "label": "high"}], class_names={"task": ["urgency", "risk"]}
            ),
        },
        list(map(create_risk, ("first", "second", "third"))),
    ),
    "tabs below a title": Case(
        (RISK, WORDS),
        {"a.txt.gz": gzip.compress(b"Claims\nfirst\thigh\n", mtime=0), "b.txt": "second\tlow\n"},
        [Example(text, "words") for text in ("Claims", "first\thigh", "second\tlow")],
    ),
    "joined labels of the default": Case(
        (replace(CODES, is_default=True), MAIN_CODE),
        {"a.csv": "text,label\nfirst,R50\nsecond,R50#R05\n", "b.csv": "text,label\nthird,J10\n"},
        [
            Example(text, "codes", labels=labels)
            for text, labels in (("first", ("R50",)), ("second", ("R50", "R05")), ("third", ("J10",)))
        ],
    ),
    "joined labels of another task": Case(
        (CODES, replace(MAIN_CODE, is_default=True)),
        {"a.csv": "text,label\nsecret,R50\nsecond,R50#R05\n", "b.csv": "text,label\nthird,J10\n"},
        [
            "task is missing",
            Example("second", "codes", labels=("R50", "R05")),
            Example("third", "main-code", "J10"),
        ],
    ),
    "joined labels that one task has": Case(
        (CODES, RISK),
        {"a.csv": "text,label\nfirst,R50\nsecond,R50#R05\n", "b.csv": "text,label\nthird,high\nsecret,J10\n"},
        [
            Example("first", "codes", labels=("R50",)),
            Example("second", "codes", labels=("R50", "R05")),
            create_risk("third"),
            "label of task='risk' is unknown",
        ],
    ),
    "score beside languages": Case(
        (replace(MEMORY, languages=("en", "de")), QUALITY),
        {"a.csv": "en,de,quality\nsecret,geheim,0\none,eins,\n"},
        ["is named like a task", Example("one", "memory", text_pair="eins")],
    ),
    # Spans
    "indented cell": Case(
        (ENTITIES,),
        {
            "a.csv": 'text,spans\n    Bob has cough,"[[4, 7, ""PERSON""]]"\n',
            "b.csv": 'id,text,spans\n1, Bob has cough,"[[1, 4, ""PERSON""]]"\n'
            '2, "Bob has cough", "[[0, 3, ""PERSON""]]"\n3, secret, "[[0, 6, ""PERSON""]]"\n',
        },
        [BOB, BOB, BOB, "text begins with a space"],
    ),
    "answers of spans": Case(
        (ENTITIES,),
        {
            "a.jsonl": encode_lines(
                {"text": BOB.text, "spans": [SPAN | {"answer": "accept"}], "answer": "accept"},
                {"text": "sec secret", "spans": [SPAN | {"answer": "reject"}], "answer": "accept"},
                {"text": "sec secret", "spans": [SPAN], "answer": "accept", "_view_id": "ner"},
                {"text": "sec secret", "spans": [SPAN | {"negated": True}]},
                {"text": BOB.text, "spans": [SPAN | {"comment": "secret", "negated": None}]},
            )
        },
        [BOB, "an answer other than 'accept'", "judges one suggestion", "has an unknown key", BOB],
    ),
    "omitted spans": Case(
        (replace(ENTITIES, name="names"), ARCHIVE),
        {
            "a.jsonl": encode_lines(
                {"text": "no cough", "tokens": [{"text": "no"}, {"text": "cough"}], "answer": "accept"},
                {"text": "secret", "answer": "accept"},
                {"text": "secret", "entities": {"start": [0], "end": [6], "label": ["DRUG"]}},
                {"text": "first", "answer": "accept", "task": "archive"},
            )
        },
        [replace(NO_ENTITY, task="names"), *["has the keys of an annotation"] * 2, create_text("first")],
    ),
    "rows that nobody annotated": Case(
        (ENTITIES,),
        {
            "a.jsonl": encode_lines(
                {"text": BOB.text, "label": [[0, 3, "PERSON"]]}, {"text": "secret", "label": []}
            ),
            "answer=accept/b.jsonl": encode_lines({"text": "no cough", "label": []}),
        },
        [BOB, "nobody has annotated", NO_ENTITY],
    ),
    # Label Studio
    "withdrawn annotations": Case(
        (RISK,),
        {
            "a.json": json.dumps(
                [
                    create_task("first", HIGH, reviews=[{"accepted": True}], new_key=None),
                    create_task(
                        "second", HIGH, reviews=[{"accepted": False}], last_action="fixed_and_accepted"
                    ),
                    create_task("secret 1", HIGH, reviews=[{"accepted": False}]),
                    create_task("secret 2", HIGH, last_action="rejected"),
                    create_task("secret 3", HIGH, skipped=True),
                    create_task("secret 4", HIGH, last_action="archived"),
                    create_task("secret 5", HIGH, is_withdrawn=True),
                ]
            )
        },
        [
            *map(create_risk, ("first", "second")),
            *["without a submitted annotation"] * 3,
            *("unknown last_action", "unknown key"),
        ],
    ),
    "results that are not read": Case(
        (ENTITIES, MEMORY),
        {
            "a.json": json.dumps([create_task("secret", create_result("textarea", {"text": ["geheim"]}))]),
            "b.json": json.dumps([create_task("secret")]),
            "c.jsonl": encode_lines(
                create_task(BOB.text, REGION, create_result("textarea", {"text": ["secret"]})),
                create_task("no cough"),
            ),
        },
        ["only results of the type textarea", "task is missing", BOB, NO_ENTITY],
    ),
    "results about something else": Case(
        (URGENCY, RISK),
        {
            "a.jsonl": encode_lines(
                create_task("first", HIGH | {"from_name": "Risk"}),
                create_task("Bob secret", REGION, create_result("choices", HIGH["value"] | {"start": 0})),
                create_task("Bob secret", REGION, HIGH | {"id": "a"}),
                create_task("secret", HIGH | {"to_name": "summary"}, data={"summary": "a"}),
                create_task("secret", HIGH, data={"hypothesis": "a"}),
                create_task("secret", HIGH, create_result("choices", {"choices": []}, from_name="other")),
                *(create_task(f"text {index}", HIGH | {"from_name": "risk"}) for index in range(4)),
            )
        },
        [
            create_risk("first"),
            *("(perRegion)", "(perRegion)", "to_name", "the column 'hypothesis'", "several controls"),
            *(create_risk(f"text {index}") for index in range(4)),
        ],
    ),
    "paths of files": Case(
        (RISK,),
        {
            "a.json": json.dumps(
                [create_task(text, HIGH) for text in ("/data/upload/7/secret.txt", "s3://letters/secret")]
            ),
            "b.csv": "text,label\n/etc is full,high\n/data/local-files/?d=secret 1.txt,high\nftp://a,high\n",
        },
        [*["path or URL"] * 2, create_risk("/etc is full"), "path or URL", create_risk("ftp://a")],
    ),
    # TMX
    "inline codes": Case(
        (MEMORY,),
        {
            "a.tmx": encode_tmx(
                r"city<ut>{\line}</ut>hospital",
                "hos<ph>&lt;w:softHyphen/&gt;</ph>pital",
                'a<ph type="lb"/>b <ph>{1}</ph> c<bpt>&lt;b&gt;</bpt>d',
                "secret<ph>{1}</ph><ut>{2}</ut>word",
            )
        },
        [
            *(
                Example(text, "memory", text_pair="Klinik")
                for text in ("city hospital", "hospital", "a b cd")
            ),
            "an inline code between two letters",
        ],
    ),
    # Arrow and Parquet
    "flags with class names": Case(
        (CODES,),
        {
            "data-00000-of-00001.arrow": encode_arrow(
                [{"text": "secret", "labels": [0, 0, 1]}, {"text": "first", "labels": [0, 1]}],
                class_names={"labels": list(CODES.labels)},
            )
        },
        ["a flag for each label", Example("first", "codes", labels=("R50", "R05"))],
    ),
    "flags as floats": Case(
        (Task("codes", ("0", "1", "2", "3"), kind="multi-label"),),
        {"a.csv": "text,labels\nsecret,[0. 0. 1. 0.]\nfirst,[0 1]\n"},
        ["a flag for each label", Example("first", "codes", labels=("0", "1"))],
    ),
    "zeroed tail": Case(
        (RISK,),
        {
            "data-00000-of-00001.arrow": damage_tail(
                encode_arrow(SECRET_ROWS, class_names=RISK_NAMES), b"secret 2"
            )
        },
        ["without its end marker"],
    ),
    "zeroed range": Case(
        (RISK,),
        {
            "data-00000-of-00001.arrow": encode_arrow(RISK_ROWS, SECRET_ROWS, class_names=RISK_NAMES).replace(
                b"secret 2\1", bytes(9)
            )
        },
        [*map(create_risk, ("first", "second", "third")), *["a run of NUL bytes"] * 3],
    ),
    "appended stream": Case(
        (RISK,),
        {"data-2027-01.arrow": b"".join(encode_arrow([row], class_names=RISK_NAMES) for row in RISK_ROWS)},
        list(map(create_risk, ("first", "second", "third"))),
    ),
    "dataset that was saved again": Case(
        (RISK,),
        {
            "dataset_dict.json": '{"splits": ["train"]}',
            "test/data-00000-of-00001.arrow": encode_arrow(SECRET_ROWS[:1], class_names=RISK_NAMES),
            "test/state.json": encode_state("data-00000-of-00001.arrow"),
            "train/data-00000-of-00001.arrow": encode_arrow(RISK_ROWS[:1], class_names=RISK_NAMES),
            "train/data-00001-of-00002.arrow": encode_arrow(SECRET_ROWS, class_names=RISK_NAMES),
            "train/state.json": encode_state("data-00000-of-00001.arrow"),
        },
        [create_risk("first")],
    ),
    "shards of two exports": Case(
        (ARCHIVE,),
        {
            "test-00000-of-00001.jsonl": encode_lines({"text": "first"}),
            "train-00000-of-00001.jsonl": encode_lines({"text": "secret 1"}),
            "train-00001-of-00002.jsonl": encode_lines({"text": "secret 2"}),
        },
        ["have different values of M", create_text("first")],
    ),
    "deleted files": Case(
        (ARCHIVE,),
        {
            "Trash/a.txt": "secret\n",
            "a.parquet": encode_parquet([{"text": "secret 1"}], {"iceberg.schema": "{}"}),
            "b.parquet": encode_parquet([{"text": "secret 2"}], {"hoodie_min_record_key": "1"}),
        },
        ["may hold deleted files", "Apache Iceberg", "Apache Hudi"],
    ),
}

# The fixture of release 0.5.0 has no index of these.
LATER_CASES = {
    # This replaces the fixture's case, whose second file was cut before it was compressed: a known issue.
    "cut text": Case(
        (ARCHIVE,),
        {"a.csv": "id,text\n1,first\n2,secret wo", "b.txt": "second\nsecret wo"},
        [create_text("first"), "no line break ends", create_text("second"), "no line break ends"],
    ),
    "label within another text": Case(
        (RISK,),
        {"a.csv": "text,label,note\nfirst class,high,\nemail,class,text\nsecret,high,b\n"},
        [create_risk("first class"), "has a line that may be another header"],
    ),
    "overruled labels": Case(
        (RISK, CODES),
        {
            "a.jsonl": encode_lines(
                {"text": "first", "label": "high", "accept": ["High"], **CHOICE},
                {"text": "second", "labels": ["R50", "R05"], "accept": ["R05", "R50"], **CHOICE},
                {"text": "third", "label": "high", "accept": None},
                {"text": "secret 1", "label": "low", "accept": ["high"], **CHOICE},
                {"text": "secret 2", "label": "low", "accept": [], **CHOICE},
                {"text": "secret 3", "labels": [], "accept": ["R05"], **CHOICE},
            ),
            "b.csv": "text,label,accept\nfourth,high,yes\nsecret,low,['high']\n",
            "label=low/c.jsonl": encode_lines({"text": "secret 4", "accept": ["high"], **CHOICE}),
        },
        [
            *(create_risk("first"), Example("second", "codes", labels=("R50", "R05")), create_risk("third")),
            *["annotator chose"] * 3,
            *(create_risk("fourth"), "annotator chose", "annotator chose"),
        ],
    ),
    "interfaces without complete entities": Case(
        (ENTITIES, CODES),
        {
            "a.jsonl": encode_lines(
                *(
                    {"text": text, "tokens": [{"text": "Bob"}], "answer": "accept", **fields}
                    for text, fields in (
                        (BOB.text, {"spans": [SPAN], "_view_id": "review", "view_id": "ner_manual"}),
                        (BOB.text, {"spans": [SPAN], "_view_id": "relations"}),
                        ("no cough", {"_view_id": "review", "view_id": "ner_manual"}),
                        ("Bob secret", {"spans": [SPAN], "_view_id": "review", "view_id": "ner"}),
                        ("Bob secret", {"spans": [SPAN], "_view_id": "choice", "accept": ["high"]}),
                        ("Bob secret", {"_view_id": "relations"}),
                    )
                )
            ),
            "b.jsonl": encode_lines({"text": "secret", "labels": ["R50"], "_view_id": "ner_manual"}),
        },
        [BOB, BOB, NO_ENTITY, *["judges one suggestion"] * 2, "has no label", "judges one suggestion"],
    ),
    "flat controls": Case(
        (URGENCY, RISK),
        {
            "a.csv": "text,label,risk\nfirst,low,high\n",
            "b.jsonl": encode_lines({"text": "secret", "label": "low", "risk": "high", "annotation_id": 1}),
            "task=risk/c.csv": "text,label,risk,annotation_id\nsecond,high,high,1\nsecret,low,high,2\n",
        },
        [Example("first", "urgency", "low"), "named like a task", create_risk("second"), "named like a task"],
    ),
    "first row with a name": Case(
        (ARCHIVE,),
        {"a.csv": "1,text,Call me.\n2,secret,Thanks.\n3,text,Bye.\n", "b.csv": "0,text\n1,first\n0,text\n"},
        ["could be the header, or a row like a later one", create_text("first")],
    ),
    "shards with different hashes": Case(
        (ARCHIVE,),
        {
            f"{name}-{digit * 16}.parquet": encode_parquet([{"text": text}], {})
            for name, digit, text in (
                ("test-00000-of-00002", "a", "first"),
                ("test-00001-of-00002", "b", "second"),
                ("train-00000-of-00001", "c", "secret 1"),
                ("train-00000-of-00001", "d", "secret 2"),
            )
        },
        ["with different hashes", create_text("first"), create_text("second")],
    ),
    "dataset beside splits": Case(
        (RISK,),
        {
            "data-00000-of-00001.arrow": encode_arrow(SECRET_ROWS[:1], class_names=RISK_NAMES),
            "dataset_dict.json": '{"splits": ["train"]}',
            "other.csv": "text,label\nfirst,high\n",
            "state.json": encode_state("data-00000-of-00001.arrow"),
            "train/data-00000-of-00001.arrow": encode_arrow(SECRET_ROWS, class_names=RISK_NAMES),
            "train/state.json": encode_state("data-00000-of-00001.arrow"),
        },
        ["has both state.json and dataset_dict.json", create_risk("first")],
    ),
    "tokens with digits": Case(
        (ENTITIES,),
        {
            "a.conll": "B12 SECRET B-DRUG\n5mg CD O\n2x RB O\n\n",
            "b.conll": "SECRET B12 B-DRUG\nCD 5mg O\nRB 2x O\n\n",
            "c.conll": "token class tag\nB12 SECRET B-DRUG\n5mg CD O\n2x RB O\n\n",
        },
        [
            *["no single column that could hold"] * 2,
            Example("B12 5mg 2x", "entities", spans=((0, 3, "DRUG"),)),
        ],
    ),
    "nested entities": Case(
        (ENTITIES,),
        {
            "a.tsv": "1\tBob\tB-DRUG\tB-PERSON\n2\tpill\tI-DRUG\tO\n\n",
            "b.conll": "secret B-DRUG B-DRUG\nBob B-PERSON O\n\n",
            "c.conll": "secret B-PERSON B-DRUG\npill O I-DRUG\n\n",
        },
        [Example("Bob pill", "entities", spans=((0, 8, "DRUG"),)), *["could hold the tags"] * 2],
    ),
    "one document per file": Case(
        (RISK,),
        {"label=high/a.txt": "first", "label=high/b.txt.gz": gzip.compress(b"second", mtime=0)},
        [create_risk("first"), create_risk("second")],
    ),
}
