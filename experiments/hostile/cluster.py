"""A local cluster in which chosen processes run an experiment's module instead of the product."""

import logging
import subprocess
import sys
from contextlib import contextmanager
from tempfile import TemporaryDirectory

from venire.cluster.launcher import LocalCluster


class AlteredCluster(LocalCluster):
    def __init__(self, directory):
        super().__init__(directory)
        self._altered_processes = {}

    def start_all_except(self, *names):
        self.start(*(item.name for item in self.list_processes() if item.name not in names))

    def start_altered(self, name, module, *arguments):
        command = [sys.executable, "-m", module, self.layout.get_config_path(name), *arguments]
        with self.layout.get_log_path(name).open("ab") as log_file:
            self._altered_processes[name] = subprocess.Popen(command, stderr=log_file)

    def stop_altered(self):
        for process in self._altered_processes.values():
            process.terminate()
        while self._altered_processes:
            self._altered_processes.popitem()[1].wait()

    def weaken_signers(self, seeding):
        names = [item.name for item in self.list_processes("signer")]
        self.stop(*names)
        self.stop_altered()
        for name in names:
            self.start_altered(name, "experiments.hostile.signer", seeding)

    def export_and_audit(self, gateway_index=0):
        """Return the exported directory, and the last line that `venire audit` prints for it."""
        directory = self.directory / f"export-{gateway_index}"
        url, command = self.gateway_urls[gateway_index], [sys.executable, "-m", "venire"]
        export = [*command, "export", "--url", url, "--output", directory]
        subprocess.run(export, check=True, stdout=subprocess.DEVNULL)
        audit = [*command, "audit", directory, "--genesis", self.genesis_path]
        result = subprocess.run(audit, capture_output=True, text=True)
        return directory, (result.stdout + result.stderr).splitlines()[-1]


@contextmanager
def create_cluster(node_count, **options):
    with TemporaryDirectory(prefix="venire-experiment-") as directory:
        cluster = AlteredCluster(directory)
        cluster.create(node_count, **options)
        try:
            yield cluster
        except Exception:
            logging.error(cluster.layout.format_log_tail("signer-0"))
            raise
        finally:
            cluster.stop_altered()
            cluster.down()
