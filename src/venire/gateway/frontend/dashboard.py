"""Serves the dashboard as one page, whose policy allows only its own script and style."""

import base64
from hashlib import sha256
from importlib.resources import files

from aiohttp import web

from venire.gateway.frontend.calls import Call, Route, create_probe_route


def create_dashboard_route() -> Route:
    assets = files("venire.gateway.frontend") / "assets"
    page = (assets / "dashboard.html").read_text("utf-8")
    policy = "default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
    for tag, file_name in (("style", "dashboard.css"), ("script", "dashboard.js")):
        source = (assets / file_name).read_text("utf-8")
        page = page.replace(f"</{tag}>", f"{source}</{tag}>")
        digest = base64.b64encode(sha256(source.encode()).digest()).decode()
        policy += f"; {tag}-src 'sha256-{digest}'"

    async def get_page(call: Call) -> web.Response:
        headers = {"Content-Security-Policy": policy}
        return web.Response(text=page, content_type="text/html", headers=headers)

    return create_probe_route("/", get_page, "Show the dashboard", str, "text/html")
