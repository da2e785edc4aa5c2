import asyncio
import contextlib

import pytest
from msgspec.json import encode
from msgspec.structs import replace

from tests.client.fake_gateway import serve_gateways
from tests.support.network import InMemoryNetwork
from venire.client import export, public_log
from venire.client.config import ClientConfigError
from venire.client.export import export_public_log


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    series = public_log.Series(**vars(public_log.ROUNDS) | {"page_size": 3})
    for module in (public_log, export):
        monkeypatch.setattr(module, "ROUNDS", series)


async def test_second_export_downloads_only_new_records(network, genesis_path, tmp_path):
    network.infer("Before.")
    async with serve_gateways(network, 1) as [gateway]:
        await export_public_log(gateway.url, tmp_path)
        network.add_nodes(1)
        replies = [network.infer(f"After {index}.") for index in range(3)]
        manifest = await export_public_log(gateway.url, tmp_path)
    record_count = sum(int(t.rpartition("=")[2]) for t in gateway.targets if "count=" in t)
    assert record_count == manifest.round + manifest.epoch + 1
    assert encode(list(public_log.iterate_rounds(tmp_path))) == encode(network.list_rounds())
    public_log.load_verifier(tmp_path, genesis_path).verify_reply(replies[-1])


async def test_export_completes_missing_pages_despite_a_failing_gateway(network, tmp_path):
    async with serve_gateways(network, 2) as gateways:
        urls = [gateway.url for gateway in gateways]
        assert (await export_public_log(urls, tmp_path, include_rounds=False)).round == 0
        gateways[0].error_statuses = [503] * 100
        await export_public_log(urls, tmp_path)
        public_log.ROUNDS.get_page_path(tmp_path, 1).unlink()
        with pytest.raises(public_log.PublicLogError, match="truncated"):
            list(public_log.iterate_rounds(tmp_path))
        await export_public_log(urls, tmp_path)
    assert encode(list(public_log.iterate_rounds(tmp_path))) == encode(network.list_rounds())


async def test_export_repairs_a_truncated_page_that_it_extends(network, genesis_path, tmp_path):
    async with serve_gateways(network, 1) as [gateway]:
        await export_public_log(gateway.url, tmp_path)
        page_path = public_log.EPOCHS.get_page_path(tmp_path, 0)
        page_path.write_bytes(page_path.read_bytes()[:-10])
        network.add_nodes(1)
        reply = network.infer("After the truncation.")
        await export_public_log(gateway.url, tmp_path)
    public_log.load_verifier(tmp_path, genesis_path).verify_reply(reply)


async def test_auditor_key_is_not_sent_in_plain_text(tmp_path, monkeypatch):
    monkeypatch.delattr(export, "create_session")
    with pytest.raises(ClientConfigError, match="must use https"):
        await export_public_log("http://gateway.invalid", tmp_path, auditor_key="key")


async def test_export_never_mixes_networks(network, tmp_path):
    async with serve_gateways(network, 1) as [gateway]:
        manifest = await export_public_log(gateway.url, tmp_path)
    async with serve_gateways(InMemoryNetwork(node_count=5, seed=1), 1) as [gateway]:
        with pytest.raises(public_log.PublicLogError, match="but the gateway serves network"):
            await export_public_log(gateway.url, tmp_path)
    assert public_log.read_manifest(tmp_path) == manifest


async def test_misnumbered_records_are_not_stored(network, tmp_path):
    async with serve_gateways(network, 1) as [gateway]:
        gateway.alter_record = lambda record: replace(record, epoch=7)
        with pytest.raises(public_log.PublicLogError, match="expected 0"):
            await export_public_log(gateway.url, tmp_path)
    assert not (tmp_path / "epochs").exists()


async def test_export_of_an_auditor_is_private_in_an_existing_directory(network, tmp_path):
    async with serve_gateways(network, 1) as [gateway]:
        await export_public_log(gateway.url, tmp_path, auditor_key="key")
    assert {path.stat().st_mode & 0o777 for path in tmp_path.rglob("*.json*")} == {0o600}


async def test_overlapping_exports_leave_no_short_page(network, tmp_path, monkeypatch):
    """The first export writes its last, partial page after the second has completed that page."""

    async def export_series(endpoints, directory, series, *arguments, **options):
        is_first = asyncio.current_task() is first
        if series is not public_log.EPOCHS and is_first:
            monkeypatch.setattr(export, "_read_valid_lines", lambda *_: [])
            started_event.set()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(written_event.wait(), 1)
        await original(endpoints, directory, series, *arguments, **options)
        if series is not public_log.EPOCHS and not is_first:
            written_event.set()
            await first

    original, started_event, written_event = export._export_series, asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(export, "_export_series", export_series)
    while not len(network.list_rounds()) % 3:
        network.infer(f"Before {len(network.list_rounds())}.")
    async with serve_gateways(network, 1) as [gateway]:
        first = asyncio.create_task(export_public_log(gateway.url, tmp_path))
        await started_event.wait()
        for index in range(3):
            network.infer(f"After {index}.")
        await export_public_log(gateway.url, tmp_path)
    assert encode(list(public_log.iterate_rounds(tmp_path))) == encode(network.list_rounds())
