"""Recognizes a node's local copy of the default MiniLM, whose noise floor depends on its name."""

import functools
import hashlib
from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.steps.noise_floor import MINILM_NAME

MINILM_WEIGHTS_SHA256 = "53aa51172d142c89d9012cce15ae4d6cc0ca6895895114379cacb4fab128d9db"


def resolve_local_copy(spec: ModelSpec) -> ModelSpec:
    """Return a node's spec with the ledger's name for the model, if its directory has the default MiniLM.

    Only a ledger that names a repository has a revision. A node must not ask the service for its minimum.
    """
    return replace(spec, tokenizer=MINILM_NAME) if _is_minilm(spec.tokenizer, spec.revision or "") else spec


@functools.cache
def _is_minilm(directory: str, revision: str) -> bool:
    weights_file = Path(directory, "model.safetensors")
    if not (revision and weights_file.is_file()):
        return False
    with weights_file.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == MINILM_WEIGHTS_SHA256
