"""`venire deploy`, with one directory per machine. The test stands in for systemd."""

import re
import subprocess
import threading

import msgspec
import pytest

from tests.support.ports import reserve_port_block
from tests.system.helpers import (
    certify_clause,
    export_verifier,
    fetch_reply,
    finish_command,
    start_command,
)
from venire.cluster.launcher import LocalCluster
from venire.gateway.secret_file import read_secrets
from venire.signer.config import load_signer_keys


class Site:
    def __init__(self, directory, first_port):
        self.directory, self._first_port = directory, first_port
        self.services, self.commands = {}, []
        self.inventory = {
            "enrollment_address": f"127.0.0.1:{first_port + 1}",
            "planned_size": 4,
            "machines": {},
            "settings": {
                "signer": {"verifier_count": 1},
                "gateway": {"verifier_count": 1, "relay_count": 1},
            },
        }

    def set_machine(self, index, *roles):
        port = self._first_port + 10 * (index + 1)
        self.inventory["machines"][f"machine-{index}"] = {
            "host": "127.0.0.1",
            "first_port": port,
            "https_port": port + 9,
            **{role: f"{role}-{index}" for role in roles},
        }

    def apply_inventory(self, options=""):
        """Run the operator's command and those that it prints. Return the output by machine."""
        path, outputs, threads = self.directory / "inventory.toml", {}, []
        path.write_bytes(msgspec.toml.encode(self.inventory))
        operator = start_command(f"deploy apply {path} --operator {path.parent}/operator {options}")
        self.commands = [operator]
        for line in operator.stdout:
            print(line, end="")
            assert not any(command.poll() for command in self.commands), (line, outputs)
            if match := re.fullmatch(r"  (\S+): venire (deploy join \S+)\n", line):
                arguments = (*match.groups(), outputs.setdefault(match[1], []))
                threads.append(threading.Thread(target=self._join_machine, args=arguments))
                threads[-1].start()
        assert operator.wait() == 0
        for thread in threads:
            thread.join()
        assert not any(command.wait() for command in self.commands), outputs
        return {name: "".join(lines) for name, lines in outputs.items()}

    def stop_service(self, machine_name, role):
        if process := self.services.pop((machine_name, role), None):
            process.terminate()
            process.wait()

    def _join_machine(self, name, arguments, lines):
        arguments += f" --dir {self.directory / name} --no-systemd"
        self.commands.append(command := start_command(arguments, stdin=subprocess.PIPE))
        print("yes", file=command.stdin, flush=True)
        for line in command.stdout:
            lines.append(line)
            if match := re.search(r"Start or restart: venire ((\w+) .*)", line):
                self.stop_service(name, match[2])
                with (self.directory / f"{name}-{match[2]}.log").open("a") as log_file:
                    self.services[name, match[2]] = start_command(match[1], stdout=log_file)


@pytest.fixture
def site(tmp_path):
    with reserve_port_block() as reservation:
        site = Site(tmp_path, reservation.getsockname()[1])
        yield site
        if (fleet := LocalCluster(tmp_path / "fleet")).config_path.exists():
            fleet.down()
        for process in (*site.commands, *site.services.values()):
            process.kill()
            process.wait()


def test_network_is_deployed_and_changed_from_its_inventory(site, tmp_path):
    def read_shares(index):
        return load_signer_keys(tmp_path / f"machine-{index}/signer/keys.json").shares

    config_path, invites_path = tmp_path / "operator/client.json", tmp_path / "operator/invites.txt"
    site.set_machine(0, "log", "signer", "gateway")
    site.set_machine(1, "log", "signer", "gateway")
    site.set_machine(2, "log", "signer")
    outputs = site.apply_inventory()
    assert len(outputs) == 3
    assert len({re.search(r"Plan hash: (\w+)", output)[1] for output in outputs.values()}) == 1
    options = f"--nodes 4 --config {config_path} --invites {invites_path}"
    finish_command(start_command(f"cluster join --dir {tmp_path}/fleet {options}"))
    old_reply, old_shares = certify_clause(config_path), read_shares(1)
    assert site.apply_inventory() == {}

    # machine-3 replaces the signer and the gateway of machine-0.
    site.set_machine(0, "log")
    site.set_machine(3, "signer", "gateway")
    outputs = site.apply_inventory()
    assert {name: output.count("Start or restart") for name, output in outputs.items()} == {
        "machine-1": 0,
        "machine-2": 0,
        "machine-3": 2,
    }
    assert len(read_shares(1)) == 1
    assert read_shares(1) != old_shares
    secret_paths = [tmp_path / f"machine-{index}/gateway/gateway.secret" for index in (0, 1, 3)]
    assert [len(read_secrets(path)) for path in secret_paths] == [1, 2, 2]
    site.stop_service("machine-0", "signer")
    site.stop_service("machine-0", "gateway")

    key_path = tmp_path / "machine-2/log/tls/key.pem"
    old_key = key_path.read_text()
    assert list(site.apply_inventory("--renew machine-2")) == ["machine-2"]
    assert key_path.read_text() != old_key

    # The threshold is 2 of 3, so the next answer needs both processes of machine-3.
    site.stop_service("machine-1", "signer")
    site.stop_service("machine-1", "gateway")
    new_reply = certify_clause(config_path)
    assert fetch_reply(config_path, old_reply.request_id) == old_reply
    verifier = export_verifier(config_path, tmp_path / "export")
    for reply in (old_reply, new_reply):
        assert reply.status == "certified"
        verifier.verify_reply(reply)
