import pytest
from cryptography import x509

from venire import files
from venire.deploy.operator import OperatorDirectory
from venire.transport.authority import generate_key_and_request


def test_new_directory_survives_a_power_cut(tmp_path, monkeypatch):
    synced_directories = []
    monkeypatch.setattr(files, "sync_directory", synced_directories.append)
    OperatorDirectory(tmp_path / "first/second").create_keys()
    assert {tmp_path, tmp_path / "first"} <= set(synced_directories)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Go counts a self-issued certificate; OpenSSL not"
)
def test_chain_of_a_new_authority_fits_the_path_length_of_the_previous_one(tmp_path):
    operator = OperatorDirectory(tmp_path)
    operator.create_keys()
    previous = x509.load_pem_x509_certificate(operator.ca_path.read_bytes())
    operator.replace_authority()
    chain_pem = operator.issue_chain(generate_key_and_request()[1], role="gateway", name="first")
    _, _, *intermediates = x509.load_pem_x509_certificates(chain_pem.encode())
    limit = previous.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length
    assert limit is None or len(intermediates) <= limit
