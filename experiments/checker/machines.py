"""Creates a network for separate machines, and starts or inspects one machine's processes."""

import argparse
import asyncio
import json
import os
import shutil
import socket
import sys
import tarfile
from contextlib import suppress
from pathlib import Path

from benchmarks.distributed.network import DistributedProvisioner
from benchmarks.distributed.topology import parse_machines
from experiments.checker.check import FAILURE_EVENTS
from experiments.checker.faults import Cluster
from experiments.checker.record import train_second_model
from venire.cluster.launcher import LocalCluster
from venire.protocol.limits import RULES_VERSION


def build_provisioner(settings):
    directory = Path(settings["directory"])
    overrides = ("min_skipped_round_count=200",)
    return DistributedProvisioner(
        directory / "network",
        parse_machines(settings["machines"]),
        gateway_overrides=overrides,
        signer_overrides=overrides,
        log_overrides=(),
        cache_share=0,
        segments_per_committee=None,
        model_paths=[directory / "second.model"],
        segment_ms=settings["segment_ms"],
        rules_version=RULES_VERSION,
    )


def create_package(options):
    """Write the keys and configuration of every machine into one archive."""
    directory = options.dir.absolute()
    directory.mkdir(mode=0o700, parents=True)
    settings = {name: getattr(options, name) for name in ("machines", "segment_ms", "strategy")}
    settings["directory"] = str(directory)
    (directory / "settings.json").write_text(json.dumps(settings))
    asyncio.run(train_second_model(directory))
    build_provisioner(settings).create_network()
    options.package.parent.mkdir(parents=True, exist_ok=True)
    with tarfile.open(options.package, "w:gz") as archive:
        archive.add(directory, ".")
    shutil.rmtree(directory)


def load_machine(options):
    with tarfile.open(options.package) as archive:
        settings = json.load(archive.extractfile("./settings.json"))
    for machine in parse_machines(settings["machines"]):
        with suppress(OSError), socket.create_server((machine.host, 0)):
            if options.host in (None, machine.host):
                return settings, machine
    raise SystemExit(f"this machine has no address of {settings['machines']}")


def install_package(options, settings, machine):
    """The network's directory becomes a link into `data_dir`. The logs stay outside of it."""
    directory, target = Path(settings["directory"]), options.data_dir.absolute() / "venire"
    shutil.rmtree(target, ignore_errors=True)
    with tarfile.open(options.package) as archive:
        archive.extractall(target)
    directory.unlink(missing_ok=True)
    directory.symlink_to(target)
    cluster = LocalCluster(target / "cluster")
    build_provisioner(settings).register_processes(cluster, machine)
    cluster.switch_path.touch()
    shutil.copy(target / "second.model", cluster.directory)
    options.log_dir.mkdir(parents=True, exist_ok=True)
    (cluster.directory / "logs").symlink_to(options.log_dir.absolute())
    (target / "is-installed").touch()
    os.sync()


def start_processes(options):
    """Start what is not running. On an empty disk, the machine's nodes join as new ones."""
    settings, machine = load_machine(options)
    if not (options.data_dir / "venire/is-installed").exists():
        install_package(options, settings, machine)
    cluster = LocalCluster(options.data_dir / "venire/cluster")
    statuses = cluster.list_processes()
    names = [status.name for status in statuses if status.pid is None]
    cluster.start(*names)
    if missing_count := machine.node_count - sum(status.role == "node" for status in statuses):
        cluster.add_nodes(missing_count, dishonest_share=0.2, strategy=settings["strategy"])
    print(f"started {len(names)} processes and {missing_count} new nodes")


def report_processes(options):
    """Return 1 if a process is not running or has logged a failure."""
    cluster = LocalCluster(options.data_dir / "venire/cluster")
    statuses = cluster.list_processes()
    counts = Cluster(cluster.directory, 0).count_log_events(status.name for status in statuses)
    # A dishonest node exits once it is evicted.
    dead_names = [status.name for status in statuses if not status.pid and not status.strategy]
    print(
        *(status.name for status in statuses if status.role != "node"),
        {event: count for event, count in counts.items() if count},
        f"{len(dead_names)} not running: {dead_names[:5]}",
    )
    return int(bool(dead_names) or any(counts[event] for event in FAILURE_EVENTS))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    create, start, report = map(commands.add_parser, ("create", "start", "report"))
    create.set_defaults(function=create_package)
    start.set_defaults(function=start_processes)
    report.set_defaults(function=report_processes)
    for command in (create, start):
        command.add_argument("package", type=Path, help="An archive with throwaway private keys.")
    for command in (start, report):
        command.add_argument("--data-dir", type=Path, required=True)
    create.add_argument("machines", nargs="+", metavar="ADDRESS=ITEM,ITEM...")
    create.add_argument("--dir", type=Path, required=True, help="Unused on every machine.")
    create.add_argument("--segment-ms", type=float, default=0)
    create.add_argument("--strategy", default="mixed")
    start.add_argument("--log-dir", type=Path, required=True)
    start.add_argument("--host", help="By default, the first address that this machine has.")
    options = parser.parse_args()
    return options.function(options)


if __name__ == "__main__":
    sys.exit(main())
