"""Reads a skill's probe from a member's examples file."""

import itertools
from pathlib import Path

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.client import Client
from guildhall.config import DialectName
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples, stream_examples
from guildhall.data.own_labels import encode_own_labels, omit_duplicates, stream_own_examples
from guildhall.errors import IntegrityError, InvalidInputError, NotFoundError
from guildhall.schemas import MAX_PROBE_SAMPLES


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


def verify_probe(client: Client, name: str, path: Path, dialect: DialectName = "auto") -> str:
    """Return the SHA-256 of the examples at path, as this machine encodes them for the cooperative's model.

    Raises IntegrityError unless the service has that probe for the skill name.
    """
    spec = client.get_cooperative().manifest.model
    if (skill := next((each for each in client.list_skills() if each.name == name), None)) is None:
        raise NotFoundError(f"skill={name!r} is not registered; see `guildhall skill list`")
    examples, _ = read_probe(path, spec, dialect, has_own_labels=bool(skill.labels))
    probe = encode_own_labels(spec, examples)[0] if skill.labels else encode_examples(spec, examples)
    if (digest := compute_sha256(encode_batch(probe))) != skill.probe:
        raise IntegrityError(
            f"skill={name!r} has probe={skill.probe}, but the examples in {path} have {digest}"
        )
    return digest
