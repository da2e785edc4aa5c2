"""A member with a revoked certificate leaves etcd's membership, unless the quorum needs it."""

import asyncio
import contextlib
import sys

import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, WriteLoad, read_records
from tests.log.test_access import build_crl
from tests.support.waiting import wait_until_async
from venire.log.etcd import revoked_members
from venire.log.etcd.channel import CALL_ERRORS, create_channel_context, messages
from venire.log.etcd.layout import RECORD_KEY
from venire.transport.authority import issue_tls_files
from venire.transport.revocation import RevocationSet

# Runs `venire` with an hour between checks, so that no append races with a removal.
SLOW_CHECK_PROGRAM = """
import runpy
from venire.log.etcd import revoked_members
revoked_members._POLL_INTERVAL_S = 3600
runpy.run_module("venire", run_name="__main__")
"""


@pytest.fixture
async def cluster(request, tmp_path):
    async with LogCluster(tmp_path, "etcd", member_count=getattr(request, "param", 3)) as cluster:
        yield cluster


def store_revocation(cluster, crl, *indices):
    for index in indices:
        cluster.configs[index].tls.ca_path.with_name("revocations.pem").write_text(crl)


def renew_certificate(cluster, index):
    name = cluster.peers[index].name
    directory = cluster.directory / name
    issue_tls_files(cluster.authority, directory, role="log", name=name, hosts=["127.0.0.1"])


async def list_member_names(cluster, index):
    await cluster.call_member(index, messages.RangeRequest(key=b"absent"))
    response = await cluster.call_member(index, messages.MemberListRequest())
    return sorted(member.name for member in response.members)


async def wait_for_exit(cluster, index):
    await wait_until_async(lambda: cluster.processes[index].poll() is not None, timeout_s=TIMEOUT_S)


async def check_members(cluster, crl, *indices):
    """Return the results of one check by each of `indices`, with None for a failed check."""
    revocations, results = RevocationSet(cluster.client_tls.ca_path), []
    revocations.merge_pem(crl)
    for config in (cluster.configs[index] for index in indices):
        results.append(None)
        with contextlib.suppress(*CALL_ERRORS):
            async with asyncio.timeout(TIMEOUT_S):
                context = create_channel_context(config.tls)
                results[-1] = await revoked_members._check_members(config, context, revocations)
    return results


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
async def test_revoked_leader_is_removed_and_rejoins_with_a_new_certificate(cluster):
    async with WriteLoad(cluster) as load:
        index = await cluster.find_leader()
        others = [other for other in cluster.indices if other != index]
        store_revocation(cluster, build_crl(cluster.authority, cluster.configs[index].tls), *others)
        await wait_for_exit(cluster, index)
        assert await list_member_names(cluster, others[0]) == [f"log-{other}" for other in others]
        cluster.start_members(index)
        await load.wait_for_progress()
        renew_certificate(cluster, index)
        await cluster.wait_for_voters(index)


async def test_revoked_log_member_is_removed_after_the_others_restart(cluster):
    cluster.kill_members(0, 2)
    store_revocation(cluster, build_crl(cluster.authority, cluster.configs[1].tls), 0, 2)
    cluster.start_members(0, 2, arguments=["--trust-data"])
    await wait_for_exit(cluster, 1)
    await cluster.log.append(b"after the revocation")
    assert await list_member_names(cluster, 0) == ["log-0", "log-2"]


async def test_member_that_restarts_after_a_removal_starts_with_the_renewed_member(cluster):
    async with WriteLoad(cluster) as load:
        store_revocation(cluster, build_crl(cluster.authority, cluster.configs[1].tls), 0, 2)
        await wait_for_exit(cluster, 1)
        await load.wait_for_progress()
        cluster.kill_members(0)
        cluster.start_members(0, 1)
        await wait_until_async(lambda: "is revoked" in cluster.read_output(0), timeout_s=TIMEOUT_S)
        renew_certificate(cluster, 1)
        await cluster.wait_for_voters(0, 1, 2)


async def test_rotation_removes_no_member(cluster):
    crl = build_crl(cluster.authority, cluster.configs[1].tls)
    renew_certificate(cluster, 1)
    assert await check_members(cluster, crl, 0, 1, 2) == [True] * 3
    assert len(await list_member_names(cluster, 0)) == 3


@pytest.mark.parametrize(("cluster", "revoked_count"), [(3, 2), (4, 1)], indirect=["cluster"])
async def test_no_removal_lowers_the_quorum(cluster, revoked_count):
    crl = "".join(build_crl(cluster.authority, c.tls) for c in cluster.configs[:revoked_count])
    assert set(await check_members(cluster, crl, *cluster.indices)) == {False}
    assert len(await list_member_names(cluster, 0)) == len(cluster.peers)


async def revoke_beside_a_stopped_member(cluster):
    cluster.kill_members(2)
    await check_members(cluster, build_crl(cluster.authority, cluster.configs[1].tls), 0, 1)


async def test_revocation_beside_a_stopped_member_keeps_the_log_available(cluster):
    async with WriteLoad(cluster):
        await revoke_beside_a_stopped_member(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quorum needs its vote")
async def test_revoked_log_member_is_removed_while_another_is_down(cluster):
    await revoke_beside_a_stopped_member(cluster)
    assert "log-1" not in await list_member_names(cluster, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="appends do not wait for the removal")
async def test_revoked_log_member_receives_no_record_after_the_others_restart(cluster):
    cluster.kill_members(0, 2)
    store_revocation(cluster, build_crl(cluster.authority, cluster.configs[1].tls), 0, 2)
    for index in (0, 2):
        arguments = ["log", "--config", cluster.directory / f"log-{index}/log.toml", "--trust-data"]
        cluster.start_process(index, [sys.executable, "-c", SLOW_CHECK_PROGRAM, *arguments])
    await cluster.log.append(b"after the revocation")
    request, response = messages.RangeRequest(key=RECORD_KEY), None
    with contextlib.suppress(TimeoutError):
        response = await cluster.call_member(1, request)
    assert response is None


@pytest.mark.parametrize("is_remover_killed", [False, True])
async def test_member_that_crashes_just_before_a_removal_starts_with_the_renewed_member(
    cluster, monkeypatch, is_remover_killed
):
    listing = await cluster.call_member(0, messages.MemberListRequest())
    ids = {member.name: member.ID for member in listing.members}
    revoked = await cluster.find_leader()
    remover, crashed = sorted({*cluster.indices} - {revoked}, key=lambda i: ids[f"log-{i}"])
    send_request = revoked_members._send_request

    async def crash_before_removal(address, context, request):
        if isinstance(request, messages.MemberRemoveRequest):
            cluster.kill_members(crashed)
            await cluster.log.append(b"before the removal")
        return await send_request(address, context, request)

    monkeypatch.setattr(revoked_members, "_send_request", crash_before_removal)
    await check_members(
        cluster, build_crl(cluster.authority, cluster.configs[revoked].tls), remover
    )
    await wait_for_exit(cluster, revoked)
    renew_certificate(cluster, revoked)
    if is_remover_killed:
        cluster.kill_members(remover)

    def restart_exited_members():
        exited = [index for index in cluster.indices if cluster.processes[index].poll() is not None]
        cluster.start_members(*exited)
        return not exited and "caught up and promoted" in cluster.read_output(revoked)

    await wait_until_async(restart_exited_members, timeout_s=TIMEOUT_S)
    await cluster.wait_for_voters(*cluster.indices)
    assert [record.data for record in await read_records(cluster.log)] == [b"before the removal"]
