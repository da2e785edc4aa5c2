import asyncio
import contextlib
from io import BytesIO

import pytest
from msgspec import json
from msgspec.json import encode
from msgspec.structs import replace

from tests.client.fake_gateway import serve_gateways
from tests.support.network import InMemoryNetwork
from venire.client import export, public_log
from venire.client.config import ClientConfigError
from venire.client.export import export_public_log
from venire.client.required_epochs import read_required_epochs
from venire.protocol.epochs import CHECKPOINT_INTERVAL
from venire.protocol.errors import VerificationError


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

    original, started_event, written_event = export._export_pages, asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(export, "_export_pages", export_series)
    while not len(network.list_rounds()) % 3:
        network.infer(f"Before {len(network.list_rounds())}.")
    async with serve_gateways(network, 1) as [gateway]:
        first = asyncio.create_task(export_public_log(gateway.url, tmp_path))
        await started_event.wait()
        for index in range(3):
            network.infer(f"After {index}.")
        await export_public_log(gateway.url, tmp_path)
    assert encode(list(public_log.iterate_rounds(tmp_path))) == encode(network.list_rounds())


async def test_interrupted_export_reads_no_recorded_page_again(network, tmp_path, monkeypatch):
    def read_first_pages(path, series, first_number):
        if series.name == "rounds":
            first_numbers.append(first_number)
            if len(first_numbers) == 3:
                raise OSError("interrupted")
        return []

    first_numbers = []
    monkeypatch.setattr(export, "_PAGES_PER_MANIFEST", 1)
    monkeypatch.setattr(export, "_read_valid_lines", read_first_pages)
    for index in range(4):
        network.infer(f"Clause {index}.")
    async with serve_gateways(network, 1) as [gateway]:
        with pytest.raises(OSError, match="interrupted"):
            await export_public_log(gateway.url, tmp_path)
        manifest = public_log.read_manifest(tmp_path)
        assert (manifest.round, manifest.is_current) == (6, False)
        await export_public_log(gateway.url, tmp_path)
    assert first_numbers[:4] == [1, 4, 7, 7]
    assert encode(list(public_log.iterate_rounds(tmp_path))) == encode(network.list_rounds())


async def test_export_for_answers_fetches_only_their_epochs(tmp_path):
    network = InMemoryNetwork(planned_size=20)
    (genesis_path := tmp_path / "genesis.json").write_bytes(encode(network.genesis))
    node = None
    while network.ledger.header.epoch <= CHECKPOINT_INTERVAL:
        node = network.keys.create_node(replaced=node)
        for entry in (node.join, network.keys.sign_leave(node)):
            assert network.log.append_entry(entry)
            network.log.advance_epoch()
    reply = network.infer("A late clause.")
    network.add_nodes(1)
    epoch = reply.certificate.draw.header.epoch
    required_epochs = read_required_epochs(BytesIO(json.format(encode([reply]))))
    async with serve_gateways(network, 1) as [gateway]:
        await export_public_log(gateway.url, tmp_path, required_epochs=required_epochs)
        assert gateway.targets[1:] == [f"/v1/log/epochs?first=256&count={epoch - 255}"]
        public_log.load_verifier(tmp_path, genesis_path).verify_reply(reply)
        manifest = await export_public_log(gateway.url, tmp_path, include_rounds=False)
    assert all(map(public_log.create_epoch_loader(tmp_path), range(manifest.epoch + 1)))
    assert manifest.epoch > epoch


async def test_export_for_answers_names_a_foreign_or_future_one(network, tmp_path):
    network_id = network.ledger.header.network_id
    async with serve_gateways(network, 1) as [gateway]:
        for epochs, cause in (
            ({0: bytes(32)}, "is from network 00"),
            ({99: network_id}, "epoch=99"),
        ):
            with pytest.raises(public_log.PublicLogError, match=cause):
                await export_public_log(gateway.url, tmp_path, required_epochs=epochs)


@pytest.mark.parametrize(
    ("content", "cause"),
    [(b"", "holds no reply"), (b'\n{"text": "a"}\n', "line 2 holds no reply"), (b"{a}", "line 1")],
)
def test_file_without_replies_is_refused(content, cause):
    with pytest.raises(VerificationError, match=cause):
        read_required_epochs(BytesIO(content))


async def test_export_for_answers_leaves_no_short_page_below_the_manifest(network, tmp_path):
    """A later export skips each existing page that the manifest covers."""
    network.add_nodes(1)
    async with serve_gateways(network, 1) as [gateway]:
        manifest = await export_public_log(gateway.url, tmp_path)
        public_log.EPOCHS.get_page_path(tmp_path, 0).unlink()
        await export_public_log(gateway.url, tmp_path, required_epochs={0: manifest.network_id})
        await export_public_log(gateway.url, tmp_path)
    assert all(map(public_log.create_epoch_loader(tmp_path), range(manifest.epoch + 1)))
