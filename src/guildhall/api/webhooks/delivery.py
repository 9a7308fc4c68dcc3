"""One attempt to deliver an event. No message contains the URL, whose path can be a secret."""

import asyncio
import functools
import ipaddress
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import msgspec
from yarl import URL

from guildhall.client.webhooks import sign_request
from guildhall.errors import InvalidInputError
from guildhall.schemas.webhooks import WebhookEvent, WebhookRequest, WebhookSettings

TIMEOUT_SECONDS = 10.0
MAX_CONCURRENT_DELIVERIES = 32

# A name server that hangs would otherwise occupy the threads that answer requests.
_resolver_threads = ThreadPoolExecutor(MAX_CONCURRENT_DELIVERIES, "webhook-resolver")
_get_tls_context = functools.cache(ssl.create_default_context)


def parse_url(webhook: WebhookSettings) -> URL:
    """Raises InvalidInputError. A host name is checked only at delivery, because its addresses change."""
    schemes = ("https", "http") if webhook.allow_private_address else ("https",)
    try:
        url = URL(webhook.url)
        is_valid = url.scheme in schemes and url.host and url.port and not (url.user or url.password)
    except ValueError:
        is_valid = False
    if not is_valid or not webhook.url.isprintable() or " " in webhook.url:
        raise InvalidInputError(
            "url must have the form https://HOST[:PORT]/PATH, without spaces or a user name; "
            "http needs allow_private_address"
        )
    try:
        address = ipaddress.ip_address(url.raw_host or "")
    except ValueError:
        return url
    check_address(address, url.scheme, webhook.allow_private_address)
    return url


def check_address(
    address: ipaddress.IPv4Address | ipaddress.IPv6Address, scheme: str, allow_private_address: bool
) -> None:
    """Raises InvalidInputError. Members choose their host names, and must not reach the service's network."""
    address = getattr(address, "ipv4_mapped", None) or address
    is_special = address.is_link_local or address.is_multicast or address.is_unspecified
    if is_special or (address.is_reserved and not address.is_loopback):
        raise InvalidInputError("the host of url has a link-local, multicast or reserved address")
    if not address.is_global and not allow_private_address:
        raise InvalidInputError("the host of url has a private address, which needs allow_private_address")
    if address.is_global and scheme != "https":
        raise InvalidInputError("the host of url has a public address, which needs https")


async def deliver_event(webhook: WebhookRequest, event: WebhookEvent) -> str | None:
    """Return None if the receiver has answered with a 2xx status, and otherwise the cause."""
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            status = await _post_event(webhook, event)
    except TimeoutError:
        return f"the receiver did not answer within {TIMEOUT_SECONDS:g} s"
    except InvalidInputError as error:
        return str(error)
    except (socket.gaierror, UnicodeError):
        return "the host of url cannot be resolved"
    except aiohttp.ClientSSLError:
        return "the TLS handshake failed, or the receiver's certificate is not trusted for the host of url"
    except Exception as error:
        # No reply of a receiver may stop the server.
        return f"the connection failed with {type(error).__name__}"
    return None if 200 <= status < 300 else f"the receiver answered with {status=}"


async def _post_event(webhook: WebhookRequest, event: WebhookEvent) -> int:
    url = parse_url(webhook)
    resolve = functools.partial(socket.getaddrinfo, url.raw_host, url.port, type=socket.SOCK_STREAM)
    results = await asyncio.get_running_loop().run_in_executor(_resolver_threads, resolve)
    addresses = [ipaddress.ip_address(result[4][0]) for result in results]
    for address in addresses:
        check_address(address, url.scheme, webhook.allow_private_address)
    body = msgspec.json.encode(event)
    headers = sign_request(webhook.secret, event.id, int(time.time()), body)
    headers |= {"Host": url.host_port_subcomponent or "", "Content-Type": "application/json"}
    is_encrypted = url.scheme == "https"
    async with aiohttp.ClientSession() as session:
        while True:
            # The connection uses a checked address, because a second resolution could return another.
            request = session.post(
                url.with_host(str(addresses.pop(0))),
                data=body,
                headers=headers,
                allow_redirects=False,
                ssl=_get_tls_context() if is_encrypted else True,
                server_hostname=url.raw_host if is_encrypted else None,
            )
            try:
                async with request as response:
                    return response.status
            except aiohttp.ClientConnectorError:
                if not addresses:
                    raise
