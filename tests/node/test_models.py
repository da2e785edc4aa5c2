import weakref

import pytest

from tests.model.samples import encode_model, generate_encoder
from tests.support.fakes import FakeEngine
from venire.files import write_file_atomically
from venire.gateway.delivery.links import deliver_message
from venire.model.known_answers import KnownAnswerError
from venire.node import engines
from venire.protocol.messages import Directory, ModelChunk

EXTRA_MODEL = generate_encoder("zero")
EXTRA_MODEL_ID = EXTRA_MODEL.model_id
GATEWAY_NAMES = ["gateway-0", "gateway-1", "gateway-2"]


@pytest.fixture
def live_engines(cluster, monkeypatch):
    """Make every download deliver the extra model, and return weak references to its engines."""

    def create_engine(model, directory):
        references.add(engine := FakeEngine())
        return engine

    references = weakref.WeakSet()
    cluster.loop.intercept_messages(ModelChunk, lambda *_: [ModelChunk(encode_model(EXTRA_MODEL))])
    with monkeypatch.context() as context:
        context.setattr(engines, "_create_engine", create_engine)
        yield references


def send_directory(cluster, gateway_name, *extra_model_ids):
    registrar = cluster.gateways[cluster.machines[gateway_name].process].registrar
    addresses = {spec.name: spec.node_address for spec in cluster.keys.genesis.policy.gateways}
    link = registrar.links[cluster.machines["node-0"].node_keys.public_key]
    deliver_message(Directory((cluster.keys.model_id, *extra_model_ids), addresses), [link])
    cluster.loop.run_for(0.2)


def count_models(cluster, live_engines):
    return len(live_engines), len(list((cluster.directory / "node-0").glob("models/*")))


def test_model_is_removed_when_the_last_gateway_stops_listing_it(cluster, clients, live_engines):
    for name in GATEWAY_NAMES:
        send_directory(cluster, name, EXTRA_MODEL_ID)
    for name in GATEWAY_NAMES:
        assert count_models(cluster, live_engines) == (1, 1)
        send_directory(cluster, name)
    assert count_models(cluster, live_engines) == (0, 0)
    assert clients.wait_for_service(timeout_s=1)


@pytest.mark.parametrize(("names", "expected"), [(GATEWAY_NAMES[:1], 0), (GATEWAY_NAMES, 1)])
def test_disconnection_removes_a_model_unless_no_gateway_remains(
    cluster, live_engines, names, expected
):
    for name in names:
        send_directory(cluster, name, EXTRA_MODEL_ID)
    assert count_models(cluster, live_engines) == (1, 1)
    for name in names:
        cluster.machines[name].process.crash()
    cluster.loop.run_for(0.2)
    assert count_models(cluster, live_engines) == (expected, expected)


def test_unlisted_file_of_an_earlier_run_is_removed(cluster, live_engines):
    cluster.machines["node-0"].process.crash()
    cluster.loop.run_for(0.2)
    write_file_atomically(cluster.directory / f"node-0/models/{EXTRA_MODEL_ID.hex()}.model", b"")
    assert count_models(cluster, live_engines)[1] == 1
    cluster.start_machine(cluster.machines["node-0"])
    cluster.loop.run_for(1)
    assert count_models(cluster, live_engines)[1] == 0


def test_listed_model_that_fails_its_known_answers_does_not_end_the_node(
    cluster, clients, live_engines, monkeypatch
):
    def create_engine(model, directory):
        raise KnownAnswerError(segment_index=0)

    with monkeypatch.context() as context:
        context.setattr(engines, "_create_engine", create_engine)
        send_directory(cluster, "gateway-0", EXTRA_MODEL_ID)
    assert cluster.machines["node-0"].process.is_alive
    send_directory(cluster, "gateway-0")
    assert count_models(cluster, live_engines) == (0, 0)
    assert clients.wait_for_service(timeout_s=1)


@pytest.mark.parametrize("fault", ["other model", "altered", "truncated"])
def test_false_model_file_does_not_prevent_the_download_from_another_gateway(
    cluster, monkeypatch, fault
):
    data = encode_model(EXTRA_MODEL)
    false_data = {
        "other model": encode_model(generate_encoder("random")),
        "altered": data[:-1] + bytes([data[-1] ^ 1]),
        "truncated": data[:-1],
    }[fault]
    cluster.loop.intercept_messages(
        ModelChunk,
        lambda source, *_: [ModelChunk(false_data if source.name == "gateway-0" else data)],
    )
    directory = cluster.directory / "node-0/models"
    with monkeypatch.context() as context:
        context.setattr(engines, "_create_engine", lambda *_: FakeEngine())
        send_directory(cluster, "gateway-0", EXTRA_MODEL_ID)
        assert list(directory.glob("*.model")) == []
        send_directory(cluster, "gateway-1", EXTRA_MODEL_ID)
    assert [path.read_bytes() for path in directory.iterdir()] == [data]
