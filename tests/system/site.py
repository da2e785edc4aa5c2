"""`venire deploy`, with one directory per machine. This stands in for systemd."""

import contextlib
import re
import shlex
import subprocess
import sys
import threading

import msgspec

from tests.support.ports import reserve_port_block
from tests.support.waiting import wait_until
from tests.system.helpers import (
    finish_command,
    start_command,
)
from venire.cluster.launcher import LocalCluster

# Runs `venire`, which exits as soon as the method that the first argument names has returned.
INTERRUPTING_PROGRAM = """
import os, pkgutil, sys
from venire.cli.main import main

class_name, _, method_name = sys.argv.pop(1).rpartition(".")
owner = pkgutil.resolve_name(f"venire.deploy.{class_name}")
method = getattr(owner, method_name)
setattr(owner, method_name, lambda *arguments: [method(*arguments), os._exit(130)])
main()
"""


class Site:
    def __init__(self, directory, first_port):
        self.directory, self._first_port = directory, first_port
        self.config_path = directory / "operator/client.json"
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
        self.set_machine(0, "log", "signer", "gateway")
        self.set_machine(1, "log", "signer", "gateway")
        self.set_machine(2, "log", "signer")

    def set_machine(self, index, *roles):
        port = self._first_port + 10 * (index + 1)
        self.inventory["machines"][f"machine-{index}"] = {
            "host": "127.0.0.1",
            "first_port": port,
            "https_port": port + 9,
            **{role: f"{role}-{index}" for role in roles},
        }

    def apply_inventory(self, options="", *, interruption_path=None, expected_error=None):
        """Run the operator's command and those that it prints. Return the output by machine.

        With `interruption_path`, kill them all as soon as that file exists.
        """
        path, outputs, threads = self.write_inventory(), {}, []
        operator = start_command(f"deploy apply {path} --operator {path.parent}/operator {options}")
        self.commands = [operator]
        for line in operator.stdout:
            print(line, end="")
            if expected_error and expected_error in line:
                assert self.commands.pop(0).wait() == 1
                expected_error = None
            assert not any(command.poll() for command in self.commands), (line, outputs)
            if match := re.fullmatch(r"  (\S+): venire (deploy join \S+)\n", line):
                arguments = (*match.groups(), outputs.setdefault(match[1], []))
                threads.append(threading.Thread(target=self._join_machine, args=arguments))
                threads[-1].start()
            if interruption_path and len(self.commands) > len(self.inventory["machines"]):
                wait_until(interruption_path.exists)
                for command in self.commands:
                    command.kill()
                break
        for thread in threads:
            thread.join()
        exit_codes = [command.wait() for command in self.commands]
        assert interruption_path or not any(exit_codes), outputs
        assert not expected_error
        return {name: "".join(lines) for name, lines in outputs.items()}

    def interrupt_apply(self, last_method, options=""):
        """Kill every command once the operator's has completed `last_method`."""
        path, threads = self.write_inventory(), []
        arguments = f"{last_method} deploy apply {path} --operator {path.parent}/operator {options}"
        command = [sys.executable, "-c", INTERRUPTING_PROGRAM, *shlex.split(arguments)]
        self.commands = [operator := subprocess.Popen(command, stdout=subprocess.PIPE, text=True)]
        for line in operator.stdout:
            if match := re.fullmatch(r"  (\S+): venire (deploy join \S+)\n", line):
                arguments = (*match.groups(), [])
                threads.append(threading.Thread(target=self._join_machine, args=arguments))
                threads[-1].start()
        assert operator.wait() == 130
        for command in self.commands:
            command.kill()
        for thread in threads:
            thread.join()

    def write_inventory(self):
        path = self.directory / "inventory.toml"
        path.write_bytes(msgspec.toml.encode(self.inventory))
        return path

    def start_nodes(self):
        options = f"--config {self.config_path} --invites {self.directory}/operator/invites.txt"
        finish_command(
            start_command(f"cluster join --dir {self.directory}/fleet --nodes 4 {options}")
        )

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


@contextlib.contextmanager
def open_site(tmp_path):
    with reserve_port_block() as reservation:
        site = Site(tmp_path, reservation.getsockname()[1])
        try:
            yield site
        finally:
            if (fleet := LocalCluster(tmp_path / "fleet")).config_path.exists():
                fleet.down()
            for process in (*site.commands, *site.services.values()):
                process.kill()
                process.wait()
