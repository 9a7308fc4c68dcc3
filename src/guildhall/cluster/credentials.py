"""The authorities, agent certificates and tokens of a new deployment."""

from dataclasses import dataclass, field

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.accounting.control.events import TokenIssued
from guildhall.accounting.control.tokens import create_token, create_token_change
from guildhall.cluster.admin import STAFF_ROLES
from guildhall.cluster.spec import CooperativeSpec
from guildhall.errors import InvalidInputError
from guildhall.protection.credentials import AUTHORITY_NAME
from guildhall.transport.certificates import Authority, Credentials

SERVICE_AUTHORITY_NAME = "guildhall service authority"
AGENT_AUTHORITY_NAME = "guildhall agent authority"


@dataclass(frozen=True)
class DeploymentCredentials:
    service_authority: Authority
    agent_authority: Authority
    # By node_id.
    agents: dict[str, Credentials]
    # By staff role or member_id.
    tokens: dict[str, str]
    token_changes: list[TokenIssued]
    # What the generated nodes pin, by member_id.
    profiles: dict[str, EnforcedProfile] = field(default_factory=dict)
    # Written only for the custodians of a local cluster or a benchmark.
    custodian_authority: Authority = field(default_factory=lambda: Authority.create(AUTHORITY_NAME))


def create_credentials(spec: CooperativeSpec) -> DeploymentCredentials:
    member_ids = [member.member_id for member in spec.members]
    for role in STAFF_ROLES:
        if role in member_ids:
            raise InvalidInputError(f"member_id={role!r} is reserved for the role of that name")
    tokens = {name: create_token() for name in (*STAFF_ROLES, *member_ids)}
    agent_authority = Authority.create(AGENT_AUTHORITY_NAME)
    return DeploymentCredentials(
        service_authority=Authority.create(SERVICE_AUTHORITY_NAME),
        agent_authority=agent_authority,
        agents={
            node_id: agent_authority.issue_agent_certificate(member.member_id, node_id)
            for member in spec.members
            for node_id in member.get_node_sources()
        },
        tokens=tokens,
        token_changes=[
            *(create_token_change(tokens[role], role) for role in STAFF_ROLES),
            *(create_token_change(tokens[member_id], "member", member_id) for member_id in member_ids),
        ],
    )
