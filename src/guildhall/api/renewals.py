"""Lists a node's renewed certificate in the control log."""

import contextlib
import functools
from collections.abc import Awaitable, Callable

from guildhall.accounting.control.events import Change, NodeEnrolled
from guildhall.accounting.control.state import ControlState
from guildhall.errors import ConflictError
from guildhall.ledger.control.admission import Precondition
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.schemas import NodeCertificate

# The valid certificates that were all renewed from the same one. A further one invalidates the oldest.
MAX_SUCCESSOR_COUNT = 16


class _SerialsChangedError(ConflictError):
    """A concurrent request renewed, replaced or revoked the node's certificates."""


async def record_renewal(
    metadata: MetadataStore,
    certificate: NodeCertificate,
    current_serial: str,
    append_change: Callable[[Change, Precondition], Awaitable[object]],
) -> None:
    """Raises ConflictError unless current_serial is valid. append_change adds the caller's authorization.

    Renewals from one certificate can arrive in any order, and only the node knows which reply it has saved.
    They therefore all stay valid, until the node renews from one of them.
    """
    member_id, node_id = certificate.member_id, certificate.node_id

    def get_serials(control: ControlState) -> tuple[str, ...]:
        return control.get_member(member_id).get_node(node_id).certificate_serials

    def require_serials(expected: tuple[str, ...], control: ControlState) -> None:
        if get_serials(control) != expected:
            raise _SerialsChangedError

    while current_serial in (serials := get_serials((await metadata.read_view()).control)):
        successors = (*(serials[1:] if serials[0] == current_serial else ()), certificate.serial)
        change = NodeEnrolled(member_id, node_id, (current_serial, *successors[-MAX_SUCCESSOR_COUNT:]))
        with contextlib.suppress(_SerialsChangedError):
            await append_change(change, functools.partial(require_serials, serials))
            return
    raise ConflictError(
        f"{current_serial=} is not a valid certificate of {node_id=}, because it was revoked or replaced; "
        "enroll the node again"
    )
