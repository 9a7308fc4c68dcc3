"""Write each member's file, in the format of its own tools, and the validation files."""

import json
import random
import tomllib
from pathlib import Path
from xml.sax.saxutils import escape

PHRASES = tomllib.loads(Path(__file__).with_name("phrases.toml").read_text(encoding="utf-8"))
# A protected node needs 2,048 rows.
ROWS_PER_MEMBER = 2500
VALIDATION_ROWS_PER_TASK = 600

# Each word with its tag, such as B-DRUG.
Note = list[tuple[str, str]]
Pair = tuple[str, str]


def create_note(generator: random.Random) -> Note:
    phrases, note = PHRASES["clinic"], []
    for word in generator.choice(phrases["templates"]).split():
        entities = {
            "{PERSON}": " ".join(generator.choice(phrases[name]) for name in ("given_names", "family_names")),
            "{DRUG}": generator.choice(phrases["drugs"]),
            "{DATE}": f"{generator.randint(1, 28)} {generator.choice(phrases['months'])}",
        }
        if word in entities:
            first, *others = entities[word].split()
            note += [(first, f"B-{word[1:-1]}"), *((each, f"I-{word[1:-1]}") for each in others)]
        else:
            note.append((word, "O"))
    return note


def create_pair(generator: random.Random) -> Pair:
    english, german = zip(*map(generator.choice, PHRASES["translator"].values()), strict=True)
    return " ".join(english) + ".", " ".join(german) + "."


def create_record(generator: random.Random) -> str:
    words = {name: generator.choice(choices) for name, choices in PHRASES["archive"].items()}
    return words.pop("templates").format(**words)


def convert_to_spans(note: Note) -> tuple[str, list[tuple[int, int, str]]]:
    text, spans = "", []
    for word, tag in note:
        if tag != "O":
            start = spans.pop()[0] if tag.startswith("I-") else len(text)
            spans.append((start, len(text) + len(word), tag[2:]))
        text += word + " "
    return text.strip(), spans


def format_conll(notes: list[Note]) -> str:
    return "".join("".join(f"{word}\t{tag}\n" for word, tag in note) + "\n" for note in notes)


def format_doccano(notes: list[Note]) -> str:
    return "".join(
        json.dumps({"text": text, "label": spans}) + "\n" for text, spans in map(convert_to_spans, notes)
    )


def format_label_studio(notes: list[Note]) -> str:
    tasks = []
    for text, spans in map(convert_to_spans, notes):
        values = [
            {"start": start, "end": end, "text": text[start:end], "labels": [name]}
            for start, end, name in spans
        ]
        results = [{"type": "labels", "value": value} for value in values]
        tasks.append({"data": {"text": text}, "annotations": [{"result": results}]})
    return json.dumps(tasks)


def format_tmx(pairs: list[Pair]) -> str:
    units = "".join(
        f'<tu><tuv xml:lang="en-GB"><seg>{escape(english)}</seg></tuv>'
        f'<tuv xml:lang="de-DE"><seg>{escape(german)}</seg></tuv></tu>\n'
        for english, german in pairs
    )
    return (
        f'<?xml version="1.0"?>\n<tmx version="1.4"><header srclang="en-GB"/><body>\n{units}</body></tmx>\n'
    )


def format_table(pairs: list[Pair], delimiter: str = "\t") -> str:
    return "".join(delimiter.join(pair) + "\n" for pair in pairs)


def format_book(records: list[str]) -> str:
    return "".join(record + "\n" for record in records)


def write_data(directory: Path) -> None:
    """No row is in two files."""
    generator, used_rows = random.Random(0), set()

    def create_rows(create_row, row_count=ROWS_PER_MEMBER):
        rows = []
        while len(rows) < row_count:
            if str(row := create_row(generator)) not in used_rows:
                used_rows.add(str(row))
                rows.append(row)
        return rows

    random_tags = [
        list(
            zip(
                [word for word, _ in note], generator.sample([tag for _, tag in note], len(note)), strict=True
            )
        )
        for note in create_rows(create_note)
    ]
    english, german = zip(*create_rows(create_pair), strict=True)
    files = {
        "north-clinic.conll": format_conll(create_rows(create_note)),
        "river-clinic.jsonl": format_doccano(create_rows(create_note)),
        "valley-clinic.json": format_label_studio(create_rows(create_note)),
        "random-tags.conll": format_conll(random_tags),
        "legal-translator.tmx": format_tmx(create_rows(create_pair)),
        "task=translation-memory/sworn-translator.tsv": format_table(create_rows(create_pair)),
        "trade-translator.csv": format_table([("en", "de"), *create_rows(create_pair)], ";"),
        "shuffled-pairs.tsv": format_table(
            [("source", "target"), *zip(english, generator.sample(german, len(german)), strict=True)]
        ),
        "city-archive.txt": format_book(create_rows(create_record)),
        "guild-archive.txt": "\n".join(create_rows(create_record)) + "\n",
        "parish-archive.txt": format_book(create_rows(create_record)),
        "validation/notes.conll": format_conll(create_rows(create_note, VALIDATION_ROWS_PER_TASK)),
        "validation/memory.tmx": format_tmx(create_rows(create_pair, VALIDATION_ROWS_PER_TASK)),
        "validation/records.txt": format_book(create_rows(create_record, VALIDATION_ROWS_PER_TASK)),
    }
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content, encoding="utf-16" if name.endswith(".tmx") else "utf-8")
