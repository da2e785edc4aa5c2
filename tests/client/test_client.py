import subprocess
import sys
from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.client.fake_gateway import serve_gateways
from tests.support.network import TENANT_ID
from venire.client import AsyncClient, errors
from venire.client.bulk import derive_request_id, split_submissions
from venire.client.config import ClientConfigError
from venire.client.hedge_policy import HedgePolicy
from venire.gateway.frontend.problems import build_problem
from venire.protocol import api
from venire.protocol.certificate import Reply
from venire.protocol.errors import VerificationError
from venire.protocol.verifier import Verifier

API_KEY = api.format_api_key(TENANT_ID, b"secret")


@pytest.fixture(autouse=True)
def disable_hedging(monkeypatch):
    """The fake gateways compute on the client's loop, which would look like silence."""
    monkeypatch.setattr("venire.client.bulk._SILENCE_TIMEOUT_S", 60)
    create_policy = partial(HedgePolicy, silence_timeout_s=60, hedge_delay_s=60)
    monkeypatch.setattr("venire.client.failover.HedgePolicy", create_policy)


@pytest.fixture
async def gateways(network):
    async with serve_gateways(network, 2) as gateways:
        yield gateways


@pytest.fixture
async def client(gateways, genesis_path):
    async with AsyncClient([gateway.url for gateway in gateways], API_KEY, genesis_path) as client:
        yield client


def forge_logits(network, text, request_id):
    reply = network.infer(text, request_id)
    logits = tuple(logit + 1 for logit in reply.output.logits)
    return replace(reply, output=replace(reply.output, logits=logits))


FORGERIES = {
    "logits": forge_logits,
    "tenant": lambda network, text, key: network.infer(text, key, tenant_id=bytes(16)),
    "ID": lambda network, text, key: network.infer(text, key + "-other"),
    "text": lambda network, text, key: network.infer(text + " Other.", key),
    "no certificate": lambda network, *item: replace(network.infer(*item), certificate=None),
}


@pytest.mark.parametrize("cause", FORGERIES)
async def test_forged_or_substituted_reply_is_rejected(network, gateways, client, cause):
    for gateway in gateways:
        gateway.compute_result = lambda *item: FORGERIES[cause](network, *item)
    with pytest.raises(VerificationError, match=cause):
        await client.infer("Clause.")
    with pytest.raises(VerificationError, match=cause):
        await client.infer_many(["Clause."])


async def test_conflicting_id_does_not_lose_the_other_results(gateways, client, network):
    conflict = api.Problem(type="", title="", status=409, detail="bound", request_id="kept-1")
    for gateway in gateways:
        gateway.compute_result = lambda text, request_id: (
            conflict if request_id == conflict.request_id else network.infer(text, request_id)
        )
    with pytest.raises(errors.ConflictError, match="kept-1") as raised:
        await client.infer_many(["A.", "B.", "C."], request_ids=["kept-0", "kept-1", "kept-2"])
    first, second, third = raised.value.results
    assert (first.text, second, third.text) == ("A.", raised.value, "C.")


async def test_false_epoch_records_affect_only_their_gateway(gateways, client):
    gateways[0].alter_record = lambda record: replace(record, added_keys=record.added_keys[1:])
    for _ in range(4):
        assert (await client.infer("Clause.")).status == "certified"
    assert gateways[0].targets.count("/v1/requests") == 1
    gateways[0].alter_record = gateways[1].alter_record
    gateways[1].error_statuses = [503] * 100
    assert (await client.infer("Clause.")).status == "certified"


async def test_epoch_records_are_fetched_once(network, gateways, genesis_path):
    async with AsyncClient([gateways[0].url], API_KEY, genesis_path) as client:
        replies = [await client.infer("Clause.")]
        network.add_nodes(1)
        replies += await client.infer_many(["First.", "Second."])
        epoch = network.ledger.header.epoch
        assert [target for target in gateways[0].targets if "epochs" in target] == [
            f"/v1/log/epochs?first=0&count={epoch}",
            f"/v1/log/epochs?first={epoch}&count=1",
        ]
        records = {record.epoch: record for record in await client.fetch_epoch_records(replies)}
    for reply in replies:
        Verifier(network.genesis, records.get).verify_reply(reply)


@pytest.mark.parametrize("method_name", ["infer", "infer_many"])
async def test_transient_errors_are_retried(gateways, client, method_name):
    for gateway in gateways:
        gateway.error_statuses = [429, 503]
    if method_name == "infer":
        reply = await client.infer("Clause.")
    else:
        [reply] = await client.infer_many(["Clause."])
    assert reply.status == "certified"


@pytest.mark.parametrize(
    ("status", "error_type"), [(401, errors.AuthenticationError), (409, errors.ConflictError)]
)
async def test_final_error_is_not_retried(gateways, client, status, error_type):
    for gateway in gateways:
        gateway.error_statuses = [status]
    with pytest.raises(error_type, match="injected"):
        await client.infer("Clause.")


