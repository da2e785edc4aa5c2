import shutil

import pytest

from tests.system.helpers import run_command


@pytest.fixture
def issue_certificate(tmp_path, monkeypatch):
    """Installs a certificate in `tls`, and returns a function that writes another to new.pem."""

    def issue(directory="tls", name="gateway-0", operator="operator"):
        run_command(f"admin certificate request --tls {directory}")
        run_command(
            f"admin certificate issue {directory}/request.pem --operator {operator} "
            f"--role gateway --name {name} --output new.pem"
        )

    monkeypatch.chdir(tmp_path)
    run_command("admin init --operator operator")
    run_command("admin init --operator other-operator")
    issue()
    run_command("admin certificate install new.pem --tls tls")
    return issue


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        ({"directory": "other-tls"}, "was not issued for"),
        ({"name": "gateway-1"}, "expected gateway-0.gateway.venire"),
        ({"operator": "other-operator"}, "from another CA"),
    ],
)
def test_wrong_certificate_replaces_nothing(issue_certificate, tmp_path, options, expected_error):
    run_command("admin certificate request --tls tls")
    expected_files = {path: path.read_bytes() for path in (tmp_path / "tls").iterdir()}
    issue_certificate(**options)
    run_command("admin certificate install new.pem --tls tls", expected_error=expected_error)
    assert {path: path.read_bytes() for path in (tmp_path / "tls").iterdir()} == expected_files


def test_init_never_replaces_the_operator_key(issue_certificate):
    run_command("admin init --operator operator", expected_error="already initialized")


def test_ca_is_replaced_by_a_later_one_and_never_by_an_earlier_one(issue_certificate, tmp_path):
    shutil.copytree("operator", "old-operator")
    for _ in range(2):
        run_command("admin rotate ca --operator operator")
    issue_certificate()
    assert "until it restarts" in run_command("admin certificate install new.pem --tls tls")
    assert (tmp_path / "tls/ca.pem").read_text() == (tmp_path / "operator/ca.pem").read_text()
    issue_certificate(operator="old-operator")
    run_command("admin certificate install new.pem --tls tls", expected_error="from another CA")
