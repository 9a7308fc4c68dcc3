"""A member's confirmation. One event ends both kinds of hold, so both commands show everything it covers."""

import typer

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.member_keys import ProfileTerms
from guildhall.accounting.profiles import describe_rule
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import YesOption
from guildhall.cli.token import TOKEN_ID_LENGTH
from guildhall.client import Client
from guildhall.client.signing import sign_confirmation
from guildhall.member.keys import describe_missing_keys
from guildhall.schemas import MemberInfo
from guildhall.transport.certificates import get_serial_expiry


@pass_client
def confirm_profile(client: Client, member_id: MemberOption = None, is_confirmed: YesOption = False) -> None:
    """As a member, check your rules after a model change or a restore, and allow training to resume."""
    # Read first, so that the server refuses the confirmation if anything that is shown becomes outdated.
    epoch, cooperative = client.get_status().epoch, client.get_cooperative()
    member = client.get_member(resolve_member_id(client, member_id))
    context = client.get_signing_context(member.member_id)
    print_terms(context.terms)
    print(f"Tasks: {', '.join(task.name for task in cooperative.manifest.model.tasks)}")
    if get_generation(epoch):
        print(f"Nodes: {format_nodes(member)}")
        print(f"Tokens: {', '.join(token.token_sha256[:TOKEN_ID_LENGTH] for token in client.list_tokens())}")
        print("The ledger was restored. Edits, revocations and enrollments after its backup are lost.")
    if not is_confirmed:
        typer.confirm("Train these tasks with these rules?", abort=True)
    version, signed_profile = context.terms.version, sign_confirmation(client.key_directories, context)
    client.confirm_profile(member.member_id, version, cooperative.first_model_version, epoch, signed_profile)
    print(f"Confirmed profile version {version} of {member.member_id}.")
    if not context.signed_profile:
        print(describe_missing_keys(member.member_id))


def print_terms(terms: ProfileTerms) -> None:
    rules = "; ".join(map(describe_rule, terms.rules)) or "no rules, so every update passes"
    print(f"Profile version {terms.version}: {rules}")
    for skill, probe in terms.probes.items():
        print(f"Probe of {skill}: {probe}")


def format_nodes(member: MemberInfo) -> str:
    """The expiry distinguishes a node's certificate from a later one that a restore has lost."""
    descriptions = []
    for node in member.nodes.values():
        if node.certificate_serials:
            expiry_time = get_serial_expiry(node.certificate_serials[-1])
            descriptions.append(
                node.node_id + (f" (until {expiry_time:%Y-%m-%d %H:%M})" if expiry_time else "")
            )
    return ", ".join(descriptions) or "none"
