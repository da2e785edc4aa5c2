"""`venire deploy`."""

import shutil
from pathlib import Path

import click

from venire.cli._types import DIRECTORY, EXISTING_FILE
from venire.cli.admin import _options
from venire.cli.admin.dkg import print_plan
from venire.config import load_config
from venire.deploy.dkg import Plan
from venire.deploy.inventory import Inventory
from venire.deploy.operator import OperatorDirectory


@click.group()
def command() -> None:
    """Deploy or change a network from an inventory file."""


@command.command("apply")
@click.argument("inventory_path", metavar="INVENTORY", type=EXISTING_FILE)
@_options.add_operator_option
@click.option(
    "--listen",
    "listen_address",
    type=_options.ADDRESS,
    metavar="HOST:PORT",
    show_default="the inventory's enrollment_address",
    help="The address to bind.",
)
@click.option(
    "--renew",
    "renewed_machines",
    multiple=True,
    metavar="MACHINE",
    help="Give a machine new TLS keys and all its files again. Repeatable.",
)
@click.option("--reshare", "reshares_key", is_flag=True, help="Give every signer a new share.")
@click.option(
    "--trust-data",
    is_flag=True,
    help="For a new CA beside lost machines: assert that no remaining disk was restored.",
)
def apply_inventory(
    inventory_path: Path,
    operator: OperatorDirectory,
    listen_address: str | None,
    renewed_machines: tuple[str, ...],
    reshares_key: bool,
    trust_data: bool,
) -> None:
    """Create the network of INVENTORY, or change the running one to match it.

    Run it on the operator's machine. It prints one command for each machine that is affected, and
    waits for them.
    """
    from venire.deploy import rollout

    inventory = load_config(Inventory, inventory_path)
    rollout.check_configs(inventory)
    operator.create_directory()
    _options.lock_directory(operator)
    rollout.apply_inventory(
        inventory,
        operator,
        click.echo,
        listen_address=listen_address or inventory.enrollment_address,
        renewed_machines=renewed_machines,
        reshares_key=reshares_key,
        trust_data=trust_data,
    )


@command.command("join")
@click.argument("token", envvar="VENIRE_MACHINE_TOKEN")
@click.option("--dir", "directory", type=DIRECTORY, default="/var/lib/venire")
@click.option(
    "--systemd/--no-systemd",
    "uses_systemd",
    default=True,
    help="Start the venire@ROLE units, or print the commands to run.",
)
@click.option(
    "--trust-operator",
    "trusts_operator",
    is_flag=True,
    help="Accept the key ceremony's plan unseen. The operator could then obtain the beacon key.",
)
def join_network(token: str, directory: Path, uses_systemd: bool, trusts_operator: bool) -> None:
    """Create this machine's keys and configuration, and start its processes."""
    from venire.deploy.joining import MachineSetup

    def approve_plan(plan: Plan) -> None:
        print_plan(plan)
        if not trusts_operator:
            question = "Did every other signer's owner confirm this hash to you directly?"
            click.confirm(question, abort=True)

    if uses_systemd and not shutil.which("systemctl"):
        raise click.UsageError("This machine has no systemctl. Pass --no-systemd.")
    MachineSetup(token, directory, click.echo).run(approve_plan, uses_systemd=uses_systemd)
