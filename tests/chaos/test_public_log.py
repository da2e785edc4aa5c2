"""The checkers of the exported log, and their use on a saved history."""

import asyncio
import base64
import shutil

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tests.analysis.export import write_export
from tests.chaos.histories import ID_PREFIX, PENDING
from tests.client.fake_gateway import FakeGateway, serve_gateways
from tests.support.batches import ManualBatch
from tests.support.network import InMemoryNetwork
from tests.support.signed_log import create_log
from venire.archive.reads.public_log import LAGGING_DETAIL
from venire.cli.main import main
from venire.client.config import ClientConfig
from venire.cluster.bench.results import save_result
from venire.cluster.chaos.check import check_history
from venire.cluster.chaos.history import Chunk, Expectation, Timeline, get_chunk_directory
from venire.cluster.chaos.public_log import check_privacy, collect_bound_keys, export_logs
from venire.gateway.frontend.problems import HttpError, build_error_response

PRIVATE_VALUE = ID_PREFIX.encode()


@pytest.mark.parametrize(
    "content",
    [
        PRIVATE_VALUE,
        PRIVATE_VALUE.hex().encode(),
        *(base64.b64encode(bytes(offset) + PRIVATE_VALUE + b"/0") for offset in range(3)),
    ],
)
def test_private_value_in_the_log_is_detected(network, tmp_path, content):
    write_export(network.ledger, tmp_path)
    assert list(check_privacy(tmp_path, [PRIVATE_VALUE])) == []
    with next(tmp_path.glob("rounds/*")).open("ab") as file:
        file.write(content)
    assert len(list(check_privacy(tmp_path, [PRIVATE_VALUE]))) == 1


def test_check_command_reports_each_planted_violation(network, history, answer, tmp_path):
    write_export(network.ledger, tmp_path / "logs/0")
    write_export(InMemoryNetwork(node_count=10).ledger, tmp_path / "logs/1")
    shutil.copy(tmp_path / "logs/0/genesis.json", tmp_path)
    page_path = next(tmp_path.glob("logs/0/rounds/*"))
    page_path.write_bytes(page_path.read_bytes().replace(b"gateway-0", PRIVATE_VALUE))
    lost_id = f"{ID_PREFIX}/1"
    history.add_post(200, answer).add_final_reads(answer)
    history.add_post(202, replace(PENDING, request_id=lost_id), request_id=lost_id)
    save_result(get_chunk_directory(tmp_path, 0), Chunk(calls=history.calls, bodies=history.bodies))
    save_result(tmp_path, history.session)
    save_result(tmp_path, Timeline(expectations=[Expectation("service", "", 0, 1)], failures=["x"]))

    result = CliRunner().invoke(main, ["chaos", "check", str(tmp_path), "--json"])

    violations = msgspec.json.decode(result.stdout)["violations"]
    assert result.exit_code == 1
    assert {name: len(items) for name, items in violations.items() if items} == {
        "P3 completion": 1,
        "durability": 1,
        "P5 audit": 1,
        "log agreement": 1,
        "log privacy": 1,
        "recovery": 1,
        "service": 1,
    }


@pytest.mark.parametrize("rules_version", [3, 4])
def test_bound_keys_are_those_of_the_valid_entries(tmp_path, rules_version):
    log = create_log(rules_version=rules_version)
    batch, invalid_batch = ManualBatch(log, "ab"), ManualBatch(log, "c")
    log.apply_entry(invalid_batch.build_accept(), invalid_batch.payload, is_valid=False)
    assert batch.accept()
    log.advance_epoch()
    write_export(log.ledger, tmp_path / "complete")
    write_export(log.ledger, tmp_path / "redacted", is_redacted=True)
    assert collect_bound_keys(tmp_path / "complete") == set(batch.request_keys)
    assert collect_bound_keys(tmp_path / "redacted") is None


async def test_lagging_gateway_violates_log_agreement(
    network, history, answer, tmp_path, monkeypatch
):
    async def refuse_at_second_gateway(gateway, request):
        if gateway is gateways[1]:
            return build_error_response(HttpError(503, LAGGING_DETAIL))
        return await handle_request(gateway, request)

    handle_request, genesis_path = FakeGateway.handle_request, tmp_path / "genesis.json"
    monkeypatch.setattr(FakeGateway, "handle_request", refuse_at_second_gateway)
    genesis_path.write_bytes(msgspec.json.encode(network.genesis))
    async with serve_gateways(network, 2) as gateways:
        client = ClientConfig([gateway.url for gateway in gateways], "", genesis_path)
        await asyncio.to_thread(export_logs, client, tmp_path, auditor_key=None)
    history.add_post(200, answer).add_final_reads(answer)
    save_result(get_chunk_directory(tmp_path, 0), Chunk(calls=history.calls, bodies=history.bodies))
    save_result(tmp_path, history.session)
    [violation] = check_history(tmp_path).violations["log agreement"]
    assert gateways[1].url in violation


def test_unfinished_history_is_an_error(tmp_path):
    result = CliRunner().invoke(main, ["chaos", "check", str(tmp_path)])
    assert result.exit_code == 1
    assert "lacks a finished recording" in result.output
