"""Hostile input to real processes, over TLS on loopback."""

import asyncio
import base64
import ssl
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any

import msgspec
import psutil
import pytest

from tests.conftest import create_running_cluster
from tests.fuzz.mutation import SEEDS, mutate_message
from tests.support.connections import ScriptedConnection
from tests.support.waiting import wait_until_async
from venire.client import Client
from venire.config import load_config
from venire.deploy.invites import issue_invites
from venire.deploy.operator import OperatorDirectory
from venire.gateway.config import GatewayConfig
from venire.log import messages as log_messages
from venire.protocol import bls, entries, messages
from venire.protocol.authorization import sign_join, sign_leave
from venire.protocol.invitation import decode_invitation
from venire.protocol.policy import decode_genesis
from venire.replica.messages import (
    FetchCheckpoint,
    FetchEpochs,
    FetchKeys,
    FetchPages,
    FetchRounds,
    Poll,
    Status,
    TakeSnapshot,
)
from venire.tenancy.secret_file import read_secrets
from venire.transport import authority, tls
from venire.transport.dialing import parse_address
from venire.transport.framing import encode_frame

CLAUSE = "The confidential clause of the fuzzing test."
MAX_MEMORY_GROWTH_BYTES = 100 * 2**20


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    cluster = create_running_cluster(tmp_path_factory.mktemp("fuzz"), 5, gateway_count=1)
    yield cluster
    cluster.down()


@pytest.fixture
def cluster(running_cluster):
    """After each test the same processes must still serve, and have logged no traceback."""
    pids = [status.pid for status in running_cluster.list_processes()]
    yield running_cluster
    assert all(pids)
    with Client.from_config(running_cluster.config_path) as client:
        assert client.infer(CLAUSE).status == "certified"
    assert [status.pid for status in running_cluster.list_processes()] == pids
    assert "Traceback" not in read_logs(running_cluster)


def read_logs(cluster):
    names = [status.name for status in cluster.list_processes()]
    return "".join(cluster.layout.get_log_path(name).read_text() for name in names)


def load_gateway_config(cluster):
    return load_config(GatewayConfig, cluster.layout.get_config_path("gateway-0"), ())


def list_operator_addresses(cluster):
    policy = decode_genesis(cluster.genesis_path.read_bytes()).policy
    return {
        "signer": policy.signers[0].peer_address,
        "gateway": policy.gateways[0].peer_address,
        "log": load_gateway_config(cluster).log.addresses[0],
    }


async def connect(address, role, context, message_type=Any):
    _, connection = await asyncio.get_running_loop().create_connection(
        partial(ScriptedConnection, message_type),
        *parse_address(address),
        ssl=context,
        server_hostname=context and tls.format_identity(role),
    )
    return connection


class InvitedNode:
    def __init__(self, cluster):
        operator = OperatorDirectory(cluster.layout.operator_directory)
        (text,) = issue_invites(operator, operator.read_genesis().policy, count=1, validity_s=600)
        self.invitation = invitation = decode_invitation(text)
        self.secret_key = bls.generate_secret_key()
        self.join = sign_join(
            self.secret_key,
            invitation.invite,
            network_id=invitation.network_id,
            invite_secret=invitation.invite_secret,
        )

    async def connect(self, *, is_admitted):
        context = tls.create_anonymous_client_context(self.invitation.ca_pem)
        address = self.invitation.gateways["gateway-0"]
        connection = await connect(address, "gateway", context, messages.GatewayMessage)
        await wait_until_async(lambda: connection.messages)
        if is_admitted:
            message = connection.messages[0].compute_message(
                self.invitation.network_id, "gateway-0"
            )
            signature = bls.sign_message(self.secret_key, message)
            connection.send_message(messages.Hello(self.join, signature, messages.LINK_VERSION))
            await wait_until_async(lambda: connection.list_messages(messages.Directory))
        return connection


async def send_mutants(open_connection, samples, random):
    for _ in range(60):
        connection = await open_connection()
        for sample in random.choices(samples, k=5):
            mutant = mutate_message(msgspec.msgpack.encode(sample), random)
            connection.send_frame(encode_frame(mutant))
        connection.send_frame(random.randbytes(random.randrange(1, 20)))
        connection.close()
        await connection.wait_closed()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("is_admitted", [False, True])
async def test_node_port_survives_mutated_messages(cluster, is_admitted, seed):
    node = InvitedNode(cluster)
    model_id = decode_genesis(cluster.genesis_path.read_bytes()).policy.models[0].compute_model_id()
    samples = [
        messages.Hello(node.join, node.join.possession_proof, messages.LINK_VERSION),
        messages.FetchModel(model_id, 0),
        messages.FetchModel(model_id, 2**53 - 1),
        messages.Ready((bytes(32),)),
        messages.Depart(sign_leave(node.secret_key, network_id=node.invitation.network_id)),
        messages.Claim(1, bytes(1536), bytes(48)),
        messages.Vote(1, bytes(32), bytes(96)),
        messages.Decline(1),
        messages.Acknowledgement(1, 50.0, 100.0, 10.0, 50.0),
    ]
    open_connection = partial(node.connect, is_admitted=is_admitted)
    await send_mutants(open_connection, samples if is_admitted else samples[:2], Random(seed))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("role", ["signer", "gateway"])
