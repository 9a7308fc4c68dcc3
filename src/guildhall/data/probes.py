"""Reads a skill's probe from an examples file, for the command line and for the dashboard."""

import itertools
from pathlib import Path

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import DialectName
from guildhall.data.examples import Example, ExampleParser, stream_examples
from guildhall.data.own_labels import omit_duplicates, stream_own_examples
from guildhall.data.rows import BASIC_SCHEMA
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

MAX_PROBE_SAMPLES = 4096


def read_probe(
    path: Path, spec: ModelSpec, dialect: DialectName = "auto", *, has_own_labels: bool = False
) -> tuple[list[Example], int]:
    """Return the distinct examples for Client.register_skill, and the number of duplicates omitted.

    Duplicates add no information, so they must not count toward the recommended size of a probe.
    With has_own_labels, the rows have a text and any label, instead of a task of the model.
    """
    stream = (stream_own_examples if has_own_labels else stream_examples)(path, spec, dialect)
    examples = list(itertools.islice(stream, MAX_PROBE_SAMPLES + 1))
    if len(examples) > MAX_PROBE_SAMPLES:
        raise InvalidInputError(
            f"{path}: has more than {MAX_PROBE_SAMPLES} examples, the limit of a probe; use a random sample"
        )
    distinct_examples = omit_duplicates(examples) if has_own_labels else list(dict.fromkeys(examples))
    return distinct_examples, len(examples) - len(distinct_examples)


def get_probe_schema(spec: ModelSpec, has_own_labels: bool) -> RowSchema:
    """Return the columns that read_probe reads."""
    return BASIC_SCHEMA if has_own_labels else ExampleParser(spec).schema
