"""Secrets and signatures of webhook requests, in the format of the Standard Webhooks specification."""

import base64
import hmac
import secrets
import time
from collections.abc import Mapping

import msgspec

from guildhall.errors import InvalidInputError, PermissionDeniedError
from guildhall.schemas.webhooks import WebhookEvent

SECRET_PREFIX = "whsec_"
MIN_KEY_BYTES, MAX_KEY_BYTES = 24, 64
# A receiver refuses an older request, so that a recorded one cannot be replayed later.
MAX_REQUEST_AGE_SECONDS = 300


def create_secret() -> str:
    return SECRET_PREFIX + base64.b64encode(secrets.token_bytes(32)).decode()


def decode_secret(secret: str) -> bytes:
    """Return the HMAC key. Raises InvalidInputError, whose message omits secret."""
    # The secret may be the whole content of its file.
    secret = secret.removeprefix("\N{BYTE ORDER MARK}").strip()
    try:
        key = base64.b64decode(secret.removeprefix(SECRET_PREFIX), validate=True)
    except ValueError:
        key = b""
    if not (secret.startswith(SECRET_PREFIX) and MIN_KEY_BYTES <= len(key) <= MAX_KEY_BYTES):
        raise InvalidInputError(
            f"secret must be {SECRET_PREFIX!r} and the Base64 encoding of {MIN_KEY_BYTES} to "
            f"{MAX_KEY_BYTES} random bytes"
        )
    return key


def sign_request(secret: str, event_id: str, timestamp: int, body: bytes) -> dict[str, str]:
    """Return the headers that authenticate body. timestamp is the Unix time of the attempt."""
    digest = hmac.digest(decode_secret(secret), f"{event_id}.{timestamp}.".encode() + body, "sha256")
    return {
        "webhook-id": event_id,
        "webhook-timestamp": str(timestamp),
        "webhook-signature": f"v1,{base64.b64encode(digest).decode()}",
    }


def verify_request(secret: str, headers: Mapping[str, str], body: bytes) -> WebhookEvent:
    """Return the event in body. Raises PermissionDeniedError unless it was recently signed with secret."""
    values = {name.lower(): value for name, value in headers.items()}
    try:
        timestamp = int(values["webhook-timestamp"])
        expected = sign_request(secret, values["webhook-id"], timestamp, body)["webhook-signature"]
        is_authentic = hmac.compare_digest(expected.encode(), values["webhook-signature"].encode())
    except (KeyError, ValueError):
        is_authentic = False
    if not is_authentic:
        raise PermissionDeniedError("the request has no valid webhook-signature")
    if abs(time.time() - timestamp) > MAX_REQUEST_AGE_SECONDS:
        raise PermissionDeniedError(
            f"webhook-timestamp={timestamp} is over {MAX_REQUEST_AGE_SECONDS} s from this machine's time"
        )
    return msgspec.json.decode(body, type=WebhookEvent)
