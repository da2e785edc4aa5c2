"""`venire log`."""

from pathlib import Path

import click

from venire.cli._options import add_config_options


@click.command()
@add_config_options
@click.option(
    "--trust-data",
    is_flag=True,
    help="Start from the data directory even if it is old, and without the other members' "
    "confirmation. Use it to restore a whole log, or while a member is lost permanently: "
    "acknowledged records that the directory lacks may be lost.",
)
def command(config_path: Path, overrides: tuple[str, ...], trust_data: bool) -> None:
    """Run a member of the ordered log.

    An etcd member votes only once the others have confirmed that its data directory is current,
    or once it has caught up from them. With 3 members, a start needs both others.
    """
    from venire.config import load_config
    from venire.deploy.ownership import check_service_user
    from venire.log.config import LogMemberConfig
    from venire.log.member import run_member
    from venire.log.rollback import LOCK_FILE_NAME

    config = load_config(LogMemberConfig, config_path, overrides)
    check_service_user(config.state_directory, LOCK_FILE_NAME)
    run_member(config, trust_data=trust_data)
