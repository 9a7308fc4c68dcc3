"""Write the data files that cooperative.toml names, and a held-out test file, from sentences.toml."""

import json
import random
import tomllib
from pathlib import Path

DIRECTORY = Path(__file__).parent
EXAMPLES_PER_MEMBER = 200
GREETINGS = ["", "Hello.", "Good morning.", "Hi there!", "Dear team:"]
CLOSINGS = ["", "Thanks.", "Kind regards.", "Please reply."]
# No sentence occurs in more than one split.
TRAINING, VALIDATION, TEST = slice(0, 6), slice(6, 8), slice(8, None)


def list_examples(split: slice) -> list[dict[str, str]]:
    tasks = tomllib.loads((DIRECTORY / "sentences.toml").read_text())
    return [
        {"text": text, "task": task, "label": label}
        for task, labels in tasks.items()
        for label, sentences in labels.items()
        for text in sentences[split]
    ]


def create_member_examples(member_id: str) -> list[dict[str, str]]:
    """Return messages built from a third of the training sentences, so that no member has them all."""
    generator, examples = random.Random(member_id), list_examples(TRAINING)
    own_examples = generator.sample(examples, len(examples) // 3)
    return [
        example | {"text": f"{generator.choice(GREETINGS)} {example['text']} {generator.choice(CLOSINGS)}"}
        for example in generator.choices(own_examples, k=EXAMPLES_PER_MEMBER)
    ]


def write_examples(name: str, examples: list[dict[str, str]]) -> None:
    path = DIRECTORY / "data" / f"{name}.jsonl"
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(json.dumps(example) + "\n" for example in examples))


def main() -> None:
    for member in tomllib.loads((DIRECTORY / "cooperative.toml").read_text())["members"]:
        write_examples(member["member_id"], create_member_examples(member["member_id"]))
    write_examples("probe", [row for row in list_examples(TRAINING) if row["task"] == "credit-risk"])
    write_examples("validation", list_examples(VALIDATION))
    write_examples("test", list_examples(TEST))


if __name__ == "__main__":
    main()
