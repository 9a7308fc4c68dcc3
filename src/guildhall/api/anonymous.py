"""Limits the requests that carry no valid token, before they reach a route or the ledger."""

import asyncio
from collections.abc import Callable

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Receive, Scope, Send

from guildhall.accounting.control.events import TokenIssued
from guildhall.api.access import authenticate_token, parse_bearer_token
from guildhall.api.dashboard import is_dashboard_path
from guildhall.api.rate_limits import AddressLimiter
from guildhall.api.responses import encode_error
from guildhall.errors import RateLimitError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.schemas.problems import HEALTH_PATH, AuthenticationError

# Limits a connection to one refusal in this time. It exceeds the interval of ClusterMonitor's ledger reads.
REFUSAL_DELAY_SECONDS = 1.0
# The key of the ASGI scope that holds the request's TokenIssued in the latest view, or None.
KNOWN_TOKEN_KEY = "guildhall.known_token"


class AnonymousRequestLimit:
    """ASGI middleware. The latest view only exempts a request from this limit; it authenticates none.

    A valid token is never refused here, even from the address of a flood.
    """

    def __init__(self, app: ASGIApp, get_latest_view: Callable[[], LedgerView | None]) -> None:
        self._app = app
        self._get_latest_view = get_latest_view
        self._rate_limiter = AddressLimiter()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        scope[KNOWN_TOKEN_KEY] = self._find_known_token(scope)
        handler = self._app if scope[KNOWN_TOKEN_KEY] else await self._select_handler(scope)
        await handler(scope, receive, send)

    async def _select_handler(self, scope: Scope) -> ASGIApp:
        address, _ = scope["client"] or ("", 0)
        try:
            self._rate_limiter.admit_request(address)
        except RateLimitError as error:
            # A token that another server has just issued is known after the delay.
            await asyncio.sleep(REFUSAL_DELAY_SECONDS)
            # A refused health check would make a load balancer exclude this server for every client.
            # A browser sends no token for the dashboard's files, and runs no module if one is refused.
            is_exempt = scope["path"] == HEALTH_PATH or is_dashboard_path(scope["path"])
            if not is_exempt and not self._find_known_token(scope):
                return encode_error(error)
        return self._app

    def _find_known_token(self, scope: Scope) -> TokenIssued | None:
        if (view := self._get_latest_view()) is None:
            return None
        try:
            token = parse_bearer_token(Headers(scope=scope).get("authorization", ""))
            return authenticate_token(view.control, token)
        except AuthenticationError:
            return None
