"""Write the CSV files of docs/tutorial.md. The messages are fictional, model-written and model-labelled."""

import csv
import itertools
import random
import sys
from pathlib import Path

FILE_NAMES = ("bookshop", "grocer", "outfitter", "validation")
ROWS_PER_FILE = 2000
TEMPLATES = {
    ("intent", "billing"): ("I was charged twice for the {}", "the invoice for the {} is wrong"),
    ("intent", "delivery"): ("the {} has not arrived", "the courier lost the {}"),
    ("intent", "return"): ("I want to send the {} back", "please exchange the {}"),
    ("credit-risk", "low"): ("I paid for the {} in advance", "I can settle the {} today"),
    ("credit-risk", "high"): ("I cannot afford the {}", "I missed three instalments on the {}"),
}
GREETINGS = ("Hello", "Good morning", "Dear team", "Hi there", "Excuse me", "Good evening", "Sorry")
COLORS = ("red", "green", "blue", "black", "white", "yellow", "brown", "grey", "pink", "orange")
PRODUCTS = ("atlas", "kettle", "jacket", "basket", "lamp", "tent", "diary", "blanket", "teapot", "scarf")
CLOSINGS = ("Thanks", "Kind regards", "Please reply")


def list_rows() -> list[tuple[str, str, str]]:
    return [
        (f"{greeting}, {template.format(f'{color} {product}')}. {closing}.", task, label)
        for (task, label), templates in TEMPLATES.items()
        for template, greeting, color, product, closing in itertools.product(
            templates, GREETINGS, COLORS, PRODUCTS, CLOSINGS
        )
    ]


def write_data(output_directory: Path) -> None:
    """Write one file for each of FILE_NAMES. No row is in two files."""
    output_directory.mkdir(parents=True, exist_ok=True)
    rows = iter(random.Random(0).sample(list_rows(), len(FILE_NAMES) * ROWS_PER_FILE))
    for name in FILE_NAMES:
        with (output_directory / f"{name}.csv").open("w", newline="") as file:
            csv.writer(file).writerows([("text", "task", "label"), *itertools.islice(rows, ROWS_PER_FILE)])


if __name__ == "__main__":
    write_data(Path(sys.argv[1]))
