"""One gateway's false revocations and tasks have no lasting effect on a node."""

from msgspec.structs import replace

from venire.files import read_json
from venire.gateway.delivery.links import deliver_message
from venire.node.config import Identity, save_identity
from venire.protocol.messages import Revocations, Task, Vote
from venire.transport.authority import create_authority, issue_crl, issue_tls_files
from venire.transport.revocation import RevocationSet


def send_message(cluster, message):
    registrar = cluster.gateways[cluster.machines["gateway-0"].process].registrar
    deliver_message(message, [registrar.links[cluster.machines["node-0"].node_keys.public_key]])
    cluster.loop.run_for(5)


def test_node_stores_only_revocations_that_its_ca_signed(cluster, tmp_path):
    authority, machine = create_authority(), cluster.machines["node-0"]
    ca_pem = issue_tls_files(authority, tmp_path, role="gateway", name="a").ca_path.read_text()
    machine.process.crash()
    path = cluster.directory / "node-0.json"
    save_identity(path, replace(read_json(path, Identity), ca_pem=ca_pem))
    cluster.start_machine(machine)
    cluster.loop.run_for(3)
    # The empty list undoes nothing.
    for pem in (issue_crl(authority, [1001]), issue_crl(create_authority(), [1002]), ""):
        send_message(cluster, Revocations(pem))
    send_message(cluster, Revocations("-----END X509 CRL-----"))
    [ca_path] = (cluster.directory / "node-0").glob("tls-*/ca.pem")
    assert RevocationSet(ca_path).list_serial_numbers() == [1001]
    assert machine.process.is_alive


def test_votes_on_false_inputs_evict_no_node(cluster, clients):
    def alter_inputs(source, destination, task):
        if destination.name != "node-0":
            return [task]
        return [replace(task, inputs=tuple(item[::-1] for item in task.inputs))]

    votes, roster_size = (
        cluster.loop.record_messages(Vote, "node-0"),
        cluster.read_header().roster_size,
    )
    cluster.loop.intercept_messages(Task, alter_inputs)
    assert clients.wait_for_service(timeout_s=5)
    assert votes
    cluster.loop.run_for(10)
    assert cluster.read_header().roster_size == roster_size
    assert cluster.machines["node-0"].process.is_alive
