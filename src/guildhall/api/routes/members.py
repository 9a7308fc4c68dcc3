"""Membership, and the certificates of members' nodes."""

import asyncio
import contextlib

import msgspec

from guildhall import schemas
from guildhall.accounting.control.events import (
    MemberAdmitted,
    MemberRemoved,
    NodeEnrolled,
    SampleLimitChanged,
)
from guildhall.accounting.control.state import ControlState, Member, Node
from guildhall.accounting.profiles import get_total_name, list_projected_rules, list_summed_rules
from guildhall.api.access import PROFILE_READERS, READERS, STAFF
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup, UrlNumber
from guildhall.api.reader import require_committed_step
from guildhall.api.renewals import record_renewal
from guildhall.errors import ConflictError, NotFoundError

group = OperationGroup("members")


@group.add_operation("GET", "/v1/members", STAFF)
async def list_members(context: RequestContext) -> list[schemas.MemberInfo]:
    """List the members in admission order, departed ones included."""
    members = context.view.control.members.values()
    return await asyncio.to_thread(lambda: [_describe_member(member) for member in members])


@group.add_operation("GET", "/v1/members/{member_id}", READERS)
async def get_member(context: RequestContext, member_id: str) -> schemas.MemberInfo:
    """Describe a member and its nodes."""
    return _describe_member(context.view.control.get_member(member_id))


@group.add_operation("PUT", "/v1/members/{member_id}", ("operator",))
async def admit_member(context: RequestContext, member_id: str) -> schemas.MemberInfo:
    """Admit a new member, or readmit a departed one with its profile and nodes. Idempotent."""
    schemas.validate_identifier("member_id", member_id)
    return await _change_membership(context, MemberAdmitted(member_id))


@group.add_operation("DELETE", "/v1/members/{member_id}", ("operator", "member"))
async def remove_member(context: RequestContext, member_id: str) -> schemas.MemberInfo:
    """End a membership. The member's tokens still read its records and request its payouts. Idempotent."""
    context.view.control.get_member(member_id)
    return await _change_membership(context, MemberRemoved(member_id))


@group.add_operation("PUT", "/v1/members/{member_id}/sample-limit", ("operator",))
async def set_sample_limit(
    context: RequestContext, member_id: str, body: schemas.SampleLimitRequest
) -> schemas.MemberInfo:
    """Limit the sample count from which a member's quota is computed, whatever its nodes report."""
    context.view.control.get_member(member_id)
    if context.guard.is_repeated:
        return await get_member(context, member_id)
    return await _change_membership(context, SampleLimitChanged(member_id, body.max_sample_count))


@group.add_operation("GET", "/v1/members/{member_id}/steps/{step}/inputs", PROFILE_READERS)
async def get_step_inputs(context: RequestContext, member_id: str, step: UrlNumber) -> schemas.StepInputs:
    """Return the policy, nodes and rules that a step pinned, with which a member recomputes its entry."""
    require_committed_step(context.view, step)
    replicas = context.ledger.replicas
    pinned = await replicas.get_member_state(context.view.head, step + 1, member_id)
    rules = pinned.member.profile.rules
    skill_totals = {}
    if list_summed_rules(rules):
        # The step itself may have pinned the member's admission.
        with contextlib.suppress(NotFoundError):
            skill_totals = (await replicas.get_member_state(context.view.head, step, member_id)).skill_totals
    return schemas.StepInputs(
        policy=pinned.policy, member=_describe_member(pinned.member), rules=rules, skill_totals=skill_totals
    )


@group.add_operation("GET", "/v1/members/{member_id}/held-out-gains", PROFILE_READERS)
async def get_held_out_gains(context: RequestContext, member_id: str) -> schemas.HeldOutGains:
    """Return what the member's updates still teach under the projected rules of the latest committed step."""
    context.view.control.get_member(member_id)
    head, gains = context.view.head, {}
    # No committed step may have pinned the member's admission yet.
    with contextlib.suppress(NotFoundError):
        state = await context.ledger.replicas.get_member_state(head, head.model_version, member_id)
        rules = list_projected_rules(state.member.profile.rules)
        gains = {rule.skill: state.skill_totals.get(get_total_name(rule), 0) for rule in rules}
    return schemas.HeldOutGains(head.model_version, gains)


# The long deadline lets the append resolve an unknown outcome, because the client cannot repeat the request.
@group.add_operation("POST", "/v1/members/{member_id}/nodes/{node_id}/enrollment", ("enrollment",))
async def enroll_node(
    context: RequestContext, member_id: str, node_id: str, body: schemas.EnrollmentRequest
) -> schemas.NodeCertificate:
    """Sign a node's public key and consume the enrollment token. A refusal leaves the token unused."""
    schemas.validate_identifier("node_id", node_id)

    def require_unused_node_id(control: ControlState) -> None:
        existing = control.get_member(member_id).nodes.get(node_id)
        if existing is not None and existing.certificate_serials and not body.replace_existing:
            raise ConflictError(
                f"node_id={node_id!r} is already enrolled; choose another node_id, or set replace_existing"
            )

    certificate = _sign_request(context, member_id, node_id, body.csr_pem)
    await context.append_change(
        NodeEnrolled(member_id, node_id, (certificate.serial,), context.caller.token_sha256),
        require_unused_node_id,
    )
    return certificate


@group.add_operation("POST", "/v1/members/{member_id}/nodes/{node_id}/certificates", ("member",))
async def renew_certificate(
    context: RequestContext, member_id: str, node_id: str, body: schemas.RenewalRequest
) -> schemas.NodeCertificate:
    """Issue a new certificate. current_serial stays valid until the next renewal or a revocation."""
    _get_node(context, member_id, node_id)
    certificate = _sign_request(context, member_id, node_id, body.csr_pem)
    await record_renewal(context.ledger.metadata, certificate, body.current_serial, context.append_change)
    return certificate


@group.add_operation("DELETE", "/v1/members/{member_id}/nodes/{node_id}/certificates", ("operator", "member"))
async def revoke_node(context: RequestContext, member_id: str, node_id: str) -> schemas.NodeInfo:
    """Revoke all certificates of a node. Steps that begin afterward do not visit it. Idempotent."""
    if _get_node(context, member_id, node_id).certificate_serials:
        await context.append_change(NodeEnrolled(member_id, node_id, certificate_serials=()))
        await context.refresh_view()
    return (await get_member(context, member_id)).nodes[node_id]


async def _change_membership(
    context: RequestContext, change: MemberAdmitted | MemberRemoved | SampleLimitChanged
) -> schemas.MemberInfo:
    # The only conflict is that the member is already in the requested state.
    with contextlib.suppress(ConflictError):
        await context.append_change(change)
    await context.refresh_view()
    return await get_member(context, change.member_id)


def _get_node(context: RequestContext, member_id: str, node_id: str) -> Node:
    return context.view.control.get_member(member_id).get_node(node_id)


def _sign_request(
    context: RequestContext, member_id: str, node_id: str, csr_pem: str
) -> schemas.NodeCertificate:
    """Workers accept the certificate only after the control log lists its serial."""
    pem, serial = context.services.agent_authority.sign_agent_request(csr_pem, member_id, node_id)
    return schemas.NodeCertificate(member_id=member_id, node_id=node_id, certificate_pem=pem, serial=serial)


def _describe_member(member: Member) -> schemas.MemberInfo:
    info = msgspec.convert(member, schemas.MemberInfo, from_attributes=True)
    signed = member.signed_profile
    return msgspec.structs.replace(info, recovery_key=signed.certificate.recovery_key if signed else None)
