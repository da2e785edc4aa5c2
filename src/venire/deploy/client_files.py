"""A client's configuration file, with copies of the files that it names."""

from pathlib import Path

from venire.client.config import ClientConfig
from venire.files import read_json, write_file_atomically, write_json
from venire.protocol.policy import Genesis


def write_client_files(config_path: Path, config: ClientConfig) -> None:
    """The paths in `config_path` are relative, so its directory can be sent to the client."""
    fields = {
        "gateway_urls": config.gateway_urls,
        "api_key": config.api_key,
        "genesis_path": "genesis.json",
    }
    genesis = read_json(config.genesis_path, Genesis)
    write_json(config_path.with_name("genesis.json"), genesis, is_public=True)
    if config.ca_path:
        fields["ca_path"] = "ca.pem"
        ca_pem = config.ca_path.read_bytes()
        write_file_atomically(config_path.with_name("ca.pem"), ca_pem, mode=0o644)
    write_json(config_path, fields)
