"""Real log members on loopback, for the tests and the benchmark."""

import asyncio
import contextlib
import itertools
import subprocess
import sys

import psutil

from tests.support.ports import allocate_address
from tests.support.waiting import wait_until_async
from venire.config import write_config
from venire.log.client import LogClient
from venire.log.config import LOG_IDENTITY, LogClientConfig, LogMemberConfig, LogPeer
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, create_channel_context, messages
from venire.log.etcd.install import find_or_install_etcd
from venire.log.interface import LogUnavailableError
from venire.transport.authority import create_authority, issue_tls_files
from venire.transport.dialing import parse_address
from venire.transport.tls import create_client_context

TIMEOUT_S = 40


async def retry_until_available(operation, *arguments):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(LogUnavailableError):
                return await operation(*arguments)


async def read_records(log, after_position=0):
    """Return the records from `after_position` to the current end of the log."""
    end_position = await retry_until_available(log.get_end_position)
    records = []
    async with (
        asyncio.timeout(TIMEOUT_S),
        contextlib.aclosing(log.subscribe(after_position)) as batches,
    ):
        while (records[-1].position if records else after_position) < end_position:
            records += await anext(batches)
    return records


async def is_admitted_by_etcd(address, tls):
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(
            *parse_address(address), ssl=create_client_context(tls), server_hostname=LOG_IDENTITY
        )
        with contextlib.closing(writer):
            writer.write(b"GET /version HTTP/1.0\r\n\r\n")
            return b"200 OK" in await reader.readline()
    return False


class LogCluster:
    def __init__(self, directory, backend, *, member_count=3, **member_options):
        self.directory = directory
        self.backend = backend
        self.authority = create_authority()
        self.client_tls = issue_tls_files(
            self.authority, directory / "client", role="gateway", name="gateway-0"
        )
        self.peers = tuple(
            LogPeer(f"log-{index}", allocate_address(), allocate_address())
            for index in range(member_count if backend == "etcd" else 1)
        )
        self.indices = range(len(self.peers))
        self.configs = [self._create_config(peer, member_options) for peer in self.peers]
        self.processes = {}
        self._clients = []
        if backend == "etcd":
            find_or_install_etcd()

    def _create_config(self, peer, member_options):
        directory = self.directory / peer.name
        return LogMemberConfig(
            backend=self.backend,
            name=peer.name,
            listen_address=allocate_address(),
            data_directory=directory / "data",
            state_directory=directory / "state",
            tls=issue_tls_files(
                self.authority, directory, role="log", name=peer.name, hosts=["127.0.0.1"]
            ),
            members=self.peers,
            **{"signer_count": 1, **member_options},
        )

    async def __aenter__(self):
        self.start_members(*self.indices)
        try:
            self.log = self.open_client()
            self.signer_log = self.open_named_client("signer", "trimmer")
            await retry_until_available(self.log.get_end_position)
            if self.backend == "etcd":
                await self.wait_for_voters(*self.indices)
        except BaseException as error:
            await self.__aexit__()
            for index in self.indices:
                error.add_note(f"output of log-{index}: {self.read_output(index)[-3000:]}")
            raise
        return self

    async def __aexit__(self, *exception):
        for client in self._clients:
            await client.close()
        self.kill_members(*self.processes)

    def get_client_config(self, **options):
        options.setdefault("addresses", tuple(config.listen_address for config in self.configs))
        return LogClientConfig(**options)

    def open_client(self, tls=None, operation_timeout_s=TIMEOUT_S, **options):
        config = self.get_client_config(operation_timeout_s=operation_timeout_s, **options)
        self._clients.append(LogClient(config, tls or self.client_tls))
        return self._clients[-1]

    def open_named_client(self, role, name, **options):
        tls = issue_tls_files(self.authority, self.directory / name, role=role, name=name)
        return self.open_client(tls, **options)

    def start_members(self, *indices, arguments=()):
        for index in indices:
            config_path = self.directory / f"log-{index}" / "log.toml"
            write_config(config_path, self.configs[index])
            command = [sys.executable, "-m", "venire", "log", "--config", config_path, *arguments]
            self.start_process(index, command)

    def start_process(self, index, command, environment=None):
        with (self.directory / f"log-{index}.jsonl").open("w") as output:
            self.processes[index] = subprocess.Popen(command, stderr=output, env=environment)

    def read_output(self, index):
        return (self.directory / f"log-{index}.jsonl").read_text()

    def signal_members(self, signal_number, *indices):
        for index in indices:
            self.processes[index].send_signal(signal_number)

    def kill_members(self, *indices):
        """Kill the members together with their child processes, as a power cut does."""
        members = [self.processes[index] for index in indices]
        parents = [psutil.Process(member.pid) for member in members if member.poll() is None]
        children = [child for parent in parents for child in parent.children(recursive=True)]
        for process in children + parents:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for member in members:
            member.wait()

    def is_etcd_running(self, index):
        assert self.processes[index].poll() is None, self.read_output(index)[-3000:]
        return psutil.Process(self.processes[index].pid).name() == "etcd"

    async def call_member(self, index, request):
        context = create_channel_context(self.configs[index].tls)
        channel = MemberChannel(self.peers[index].etcd_address, context)
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                with contextlib.closing(channel), contextlib.suppress(*CALL_ERRORS):
                    return await channel.send_request(request)
                await asyncio.sleep(0.05)

    async def wait_for_voters(self, *indices):
        await wait_until_async(lambda: all(map(self.is_etcd_running, indices)))
        for index in indices:
            # A learner rejects linearizable reads.
            await self.call_member(index, messages.RangeRequest(key=b"absent"))

    async def find_leader(self):
        async with asyncio.timeout(TIMEOUT_S):
            for index in itertools.cycle(self.indices):
                status = await self.call_member(index, messages.StatusRequest())
                if status.leader == status.header.member_id:
                    break
        return index


class WriteLoad:
    """Appends distinct records while subscribed, and checks the history on exit."""

    def __init__(self, cluster, **client_options):
        self._cluster = cluster
        self._writer = cluster.open_client(operation_timeout_s=2, **client_options)
        self._reader = cluster.open_client(**client_options)
        self._sequence_numbers = itertools.count()
        self.acknowledged = []
        self.received = []

    async def __aenter__(self):
        self._reader_task = asyncio.create_task(self._receive_records())
        self._writer_tasks = [asyncio.create_task(self._append_records()) for _ in range(4)]
        await self.wait_for_progress()
        return self

    async def __aexit__(self, exception_type, *exception):
        try:
            if exception_type is None:
                await self.wait_for_progress()
                assert all(task.cancel() for task in self._writer_tasks)
                await self._check_history()
        finally:
            for task in (self._reader_task, *self._writer_tasks):
                task.cancel()

    async def wait_for_progress(self, record_count=20):
        acknowledged_count = len(self.acknowledged) + record_count
        await wait_until_async(
            lambda: min(len(self.acknowledged), len(self.received)) >= acknowledged_count
        )

    async def _check_history(self):
        stored = await read_records(self._cluster.open_client())
        await wait_until_async(lambda: len(self.received) >= len(stored))
        assert self.received[: len(stored)] == stored
        stored_data = {record.data for record in stored}
        assert len(stored_data) == len(stored)
        assert stored_data >= set(self.acknowledged)

    async def _append_records(self):
        while True:
            data = b"load-%d" % next(self._sequence_numbers)
            with contextlib.suppress(LogUnavailableError):
                await self._writer.append(data)
                self.acknowledged.append(data)
            await asyncio.sleep(0.01)

    async def _receive_records(self):
        async for records in self._reader.subscribe(0):
            self.received += records
