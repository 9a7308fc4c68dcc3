"""Assembles the ASGI application."""

import inspect

from fastapi import FastAPI, Response
from starlette.middleware.errors import ServerErrorMiddleware
from starlette.types import ASGIApp

from guildhall.api.anonymous import AnonymousRequestLimit
from guildhall.api.context import Services
from guildhall.api.dashboard import add_dashboard
from guildhall.api.dispatch import encode_unavailability, start_deadline
from guildhall.api.node_renewal import add_renewal_route
from guildhall.api.openapi import HEALTH_PATH, create_openapi_document
from guildhall.api.responses import add_error_handlers, encode_result, handle_error
from guildhall.api.router import OperationRouter
from guildhall.api.routes import (
    certificates,
    cluster,
    credit,
    datasets,
    members,
    models,
    months,
    pay,
    profiles,
    restores,
    tokens,
)
from guildhall.errors import UnavailableError
from guildhall.schemas import ServerHealth

GROUPS = [
    module.group
    for module in (
        cluster,
        certificates,
        models,
        credit,
        profiles,
        datasets,
        members,
        tokens,
        months,
        pay,
        restores,
    )
]
OPERATIONS = [operation for group in GROUPS for operation in group.operations]
DESCRIPTION = (
    "Reads are linearizable on every server; one that has no current answer returns 503. "
    "Step t turns model version t into t + 1. Scores are integers in units of 1e-9 validation loss."
)


def create_app(services: Services) -> ASGIApp:
    # Without openapi_url FastAPI serves no documentation pages, which would load scripts from other hosts.
    app = FastAPI(title="Guildhall", version="1", description=DESCRIPTION, openapi_url=None)
    add_error_handlers(app)
    for group in GROUPS:
        for operation in group.operations:
            app.add_api_route(
                operation.path,
                operation.create_declaration(),
                methods=[operation.method],
                name=operation.handler.__name__,
                operation_id=operation.handler.__name__,
                description=inspect.getdoc(operation.handler),
                tags=[group.tag],
            )
    _add_public_routes(app, services)
    add_renewal_route(app, services)
    add_dashboard(app)
    # These wrap app, so that an operation passes through none of FastAPI's own middleware.
    router = ServerErrorMiddleware(OperationRouter(app, services, OPERATIONS), handle_error)
    return AnonymousRequestLimit(router, lambda: services.ledger.metadata.latest_view)


def _add_public_routes(app: FastAPI, services: Services) -> None:
    @app.get(HEALTH_PATH, operation_id="check_health", tags=[cluster.group.tag])
    async def check_health() -> Response:
        """Succeed if this server can give current answers. Needs no token; for load balancers."""
        try:
            async with start_deadline(services):
                await services.views.read_view()
        except (UnavailableError, TimeoutError) as error:
            return encode_unavailability(services, error)
        return encode_result(ServerHealth("ok"))

    document = create_openapi_document(app, OPERATIONS)

    @app.get("/openapi.json")
    async def get_openapi_document() -> Response:
        return encode_result(document)
