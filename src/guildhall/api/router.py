"""Routes requests to operations ahead of FastAPI, whose own routing took 30% of a server's CPU time."""

import math
from collections.abc import Sequence

from starlette.requests import Request
from starlette.routing import compile_path
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from guildhall.api.anonymous import KNOWN_TOKEN_KEY
from guildhall.api.context import Services
from guildhall.api.dispatch import Exchange
from guildhall.api.operations import Operation
from guildhall.ledger.request_cost import add_cost

# Of a request that matches no operation: a dashboard file, the OpenAPI document or an error.
OTHER_REQUEST_COST_SECONDS = 0.002


class OperationRouter:
    """ASGI middleware. The first matching operation answers; app answers every other request."""

    def __init__(self, app: ASGIApp, services: Services, operations: Sequence[Operation]) -> None:
        self._app = app
        self._services = services
        self._routes = [(operation, compile_path(operation.path)[0]) for operation in operations]

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        for operation, pattern in self._routes:
            if operation.method == scope["method"] and (match := pattern.fullmatch(scope["path"])):
                scope["path_params"] = match.groupdict()
                await Exchange(self._services, operation, Request(scope, receive)).answer_request(send)
                return

        async def send_after_charge(message: Message) -> None:
            if caller := scope[KNOWN_TOKEN_KEY]:
                async with self._services.queues.get_queue(caller, "read").run_request(math.inf):
                    add_cost(OTHER_REQUEST_COST_SECONDS)
            await send(message)

        await self._app(scope, receive, send_after_charge)
