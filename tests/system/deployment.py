"""A network set up with `venire admin` alone, with one directory per machine."""

import contextlib
import shutil
import socket

import psutil

from tests.support.ports import reserve_port_block
from tests.support.waiting import wait_until
from tests.system.helpers import (
    finish_command,
    run_command,
    start_command,
)
from venire.cluster import ports
from venire.cluster.launcher import LocalCluster
from venire.log.messages import GetEndPosition
from venire.replica.messages import Poll
from venire.transport.dialing import parse_address
from venire.transport.messaging import encode_message
from venire.transport.tls import TlsFiles, create_client_context, format_identity

NODE_COUNT = 6
TLS_SECTION = """
[tls]
ca_path = "tls/ca.pem"
certificate_path = "tls/certificate.pem"
key_path = "tls/key.pem"
"""


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "client" / "client.json"
        self.genesis_path = directory / "operator" / "genesis.json"
        self.fleet = LocalCluster(directory / "fleet")
        self._processes = {}
        self._port_reservation = reserve_port_block()
        _, self._first_port = self._port_reservation.getsockname()

    def start_network(self):
        self.run_admin("init")
        self.run_ceremony("first", range(3), range(3), "plan")
        gateways = " ".join(f"--gateway {self.format_gateway(index)}" for index in range(2))
        self.run_admin(
            f"genesis --ceremony {self.directory}/first {gateways} --planned-size {NODE_COUNT}"
        )
        self._deploy_process(
            "log-0",
            f"""
            backend = "embedded"
            listen_address = "{self.get_address("log-client", 0)}"
            state_directory = "state"
            """,
        )
        for index in range(3):
            self.deploy_signer(index)
        for index in range(2):
            self.deploy_gateway(index)
        urls = (
            f"--url {self.get_url(0)} --url {self.get_url(1)} --ca {self.directory}/operator/ca.pem"
        )
        self.run_admin(
            f"client-config --genesis {self.genesis_path} {urls} --api-key-file - "
            f"--output {self.config_path.parent}",
            input=self.run_admin(f"key create acme {urls}"),
        )
        invites_path = self.directory / "invites.txt"
        invites_path.write_text(self.run_admin(f"invite issue --count {NODE_COUNT}"))
        options = f"--nodes {NODE_COUNT} --config {self.config_path} --invites {invites_path}"
        finish_command(start_command(f"cluster join --dir {self.fleet.directory} {options}"))

    def close(self):
        if self.fleet.config_path.exists():
            self.fleet.down()
        for process in self._processes.values():
            process.kill()
            process.wait()
        self._port_reservation.close()

    def run_admin(self, arguments, **options):
        environment = {
            "VENIRE_OPERATOR": str(self.genesis_path.parent),
            "VENIRE_CLIENT_CONFIG": str(self.config_path) if self.config_path.exists() else None,
        }
        return run_command(f"admin {arguments}", env=environment, **options)

    def run_signer_step(self, ceremony_name, index, arguments, **options):
        ceremony, keys = (
            self.directory / ceremony_name,
            self.directory / f"signer-{index}/keys.json",
        )
        return self.run_admin(f"dkg {arguments} --ceremony {ceremony} --keys {keys}", **options)

    def run_ceremony(self, name, dealer_indices, recipient_indices, plan_command):
        for index in recipient_indices:
            address = self.get_address("signer-peer", index)
            self.run_signer_step(
                name, index, f"announce --name signer-{index} --peer-address {address}"
            )
        output = self.run_admin(f"dkg {plan_command} --ceremony {self.directory / name}")
        for index in dealer_indices:
            self.run_signer_step(name, index, f"deal --plan-hash {output.split()[-1]}")
        for index in recipient_indices:
            self.run_signer_step(name, index, "confirm")

    def get_address(self, purpose, index):
        return ports.format_address(self._first_port, purpose, index)

    def find_child(self, name, child_name):
        children = psutil.Process(self._processes[name].pid).children()
        return next(child for child in children if child.name() == child_name)

    def get_url(self, index):
        return f"https://{self.get_address('gateway-api', index)}"

    def format_gateway(self, index):
        addresses = (self.get_address(f"gateway-{kind}", index) for kind in ("peer", "node"))
        return " ".join([f"gateway-{index}", *addresses])

    def deploy_signer(self, index):
        self._deploy_replica("signer", index, 'keys_path = "keys.json"')

    def deploy_gateway(self, index):
        fields = f"""
            api_listen_address = "{self.get_address("gateway-api", index)}"
            node_listen_address = "{self.get_address("gateway-node", index)}"
            secret_path = "gateway.secret"
            model_directory = "models"
            relay_count = 1
            https = {{ certificate_path = "tls/certificate.pem", key_path = "tls/key.pem" }}
        """
        (directory := self.directory / f"gateway-{index}").mkdir(exist_ok=True)
        shutil.copy(self.directory / "operator/gateway.secret", directory)
        self._deploy_replica("gateway", index, fields)

    def renew_certificate(self, name):
        tls, chain_path = self.directory / name / "tls", self.directory / f"{name}.pem"
        self.run_admin(f"certificate request --tls {tls}")
        self.run_admin(
            f"certificate issue {tls}/request.pem --role {name.split('-')[0]} --name {name} "
            f"--host 127.0.0.1 --output {chain_path}"
        )
        self.run_admin(f"certificate install {chain_path} --tls {tls}")

    def is_admitted(self, purpose, index, tls_directory):
        """Return whether a listener answers the holder of the certificate in `tls_directory`."""
        names = ("ca.pem", "certificate.pem", "key.pem")
        context = create_client_context(TlsFiles(*(tls_directory / name for name in names)))
        role = purpose.split("-")[0]
        with (
            socket.create_connection(parse_address(self.get_address(purpose, index))) as plain,
            context.wrap_socket(plain, server_hostname=format_identity(role)) as connection,
            contextlib.suppress(OSError),
        ):
            connection.sendall(encode_message(GetEndPosition(0) if role == "log" else Poll(0)))
            return bool(connection.recv(1))
        return False

    def wait_for_access(self, tls_directory, *, is_expected):
        listeners = [("log-client", 0), ("gateway-peer", 1), ("signer-peer", 2)]
        wait_until(
            lambda: {self.is_admitted(*item, tls_directory) for item in listeners} == {is_expected}
        )

    def start_process(self, name):
        with (self.directory / f"{name}.log").open("a") as log_file:
            arguments = f"{name.split('-')[0]} --config {self.directory / name}/config.toml"
            self._processes[name] = start_command(arguments, stdout=log_file)

    def stop_process(self, name):
        self._processes[name].terminate()
        finish_command(self._processes[name])

    def _deploy_replica(self, role, index, fields):
        replica_fields = f"""
            genesis_path = "{self.genesis_path}"
            peer_listen_address = "{self.get_address(f"{role}-peer", index)}"
            verifier_count = 1
            log = {{ addresses = ["{self.get_address("log-client", 0)}"] }}
        """
        self._deploy_process(f"{role}-{index}", replica_fields + fields)

    def _deploy_process(self, name, fields):
        self.renew_certificate(name)
        config_text = f'name = "{name}"\ndata_directory = "data"\n{fields}{TLS_SECTION}'
        (self.directory / name / "config.toml").write_text(config_text)
        self.start_process(name)
