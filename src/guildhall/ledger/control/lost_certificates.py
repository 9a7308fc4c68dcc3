"""Recognizes the enrollments and renewals that a restore has lost. No I/O."""

from guildhall.accounting.control.state import ControlState
from guildhall.transport.certificates import get_serial_expiry


def is_lost_certificate(control: ControlState, member_id: str, node_id: str, serial: str) -> bool:
    """Return whether serial, which an agent has presented, succeeds the node's valid certificates.

    The API returns a certificate only once it is listed, so the listed ones may have been replaced by it.
    """
    member = control.members.get(member_id)
    node = member.nodes.get(node_id) if member else None
    if control.restore.step is None or node is None or serial in node.certificate_serials:
        return False
    if node.index in control.restore.enrolled_node_indexes:
        return False
    if not node.certificate_serials or (expiry_time := get_serial_expiry(serial)) is None:
        return False
    return all(
        each is None or each < expiry_time for each in map(get_serial_expiry, node.certificate_serials)
    )
