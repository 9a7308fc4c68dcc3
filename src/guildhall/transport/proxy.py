"""The proxy that HTTPS_PROXY and NO_PROXY select for a member's connections. Service links use none."""

import asyncio
import base64
import contextlib
import ipaddress
import os
import socket
import urllib.request
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit

import h11

INVALID_PROXY_MESSAGE = (
    "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT, "
    "with the characters / ? # [ ] % percent-encoded in USER and PASSWORD"
)
DEFAULT_PORTS = {"http": 80, "https": 443}
READ_BYTES = 4096


@dataclass(frozen=True)
class Proxy:
    scheme: str
    host: str
    port: int
    # For the CONNECT request. They contain the password, so no message may include them.
    headers: dict[str, str] = field(repr=False)

    @property
    def url(self) -> str:
        """The URL without credentials."""
        return f"{self.scheme}://{_format_authority(self.host, self.port)}"


def find_proxy(host: str, port: int) -> Proxy | None:
    """Return None for a direct connection. Raises OSError if HTTPS_PROXY applies to host and is invalid."""
    variables = urllib.request.getproxies()
    url = variables.get("https", "").strip()
    # A proxy would connect to its own loopback interface.
    patterns = ["localhost", "127.0.0.0/8", "::1", *variables.get("no", "").replace(",", " ").split()]
    if not url or any(_matches_pattern(host, port, pattern) for pattern in patterns):
        return None
    try:
        return _parse_proxy_url(url if "://" in url else f"http://{url}")
    except ValueError:
        # The original message can contain a part of the password.
        raise OSError(INVALID_PROXY_MESSAGE) from None


async def open_tunnel(proxy: Proxy, host: str, port: int) -> socket.socket:
    """Return a socket that reaches host through proxy. Raises OSError."""
    if proxy.scheme != "http":
        raise OSError(f"an agent cannot use TLS to its proxy; {INVALID_PROXY_MESSAGE}")
    try:
        reader, writer = await asyncio.open_connection(proxy.host, proxy.port)
    except OSError as error:
        raise OSError(f"the proxy in HTTPS_PROXY is unreachable at {proxy.url}: {error}") from error
    with contextlib.closing(writer):
        try:
            await _request_tunnel(reader, writer, _format_authority(host, port), proxy.headers)
        except (OSError, h11.ProtocolError) as error:
            raise OSError(f"the proxy in HTTPS_PROXY refused the tunnel: {error}") from error
        # The client sends first in TLS, so reader has consumed no byte of the tunnel.
        tunnel: socket.socket = writer.get_extra_info("socket").dup()
        return tunnel


async def _request_tunnel(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, authority: str, headers: dict[str, str]
) -> None:
    connection = h11.Connection(h11.CLIENT)
    request = h11.Request(method="CONNECT", target=authority, headers=[("Host", authority), *headers.items()])
    writer.write(connection.send(request) + connection.send(h11.EndOfMessage()))
    while not isinstance(event := connection.next_event(), h11.Response):
        if event is h11.NEED_DATA:
            if not (data := await reader.read(READ_BYTES)):
                raise ConnectionError("it closed the connection without a complete response")
            connection.receive_data(data)
    if connection.their_state is not h11.SWITCHED_PROTOCOL:
        raise ConnectionError(f"{event.status_code} {event.reason.decode(errors='replace')}")


def _parse_proxy_url(url: str) -> Proxy:
    parts = urlsplit(url)
    # After an unencoded delimiter in the password, the user name would be parsed as the host.
    has_truncated_credentials = "@" in parts.path + parts.query + parts.fragment
    if parts.scheme not in DEFAULT_PORTS or not parts.hostname or has_truncated_credentials:
        raise ValueError(INVALID_PROXY_MESSAGE)
    headers = {}
    if parts.username or parts.password:
        credentials = unquote_to_bytes(os.fsencode(f"{parts.username}:{parts.password or ''}"))
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    host = parts.hostname.encode("idna").decode()
    return Proxy(parts.scheme, host, parts.port or DEFAULT_PORTS[parts.scheme], headers)


def _matches_pattern(host: str, port: int, pattern: str) -> bool:
    """pattern is an item of NO_PROXY: *, a domain with its subdomains, an address or a CIDR range."""
    pattern = pattern.lower().removesuffix(f":{port}")
    if pattern == "*":
        return True
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(pattern.strip("[]"), strict=False)
    domain = pattern.removeprefix("*").strip(".")
    return f".{host.lower().rstrip('.')}".endswith(f".{domain}")


def _format_authority(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
