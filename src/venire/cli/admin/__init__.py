"""`venire admin`."""

import click

from venire.cli.admin import (
    backup,
    cache,
    certificate,
    dkg,
    erase,
    invite,
    key,
    model,
    policy,
    rotate,
    setup,
)


@click.group(
    commands=[
        setup.initialize_operator,
        setup.create_genesis,
        setup.write_client_config,
        cache.command,
        certificate.command,
        dkg.command,
        erase.command,
        invite.command,
        key.command,
        model.command,
        policy.command,
        rotate.command,
        backup.create_backup,
        backup.restore_backup,
    ]
)
def command() -> None:
    """Set up and change a deployed network."""
