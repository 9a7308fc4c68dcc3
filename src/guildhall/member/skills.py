"""Reads a skill's probe from a member's examples file."""

import itertools
from pathlib import Path

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import DialectName
from guildhall.data.examples import Example, stream_examples
from guildhall.errors import InvalidInputError
from guildhall.schemas import MAX_PROBE_SAMPLES


def read_probe(path: Path, spec: ModelSpec, dialect: DialectName = "auto") -> tuple[list[Example], int]:
    """Return the distinct examples for Client.register_skill, and the number of duplicates omitted.

    Duplicates add no information, so they must not count toward the recommended size of a probe.
    """
    examples = list(itertools.islice(stream_examples(path, spec, dialect), MAX_PROBE_SAMPLES + 1))
    if len(examples) > MAX_PROBE_SAMPLES:
        raise InvalidInputError(
            f"{path}: has more than {MAX_PROBE_SAMPLES} examples, the limit of a probe; use a random sample"
        )
    distinct_examples = list(dict.fromkeys(examples))
    return distinct_examples, len(examples) - len(distinct_examples)
