"""Runs the command line in the test's process."""

from click.testing import CliRunner

from venire.cli.main import main


def list_operator_options(cluster):
    return ["--operator", cluster.layout.operator_directory, "--config", cluster.config_path]


def invoke_command(*arguments, **options):
    """Return click's result. An unexpected exception propagates."""
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False, **options)