async def test_retries_end_after_the_timeout(gateways, genesis_path):
    gateways[0].error_statuses = [429] * 100
    async with AsyncClient([gateways[0].url], API_KEY, genesis_path, retry_timeout_s=0.5) as client:
        with pytest.raises(errors.OverloadedError):
            await client.infer("Clause.", deadline_ms=1)
        with pytest.raises(errors.OverloadedError):
            await client.infer_many(["Clause."], deadline_ms=1)


async def test_infer_many_resubmits_only_refused_and_failed_items(network, gateways, client):
    submitted_ids = []

    def compute_result(text, request_id):
        submitted_ids.append(request_id)
        if request_id == "failed" and submitted_ids.count("failed") == 1:
            return replace(build_problem(503, "injected"), request_id=request_id)
        is_refused = request_id == "once" or text == "always"
        return (network.refuse if is_refused else network.infer)(text, request_id)

    for gateway in gateways:
        gateway.compute_result = compute_result
    texts, handled_replies = ["never", "once", "always", "failed"], {}
    replies = await client.infer_many(
        texts, request_ids=texts, handle_reply=handled_replies.__setitem__
    )
    assert [(reply.request_id, reply.status) for reply in replies] == [
        ("never", "certified"),
        ("once~retry", "certified"),
        ("always~retry~retry", "refused"),
        ("failed", "certified"),
    ]
    assert handled_replies == dict(enumerate(replies))
    assert submitted_ids.count("never") == 1


@pytest.mark.parametrize("text", ["x" * 65_537, "\ud800"], ids=["oversized", "surrogate"])
async def test_invalid_text_stops_a_job_before_any_submission(gateways, client, text):
    with pytest.raises(api.InvalidRequestError, match="index 1000: text"):
        await client.infer_many(["Clause."] * 1000 + [text])
    assert [gateway.targets for gateway in gateways] == [[], []]


def test_chunks_fit_the_body_limit_and_separate_repeated_ids():
    submissions = [api.Submission(str(i // 2), chr(i % 2) * 65_536) for i in range(40)]
    chunks = list(split_submissions(submissions))
    assert [item.indices for chunk in chunks for item in chunk.values()] == [[i] for i in range(40)]
    assert max(map(len, chunks)) * 6 * 65_536 < api.MAX_BULK_BODY_SIZE_BYTES


def test_derived_ids_of_long_ids_are_distinct_and_within_the_limit():
    derived_ids = {derive_request_id("a" * 255 + suffix) for suffix in "01"}
    assert [len(request_id) <= 256 for request_id in derived_ids] == [True, True]


def test_plain_http_is_refused_outside_loopback(genesis_path):
    with pytest.raises(ClientConfigError, match="must use https"):
        AsyncClient(["http://gateway.invalid"], API_KEY, genesis_path)


def test_client_imports_no_server_stack():
    code = "import sys; from venire.client import Client; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert not modules & {"numpy", "numba", "rocksdict", "aiohttp.web", "venire.gateway"}


async def test_reply_with_a_repeated_member_is_rejected(network, gateways, genesis_path):
    def repeat_text(*item):
        return msgspec.Raw(b'{"text":"Forged.",' + msgspec.json.encode(network.infer(*item))[1:])

    gateways[0].compute_result = repeat_text
    async with AsyncClient([gateways[0].url], API_KEY, genesis_path) as client:
        body = msgspec.json.encode(api.Submission("repeated", "Clause."))
        with pytest.raises(errors.UnavailableError, match="same name"):
            await client._pool.endpoints[0].fetch_value("/v1/requests", Reply, body)


async def test_numpy_values_are_submitted_as_builtin_values(client):
    texts, request_ids = np.array(["One.", "Two."]), np.array(["numpy/1", "numpy/2"])
    options = {"deadline_ms": np.int64(5_000)}
    replies = await client.infer_many(texts, request_ids=request_ids, **options)
    assert [(reply.request_id, reply.text) for reply in replies] == [
        ("numpy/1", "One."),
        ("numpy/2", "Two."),
    ]
    reply = await client.infer(texts[0], request_id=np.str_("numpy/3"), **options)
    assert (reply.request_id, reply.text, reply.status) == ("numpy/3", "One.", "certified")


@pytest.mark.parametrize(
    ("text", "request_id", "cause"),
    [
        ("Two.", 7, "request_id has type int, expected str"),
        (float("nan"), "b", "text has type float, expected str"),
        (b"Two.", "b", "text has type bytes, expected str"),
    ],
)
async def test_value_of_another_type_is_named_before_any_request(
    gateways, client, text, request_id, cause
):
    with pytest.raises(api.InvalidRequestError, match=f"index 1: {cause}"):
        await client.infer_many(["One.", text], request_ids=["a", request_id])
    with pytest.raises(api.InvalidRequestError, match=cause):
        await client.infer(text, request_id=request_id)
    assert not any(gateway.targets for gateway in gateways)


@pytest.mark.parametrize("method_name", ["get_reply", "erase_request"])
async def test_integer_id_is_an_invalid_request(client, method_name):
    with pytest.raises(api.InvalidRequestError, match="request_id has type int, expected str"):
        await getattr(client, method_name)(0)
