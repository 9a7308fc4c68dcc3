"""guildhall key: create, replace and show the keys with which a member signs its profile."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.confirmation import print_terms
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import YesOption
from guildhall.client import Client
from guildhall.client.key_files import find_signing_key
from guildhall.member import keys

app = typer.Typer(
    add_completion=False, no_args_is_help=True, help="Create, replace and show a member's keys."
)


@app.command("create")
@pass_client
def create_keys(
    client: Client,
    replace_lost: Annotated[
        bool, typer.Option("--replace-lost", help="Replace a lost recovery key. This revokes all your nodes.")
    ] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Create a signing key and a recovery key. From then on, a token alone cannot relax your profile."""
    context = client.get_signing_context(resolve_member_id(client, None))
    print_terms(context.terms)
    is_replacement = bool(replace_lost and context.signed_profile)
    if is_replacement and not is_confirmed:
        typer.confirm("Sign these rules with new keys, and revoke all your nodes?", abort=True)
    if paths := keys.create_keys(client, context, replace_lost):
        print_key_files(paths)
    else:
        print("Registered your existing keys, which the ledger lacked.")
    print(f"Public recovery key: {client.get_member(context.terms.member_id).recovery_key}")
    if is_replacement:
        print("On each node, run `guildhall node pin-profile`, then `node renew` with an enrollment token.")


@app.command("rotate")
@pass_client
def rotate_signing_key(
    client: Client,
    recovery_key_file: Annotated[Path, typer.Argument(help="Your .recovery.key file.")],
    is_confirmed: YesOption = False,
) -> None:
    """Replace a lost, exposed or old signing key. Your nodes accept the new one by themselves."""
    context = client.get_signing_context(resolve_member_id(client, None))
    print_terms(context.terms)
    if not is_confirmed:
        typer.confirm("Sign these rules with a new key?", abort=True)
    print(f"Signing key: {keys.rotate_signing_key(client, context, recovery_key_file)}")
    print("The previous signing key is no longer accepted.")


@app.command("show")
@pass_client
def show_keys(client: Client, member_id: MemberOption = None) -> None:
    """Print a member's public keys, and whether this machine can sign for it."""
    context = client.get_signing_context(resolve_member_id(client, member_id))
    terms = context.terms
    if not context.signed_profile:
        print(keys.describe_missing_keys(terms.member_id))
        return
    certificate = context.signed_profile.certificate
    print(f"Public recovery key: {certificate.recovery_key}\nPublic signing key: {certificate.signing_key}")
    key = find_signing_key(client.key_directories, terms.cooperative, terms.member_id, context.recovery_key)
    can_sign = key and key.certificate.sequence >= certificate.sequence
    directories = " or ".join(map(str, client.key_directories))
    print(f"The private signing key is {'' if can_sign else 'not '}in {directories}.")


def print_key_files(paths: Sequence[Path]) -> None:
    signing_path, recovery_path = paths
    print(
        f"Signing key: {signing_path}. Give it to whoever may relax your profile, and never to the operator."
    )
    print(f"Recovery key: {recovery_path}. Move it to offline storage; it replaces a lost signing key.")
