"""Obtains a node's certificates. Private keys are generated here, and only public keys are sent."""

from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.manifest import Manifest, ModelSpec
from guildhall.client import Client
from guildhall.client.key_files import RECOVERY_KEY_SUFFIX, SIGNING_KEY_SUFFIX
from guildhall.config import (
    AgentConfig,
    DialectName,
    Disclosure,
    FileSource,
    TlsConfig,
    load_config,
    write_config,
)
from guildhall.config.model_config import replace_model, replace_workers
from guildhall.config.stored_profile import get_profile_path, load_enforced_profile
from guildhall.data.paths import record_literal_paths, require_data_files
from guildhall.errors import ConflictError, GuildhallError, InvalidInputError, PermissionDeniedError
from guildhall.member.pinning import create_first_keys, fetch_profile
from guildhall.system.durable_files import PRIVATE_FILE_MODE, PUBLIC_FILE_MODE, write_file_atomically
from guildhall.system.output_directory import create_output_directory
from guildhall.transport.certificates import create_key_and_request
from guildhall.transport.node_credentials import (
    NodeIdentity,
    read_identity,
    replace_credentials,
    require_writable_credentials,
)

CONFIG_FILE = Path("agent.toml")
CA_FILE = Path("service-ca.crt")
CREDENTIALS_FILE = Path("node.pem")
DEFAULT_DATA_DIRECTORY = Path("index")


def enroll_node(
    client: Client,
    node_id: str,
    output_directory: Path,
    data_files: Sequence[Path],
    *,
    data_directory: Path | None = None,
    model_factory: str | None = None,
    replace_existing: bool = False,
    disclosure: Disclosure = Disclosure.PROTECTED,
    custodian_key: str | None = None,
    recovery_key: str | None = None,
    report_key_files: Callable[[Sequence[Path]], None] = lambda _: None,
    dialect: DialectName = "auto",
) -> Path:
    """Consume the client's enrollment token, and return the agent configuration in output_directory.

    output_directory must be absent or empty, and is empty after a failure, apart from the member's keys.
    The request that consumes the token comes last, after every file has been created.
    model_factory must repeat the cooperative's factory
    if that is a custom one. replace_existing allows taking over a node_id that has a valid certificate.
    disclosure="operator" consents to the service seeing the node's activations, labels and gradients.
    "members" also consents to updates without noise, which reveal its words to the other members.
    "protected" trains only with custodian_key, which must come from the custodian and not from the service.
    A member's first enrollment creates its keys in client.key_directories[0], and passes their paths to
    report_key_files. recovery_key is the public key that the member must already have.
    """
    token = client.get_identity()
    if token.role != "enrollment" or token.member_id is None:
        raise PermissionDeniedError(
            f"the token has role={token.role}; create one with `guildhall token issue enrollment`"
        )
    cooperative = client.get_cooperative()
    _require_trusted_factory(cooperative.manifest.model, model_factory)
    source = _create_source(data_files, dialect)
    config = AgentConfig(
        name=node_id,
        tls=TlsConfig(ca_file=CA_FILE, certificate_file=CREDENTIALS_FILE, key_file=CREDENTIALS_FILE),
        workers=cooperative.workers,
        model=cooperative.manifest.model,
        data=source,
        data_directory=data_directory.absolute() if data_directory else DEFAULT_DATA_DIRECTORY,
        disclosure=disclosure,
        custodian_key=custodian_key,
        min_member_count=1,
    )
    config_path = output_directory / CONFIG_FILE
    key_pem, csr_pem = create_key_and_request()

    def has_member_keys(path: Path) -> bool:
        is_key_file = path.name.endswith((SIGNING_KEY_SUFFIX, RECOVERY_KEY_SUFFIX))
        return is_key_file or client.key_directories[0].resolve().is_relative_to(path.resolve())

    with create_output_directory(output_directory, has_member_keys):
        if recovery_key is None:
            create_first_keys(client, token.member_id, report_key_files)
        write_config(
            config_path, replace(config, profile=fetch_profile(client, token.member_id, recovery_key))
        )
        config = load_config(config_path, AgentConfig)
        config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        record_literal_paths(source.paths, config.data_directory)
        write_file_atomically(config.tls.ca_file, client.ca_file.read_bytes(), PUBLIC_FILE_MODE)
        write_file_atomically(config.tls.key_file, key_pem.encode(), PRIVATE_FILE_MODE)
        certificate = client.enroll_node(token.member_id, node_id, csr_pem, replace_existing)
        replace_credentials(config.tls, key_pem, certificate.certificate_pem)
    return config_path


