"""Compares a registered probe with a member's examples file."""

import contextlib
import logging
from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.client import Client
from guildhall.config import DialectName
from guildhall.data.batch import Batch, encode_batch
from guildhall.data.examples import encode_examples
from guildhall.data.own_labels import encode_own_labels
from guildhall.data.probes import read_probe
from guildhall.errors import IntegrityError, InvalidInputError, NotFoundError

__all__ = ["read_probe", "verify_probe"]

logger = logging.getLogger(__name__)


def verify_probe(client: Client, name: str, path: Path, dialect: DialectName = "auto") -> str:
    """Return the SHA-256 of the examples at path, as this machine encodes them for the cooperative's model.

    Raises IntegrityError unless the service has that probe for the skill name. The examples may be divided
    into samples as for an earlier model, since a model change keeps a probe's samples.
    """
    cooperative = client.get_cooperative()
    spec = cooperative.manifest.model
    if (skill := next((each for each in client.list_skills() if each.name == name), None)) is None:
        raise NotFoundError(f"skill={name!r} is not registered; see `guildhall skill list`")

    def encode_probe(spec: ModelSpec) -> Batch:
        examples, _ = read_probe(path, spec, dialect, has_own_labels=bool(skill.labels))
        return encode_own_labels(spec, examples)[0] if skill.labels else encode_examples(spec, examples)

    if (digest := compute_sha256(encode_batch(encode_probe(spec)))) == skill.probe:
        return digest
    # Imported here, so that an ordinary verification does not load PyTorch.
    from guildhall.learning.carry_over import carry_samples

    # Only the length is taken from the service, which could otherwise name a tokenizer of its choice.
    for length in _list_earlier_lengths(client, cooperative.first_model_version) - {spec.sequence_length}:
        earlier_spec = replace(spec, sequence_length=length)
        with contextlib.suppress(InvalidInputError):
            probe = carry_samples(encode_probe(earlier_spec), earlier_spec, spec)
            if probe and compute_sha256(encode_batch(probe)) == skill.probe:
                logger.warning("The examples of skill=%s are divided for sequence_length=%d.", name, length)
                return skill.probe
    raise IntegrityError(f"skill={name!r} has probe={skill.probe}, but the examples in {path} have {digest}")


def _list_earlier_lengths(client: Client, first_version: int) -> set[int]:
    lengths = set()
    while first_version > 0:
        earlier = client.get_model_manifest(first_version - 1)
        lengths.add(earlier.manifest.model.sequence_length)
        first_version = min(earlier.first_version, first_version - 1)
    return lengths
