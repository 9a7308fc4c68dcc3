"""Reads a skill's probe from a member's examples file."""

import itertools
from pathlib import Path

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.client import Client
from guildhall.config import DialectName
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples, stream_examples
from guildhall.errors import IntegrityError, InvalidInputError, NotFoundError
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


def verify_probe(client: Client, name: str, path: Path, dialect: DialectName = "auto") -> str:
    """Return the SHA-256 of the examples at path, as this machine encodes them for the cooperative's model.

    Raises IntegrityError unless the service has that probe for the skill name.
    """
    spec = client.get_cooperative().manifest.model
    digest = compute_sha256(encode_batch(encode_examples(spec, read_probe(path, spec, dialect)[0])))
    registered = next((skill.probe for skill in client.list_skills() if skill.name == name), None)
    if registered is None:
        raise NotFoundError(f"skill={name!r} is not registered; see `guildhall skill list`")
    if registered != digest:
        raise IntegrityError(
            f"skill={name!r} has probe={registered}, but the examples in {path} have {digest}"
        )
    return digest
