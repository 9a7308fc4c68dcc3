"""Assembles the ASGI application."""

from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route
from starlette.types import ASGIApp

from guildhall.api.anonymous import AnonymousRequestLimit
from guildhall.api.context import Services
from guildhall.api.dashboard import create_dashboard_routes
from guildhall.api.dispatch import encode_unavailability, start_deadline
from guildhall.api.node_renewal import create_renewal_route
from guildhall.api.openapi import create_openapi_document
from guildhall.api.responses import encode_result, handle_error
from guildhall.api.router import OtherRequestCharge, create_operation_route
from guildhall.api.routes import (
    certificates,
    cluster,
    credit,
    datasets,
    members,
    models,
    months,
    pay,
    probe_files,
    profiles,
    proofs,
    restores,
    tokens,
    trials,
    webhooks,
)
from guildhall.errors import UnavailableError
from guildhall.schemas import ServerHealth
from guildhall.schemas.problems import HEALTH_PATH

GROUPS = [
    module.group
    for module in (
        cluster,
        certificates,
        models,
        credit,
        profiles,
        trials,
        datasets,
        probe_files,
        members,
        webhooks,
        tokens,
        months,
        pay,
        restores,
        proofs,
    )
]
OPERATIONS = [operation for group in GROUPS for operation in group.operations]


def create_app(services: Services) -> ASGIApp:
    # The first route that matches a request answers it.
    routes = [
        *(create_operation_route(services, operation) for operation in OPERATIONS),
        *_create_public_routes(services),
        create_renewal_route(services),
        *create_dashboard_routes(),
    ]
    app = Starlette(routes=routes, exception_handlers={HTTPException: handle_error, Exception: handle_error})
    # A client that follows no redirect would take one for a successful write.
    app.router.redirect_slashes = False
    return AnonymousRequestLimit(
        OtherRequestCharge(app, services), lambda: services.ledger.metadata.latest_view
    )


def _create_public_routes(services: Services) -> list[Route]:
    document = create_openapi_document(GROUPS)

    async def check_health(_: Request) -> Response:
        try:
            async with start_deadline(services):
                await services.views.read_view()
        except (UnavailableError, TimeoutError) as error:
            return encode_unavailability(services, error)
        return encode_result(ServerHealth("ok"))

    async def get_openapi_document(_: Request) -> Response:
        return encode_result(document)

    return [
        Route(HEALTH_PATH, check_health),
        Route("/openapi.json", get_openapi_document),
    ]
