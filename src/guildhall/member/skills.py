"""Compares a registered probe with a member's examples file."""

from pathlib import Path

from guildhall.accounting.records import compute_sha256
from guildhall.client import Client
from guildhall.config import DialectName
from guildhall.data.batch import encode_batch
from guildhall.data.examples import encode_examples
from guildhall.data.own_labels import encode_own_labels
from guildhall.data.probes import read_probe
from guildhall.errors import IntegrityError, NotFoundError

__all__ = ["read_probe", "verify_probe"]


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
