"""Generates the OpenAPI document from the route table and the msgspec types."""

import re
from collections.abc import Sequence
from http import HTTPStatus
from importlib.metadata import version
from typing import Any

import msgspec
from aiohttp import web

from venire.gateway.frontend.calls import JSON_TYPE, NDJSON_TYPE, Call, Route
from venire.protocol.api import Problem


def create_openapi_route(routes: Sequence[Route]) -> Route:
    async def get_document(call: Call) -> web.Response:
        return web.Response(body=document, content_type=JSON_TYPE)

    route = Route(
        "GET", "/openapi.json", get_document, "Get this document", True, response_type=dict
    )
    document = msgspec.json.encode(_DocumentBuilder().build_document([*routes, route]))
    return route


class _DocumentBuilder:
    def __init__(self) -> None:
        self._schemas: dict[str, Any] = {}

    def build_document(self, routes: Sequence[Route]) -> dict[str, Any]:
        paths: dict[str, dict[str, Any]] = {}
        for route in routes:
            paths.setdefault(route.path, {})[route.method.lower()] = self._describe_route(route)
        return {
            "openapi": "3.1.0",
            "info": {"title": "venire gateway", "version": version("venire")},
            "paths": paths,
            "components": {
                "schemas": self._schemas,
                "securitySchemes": {"api_key": {"type": "http", "scheme": "bearer"}},
            },
        }

    def _describe_route(self, route: Route) -> dict[str, Any]:
        note = ". The schema is that of one line." if route.content_type == NDJSON_TYPE else ""
        content = self._describe_content(route.content_type, route.response_type)
        responses = {
            str(status): {"description": HTTPStatus(status).phrase + note, "content": content}
            for status in route.statuses
        }
        responses.get("204", {}).pop("content", None)
        responses["default"] = {
            "description": "An RFC 9457 problem",
            "content": self._describe_content("application/problem+json", Problem),
        }
        path_parameters = [
            {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
            for name in re.findall(r"{(\w+)}", route.path)
        ]
        query_parameters = [
            {
                "name": name,
                "in": "query",
                "description": description,
                "required": is_required,
                "schema": {"type": type_name},
            }
            for parameters, type_name, is_required in (
                (route.required_parameters, "string", True),
                (route.parameters, "integer", False),
            )
            for name, description in parameters
        ]
        operation: dict[str, Any] = {
            "summary": route.summary,
            "security": [] if route.is_public else [{"api_key": []}],
            "parameters": [*path_parameters, *query_parameters],
            "responses": responses,
        }
        if route.body_type:
            content = self._describe_content(JSON_TYPE, route.body_type)
            operation["requestBody"] = {"required": True, "content": content}
        return operation

    def _describe_content(self, content_type: str, body_type: object) -> dict[str, Any]:
        """A tuple as `body_type` lists alternatives that msgspec cannot decode as a union."""
        schemas, components = msgspec.json.schema_components(
            body_type if isinstance(body_type, tuple) else [body_type],
            ref_template="#/components/schemas/{name}",
        )
        self._schemas |= components
        return {content_type: {"schema": {"oneOf": schemas} if len(schemas) > 1 else schemas[0]}}
