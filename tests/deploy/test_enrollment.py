"""Invalid inventories and tokens."""

import base64

import msgspec
import pytest

from tests.support.ports import allocate_address
from tests.system.helpers import run_command
from venire.deploy.enrollment import EnrollmentClient, EnrollmentServer, Mailbox
from venire.deploy.errors import DeploymentError

INVENTORY = """
enrollment_address = "{address}"
planned_size = 10
[machines.first]
host = "127.0.0.1"
log = "log-0"
signer = "signer-0"
gateway = "gateway-0"
"""
SECOND = '[machines.second]\nhost = "127.0.0.1"\n'


@pytest.mark.parametrize(
    ("addition", "expected_error"),
    [
        ('signor = "signer-1"', "unknown keys: machines.first.signor"),
        (SECOND, "machine second names no log, signer or gateway"),
        (SECOND + 'signer = "signer-1"', "127.0.0.1:7003 is used 2 times"),
        (SECOND + 'first_port = 7100\nsigner = "signer-0"', "signer-0 is used 2 times"),
        (SECOND + 'first_port = 7100\nlog = "log-1"', "at least 3 members"),
        ("[settings.gateway]\nrelay_cont = 1", "gateway-0: unknown keys: relay_cont"),
        ("first_port = 65535", "with a port up to 65535"),
        ('public_host = "a_b"', "neither an IP address nor a DNS name"),
    ],
)
def test_invalid_inventory_is_refused_before_any_key_exists(tmp_path, addition, expected_error):
    path = tmp_path / "inventory.toml"
    text = INVENTORY.format(address=allocate_address()) + addition
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    run_command(f"deploy apply {path} --operator {tmp_path}/keys", expected_error=expected_error)
    assert not (tmp_path / "keys").exists()


def test_token_opens_one_mailbox_of_one_server():
    address, mailboxes = allocate_address(), [Mailbox(), Mailbox()]
    server = EnrollmentServer(address)
    tokens = list(map(server.create_token, mailboxes))
    with server.serve_in_thread(address):
        for index, client in enumerate(map(EnrollmentClient, tokens)):
            mailboxes[index].sent["name"] = b"%d" % index
            assert client.receive_file("name") == b"%d" % index
        for _ in range(2):
            client.send_file("request", b"first")
        with pytest.raises(DeploymentError, match="has used this token"):
            client.send_file("request", b"second")
        with pytest.raises(DeploymentError, match="did not issue this token"):
            EnrollmentClient(EnrollmentServer(address).create_token(Mailbox())).send_file("name")
        fields = msgspec.msgpack.decode(base64.urlsafe_b64decode(tokens[0].split("-", 2)[2]))
        other_token = base64.urlsafe_b64encode(msgspec.msgpack.encode([*fields[:-1], "secret"]))
        with pytest.raises(DeploymentError, match="the token is unknown"):
            EnrollmentClient(other_token.decode()).receive_file("name")
    assert [mailbox.received for mailbox in mailboxes] == [{}, {"request": b"first"}]
    with pytest.raises(DeploymentError, match="the token is incomplete"):
        EnrollmentClient(tokens[0][:-10])


def test_token_admits_only_its_first_user_even_if_that_sends_nothing(tmp_path):
    def create_client(directory_name):
        client = EnrollmentClient(token)
        client.persist_claim(tmp_path / directory_name / "claim")
        return client

    address, mailbox = allocate_address(), Mailbox()
    server = EnrollmentServer(address)
    token, mailbox.sent["secrets"] = server.create_token(mailbox), b"sealed"
    with server.serve_in_thread(address):
        assert create_client("first").receive_file("secrets") == b"sealed"
        with pytest.raises(DeploymentError, match="has used this token"):
            create_client("second").send_file("request-gateway", b"request")
        with pytest.raises(DeploymentError, match="has used this token"):
            create_client("second").receive_file("secrets")
        assert create_client("first").receive_file("secrets") == b"sealed"
    assert mailbox.received == {}
