"""`venire admin cache`."""

from typing import TYPE_CHECKING

import click

from venire.cli.admin import _options
from venire.protocol.policy import Policy
from venire.transport.blobs import parse_cache_url

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


def _normalize_url(text: str) -> str:
    parse_cache_url(text)
    return text.removesuffix("/")


_add_urls = click.argument("urls", nargs=-1, required=True, type=_normalize_url, metavar="URL...")


@click.group("cache")
def command() -> None:
    """Manage the activation caches. Nodes dial no other address than these and the gateways."""


@command.command("list")
@_options.pass_administrator
def list_caches(administrator: "Administrator") -> None:
    """Print the URL of each cache."""
    for url in administrator.network.fetch_policy().caches:
        click.echo(url)


@command.command("add")
@_add_urls
@_options.pass_administrator
def add_caches(administrator: "Administrator", urls: tuple[str, ...]) -> Policy:
    """List caches by their base URLs, such as http://cache.example.org:7400."""
    policy = administrator.network.fetch_policy()
    return administrator.change_policy(policy, caches=tuple(dict.fromkeys(policy.caches + urls)))


@command.command("remove")
@_add_urls
@_options.pass_administrator
def remove_caches(administrator: "Administrator", urls: tuple[str, ...]) -> Policy:
    """Unlist caches."""
    policy = administrator.network.fetch_policy()
    if unknown_urls := sorted(set(urls).difference(policy.caches)):
        raise click.ClickException(f"the policy does not list {', '.join(unknown_urls)}")
    caches = tuple(url for url in policy.caches if url not in urls)
    return administrator.change_policy(policy, caches=caches)
