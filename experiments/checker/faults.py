"""Controls one local cluster, and applies random faults to its own processes only."""

import asyncio
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from experiments.checker.check import COVERAGE_EVENTS, FAILURE_EVENTS, VENIRE
from venire.pidfile import read_live_pid

# By role: the offsets of the first process's ports in the cluster's block.
PORT_OFFSETS = {"log": (1, 6, 11), "signer": (17,), "gateway": (76,)}
NODE_PORT_OFFSET = 101
KEY_SET_FAULTS = ("lost-keys", "old-keys", "corrupt-keys", "old-store")
DATA_LOSS_FAULTS = ("empty-disk", "old-disk", "old-store")


async def run_venire(*arguments, is_checked=True, program=(VENIRE,)):
    process = await asyncio.create_subprocess_exec(
        *program, *map(str, arguments), stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    try:
        output, errors = await process.communicate()
    except asyncio.CancelledError:
        process.kill()
        await process.wait()
        raise
    if process.returncode and is_checked:
        raise RuntimeError(
            f"venire {arguments} exited with {process.returncode}: {errors.decode()[-900:]}"
        )
    return output.decode()


def list_descendants(pid):
    with suppress(OSError):
        paths = Path(f"/proc/{pid}/task").glob("*/children")
        children = [int(child) for path in paths for child in path.read_text().split()]
        return [item for child in children for item in (child, *list_descendants(child))]
    return []


def read_process_status(pid):
    with suppress(OSError):
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
    return {}


def send_signal(pids, signal_number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class Cluster:
    def __init__(self, directory, gateway_count):
        self.directory = directory
        self.log_offsets = {}  # By name: the length of its log when its store was last replaced.
        self.ledger_gateways = [
            f"gateway-{index}" for index in range(3 if gateway_count > 5 else gateway_count)
        ]
        self.names = {
            "log": [f"log-{index}" for index in range(3)],
            "signer": [f"signer-{index}" for index in range(5)],
            "gateway": [f"gateway-{index}" for index in range(gateway_count)],
        }
        self.operator_names = [name for names in self.names.values() for name in names]
        self.group_ids = {name: 61_000 + index for index, name in enumerate(self.operator_names)}

    async def run_command(self, name, *arguments, **options):
        return await run_venire("cluster", name, "--dir", self.directory, *arguments, **options)

    async def run_admin_command(self, *arguments):
        return await run_venire(
            "admin",
            *arguments,
            "--operator",
            self.directory / "operator",
            "--config",
            self.directory / "cluster.json",
        )

    def set_program(self, name, program=None):
        """None selects this release, whose replicas then start from any checkpoint."""
        if program is None:
            variables = ["VENIRE_MIN_SKIPPED_ROUND_COUNT=200"] * (not name.startswith("log"))
            program = ["env", *variables, sys.executable, "-m", "venire"]
        command = ["setpriv", f"--regid={self.group_ids[name]}", "--keep-groups", *program]
        (self.directory / "run" / f"{name}.command").write_text(json.dumps(command))

    async def start(self, *options, old_program):
        """Restart once under one group ID per process, by which the firewall knows its sockets.

        `old_program` creates the network and runs the operator's processes. Nodes upgrade first.
        """
        program = old_program or [VENIRE]
        await self.run_command("up", *options, "--detach", program=program)
        await self.run_command("down", program=program)
        for name in self.operator_names:
            self.set_program(name, old_program)
        self.first_port = json.loads((self.directory / "settings.json").read_text())["network"][
            "first_port"
        ]
        self.block_links([])
        await self.run_command("up", *options, "--detach")

    def get_pid(self, name):
        return read_live_pid(self.directory / "run" / f"{name}.pid")

    def list_pids(self, name):
        pid = self.get_pid(name)
        return [pid, *list_descendants(pid)] if pid else []

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def count_log_events(self, names):
        logs = "".join(map(self.read_log, names))
        return {event: logs.count(event) for event in (*COVERAGE_EVENTS, *FAILURE_EVENTS)}

    def is_backfilling(self, name):
        log = self.read_log(name)[self.log_offsets.get(name, 0) :]
        store = self.directory / "data" / name / "store"
        is_unfinished = log.rfind("started from a checkpoint") > log.rfind(
            "the backfill is complete"
        )
        return is_unfinished or any(store.glob("backfill*"))

    def list_nodes(self):
        directory = self.directory / "processes"
        return sorted(
            {path.stem for path in directory.glob("node-*.json")}
            - {path.stem for path in directory.glob("*.removed")}
        )

    async def stop_processes(self, names, signal_number=signal.SIGKILL):
        for name in names:
            pids = self.list_pids(name)
            send_signal(pids if signal_number == signal.SIGKILL else pids[:1], signal_number)
        end_time_s = time.monotonic() + 20
        while any(map(self.get_pid, names)) and time.monotonic() < end_time_s:
            await asyncio.sleep(0.05)

    def block_links(self, links):
        """Drop the packets from the first to the second name of each link. One is "nodes"."""
        rules = [
            "add table ip history",
            "add chain ip history output { type filter hook output priority 0; }",
            "add chain ip history input { type filter hook input priority 0; }",
            "flush table ip history",
        ]
        rules += [
            f"add rule ip history output ct state new meta skgid {group} ct mark set {group}"
            for group in self.group_ids.values()
        ]
        for sender, receiver in links:
            for dialer, listener, field in (
                (sender, receiver, "dport"),
                (receiver, sender, "sport"),
            ):
                role, _, index = listener.partition("-")
                offsets = (
                    PORT_OFFSETS.get(role, ())
                    if dialer != "nodes"
                    else (NODE_PORT_OFFSET,) * (role == "gateway")
                )
                rules += [
                    f"add rule ip history input tcp {field} {self.first_port + offset + int(index)}"
                    f" ct mark {self.group_ids.get(dialer, 0)} drop"
                    for offset in offsets
                ]
        subprocess.run(["nft", "--file", "-"], input="\n".join(rules), text=True, check=True)


class FaultInjector:
    """One loop per role keeps the failed processes of each role a minority, apart from outages."""

    def __init__(self, cluster, recorder, workload, seed, spared_names=()):
        """`spared_names` are only paused and partitioned, so that a slow leak can show."""
        self.cluster, self.recorder, self.workload = cluster, recorder, workload
        self.spared_names = spared_names
        self.random, self.links, self.snapshots = random.Random(seed), {}, {}
        self.locks = {role: asyncio.Lock() for role in (*cluster.names, "node")}

    async def apply_fault(self, kind, names):
        if set(names) & set(self.spared_names) and not kind.startswith(("pause", "partition")):
            names = [name for name in names if name not in self.spared_names]
            if not names:
                return
        cluster, duration_s = self.cluster, self.random.choice((0.3, 0.8, 2, 3.5, 7, 12))
        row = {"kind": kind, "names": names, "start": time.time()}
        row["dead_names"] = [
            name for name in names if name in cluster.group_ids and not cluster.get_pid(name)
        ]
        if kind in ("pause", "pause-main", "pause-child"):
            pids = [pid for name in names for pid in cluster.list_pids(name)]
            pids = (
                pids
                if kind == "pause"
                else pids[:1]
                if kind == "pause-main"
                else self.choose_child(row)
            )
            send_signal(pids, signal.SIGSTOP)
            try:
                if kind == "pause" and len(names) == 1 and not names[0].startswith("node"):
                    await self.save_snapshot(names[0])
                await asyncio.sleep(duration_s)
            finally:
                send_signal(pids, signal.SIGCONT)
        elif kind.startswith("partition"):
            others = [name for name in (*cluster.operator_names, "nodes") if name not in names]
            if self.random.random() < 0.6:
                prefix = self.random.choice(("log", "signer", "gateway", "nodes"))
                others = [name for name in others if name.startswith(prefix)]
            links = [(name, other) for name in names for other in others] * (kind != "partition-in")
            links += [(other, name) for name in names for other in others] * (
                kind != "partition-out"
            )
            row["others"], self.links[names[0]] = others, links
            cluster.block_links([link for links in self.links.values() for link in links])
            await asyncio.sleep(duration_s)
            del self.links[names[0]]
            cluster.block_links([link for links in self.links.values() for link in links])
        elif kind == "kill-child":
            send_signal(self.choose_child(row), signal.SIGKILL)
            end_time_s = time.monotonic() + 8
            while cluster.get_pid(names[0]) and time.monotonic() < end_time_s:
                await asyncio.sleep(0.1)
            await cluster.run_command("start", *names, is_checked=False)
        else:
            await cluster.stop_processes(
                names, signal.SIGTERM if kind == "terminate" else signal.SIGKILL
            )
            if kind in ("empty-disk", "old-disk") or (
                kind == "old-store" and names[0] in self.snapshots
            ):
                cluster.log_offsets[names[0]] = len(cluster.read_log(names[0]))
            if kind in ("empty-disk", "old-disk"):
                await asyncio.sleep(0.5)
                data_directory = cluster.directory / "data" / names[0]
                shutil.rmtree(data_directory)
                if kind == "old-disk" and names[0] in self.snapshots:
                    self.snapshots.pop(names[0]).rename(data_directory)
                else:
                    row["kind"] = "empty-disk"
                    data_directory.mkdir()
            elif kind in KEY_SET_FAULTS:
                await asyncio.sleep(0.5)
                self.damage_key_set(kind, names[0])
            await asyncio.sleep(duration_s / 2)
            await cluster.run_command("start", *names, is_checked=False)
        self.recorder.write_row("faults", row | {"end": time.time()})
        # A replaced log member needs time to rejoin before the next one may fail.
        await asyncio.sleep(12 if kind in DATA_LOSS_FAULTS else 2)

    def choose_child(self, row):
        """Return the PID of at most one descendant. Each process name is equally likely."""
        pids = self.cluster.list_pids(row["names"][0])[1:]
        self.random.shuffle(pids)
        children = {read_process_status(pid).get("Name", ""): pid for pid in pids}
        if not children:
            return []
        row["child"] = self.random.choice(sorted(children))
        return [children[row["child"]]]

    def damage_key_set(self, kind, name):
        """Without a snapshot, `old-keys` and `old-store` delete the key set."""
        directory = self.cluster.directory / "data" / name
        if kind == "corrupt-keys":
            for path in directory.glob("keys/tables/*.sst"):
                if data := bytearray(path.read_bytes()):
                    data[self.random.randrange(len(data))] ^= 1
                    path.write_bytes(data)
            return
        snapshot = self.snapshots.pop(name, None) if kind != "lost-keys" else None
        part = "store" if snapshot and kind == "old-store" else "keys"
        shutil.rmtree(directory / part, ignore_errors=True)
        if snapshot and (snapshot / part).exists():
            (snapshot / part).rename(directory / part)

    async def save_snapshot(self, name):
        path = self.cluster.directory.parent / f"snapshot-{name}"
        shutil.rmtree(path, ignore_errors=True)
        process = await asyncio.create_subprocess_exec(
            "cp", "-a", "--sparse=always", self.cluster.directory / "data" / name, path
        )
        if await process.wait() == 0:
            self.snapshots[name] = path

    async def run_role_faults(self, role, end_time_s, interval_s):
        kinds = [
            "kill",
            "terminate",
            "pause",
            "pause",
            "pause-main",
            "pause-child",
            "kill-child",
            "partition",
            "partition-in",
            "partition-out",
            "empty-disk",
            "old-disk",
        ]
        if role != "log":
            kinds += ["empty-disk", "empty-disk", "kill-child", "pause-child", *KEY_SET_FAULTS]
        while (
            await asyncio.sleep(self.random.expovariate(1 / interval_s) % (2 * interval_s), True)
            and time.monotonic() < end_time_s
        ):
            async with self.locks[role]:
                kind, names = self.random.choice(kinds), self.cluster.names[role]
                if kind.startswith("old"):
                    names = [name for name in names if name in self.snapshots] or names
                if role == "gateway" and kind in DATA_LOSS_FAULTS:
                    # Signers drop rounds, so only one archive at a time may lack them.
                    names = (
                        list(filter(self.cluster.is_backfilling, self.cluster.ledger_gateways))
                        or names
                    )
                is_pair = (
                    role == "signer"
                    and kind in ("kill", "pause", "partition")
                    and self.random.random() < 0.5
                )
                await self.apply_fault(kind, self.random.sample(names, 1 + is_pair))

    async def run_node_faults(self, end_time_s):
        while (
            await asyncio.sleep(self.random.uniform(1, 4), True) and time.monotonic() < end_time_s
        ):
            async with self.locks["node"]:
                nodes, kind = (
                    self.cluster.list_nodes(),
                    self.random.choice(("pause", "kill", "churn")),
                )
                if kind == "churn":
                    row = {
                        "kind": kind,
                        "names": self.random.sample(nodes, 3),
                        "start": time.time(),
                    }
                    await self.cluster.run_command("remove", *row["names"], is_checked=False)
                    await self.cluster.run_command("add", "--nodes", 3, is_checked=False)
                    self.recorder.write_row("faults", row | {"end": time.time()})
                else:
                    await self.apply_fault(kind, self.random.sample(nodes, len(nodes) // 7))

    async def run_outages(self, end_time_s, interval_s):
        """Fail a majority of one role, kill every operator process, or overload the network."""
        while (
            await asyncio.sleep(self.random.uniform(0.5, 1.5) * interval_s, True)
            and time.monotonic() < end_time_s
        ):
            role = self.random.choice(("signer", "log", "node", "all", "overload", "overload"))
            if role == "all":
                async with self.locks["gateway"], self.locks["signer"], self.locks["log"]:
                    await self.apply_fault("kill", self.cluster.operator_names[::-1])
                continue
            if role == "overload":
                self.workload.start_overload()
                self.recorder.write_row(
                    "faults",
                    {"kind": role, "names": [], "start": time.time(), "end": time.time() + 3},
                )
                continue
            async with self.locks[role]:
                names = self.cluster.list_nodes() if role == "node" else self.cluster.names[role]
                count = len(names) if role == "node" else len(names) // 2 + 1
                await self.apply_fault(
                    self.random.choice(("pause", "kill")), self.random.sample(names, count)
                )

    async def run(self, duration_s, has_outages):
        end_time_s = time.monotonic() + duration_s
        await asyncio.gather(
            self.run_role_faults("gateway", end_time_s, 3),
            self.run_role_faults("signer", end_time_s, 8),
            self.run_role_faults("log", end_time_s, 10),
            self.run_node_faults(end_time_s),
            *([self.run_outages(end_time_s, 25)] if has_outages else []),
        )