def renew_node(client: Client, config: AgentConfig) -> NodeIdentity:
    """Replace the node's key and certificate. A running agent uses them from its next connection on.

    With a member token, the previous certificate stays valid until the next renewal. An enrollment token
    invalidates it at once, and also restores a revoked node. That raises ConflictError if the member has
    keys and the node has neither pinned nor seen any.
    """
    node, token = read_identity(config.tls.certificate_file), client.get_identity()
    if token.member_id != node.member_id:
        raise PermissionDeniedError(
            f"node_id={node.node_id!r} needs a member or enrollment token of member_id={node.member_id!r}; "
            f"this token has role={token.role} and member_id={token.member_id!r}"
        )
    require_writable_credentials(config.tls)
    key_pem, csr_pem = create_key_and_request()
    if token.role == "enrollment":
        _require_known_keys(client, config, node.member_id)
        certificate = client.enroll_node(node.member_id, node.node_id, csr_pem, replace_existing=True)
    else:
        certificate = client.renew_certificate(node.member_id, node.node_id, csr_pem, node.serial)
    replace_credentials(config.tls, key_pem, certificate.certificate_pem)
    return read_identity(config.tls.certificate_file)


def _require_known_keys(client: Client, config: AgentConfig, member_id: str) -> None:
    """Any token can register a member's first keys while its nodes are revoked, and an agent adopts them."""
    if config.profile or (recovery_key := client.get_signing_context(member_id).recovery_key) is None:
        return
    if load_enforced_profile(get_profile_path(config), None) is None:
        raise ConflictError(
            f"member_id={member_id!r} has {recovery_key=}, which this node has never seen. If your "
            "organization has created it, run `guildhall node pin-profile` first. Otherwise run "
            "`guildhall key create --replace-lost`, and check your rules"
        )


def update_node_model(client: Client, config_path: Path, model_factory: str | None = None) -> Path | None:
    """Write the cooperative's current model to an agent configuration. Return replace_model's result.

    model_factory must repeat a custom factory that the configuration does not name yet. An enrollment token
    suffices, and is not consumed. If a configured worker no longer exists, the workers are replaced too.
    """
    cooperative = client.get_cooperative()
    config = load_config(config_path, AgentConfig)
    if config.model.factory != cooperative.manifest.model.factory:
        _require_trusted_factory(cooperative.manifest.model, model_factory)
    model = _keep_local_tokenizer(cooperative.manifest, config.model)
    if not set(config.workers) <= set(cooperative.workers):
        replace_workers(config_path, cooperative.workers)
    return replace_model(config_path, model, cooperative.first_model_version)


def _keep_local_tokenizer(manifest: Manifest, local_spec: ModelSpec) -> ModelSpec:
    """Return manifest.model, with the node's own tokenizer directory if that gives the same model."""
    if local_spec.tokenizer == manifest.model.tokenizer or not Path(local_spec.tokenizer).is_dir():
        return manifest.model
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.models.factory import build_model

    spec = replace(manifest.model, tokenizer=local_spec.tokenizer, revision=local_spec.revision)
    try:
        return spec if build_model(spec).digest == manifest.model_digest else manifest.model
    except GuildhallError:
        return manifest.model


def _require_trusted_factory(spec: ModelSpec, model_factory: str | None) -> None:
    """The agent imports the module of a factory with a colon, so the service alone must not choose it."""
    if model_factory not in (None, spec.factory):
        raise InvalidInputError(
            f"model_factory={model_factory!r} differs from the cooperative's factory={spec.factory!r}"
        )
    if model_factory is None and ":" in spec.factory:
        raise PermissionDeniedError(
            f"the cooperative uses the custom model factory={spec.factory!r}, which would run with access to "
            "this node's data; review and install that code, then repeat its name with --model-factory"
        )


def _create_source(data_files: Sequence[Path], dialect: DialectName) -> FileSource:
    if not data_files:
        raise InvalidInputError("data_files is empty; expected at least one file, directory or pattern")
    require_data_files(data_files)
    return FileSource(paths=tuple(path.absolute() for path in data_files), dialect=dialect)
