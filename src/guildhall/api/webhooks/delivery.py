"""One attempt to deliver an event. No message contains the URL, whose path can be a secret."""

import asyncio
import functools
import ipaddress
import socket
import ssl
import string
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult
from yarl import URL

from guildhall.client.webhooks import sign_request
from guildhall.errors import InvalidInputError
from guildhall.schemas.webhooks import WebhookEvent, WebhookRequest, WebhookSettings

TIMEOUT_SECONDS = 10.0
MAX_CONCURRENT_DELIVERIES = 32
# These limit a reply. aiohttp's defaults refuse a long Content-Security-Policy.
MAX_HEADER_BYTES, MAX_HEADER_COUNT = 65_536, 256
NAT64_NETWORK = ipaddress.IPv6Network("64:ff9b::/96")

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
    # URL would normalize the escapes and dot segments, which a receiver may have signed.
    parts = urllib.parse.urlsplit(webhook.url)
    path, query = (urllib.parse.quote(each, string.punctuation) for each in (parts.path, parts.query))
    url = URL.build(
        scheme=url.scheme, authority=url.raw_authority, path=path, query_string=query, encoded=True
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
    if isinstance(address, ipaddress.IPv6Address) and (
        embedded_address := ipaddress.IPv4Address(address.packed[-4:])
        if address in NAT64_NETWORK
        else address.sixtofour
    ):
        if not embedded_address.is_global:
            raise InvalidInputError("the host of url has an IPv6 address that embeds a private IPv4 address")
        address = embedded_address
    is_public = address.is_global and not getattr(address, "is_site_local", False)
    is_special = address.is_link_local or address.is_multicast or address.is_unspecified
    if is_special or (address.is_reserved and not address.is_loopback):
        raise InvalidInputError("the host of url has a link-local, multicast or reserved address")
    if not is_public and not allow_private_address:
        raise InvalidInputError("the host of url has a private address, which needs allow_private_address")
    if is_public and scheme != "https":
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
    except aiohttp.ClientResponseError:
        return (
            f"the reply is not valid HTTP, or has over {MAX_HEADER_COUNT} headers or one above "
            f"{MAX_HEADER_BYTES} bytes"
        )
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
    connector = aiohttp.TCPConnector(
        resolver=_CheckedResolver(addresses), ssl=_get_tls_context() if url.scheme == "https" else True
    )
    async with (
        aiohttp.ClientSession(
            connector=connector,
            max_line_size=MAX_HEADER_BYTES,
            max_field_size=MAX_HEADER_BYTES,
            max_headers=MAX_HEADER_COUNT,
        ) as session,
        session.post(
            url, data=body, headers=headers | {"Content-Type": "application/json"}, allow_redirects=False
        ) as response,
    ):
        return response.status


class _CheckedResolver(AbstractResolver):
    """Returns the checked addresses, because a second resolution could return others. aiohttp races them."""

    def __init__(self, addresses: list[ipaddress.IPv4Address | ipaddress.IPv6Address]) -> None:
        self._addresses = addresses

    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_UNSPEC) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=str(address),
                port=port,
                family=socket.AF_INET if address.version == 4 else socket.AF_INET6,
                proto=0,
                flags=socket.AI_NUMERICHOST,
            )
            for address in self._addresses
        ]

    async def close(self) -> None:
        pass
