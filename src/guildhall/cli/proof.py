"""guildhall proof: verify a member's data against the service's signed checkpoints."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from guildhall.cli.checks import report_checks
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption
from guildhall.client import Client
from guildhall.config import AgentConfig, load_config
from guildhall.errors import ConflictError, GuildhallError
from guildhall.proofs.files import ProofFile, read_signed_file
from guildhall.proofs.signatures import Hex32
from guildhall.proofs.verification.member import DEFAULT_TIMEOUT_SECONDS, VerificationOptions, verify_member
from guildhall.proofs.verification.offline import check_auditor_evidence, check_proof_file

app = typer.Typer(
    add_completion=False, no_args_is_help=True, help="Verify your data against the signed checkpoints."
)


def parse_public_key(text: str) -> str:
    try:
        return str(msgspec.convert(text.strip().lower(), Hex32))
    except msgspec.ValidationError as error:
        raise typer.BadParameter(f"{text!r} is not a public key of 64 hexadecimal digits") from error


ServiceKeyOption = Annotated[
    str | None,
    typer.Option(
        parser=parse_public_key,
        metavar="KEY",
        help="The key that must sign.",
        show_default="that of the first run",
    ),
]


@app.command("verify")
@pass_client
def verify_proofs(
    client: Client,
    directory: Annotated[
        Path, typer.Argument(file_okay=False, help="Keeps what you have verified. Always use the same one.")
    ],
    config_files: Annotated[
        list[Path] | None, typer.Option("--config", help="A node whose log to compare; repeatable.")
    ] = None,
    statement_files: Annotated[
        list[Path] | None, typer.Option("--statement", help="A statement's CSV file; repeatable.")
    ] = None,
    receipt_files: Annotated[
        list[Path] | None, typer.Option("--receipt", help="A JSON receipt that must still hold; repeatable.")
    ] = None,
    auditor_key: Annotated[
        str | None,
        typer.Option(parser=parse_public_key, metavar="KEY", help="Require its cosignature from now on."),
    ] = None,
    service_key: ServiceKeyOption = None,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for the cosignature.")
    ] = DEFAULT_TIMEOUT_SECONDS,
    member_id: MemberOption = None,
    as_json: JsonOption = False,
) -> None:
    """Verify your entries, amounts, statements and nodes' logs, and that the ledger has only grown."""
    options = VerificationOptions(
        configs=[load_config(path, AgentConfig) for path in config_files or ()],
        statement_files=statement_files or (),
        proof_files=receipt_files or (),
        auditor_key=auditor_key,
        service_key=service_key,
        timeout_seconds=timeout_seconds,
    )
    report_checks(verify_member(client, resolve_member_id(client, member_id), directory, options), as_json)


@app.command("show")
def show_proof(
    file: Annotated[Path, typer.Argument(help="A JSON receipt, a statement's proof, or evidence.")],
    as_json: JsonOption = False,
) -> None:
    """Check a file's signatures without a cluster, and print what they prove."""
    content = read_signed_file(file)
    checks = check_proof_file(content) if isinstance(content, ProofFile) else check_auditor_evidence(content)
    report_checks(checks, as_json)


def add_proof(
    client: Client, member_id: str, receipt: msgspec.Struct, profile_version: int | None = None
) -> dict[str, object]:
    """Return the fields of receipt and its proof. An error only omits the proof: the write is saved."""
    fields = msgspec.structs.asdict(receipt)
    try:
        client.sign_checkpoint()
        proof = client.get_proof(member_id)
        if profile_version not in (None, proof.leaf.profile_version):
            raise ConflictError(f"the signed checkpoint has the later version {proof.leaf.profile_version}")
    except GuildhallError as error:
        typer.echo(f"The receipt has no proof: {error}", err=True)
        return fields
    return fields | {"proof": proof}