async def test_peer_port_survives_mutated_queries(cluster, tmp_path, role, seed):
    operator = OperatorDirectory(cluster.layout.operator_directory)
    files = authority.issue_tls_files(
        operator.read_keys().authority, tmp_path, role="signer", name="signer-9"
    )
    address = list_operator_addresses(cluster)[role]
    open_connection = partial(connect, address, role, tls.create_client_context(files))
    samples = [Poll(1), FetchRounds(1, 100), TakeSnapshot(), FetchCheckpoint()]
    samples += [FetchEpochs(0), FetchPages((bytes(32),)), FetchKeys(1, b"", b"\xff" * 16)]
    await send_mutants(open_connection, samples, Random(seed))
    connection = await open_connection()
    connection.send_message(Poll(0))
    await wait_until_async(lambda: connection.messages)
    connection.abort()
    assert connection.messages[0][0] == Status.__name__


@pytest.mark.parametrize("seed", SEEDS)
async def test_log_port_survives_mutated_messages_of_signers(cluster, tmp_path, seed):
    async def open_connection():
        # The rate limit of a single name would reject most mutants before their handlers.
        name = f"signer-{random.randrange(100, 2**32)}"
        files = authority.issue_tls_files(issuer, tmp_path / name, role="signer", name=name)
        return await connect(address, "log", tls.create_client_context(files))

    issuer = OperatorDirectory(cluster.layout.operator_directory).read_keys().authority
    address, random = list_operator_addresses(cluster)["log"], Random(seed)
    tick = entries.Tick(bytes(32), entries.ClockReading(round=1, time_ms=1), bytes(64))
    samples = [
        log_messages.Append(
            1, log_messages.WriteId(b"writer", 0), [entries.encode_record(tick)], 2**62
        ),
        log_messages.GetEndPosition(1),
        log_messages.Trim(1, 1),
        log_messages.Subscribe(1),
        log_messages.Revocations(authority.issue_crl(issuer, [1])),
    ]
    await send_mutants(open_connection, samples, random)


@pytest.mark.parametrize(
    "frame",
    [encode_frame(msgspec.msgpack.encode(messages.Decline(1))) * 100_000, b"\xff" * 4],
    ids=["flood", "oversized_frame"],
)
async def test_admitted_node_that_exceeds_a_limit_is_disconnected(cluster, frame):
    connection = await InvitedNode(cluster).connect(is_admitted=True)
    connection.send_frame(frame)
    await wait_until_async(lambda: not connection.is_open)


async def test_large_claims_to_a_paused_gateway_use_bounded_memory(cluster):
    def measure_memory_bytes():
        return sum(child.memory_info().rss for child in gateway.children())

    gateway = psutil.Process(cluster.list_processes("gateway")[0].pid)
    connections = [await InvitedNode(cluster).connect(is_admitted=True) for _ in range(30)]
    claim = messages.Claim(1, bytes(messages.MAX_MESSAGE_SIZE_BYTES - 100), bytes(48))
    sizes_bytes = [measure_memory_bytes()]
    # Only the parent stops. Its relay keeps reading from the nodes.
    gateway.suspend()
    try:
        for connection in connections:
            for _ in range(15):
                connection.send_message(claim)
            connection.close()
            await connection.wait_closed()
            sizes_bytes.append(measure_memory_bytes())
    finally:
        gateway.resume()
    assert max(sizes_bytes) - sizes_bytes[0] < MAX_MEMORY_GROWTH_BYTES


@pytest.mark.parametrize("credential", ["plaintext", "anonymous", "foreign"])
async def test_operator_ports_answer_no_unauthenticated_peer(cluster, tmp_path, credential):
    context, ca_pem = None, load_gateway_config(cluster).tls.ca_path.read_text()
    if credential != "plaintext":
        context = tls.create_anonymous_client_context(ca_pem)
    if credential == "foreign":
        files = authority.issue_tls_files(
            authority.create_authority(), tmp_path, role="signer", name="signer-1"
        )
        context.load_cert_chain(files.certificate_path, files.key_path)
    for role, address in list_operator_addresses(cluster).items():
        with suppress(ssl.SSLError, ConnectionResetError):
            connection = await connect(address, role, context)
            # An incomplete frame: a server that accepted this peer would wait for the rest.
            connection.send_frame(encode_frame(bytes(8))[:-1])
            await wait_until_async(lambda connection=connection: not connection.is_open)
            assert connection.messages == []


def test_secrets_are_private_and_never_logged(cluster):
    with Client.from_config(cluster.config_path) as client:
        client.infer(CLAUSE)
    secret_path = load_gateway_config(cluster).secret_path
    paths = [cluster.config_path, secret_path]
    secrets = [CLAUSE, cluster.api_key]
    binary_secrets = read_secrets(secret_path)
    for status in cluster.list_processes():
        for path in cluster.layout.get_key_directory(status.name).glob("*.*"):
            paths.append(path)
            if path.name == "key.pem":
                secrets.append(path.read_text().splitlines()[2])
            elif path.suffix == ".json":
                fields = msgspec.json.decode(path.read_bytes())
                own_secret = fields.get("secret_key") or fields["clock_secret"]
                binary_secrets += map(base64.b64decode, [own_secret, *fields.get("shares", ())])
    for secret in binary_secrets:
        secrets += [secret.hex(), base64.b64encode(secret).decode(), str(int.from_bytes(secret))]
    paths += (path for path in cluster.layout.operator_directory.glob("*key*") if path.is_file())
    assert [path for path in paths if path.stat().st_mode & 0o777 != 0o600] == []
    logs = read_logs(cluster)
    assert [secret for secret in secrets if secret in logs] == []
    for status in cluster.list_processes():
        for path in status.data_directory.rglob("*"):
            assert not (path.is_file() and CLAUSE.encode() in path.read_bytes()), path
