"""A member's private keys, and the files that hold them."""

import logging
import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Meta, json, structs

from guildhall.accounting.control.member_keys import (
    KeyCertificate,
    ProfileStatement,
    ProfileTerms,
    Purpose,
    SignedProfile,
    encode_certificate_message,
    encode_statement_message,
)
from guildhall.accounting.manifest import Identifier
from guildhall.config import Settings, encode_config, load_config
from guildhall.errors import GuildhallError, InvalidInputError
from guildhall.formats.versions import CONFIG_FORMAT
from guildhall.proofs.signatures import encode_public_key
from guildhall.system.durable_files import PRIVATE_FILE_MODE, create_directory, write_file_atomically

DEFAULT_KEY_DIRECTORY = "~/.config/guildhall/keys"
SIGNING_KEY_SUFFIX = ".signing.key"
RECOVERY_KEY_SUFFIX = ".recovery.key"
KEY_ID_LENGTH = 12

logger = logging.getLogger(__name__)


class _PrivateKey(Settings, frozen=True, kw_only=True):
    cooperative: str
    member_id: Identifier
    # The 32-byte Ed25519 seed in hexadecimal.
    private_key: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]

    def __repr__(self) -> str:
        return f"{type(self).__name__}(member_id={self.member_id!r}, public_key={self.public_key!r})"

    @property
    def public_key(self) -> str:
        return encode_public_key(_load_private_key(self.private_key))

    def sign_message(self, message: bytes) -> str:
        return _load_private_key(self.private_key).sign(message).hex()


class SigningKey(_PrivateKey, frozen=True, kw_only=True):
    certificate: KeyCertificate

    def sign_profile(
        self, terms: ProfileTerms, purpose: Purpose, previous_sequence: int = 0
    ) -> SignedProfile:
        sequence = choose_sequence(previous_sequence)
        statement = json.encode(ProfileStatement(**structs.asdict(terms), purpose=purpose, sequence=sequence))
        signature = self.sign_message(encode_statement_message(statement.decode()))
        return SignedProfile(certificate=self.certificate, statement=statement.decode(), signature=signature)


class RecoveryKey(_PrivateKey, frozen=True, kw_only=True):
    def create_signing_key(self, previous_sequence: int = 0) -> SigningKey:
        private_key, sequence = _generate_private_key(), choose_sequence(previous_sequence)
        public_key = encode_public_key(_load_private_key(private_key))
        certificate = KeyCertificate(
            recovery_key=self.public_key,
            signing_key=public_key,
            sequence=sequence,
            signature=self.sign_message(encode_certificate_message(public_key, sequence)),
        )
        return SigningKey(
            cooperative=self.cooperative,
            member_id=self.member_id,
            private_key=private_key,
            certificate=certificate,
        )


def create_recovery_key(cooperative: str, member_id: str) -> RecoveryKey:
    return RecoveryKey(cooperative=cooperative, member_id=member_id, private_key=_generate_private_key())


def choose_sequence(previous_sequence: int) -> int:
    return max(previous_sequence + 1, time.time_ns() // 1_000_000)


def list_key_directories(token_file: Path | None = None) -> tuple[Path, ...]:
    """Return the directory for new keys, then that of token_file, which defaults to GUILDHALL_TOKEN_FILE."""
    directory = os.environ.get("GUILDHALL_KEY_DIRECTORY") or DEFAULT_KEY_DIRECTORY
    token_path = token_file or os.environ.get("GUILDHALL_TOKEN_FILE")
    paths = [directory, os.path.dirname(token_path)] if token_path else [directory]
    return tuple(Path(os.path.expanduser(path)).absolute() for path in paths)


def encode_key(key: SigningKey | RecoveryKey) -> bytes:
    return encode_config(key, CONFIG_FORMAT)


def get_key_path(directory: Path, key: SigningKey | RecoveryKey) -> Path:
    """The name depends on the public key, so a new key overwrites no other."""
    suffix = SIGNING_KEY_SUFFIX if isinstance(key, SigningKey) else RECOVERY_KEY_SUFFIX
    return directory / f"{key.member_id}.{key.public_key[:KEY_ID_LENGTH]}{suffix}"


def write_key(directory: Path, key: SigningKey | RecoveryKey) -> Path:
    path = get_key_path(directory, key)
    try:
        create_directory(directory, 0o700)
        write_file_atomically(path, encode_key(key), PRIVATE_FILE_MODE)
    except OSError as error:
        raise InvalidInputError(
            f"cannot write a key to {directory}: {error.strerror}; "
            "set GUILDHALL_KEY_DIRECTORY to a writable directory"
        ) from error
    return path


def read_recovery_key(path: Path) -> RecoveryKey:
    return load_config(path, RecoveryKey)


def find_signing_key(
    directories: Sequence[Path], cooperative: str, member_id: str, recovery_key: str | None
) -> SigningKey | None:
    """Return the member's latest signing key that recovery_key has certified. None accepts any.

    An unreadable key file raises InvalidInputError only if no other file has such a key.
    """
    keys, failures = [], []
    for directory in directories:
        for path in directory.glob(f"{member_id}.*{SIGNING_KEY_SUFFIX}"):
            try:
                keys.append(load_config(path, SigningKey))
            except GuildhallError as error:
                failures.append(str(error))
    matches = [
        key
        for key in keys
        if (key.cooperative, key.member_id) == (cooperative, member_id)
        and recovery_key in (None, key.certificate.recovery_key)
    ]
    if failures:
        message = f"cannot read a signing key, which must be UTF-8 and not UTF-16: {'; '.join(failures)}"
        if not matches:
            raise InvalidInputError(message)
        logger.warning(message)
    return max(matches, key=lambda key: key.certificate.sequence, default=None)


def _generate_private_key() -> str:
    return Ed25519PrivateKey.generate().private_bytes_raw().hex()


def _load_private_key(private_key: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(private_key))
