"""Serves the dashboard's static files. They hold no data: the page calls the API with the user's token."""

from pathlib import Path

from starlette.requests import Request
from starlette.responses import RedirectResponse, Response
from starlette.routing import BaseRoute, Mount, Route
from starlette.staticfiles import StaticFiles
from starlette.types import Scope

DASHBOARD_PATH = "/dashboard"
_SECURITY_HEADERS = {
    # With Trusted Types and no policy, the browser refuses to parse any string as markup or script.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


class _DashboardFiles(StaticFiles):
    async def get_response(self, path: str, scope: Scope) -> Response:
        response = await super().get_response(path, scope)
        response.headers.update(_SECURITY_HEADERS)
        return response


def create_dashboard_routes() -> list[BaseRoute]:
    files = _DashboardFiles(directory=Path(__file__).with_name("static"), html=True)
    return [Mount(DASHBOARD_PATH, files), Route("/", _redirect_to_dashboard)]


async def _redirect_to_dashboard(_: Request) -> Response:
    return RedirectResponse(f"{DASHBOARD_PATH}/")
