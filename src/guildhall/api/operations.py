"""The declaration of endpoints. The types of parameters and bodies are those of msgspec."""

import functools
import inspect
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, Any, TypeVar

from msgspec import Meta, ValidationError, convert
from starlette.requests import Request

from guildhall.api.access import Roles
from guildhall.api.rate_limits import RequestKind
from guildhall.errors import InvalidInputError
from guildhall.schemas.operations import Traits, get_traits

Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])

DEFAULT_MAX_BODY_BYTES = 64 << 10
BASE_COST_SECONDS: dict[RequestKind, float] = {"read": 0.0005, "edit": 0.004, "write": 0.004, "bulk": 0.004}
# Of a request that reads many or large etcd values, in transactions that no other request shares.
ETCD_SCAN_COST_SECONDS = 0.02
# Leaves room for arithmetic on a step number within 64 bits.
MAX_NUMBER = 2**53
UrlNumber = Annotated[int, Meta(ge=0, le=MAX_NUMBER)]


@dataclass(frozen=True)
class Operation:
    """One endpoint. handler takes context, optionally body, and the path and query parameters.

    A token that belongs to a member is refused when the parameter member_id names another member.
    """

    method: str
    path: str
    roles: Roles
    traits: Traits
    kind: RequestKind
    max_body_bytes: int
    # The CPU time of a request, apart from its bytes and its replica reads.
    base_cost_seconds: float
    handler: Callable[..., Awaitable[Any]]

    @property
    def body_type(self) -> Any:
        """None for an operation without a request body."""
        return self.handler.__annotations__.get("body")

    @property
    def result_type(self) -> Any:
        """A type that msgspec encodes as JSON, None for no content, or bytes or AsyncIterator[bytes]."""
        return self.handler.__annotations__["return"]

    @functools.cached_property
    def url_parameters(self) -> list[inspect.Parameter]:
        parameters = inspect.signature(self.handler).parameters
        return [parameter for name, parameter in parameters.items() if name not in ("context", "body")]

    def get_subject(self, arguments: dict[str, Any]) -> str | None:
        """Return what the handler overwrites with arguments, or None if the operation needs no order."""
        template = self.traits.subject
        return None if template is None else template.format_map(arguments)

    def parse_url_parameters(self, request: Request) -> dict[str, Any]:
        """Return the handler's path and query arguments. Raises InvalidInputError."""
        values = request.path_params
        if request.scope["query_string"]:
            values = {**request.query_params, **values}
        arguments = {}
        for parameter in self.url_parameters:
            text = values.get(parameter.name)
            if text is None and parameter.default is parameter.empty:
                raise InvalidInputError(f"the query parameter {parameter.name} is required")
            try:
                arguments[parameter.name] = (
                    parameter.default if text is None else convert(text, parameter.annotation, strict=False)
                )
            except ValidationError as error:
                raise InvalidInputError(f"{parameter.name}={text!r}: {error}") from error
        return arguments


class OperationGroup:
    """The operations under one OpenAPI tag."""

    def __init__(self, tag: str) -> None:
        self.tag = tag
        self.operations: list[Operation] = []

    def add_operation(
        self,
        method: str,
        path: str,
        roles: Roles,
        *,
        base_cost_seconds: float | None = None,
        max_body_bytes: int = DEFAULT_MAX_BODY_BYTES,
    ) -> Callable[[Handler], Handler]:
        """Return a decorator that registers a handler. schemas.operations has its traits."""
        traits = get_traits(method, path)
        kind: RequestKind = traits.kind or ("read" if method == "GET" else "write")
        cost_seconds = base_cost_seconds or BASE_COST_SECONDS[kind]

        def register_handler(handler: Handler) -> Handler:
            self.operations.append(
                Operation(method, path, roles, traits, kind, max_body_bytes, cost_seconds, handler)
            )
            return handler

        return register_handler
