"""JSON bodies of the webhook operations, and of the requests that a webhook receives."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

DEFAULT_NODE_TIMEOUT_SECONDS = 300
WebhookEventType = Literal[
    "webhook.set", "profile.changed", "node.stopped", "certificate.expiring", "month.settled"
]


class WebhookSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """url must use https and resolve to public addresses.

    allow_private_address also permits loopback and private addresses, and http to those.
    node.stopped is sent once a node has not trained for node_timeout_seconds.
    """

    url: Annotated[str, Meta(max_length=2048)]
    allow_private_address: bool = False
    node_timeout_seconds: Annotated[int, Meta(ge=1, le=604_800)] = DEFAULT_NODE_TIMEOUT_SECONDS


class WebhookRequest(WebhookSettings, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """secret is "whsec_" and the Base64 encoding of 24 to 64 random bytes. No response contains it."""

    secret: Annotated[str, Meta(max_length=128)]


class WebhookInfo(WebhookSettings, frozen=True, kw_only=True):
    """The counts are of events. last_error is null unless the latest attempt has failed."""

    pending_count: int
    delivered_count: int
    dropped_count: int
    last_error: str | None


class WebhookEvent(Struct, frozen=True):
    """A repeated delivery has the same id. timestamp is the Unix time at which the service saw the event."""

    id: str
    type: WebhookEventType
    timestamp: int
    cooperative: str
    member_id: str
    data: dict[str, str | int]
