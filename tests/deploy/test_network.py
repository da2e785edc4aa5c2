"""The operator's view of three gateways, of which the first to respond is hostile."""

import asyncio

import msgspec
import pytest

from tests.support.signed_log import create_log
from venire.client.endpoint import Endpoint
from venire.client.errors import ConflictError
from venire.deploy.network import RemoteNetwork
from venire.protocol.api import LogHead, Policies
from venire.protocol.entries import PublicRound

URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]


def replace_gateways(monkeypatch, respond):
    """`respond(is_hostile, path)` stands for every call, so that no socket is opened."""

    async def fetch_value(endpoint, path, value_type, body=None):
        is_hostile = endpoint.url == URLS[0]
        await asyncio.sleep(0 if is_hostile else 0.01)
        return respond(is_hostile, path)

    monkeypatch.setattr(Endpoint, "fetch_value", fetch_value)


@pytest.mark.parametrize("is_valid", [True, False])
def test_one_gateway_neither_confirms_nor_vetoes_an_entry(monkeypatch, is_valid):
    def respond(is_hostile, path):
        honest_calls.append(not is_hostile)
        if is_hostile == is_valid:
            raise ConflictError("refused")
        return {}

    log, honest_calls = create_log(1), []
    replace_gateways(monkeypatch, respond)
    network, entry = RemoteNetwork(log.keys.genesis, URLS), log.keys.sign_revocation(log.nodes[0])
    if is_valid:
        network.submit_entry(entry)
    else:
        with pytest.raises(ConflictError):
            network.submit_entry(entry)
    assert sum(honest_calls) == 2


@pytest.mark.parametrize("feigns_change", [False, True])
def test_one_gateway_neither_replays_nor_withholds_the_policy(monkeypatch, feigns_change):
    def respond(is_hostile, path):
        header, policy = states[is_hostile]
        if path == "/v1/log/head":
            fields = {name: getattr(header, name) for name in ("network_id", "round", "epoch")}
            return LogHead(**fields, is_current=True)
        if path == "/v1/log/policy":
            latest = msgspec.structs.replace(policy, sequence=9)
            return Policies(
                in_force=policy, latest=latest if is_hostile and feigns_change else policy
            )
        return PublicRound(header, log.ledger.tables.signatures[header.round], ())

    log = create_log(0)
    states = {True: (log.cut_round(), log.keys.genesis.policy)}
    assert log.change_policy(planned_size=7)
    policy = log.advance_epoch().policy
    states[False] = (log.ledger.header, policy)
    replace_gateways(monkeypatch, respond)
    assert RemoteNetwork(log.keys.genesis, URLS).fetch_policy() == policy
