from tests.model.samples import generate_encoder
from tests.support.fakes import FAKE_MANIFEST
from venire.gateway.executor.effects import SendTask
from venire.model.reference import ReferenceEngine
from venire.node.execution import run_task, sign_result


def test_two_models_run_at_once_each_on_the_nodes_that_have_it(create_network):
    def compute_reply(node, task):
        result = run_task(engines[task.model_id], task)
        network_id = network.keys.network_id
        return [sign_result(task, result, network_id=network_id, secret_key=node.secret_key)]

    encoder = generate_encoder("typical")
    network = create_network(10, models=(FAKE_MANIFEST, encoder.manifest))
    engines = {network.keys.model_id: network.engine, encoder.model_id: ReferenceEngine(encoder)}
    network.set_behavior(network.nodes, compute_reply)
    for node in network.nodes[:6]:
        network.connect_node(node, model_ids=tuple(engines))
    texts = ["a", "a longer text", "too long " * 100]
    for model_id in engines:
        requests = [network.create_request(text, model_id.hex() + text[:9]) for text in texts]
        for request in requests:
            request.model_id = model_id
            network.executor.scheduler.add_request(request, network.now_ms)
        network.bind_requests(requests)
    network.run_until_idle()
    verifier = network.create_verifier()
    for model_id, engine in engines.items():
        replies = [network.get_reply(model_id.hex() + text[:9]) for text in texts]
        outputs = [verifier.verify_reply(reply).output for reply in replies]
        assert outputs == engine.compute_outputs(texts)
    effects = [item for item in network.list_effects(SendTask) if item.task.model_id == model_id]
    public_keys = {key for effect in effects for key in effect.public_keys}
    assert public_keys == {node.public_key for node in network.nodes[:6]}
