"""The OpenAPI document, derived from the handlers' signatures and docstrings."""

import inspect
from collections.abc import AsyncIterator, Sequence
from http import HTTPStatus
from typing import Any

import msgspec

from guildhall.api.operations import Operation, OperationGroup
from guildhall.api.responses import BINARY_MEDIA_TYPE, JSON_MEDIA_TYPE
from guildhall.schemas import ServerHealth
from guildhall.schemas.operations import TICKET_HEADER
from guildhall.schemas.problems import ERROR_TYPES_BY_STATUS, HEALTH_PATH, PROBLEM_MEDIA_TYPE, Problem

JsonObject = dict[str, Any]
HEALTH_DESCRIPTION = "Succeed if this server can give current answers. Needs no token; for load balancers."
API_DESCRIPTION = (
    "Reads are linearizable on every server; one that has no current answer returns 503. "
    "Step t turns model version t into t + 1. Scores are integers in units of 1e-9 validation loss."
)
TICKET_PARAMETER = {
    "name": TICKET_HEADER,
    "in": "header",
    "description": "A ticket from POST /v1/tickets, a period, and the number of the attempt.",
    "schema": {"type": "string", "title": "Ticket"},
}


def create_openapi_document(groups: Sequence[OperationGroup]) -> JsonObject:
    components = _Components()
    paths: JsonObject = {}
    for group in groups:
        for operation in group.operations:
            methods = paths.setdefault(operation.path, {})
            methods[operation.method.lower()] = _describe_operation(operation, group.tag, components)
    health_check = _create_heading("check_health", "cluster", HEALTH_DESCRIPTION)
    health_check["responses"] = components.describe_success(ServerHealth) | {"503": _refer_to_error(503)}
    return {
        "openapi": "3.1.0",
        "info": {"title": "Guildhall", "description": API_DESCRIPTION, "version": "1"},
        "paths": paths | {HEALTH_PATH: {"get": health_check}},
        "components": components.describe_components(),
    }


class _Components:
    """Collects the named schemas that the descriptions refer to."""

    def __init__(self) -> None:
        self._schemas: JsonObject = {}

    def describe_content(self, body_type: Any, media_type: str = JSON_MEDIA_TYPE) -> JsonObject:
        if body_type in (bytes, AsyncIterator[bytes]):
            return {BINARY_MEDIA_TYPE: {"schema": {"type": "string", "format": "binary"}}}
        (schema,), named_schemas = msgspec.json.schema_components(
            [body_type], ref_template="#/components/schemas/{name}"
        )
        self._schemas |= named_schemas
        return {media_type: {"schema": schema}}

    def describe_success(self, result_type: Any) -> JsonObject:
        if result_type is None:
            return {"204": {"description": "Success."}}
        return {"200": {"description": "Success.", "content": self.describe_content(result_type)}}

    def describe_components(self) -> JsonObject:
        content = self.describe_content(Problem, PROBLEM_MEDIA_TYPE)
        return {
            "schemas": self._schemas,
            "responses": {
                HTTPStatus(status).name: {"description": error_type.__doc__, "content": content}
                for status, error_type in ERROR_TYPES_BY_STATUS.items()
            },
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        }


def _create_heading(operation_id: str, tag: str, text: str) -> JsonObject:
    return {
        "tags": [tag],
        "summary": _format_title(operation_id),
        "description": text,
        "operationId": operation_id,
    }


def _describe_operation(operation: Operation, tag: str, components: _Components) -> JsonObject:
    text = f"{inspect.getdoc(operation.handler) or ''}\n\nRoles: {', '.join(operation.roles)}."
    description = _create_heading(operation.handler.__name__, tag, text)
    if operation.url_parameters:
        description["parameters"] = [
            _describe_parameter(parameter, operation.path) for parameter in operation.url_parameters
        ]
    if operation.traits.subject:
        is_required = operation.traits.requires_ticket
        description.setdefault("parameters", []).append(TICKET_PARAMETER | {"required": is_required})
    errors = {str(status): _refer_to_error(status) for status in ERROR_TYPES_BY_STATUS}
    description |= {
        "security": [{"token": [role]} for role in operation.roles],
        "responses": components.describe_success(operation.result_type) | errors,
    }
    if operation.body_type is not None:
        description["requestBody"] = {
            "description": f"At most {operation.max_body_bytes} bytes.",
            "required": True,
            "content": components.describe_content(operation.body_type),
        }
    return description


def _describe_parameter(parameter: inspect.Parameter, path: str) -> JsonObject:
    schema = msgspec.json.schema(parameter.annotation) | {"title": _format_title(parameter.name)}
    is_required = parameter.default is parameter.empty
    if not is_required and parameter.default is not None:
        schema["default"] = parameter.default
    location = "path" if f"{{{parameter.name}}}" in path else "query"
    return {"name": parameter.name, "in": location, "required": is_required, "schema": schema}


def _format_title(identifier: str) -> str:
    return identifier.replace("_", " ").title()


def _refer_to_error(status: int) -> JsonObject:
    return {"$ref": f"#/components/responses/{HTTPStatus(status).name}"}
