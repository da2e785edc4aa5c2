import pytest
from cryptography import x509

from tests.transport.peers import open_connection, start_server
from venire.transport.authority import (
    create_authority,
    create_successor,
    issue_crl,
    issue_tls_files,
)
from venire.transport.revocation import RevocationSet
from venire.transport.tls import TlsError, create_client_context, create_server_context


def test_sets_that_share_a_file_reach_their_union(authority, server_files):
    first, second = RevocationSet(server_files.ca_path), RevocationSet(server_files.ca_path)
    first.merge_pem(issue_crl(authority, [1]) + issue_crl(authority, [2]))
    second.merge_pem((issue_crl(authority, [3]) + issue_crl(authority, [2])).replace("\n", "\r\n"))
    for revocations in (first, second, first):
        revocations.synchronize_file()
    assert first.list_serial_numbers() == [1, 2, 3]
    assert first.digest == second.digest == RevocationSet(server_files.ca_path).digest


def test_one_invalid_crl_rejects_all(authority, server_files):
    revocations, valid_pem = RevocationSet(server_files.ca_path), issue_crl(authority, [1])
    for invalid_pem in (
        issue_crl(create_authority(), [2]),
        issue_crl(authority, []),
        valid_pem[:60] + valid_pem[64:],
        "-----END X509 CRL-----",
    ):
        with pytest.raises(TlsError, match="a revocation is not"):
            revocations.merge_pem(valid_pem + invalid_pem)
    assert revocations.list_serial_numbers() == []


def test_altered_crl_revokes_no_other_certificate(authority, server_files):
    pem = issue_crl(authority, [1])
    for index in range(len(pem)):
        for character in "AQf/":
            revocations = RevocationSet(server_files.ca_path)
            try:
                revocations.merge_pem(pem[:index] + character + pem[index + 1 :])
            except TlsError:
                continue
            assert revocations.list_serial_numbers() in ([], [1])


def test_repeated_crl_in_the_file_does_not_prevent_storing_a_new_one(authority, server_files):
    path = server_files.ca_path.with_name("revocations.pem")
    path.write_text(issue_crl(authority, [1]) + issue_crl(authority, [1]))
    revocations = RevocationSet(server_files.ca_path)
    revocations.merge_pem(issue_crl(authority, [2]))
    revocations.synchronize_file()
    assert RevocationSet(server_files.ca_path).list_serial_numbers() == [1, 2]


async def test_holder_of_the_first_ca_accepts_a_later_one_that_the_first_cannot_revoke(
    authority, client_files, tmp_path
):
    latest = create_successor(create_successor(authority))
    files = issue_tls_files(latest, tmp_path / "server", role="gateway", name="gateway-0")
    serial_number = x509.load_pem_x509_certificate(
        files.certificate_path.read_bytes()
    ).serial_number
    old_set, new_set = RevocationSet(client_files.ca_path), RevocationSet(files.ca_path)
    old_set.merge_pem(issue_crl(authority, [serial_number]))
    new_set.merge_pem(issue_crl(latest, [serial_number]))
    async with (
        start_server(create_server_context(files, require_client_certificate=False)) as (port, _),
        open_connection(port, create_client_context(client_files)) as client,
    ):
        assert not old_set.is_revoked_peer(client.transport)
        assert new_set.is_revoked_peer(client.transport)
    old_set.synchronize_file()
    client_files.ca_path.write_text(latest.certificate_pem)
    assert RevocationSet(client_files.ca_path).list_serial_numbers() == []
