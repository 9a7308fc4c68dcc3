"""The OpenAPI document: FastAPI describes paths and parameters, and msgspec describes bodies."""

from collections.abc import AsyncIterator, Sequence
from http import HTTPStatus
from typing import Any

import msgspec
from fastapi import FastAPI
from fastapi.openapi.utils import get_openapi

from guildhall.api.operations import Operation
from guildhall.api.responses import BINARY_MEDIA_TYPE, JSON_MEDIA_TYPE
from guildhall.schemas import ServerHealth
from guildhall.schemas.problems import ERROR_TYPES_BY_STATUS, PROBLEM_MEDIA_TYPE, Problem

JsonObject = dict[str, Any]
HEALTH_PATH = "/healthz"


def create_openapi_document(app: FastAPI, operations: Sequence[Operation]) -> JsonObject:
    document = get_openapi(
        title=app.title, version=app.version, description=app.description, routes=app.routes
    )
    components = _Components()
    for operation in operations:
        description = document["paths"][operation.path][operation.method.lower()]
        description["description"] += f"\n\nRoles: {', '.join(operation.roles)}."
        description |= _describe_operation(operation, components)
    health_responses = components.describe_success(ServerHealth) | {"503": _refer_to_error(503)}
    document["paths"][HEALTH_PATH]["get"]["responses"] = health_responses
    document["components"] = components.describe_components()
    return document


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


def _describe_operation(operation: Operation, components: _Components) -> JsonObject:
    errors = {str(status): _refer_to_error(status) for status in ERROR_TYPES_BY_STATUS}
    description: JsonObject = {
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


def _refer_to_error(status: int) -> JsonObject:
    return {"$ref": f"#/components/responses/{HTTPStatus(status).name}"}
