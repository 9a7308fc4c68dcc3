"""The proxy that HTTPS_PROXY and NO_PROXY select for a member's connections. Service links use none."""

import contextlib
import ipaddress
import socket
import urllib.request

from python_socks import ProxyError
from python_socks.async_.asyncio import Proxy

INVALID_PROXY_MESSAGE = "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT"


def find_proxy_url(host: str, port: int) -> str | None:
    """Return None for a direct connection. A loopback host is direct, as a proxy would reach its own."""
    url = urllib.request.getproxies().get("https")
    if not url or _is_loopback(host) or urllib.request.proxy_bypass(f"{host}:{port}"):
        return None
    return url if "://" in url else f"http://{url}"


async def open_tunnel(proxy_url: str, host: str, port: int) -> socket.socket:
    """Return a socket that reaches host. Raises OSError, which omits proxy_url as it can hold a password."""
    try:
        proxy = Proxy.from_url(proxy_url)
    except ValueError:
        raise OSError(INVALID_PROXY_MESSAGE) from None
    try:
        return await proxy.connect(host, port)
    except ProxyError as error:
        raise OSError(f"the proxy in HTTPS_PROXY refused the tunnel: {error}") from error


def _is_loopback(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"
