"""The endpoint to which workers relay nodes' renewals. A node's signature replaces the bearer token."""

import asyncio
import math
import time

from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from guildhall.accounting.control.events import Change
from guildhall.accounting.control.state import ControlState
from guildhall.api.context import Services
from guildhall.api.dispatch import decode_body, encode_unavailability, read_body, start_deadline
from guildhall.api.renewals import record_renewal
from guildhall.api.responses import encode_error, encode_result
from guildhall.errors import GuildhallError, PermissionDeniedError, RateLimitError, UnavailableError
from guildhall.ledger.control.admission import Precondition
from guildhall.schemas import NODE_RENEWAL_PATH, NodeCertificate
from guildhall.transport.renewal import verify_renewal
from guildhall.wire.agent_messages import SignedRenewal

MAX_BODY_BYTES = 16 << 10
# The previous certificate stays valid and due, so only this interval bounds a node's permanent records.
MIN_RENEWAL_INTERVAL_SECONDS = 600.0


def create_renewal_route(services: Services) -> Route:
    # By the serial of the certificate that signed the renewal.
    renewal_times: dict[str, float] = {}

    async def renew_certificate(renewal: SignedRenewal) -> NodeCertificate:
        node = verify_renewal(services.agent_authority, renewal)
        if time.monotonic() - renewal_times.get(node.serial, -math.inf) < MIN_RENEWAL_INTERVAL_SECONDS:
            raise RateLimitError(f"a node may renew once in {MIN_RENEWAL_INTERVAL_SECONDS} seconds")
        pem, serial = services.agent_authority.sign_agent_request(
            renewal.csr_pem, node.member_id, node.node_id
        )
        certificate = NodeCertificate(
            member_id=node.member_id, node_id=node.node_id, certificate_pem=pem, serial=serial
        )

        async def append_change(change: Change, precondition: Precondition) -> None:
            await services.ledger.metadata.append_change(
                change,
                lambda control: _require_reviewed_node(control, node.member_id, node.node_id),
                precondition,
                has_read_view=True,
            )

        renewal_times[node.serial] = time.monotonic()
        try:
            await record_renewal(services.ledger.metadata, certificate, node.serial, append_change)
        except (UnavailableError, asyncio.CancelledError):
            del renewal_times[node.serial]
            raise
        return certificate

    async def handle_renewal(request: Request) -> Response:
        try:
            async with start_deadline(services):
                renewal = decode_body(await read_body(request, MAX_BODY_BYTES), SignedRenewal)
                return encode_result(await renew_certificate(renewal))
        except (UnavailableError, TimeoutError) as error:
            return encode_unavailability(services, error)
        except GuildhallError as error:
            return encode_error(error)

    return Route(NODE_RENEWAL_PATH, handle_renewal, methods=["POST"])


def _require_reviewed_node(control: ControlState, member_id: str, node_id: str) -> None:
    """After a restore, a renewal must neither add a lost node nor accept a suspended certificate."""
    member = control.get_member(member_id)
    member.get_node(node_id)
    if member.needs_review:
        raise PermissionDeniedError(
            f"the operator has not reviewed member_id={member_id!r} since the restore"
        )
