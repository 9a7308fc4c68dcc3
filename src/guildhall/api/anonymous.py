"""Limits the requests that carry no valid token, before they reach a route or the ledger."""

import asyncio
import time
from collections.abc import Callable

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Receive, Scope, Send

from guildhall.api.access import authenticate_token, parse_bearer_token
from guildhall.api.openapi import HEALTH_PATH
from guildhall.api.rate_limits import RateLimiter
from guildhall.api.responses import encode_error
from guildhall.errors import RateLimitError
from guildhall.ledger.metadata import LedgerView
from guildhall.problems import AuthenticationError

# Limits a connection to one refusal in this time. It exceeds the interval of ClusterMonitor's ledger reads.
REFUSAL_DELAY_SECONDS = 1.0
# The key of the ASGI scope that tells the server whether a request had a known token.
KNOWN_TOKEN_KEY = "guildhall.has_known_token"


class AnonymousRequestLimit:
    """ASGI middleware. The latest view only exempts a request from this limit; it authenticates none.

    A valid token is never refused here, even from the address of a flood.
    """

    def __init__(self, app: ASGIApp, get_latest_view: Callable[[], LedgerView | None]) -> None:
        self._app = app
        self._get_latest_view = get_latest_view
        self._rate_limiter = RateLimiter()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        scope[KNOWN_TOKEN_KEY] = self._has_known_token(scope)
        handler = self._app if scope[KNOWN_TOKEN_KEY] else await self._select_handler(scope)
        await handler(scope, receive, send)

    async def _select_handler(self, scope: Scope) -> ASGIApp:
        address, _ = scope["client"] or ("", 0)
        try:
            self._rate_limiter.admit_anonymous_request(address, time.monotonic())
        except RateLimitError as error:
            # A token that another server has just issued is known after the delay.
            await asyncio.sleep(REFUSAL_DELAY_SECONDS)
            # A refused health check would make a load balancer exclude this server for every client.
            if scope["path"] != HEALTH_PATH and not self._has_known_token(scope):
                return encode_error(error)
        return self._app

    def _has_known_token(self, scope: Scope) -> bool:
        if (view := self._get_latest_view()) is None:
            return False
        try:
            authenticate_token(
                view.control, parse_bearer_token(Headers(scope=scope).get("authorization", ""))
            )
        except AuthenticationError:
            return False
        return True
