"""What the worker's state machines ask their driver to do. They hold tensors only as opaque values."""

from collections.abc import Hashable
from dataclasses import dataclass

from guildhall.wire.step_messages import Message

# The driver's handle for one connection.
Link = Hashable


@dataclass(slots=True)
class Send:
    link: Link
    message: Message


@dataclass(slots=True)
class Reject:
    """Send a Rejection to the agent, then close its connection."""

    link: Link
    reason: str
