"""Creates and replaces a member's keys. Each file is written before the request that registers its key."""

from pathlib import Path

from guildhall.accounting.control.member_keys import verify_signatures
from guildhall.client import Client
from guildhall.client.key_files import create_recovery_key, find_signing_key, read_recovery_key, write_key
from guildhall.client.signing import sign_context
from guildhall.errors import (
    ConflictError,
    GuildhallError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from guildhall.schemas import SigningContext


def describe_missing_keys(member_id: str) -> str:
    return (
        f"Warning: {member_id} has no keys, so whoever has a copy of its token can remove its rules. "
        "The member creates them with: guildhall key create"
    )


def create_keys(
    client: Client, context: SigningContext, replace_lost: bool = False, reuses_keys: bool = True
) -> list[Path]:
    """Sign the profile of context with new keys, and return the paths of the signing and the recovery key.

    If the ledger has no keys but the client has, because a request failed or a restore lost them, those are
    registered with reuses_keys, and the result is empty. replace_lost revokes the member's nodes.
    """
    terms, directories = context.terms, client.key_directories
    if context.signed_profile and not replace_lost:
        raise ConflictError(
            f"member_id={terms.member_id!r} already has recovery_key={context.recovery_key}; "
            "if that key is lost or is not yours, pass --replace-lost"
        )
    key = None
    if reuses_keys and not replace_lost:
        key = find_signing_key(directories, terms.cooperative, terms.member_id, None)
    paths = []
    if key is None:
        recovery_key = create_recovery_key(terms.cooperative, terms.member_id)
        key = recovery_key.create_signing_key()
        # A signing key without its recovery key must never be found and registered.
        recovery_path = write_key(directories[0], recovery_key)
        paths = [write_key(directories[0], key), recovery_path]
    try:
        client.register_keys(terms.member_id, sign_context(key, context, "keys"), context.recovery_key)
    except PermissionDeniedError:
        for path in paths:
            path.unlink()
        raise
    except ConflictError:
        # Keys that lost against others could otherwise be registered after a restore.
        if client.get_signing_context(terms.member_id).recovery_key not in (
            None,
            key.certificate.recovery_key,
        ):
            for path in paths:
                path.unlink()
        raise
    return paths


def rotate_signing_key(client: Client, context: SigningContext, recovery_key_file: Path) -> Path:
    """Sign the profile of context with a new signing key, which replaces the current one. Return its path."""
    recovery_key, member_id = read_recovery_key(recovery_key_file), context.terms.member_id
    if recovery_key.member_id != member_id or context.recovery_key not in (None, recovery_key.public_key):
        raise InvalidInputError(
            f"{recovery_key_file} has recovery_key={recovery_key.public_key} of "
            f"member_id={recovery_key.member_id!r}; member_id={member_id!r} has {context.recovery_key}"
        )
    previous_sequence = 0
    if previous := context.signed_profile:
        verify_signatures(previous)
        previous_sequence = previous.certificate.sequence
    key = recovery_key.create_signing_key(previous_sequence)
    path = write_key(client.key_directories[0], key)
    try:
        client.register_keys(member_id, sign_context(key, context, "keys"))
    except GuildhallError as error:
        # The next signature would use the new file, and so rotate the key after all.
        if isinstance(error, UnavailableError):
            raise UnavailableError(f"{error}. The new key {path} takes effect with its first use") from error
        signed = client.get_signing_context(member_id).signed_profile
        if not signed or signed.certificate != key.certificate:
            path.unlink()
            raise
    return path
