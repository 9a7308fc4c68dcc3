"""The expiry of the cooperative's certificates and authorities."""

import math
from collections.abc import Iterable

from prometheus_client import Gauge

from guildhall import schemas
from guildhall.accounting.control.state import Member
from guildhall.api.access import READERS, can_access_member
from guildhall.api.context import RequestContext
from guildhall.api.operations import ETCD_SCAN_COST_SECONDS, OperationGroup
from guildhall.ledger.certificate_reports import read_reported_certificates
from guildhall.ledger.control.metadata import LedgerView
from guildhall.transport.certificates import get_serial_expiry

group = OperationGroup("cluster")
NODE_EXPIRY = Gauge(
    "guildhall_node_certificate_expiry_timestamp_seconds",
    "The earliest expiry among the latest certificates of enrolled nodes, offline ones included",
)


@group.add_operation("GET", "/v1/certificates", READERS, base_cost_seconds=ETCD_SCAN_COST_SECONDS)
async def list_certificates(context: RequestContext) -> list[schemas.CertificateExpiry]:
    """List the authorities and the certificates of services and nodes, earliest expiry first.

    A member sees only its own nodes. A node certificate of release 0.1.0 is listed after its first renewal.
    """
    members = [
        member
        for member in context.view.control.list_enrolled_members()
        if can_access_member(context.caller, member.member_id)
    ]
    return sorted(
        [*_list_node_certificates(members), *await read_reported_certificates(context.ledger.store)]
    )


def get_earliest_node_expiry(view: LedgerView | None) -> float:
    certificates = _list_node_certificates(view.control.list_enrolled_members()) if view else []
    return min(certificates).expiry_time.timestamp() if certificates else math.inf


def _list_node_certificates(members: Iterable[Member]) -> list[schemas.CertificateExpiry]:
    return [
        schemas.CertificateExpiry(expiry_time, "node", f"{member.member_id}/{node.node_id}")
        for member in members
        for node in member.nodes.values()
        if node.certificate_serials and (expiry_time := get_serial_expiry(node.certificate_serials[-1]))
    ]
