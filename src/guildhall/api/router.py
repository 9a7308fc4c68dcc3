"""Connects operations to Starlette's router, and charges callers for the requests that match none."""

import math
from dataclasses import dataclass

from starlette.requests import Request
from starlette.routing import Route
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from guildhall.api.anonymous import KNOWN_TOKEN_KEY
from guildhall.api.context import Services
from guildhall.api.dispatch import Exchange
from guildhall.api.operations import Operation
from guildhall.ledger.request_cost import add_cost

# Of a request that matches no operation: a dashboard file, the OpenAPI document or an error.
OTHER_REQUEST_COST_SECONDS = 0.002


def create_operation_route(services: Services, operation: Operation) -> Route:
    route = Route(operation.path, _OperationEndpoint(services, operation))
    # Route's constructor would add HEAD to GET, and a HEAD request would run a whole download.
    route.methods = {operation.method}
    return route


@dataclass(frozen=True)
class _OperationEndpoint:
    """The ASGI application of one operation."""

    services: Services
    operation: Operation

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        await Exchange(self.services, self.operation, Request(scope, receive)).answer_request(send)


@dataclass(frozen=True)
class OtherRequestCharge:
    """ASGI middleware that charges a token's read queue for each request that no operation answers."""

    app: ASGIApp
    services: Services

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_after_charge(message: Message) -> None:
            caller = scope[KNOWN_TOKEN_KEY]
            if caller and not isinstance(scope.get("endpoint"), _OperationEndpoint):
                async with self.services.queues.get_queue(caller, "read").run_request(math.inf):
                    add_cost(OTHER_REQUEST_COST_SECONDS)
            await send(message)

        await self.app(scope, receive, send_after_charge)
