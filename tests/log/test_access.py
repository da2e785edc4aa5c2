"""Rights by certificate, and revocation, against real members of both back ends."""

import asyncio
import contextlib

import msgspec
import pytest
from cryptography import x509

from tests.log.harness import LogCluster, is_admitted_by_etcd, read_records
from tests.support.waiting import wait_until_async
from venire.log import access, messages
from venire.log.config import LOG_IDENTITY
from venire.log.etcd import channel
from venire.log.interface import LogUnavailableError
from venire.protocol import entries
from venire.protocol.entries import encode_record
from venire.transport.authority import create_authority, issue_crl, issue_tls_files
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_client_context

TICK = encode_record(
    entries.Tick(bytes(32), entries.ClockReading(round=2**53 - 1, time_ms=2**53 - 1), bytes(64))
)


def build_append(records):
    return messages.Append(0, messages.WriteId(b"writer", 0), records, expiry_ms=2**62)


class RawConnection(messages.LogConnection):
    decoder = msgspec.msgpack.Decoder(messages.MemberMessage)
    reply_count = 0

    def handle_message(self, message):
        self.reply_count += isinstance(message, messages.Reply | messages.Revocations)

    async def is_answered(self, *requests):
        expected_count = self.reply_count + len(requests)
        for request in requests:
            self.send_message(request)
        await wait_until_async(lambda: self.reply_count == expected_count or not self.is_open)
        return self.reply_count == expected_count


@pytest.fixture(params=["embedded", "etcd"])
async def cluster(request, tmp_path):
    async with LogCluster(tmp_path, request.param) as cluster:
        yield cluster


def issue_signer_files(cluster, name):
    return issue_tls_files(cluster.authority, cluster.directory / name, role="signer", name=name)


def build_crl(authority, tls):
    certificate = x509.load_pem_x509_certificate(tls.certificate_path.read_bytes())
    return issue_crl(authority, [certificate.serial_number])


async def connect_to_member(config, tls):
    _, connection = await asyncio.get_running_loop().create_connection(
        lambda: RawConnection(RevocationSet(tls.ca_path)),
        *parse_address(config.listen_address),
        ssl=create_client_context(tls),
        server_hostname=LOG_IDENTITY,
    )
    return connection


async def is_permitted(config, tls, *requests):
    with contextlib.closing(await connect_to_member(config, tls)) as connection:
        return await connection.is_answered(*requests)


def build_named_appends(gateway):
    accept = entries.Accept(
        gateway=gateway,
        model_id=bytes(32),
        request_keys=(bytes(32),),
        input_commitments=(bytes(32),),
        deadlines_ms=(1,),
        payload_hash=entries.hash_payload(b""),
    )
    named_entries = (accept, entries.Ban(gateway, ()), entries.ReportAbsence(gateway, ()))
    return [build_append([encode_record(entry)]) for entry in named_entries]


async def test_rights_follow_the_role_and_name_of_the_certificate(cluster):
    config, signer_tls = cluster.configs[0], issue_signer_files(cluster, "signer-0")
    assert await is_permitted(config, signer_tls, build_append([TICK]))
    commit, sync = encode_record(entries.Commit(bytes(32))), encode_record(entries.Sync(bytes(32)))
    for request in (
        *build_named_appends("gateway-0"),
        *(build_append(data) for data in ([commit], [sync], [b""], [TICK, commit])),
        messages.Revocations(build_crl(create_authority(), cluster.client_tls)),
    ):
        assert not await is_permitted(config, signer_tls, request), request
    for request in build_named_appends("gateway-1"):
        assert not await is_permitted(config, cluster.client_tls, request), request
    # The signer's use of this write ID has not made this append a repetition.
    own_append = build_named_appends("gateway-0")[0]
    assert await is_permitted(config, cluster.client_tls, own_append)
    records = await read_records(cluster.open_client(signer_tls))
    assert [record.data for record in records] == [TICK, *own_append.records]


