"""Requests that precede the renaming or the retirement of their model."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import msgspec
import pytest

from tests.support.waiting import wait_until
from tests.system.helpers import (
    DEADLINE_MS,
    export_verifier,
    fetch_status,
    open_client,
    run_command,
)
from venire.client.config import load_client_config
from venire.client.errors import ConflictError, GatewayError
from venire.deploy.network import RemoteNetwork
from venire.model.weights import build_model, load_model, save_model
from venire.protocol.errors import VerificationError
from venire.protocol.policy import decode_genesis

TEXT = "Ohio law governs."


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """Its default model is `other`, and its second is `clauses`."""
    model, path = load_model(), tmp_path / "other.model"
    save_model(build_model(model.weights, list(map(str.upper, model.manifest.labels))), path)
    return start_cluster(4, model_paths=[path])


def run_admin(cluster, command, **options):
    location = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"
    return run_command(f"admin {command} {location}", **options)


def read_gateway_specs(cluster):
    genesis_path = load_client_config(cluster.config_path).genesis_path
    return decode_genesis(genesis_path.read_bytes()).policy.gateways


def infer_text(cluster, request_id, model):
    with open_client(cluster.config_path) as client:
        return client.infer(TEXT, request_id=request_id, deadline_ms=DEADLINE_MS, model=model)


def test_earlier_answer_verifies_under_the_new_name_of_its_model(cluster, tmp_path):
    reply, model_id = infer_text(cluster, "first", "clauses"), load_model().model_id.hex()
    run_admin(cluster, f"model set-name {model_id} contracts")
    assert infer_text(cluster, "first", "contracts") == reply
    (tmp_path / "reply.json").write_bytes(msgspec.json.encode(reply))
    export_verifier(cluster.config_path, tmp_path / "log")
    genesis_path = load_client_config(cluster.config_path).genesis_path
    command = f"verify {tmp_path}/reply.json --log {tmp_path}/log --genesis {genesis_path} --model"
    for name in ("clauses", "contracts"):
        run_command(f"{command} {name}")
    run_command(f"{command} other", expected_error="is from model clauses, expected other")
    with (
        open_client(cluster.config_path) as client,
        pytest.raises(VerificationError, match="expected other"),
    ):
        client.verify_replies([reply], model="other")


def test_retry_returns_its_outcome_after_its_model_is_retired(cluster):
    reply, model_id = infer_text(cluster, "first", "clauses"), load_model().model_id.hex()
    run_admin(cluster, "key default-model local clauses")
    for command in (f"retire {model_id}", f"set-name {model_id} contracts"):
        run_admin(cluster, f"model {command}", expected_error="tenant local has the default model")
    run_admin(cluster, "key default-model local")
    run_admin(cluster, f"model retire {model_id}")
    for model in ("clauses", model_id):
        assert infer_text(cluster, "first", model) == reply
        with pytest.raises(GatewayError, match="unknown model") as error:
            infer_text(cluster, "second", model)
        assert error.value.status == 400
    with pytest.raises(ConflictError, match="already bound to the model"):
        infer_text(cluster, "first", "0" * 64)


async def test_tensor_retry_returns_its_outcome_after_its_model_is_renamed(cluster):
    async def post_tensor(call_id="first", text=TEXT):
        tensor = {"name": "text", "datatype": "BYTES", "shape": [1], "data": [text]}
        async with aiohttp.request(
            "POST",
            f"{config.gateway_urls[0]}/v2/models/clauses/infer",
            json={"id": call_id, "inputs": [tensor], "parameters": {"deadline_ms": DEADLINE_MS}},
            headers={"Authorization": f"Bearer {config.api_key}"},
            raise_for_status=not responses,
        ) as response:
            responses.append((response.status, await response.json()))

    config, responses = load_client_config(cluster.config_path), []
    await post_tensor()
    command = f"model set-name {load_model().model_id.hex()} contracts"
    await asyncio.to_thread(run_admin, cluster, command)
    await asyncio.to_thread(infer_text, cluster, "second", "contracts")
    await post_tensor()
    await asyncio.to_thread(run_admin, cluster, f"model retire {load_model().model_id.hex()}")
    await asyncio.to_thread(cluster.stop, "gateway-0")  # It forgets the model and its names.
    await asyncio.to_thread(cluster.up)
    await post_tensor()
    assert responses == responses[:1] * 3
    for arguments in [("second", TEXT), ("unused", TEXT), ("first", "Another text.")]:
        await post_tensor(*arguments)
        assert responses[-1][0] == 404


def test_retry_that_names_another_unlisted_model_gets_no_outcome(cluster):
    infer_text(cluster, "first", "other")
    run_admin(cluster, f"model retire {load_model().model_id.hex()}")
    with pytest.raises(ConflictError, match="already bound to the model"):
        infer_text(cluster, "first", "clauses")
    with pytest.raises(GatewayError, match="unknown model"):
        infer_text(cluster, "first", "misspelled")


def test_retry_under_a_retired_name_returns_its_outcome_after_a_restart(cluster):
    reply = infer_text(cluster, "first", "clauses")
    infer_text(cluster, "second", "other")
    run_admin(cluster, f"model retire {load_model().model_id.hex()}")
    names = [spec.name for spec in read_gateway_specs(cluster)]
    cluster.stop(*names)
    cluster.start(*names)
    assert infer_text(cluster, "first", "clauses") == reply
    for request_id in ("second", "third"):
        with pytest.raises(GatewayError, match="unknown model"):
            infer_text(cluster, request_id, "clauses")


def test_client_accepts_the_alias_of_the_default_model(cluster):
    reply = infer_text(cluster, "first", "venire")
    assert reply == infer_text(cluster, "first", "other")
    run_admin(cluster, f"model set-name {load_model().model_id.hex()} venire")
    reply = infer_text(cluster, "second", "other")
    with (
        open_client(cluster.config_path) as client,
        pytest.raises(VerificationError, match="expected venire"),
    ):
        client.verify_replies([reply], model="venire")


def test_request_that_is_bound_during_the_retirement_is_certified(cluster, monkeypatch):
    def bind_request_and_submit(network, entry):
        if not futures:
            futures.append(executor.submit(infer_text, cluster, "late", "clauses"))
            wait_until(lambda: fetch_status(cluster.config_path).pending_count)
        submit_entry(network, entry)

    submit_entry, futures = RemoteNetwork.submit_entry, []
    node_names = [f"node-{index}" for index in range(4)]
    cluster.stop(*node_names, signal_number=signal.SIGKILL)
    monkeypatch.setattr(RemoteNetwork, "submit_entry", bind_request_and_submit)
    with ThreadPoolExecutor() as executor:
        command = f"model retire {load_model().model_id.hex()}"
        run_admin(cluster, command, expected_error="so it is listed again")
        cluster.start(*node_names)
        assert futures[0].result().status == "certified"
