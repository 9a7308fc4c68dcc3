"""Serves the dashboard's static files. They hold no data: the page calls the API with the user's token."""

import base64
import hashlib
import re
from pathlib import Path

from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import RedirectResponse, Response
from starlette.routing import BaseRoute, Route

DASHBOARD_PATH = "/dashboard/"
_REDIRECTED_PATHS = ("/", DASHBOARD_PATH.rstrip("/"))
_MEDIA_TYPES = {".css": "text/css", ".html": "text/html", ".js": "text/javascript", ".svg": "image/svg+xml"}


def is_dashboard_path(path: str) -> bool:
    return path in _REDIRECTED_PATHS or path.startswith(DASHBOARD_PATH)


def create_dashboard_routes() -> list[BaseRoute]:
    """The files stay in memory, so that a response costs no more than the refusal of a flood's request."""
    paths = Path(__file__).with_name("static").iterdir()
    contents = {path.name: path.read_bytes() for path in paths if path.suffix in _MEDIA_TYPES}
    headers = _create_security_headers(contents["index.html"])

    async def get_file(request: Request) -> Response:
        name = request.path_params["name"] or "index.html"
        if name not in contents:
            raise HTTPException(404)
        return Response(contents[name], headers=headers, media_type=_MEDIA_TYPES[Path(name).suffix])

    redirects = [Route(path, _redirect_to_dashboard) for path in _REDIRECTED_PATHS]
    return [Route(DASHBOARD_PATH + "{name:path}", get_file), *redirects]


def _create_security_headers(page: bytes) -> dict[str, str]:
    (inline_script,) = re.findall(rb"<script>(.*?)</script>", page, re.DOTALL)
    script_digest = base64.b64encode(hashlib.sha256(inline_script).digest()).decode()
    return {
        # With Trusted Types and no policy, the browser refuses to parse any string as markup or script.
        "Content-Security-Policy": (
            f"default-src 'none'; script-src 'self' 'sha256-{script_digest}'; style-src 'self'; "
            "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; "
            "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
        ),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-cache",
    }


async def _redirect_to_dashboard(_: Request) -> Response:
    return RedirectResponse(DASHBOARD_PATH)