async def test_signer_limits_outlast_connections_and_affect_no_other_signer(tmp_path):
    async with LogCluster(tmp_path, "embedded") as cluster:
        config, read = cluster.configs[0], messages.GetEndPosition(0)
        first_tls, second_tls = (issue_signer_files(cluster, name) for name in ("first", "second"))
        reads = [read] * (access.SIGNER_LIMITS.calls_per_second * access.BURST_DURATION_S)
        assert not await is_permitted(config, first_tls, *reads, *reads)
        assert not await is_permitted(config, first_tls, *reads)
        connections = []
        for _ in range(access.SIGNER_LIMITS.connection_count + 1):
            connections.append(await connect_to_member(config, second_tls))
            assert await connections[-1].is_answered(read)
        assert not await connections[0].is_answered(read)
        assert await connections[1].is_answered(read)
        for connection in connections:
            connection.abort()


async def test_only_repeated_reads_of_a_signer_are_delayed():
    signer_access = access.ClientAccess("signer", "signer-0")

    async def read_positions():
        async with asyncio.timeout(0):
            for position in range(1, 100):
                await signer_access.wait_for_read(position)

    await read_positions()
    with pytest.raises(TimeoutError):
        await read_positions()


async def test_revocation_reaches_every_process_and_survives_a_restart(cluster):
    revoked_tls, other_tls = (issue_signer_files(cluster, name) for name in ("revoked", "other"))
    read, other_log = messages.GetEndPosition(0), cluster.open_client(other_tls)
    connections = [await connect_to_member(config, revoked_tls) for config in cluster.configs]
    assert all([await connection.is_answered(read) for connection in connections])
    revocation = messages.Revocations(build_crl(cluster.authority, revoked_tls))
    assert await is_permitted(cluster.configs[0], cluster.client_tls, revocation)
    await wait_until_async(lambda: not any(connection.is_open for connection in connections))
    files = [other_tls, *(config.tls for config in cluster.configs)]
    await wait_until_async(lambda: all(RevocationSet(tls.ca_path).digest for tls in files))

    for log in (cluster.log, cluster.signer_log, other_log):
        await log.close()
    cluster.kill_members(0)
    cluster.start_members(0)
    await wait_until_async(lambda: '"serving"' in cluster.read_output(0))
    assert not await is_permitted(cluster.configs[0], revoked_tls, read)
    assert await is_permitted(cluster.configs[0], other_tls, read)


@pytest.mark.parametrize("cluster", ["etcd"], indirect=True)
async def test_etcd_admits_only_unrevoked_log_certificates(cluster):
    async def list_verdicts(tls):
        addresses = (cluster.peers[0].etcd_address, cluster.peers[0].peer_address)
        return [await is_admitted_by_etcd(address, tls) for address in addresses]

    revoked = cluster.configs[1]
    assert await list_verdicts(revoked.tls) == [True, True]
    assert await list_verdicts(cluster.client_tls) == [False, False]
    assert await list_verdicts(issue_signer_files(cluster, "signer-0")) == [False, False]
    revocation = messages.Revocations(build_crl(cluster.authority, revoked.tls))
    assert await is_permitted(cluster.configs[0], cluster.client_tls, revocation)
    crl_path = cluster.configs[0].get_etcd_crl_path()
    await wait_until_async(lambda: len(x509.load_der_x509_crl(crl_path.read_bytes())))
    assert await list_verdicts(revoked.tls) == [False, False]
    assert await list_verdicts(cluster.configs[2].tls) == [True, True]
    await wait_until_async(lambda: RevocationSet(cluster.client_tls.ca_path).digest)
    log = cluster.open_client(addresses=(revoked.listen_address,), operation_timeout_s=0.3)
    with pytest.raises(LogUnavailableError, match="no connection"):
        await log.get_end_position()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="etcd checks its CRL only for new connections"
)
@pytest.mark.parametrize("cluster", ["etcd"], indirect=True)
async def test_revoked_log_member_loses_its_open_etcd_connection(cluster):
    revoked_tls, request = cluster.configs[1].tls, channel.messages.StatusRequest()
    context = channel.create_channel_context(revoked_tls)
    with contextlib.closing(channel.MemberChannel(cluster.peers[0].etcd_address, context)) as etcd:
        await etcd.send_request(request)
        revocation = messages.Revocations(build_crl(cluster.authority, revoked_tls))
        await is_permitted(cluster.configs[0], cluster.client_tls, revocation)
        crl_path = cluster.configs[0].get_etcd_crl_path()
        await wait_until_async(lambda: len(x509.load_der_x509_crl(crl_path.read_bytes())))
        response = None
        with contextlib.suppress(*channel.CALL_ERRORS):
            response = await etcd.send_request(request)
    assert response is None
