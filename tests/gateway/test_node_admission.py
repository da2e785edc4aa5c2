"""What a connected node can do to a gateway besides answering tasks."""

import pytest
from msgspec.structs import replace

from venire.protocol import bls, messages
from venire.protocol.authorization import sign_join


def send_hello(cluster, secret_key, join, *, gateway_name="gateway-0"):
    process = cluster.create_process(f"client-{secret_key}", "node")
    address = cluster.keys.genesis.policy.gateways[0].node_address
    connection = cluster.connect(process, address, messages.GatewayMessage)
    challenge = connection.messages[0].compute_message(cluster.keys.network_id, gateway_name)
    signature = bls.sign_message(secret_key, challenge)
    connection.send_message(messages.Hello(join, signature, messages.LINK_VERSION))
    cluster.loop.run_for(0.1)
    return connection


def test_hello_must_prove_the_key_to_this_gateway(cluster):
    node = cluster.machines["node-0"].node_keys
    assert not send_hello(cluster, 7, node.join).is_open
    assert not send_hello(cluster, node.secret_key, node.join, gateway_name="gateway-1").is_open
    assert send_hello(cluster, node.secret_key, node.join).is_open


def test_forged_invite_is_rejected_with_its_cause(cluster):
    node = cluster.keys.create_node()
    join = replace(node.join, invite=replace(node.join.invite, signature=bytes(64)))
    connection = send_hello(cluster, node.secret_key, join)
    assert not connection.is_open
    assert "invalid signature" in connection.messages[-1].reason


def test_one_invite_holds_one_connection(cluster, clients):
    node, network_id = cluster.keys.create_node(), cluster.keys.network_id
    connections = [
        send_hello(
            cluster,
            key,
            sign_join(
                key, node.join.invite, network_id=network_id, invite_secret=node.invite_secret
            ),
        )
        for key in range(1, 9)
    ]
    assert clients.wait_for_service(timeout_s=3)
    assert sum(connection.is_open for connection in connections) == 1


@pytest.mark.parametrize("response", ["listed", "none listed", "reply unlisted"])
def test_ready_messages_do_not_protect_an_idle_node(cluster, clients, response):
    def replace_reply(source, destination, reply):
        choices = {
            "reply": reply,
            "listed": messages.Ready((cluster.keys.model_id,)),
            "unlisted": messages.Ready((bytes(32),)),
            "none": messages.Ready(()),
        }
        return [choices[name] for name in response.split()] if source.name == "node-0" else [reply]

    for message_type in (messages.Claim, messages.Vote):
        cluster.loop.intercept_messages(message_type, replace_reply)
    public_key = cluster.machines["node-0"].node_keys.public_key
    detectors = [gateway.driver.executor.detector for gateway in cluster.gateways.values()]
    excluded_count = 0
    for _ in range(40):
        assert clients.wait_for_service(timeout_s=1)
        cluster.loop.run_for(0.1)
        for detector in detectors:
            record = detector.get_record(public_key)
            excluded_count += not detector.is_in_eligible_set(record, cluster.keys.model_id)
    assert excluded_count > 20 * len(detectors)
