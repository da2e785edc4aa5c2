"""Commands that root runs in the directory of a service's user."""

import os
from unittest.mock import Mock

import pytest

from tests.system.helpers import run_command

SERVICE_ID = 61_234

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")


@pytest.fixture
def service_directory(tmp_path):
    (directory := tmp_path / "service").mkdir()
    os.chown(directory, SERVICE_ID, SERVICE_ID)
    return directory


def list_owners(directory):
    return {(path.stat().st_uid, path.stat().st_gid) for path in directory.rglob("*")}


def test_restored_store_belongs_to_the_service(shared_cluster, service_directory, tmp_path):
    config_path = shared_cluster.layout.get_config_path("gateway-0")
    arguments = f"gateway {tmp_path}/backup --config {config_path}"
    run_command(f"admin backup {arguments}")
    run_command(f"admin restore {arguments} --set data_directory={service_directory}/data")
    assert (service_directory / "data/store/CURRENT").exists()
    assert list_owners(service_directory) == {(SERVICE_ID, SERVICE_ID)}


def test_installed_certificate_belongs_to_the_service(service_directory, tmp_path):
    tls, operator = service_directory / "tls", f"--operator {tmp_path}/operator"
    run_command(f"admin init {operator}")
    for _ in range(2):
        run_command(f"admin certificate request --tls {tls}")
        run_command(
            f"admin certificate issue {tls}/request.pem {operator} --role signer --name signer-0 "
            f"--output {tmp_path}/chain.pem"
        )
        run_command(f"admin certificate install {tmp_path}/chain.pem --tls {tls}")
    assert (tls / "revocations.pem").exists()
    assert list_owners(service_directory) == {(SERVICE_ID, SERVICE_ID)}


def test_signer_keys_belong_to_the_service(service_directory, tmp_path):
    ceremony = f"--ceremony {tmp_path}/ceremony"
    options = f"{ceremony} --keys {service_directory}/keys.json"
    run_command(f"admin dkg announce {options} --name signer-0 --peer-address 127.0.0.1:1")
    assert list_owners(service_directory) == {(SERVICE_ID, SERVICE_ID)}
    plan_hash = run_command(f"admin dkg plan {ceremony}").split()[-1]
    run_command(f"admin dkg deal {options} --plan-hash {plan_hash}")
    run_command(f"admin dkg confirm {options}")
    assert list_owners(service_directory) == {(SERVICE_ID, SERVICE_ID)}


@pytest.mark.parametrize(
    ("name", "options", "file_name"),
    [
        ("log-0", "--trust-data", "log-lock"),
        ("signer-0", "--trust-data", "data/store"),
        ("gateway-0", "", "data/store"),
        ("gateway-0", "--set has_ledger=false", "data/sources-v1.json"),
    ],
)
def test_root_cannot_run_a_process_on_the_data_of_the_service(
    shared_cluster, service_directory, monkeypatch, name, options, file_name
):
    role, run_process = name.split("-")[0], Mock()
    for target in (
        "log.member.run_member",
        "signer.main.run_signer",
        "gateway_launcher.run_gateway",
    ):
        monkeypatch.setattr(f"venire.{target}", run_process)
    arguments = f"{role} --config {shared_cluster.layout.get_config_path(name)} {options}"
    arguments += f" --set data_directory={service_directory}/data"
    if role == "log":
        arguments += f" --set state_directory={service_directory}"
    path = service_directory / file_name
    path.mkdir(parents=True)
    run_command(arguments)
    os.chown(path, SERVICE_ID, SERVICE_ID)
    run_command(arguments, expected_error=f"sudo -u '#{SERVICE_ID}'")
    assert run_process.call_count == 1


@pytest.mark.parametrize("name", ["log-0", "signer-0", "gateway-0"])
@pytest.mark.parametrize("relative_path", [".", "data"])
def test_root_cannot_run_a_process_whose_data_is_lost(
    shared_cluster, service_directory, monkeypatch, name, relative_path
):
    role, run_process = name.split("-")[0], Mock()
    for target in (
        "log.member.run_member",
        "signer.main.run_signer",
        "gateway_launcher.run_gateway",
    ):
        monkeypatch.setattr(f"venire.{target}", run_process)
    field = "state_directory" if role == "log" else "data_directory"
    arguments = f"{role} --config {shared_cluster.layout.get_config_path(name)}"
    arguments += f" --set {field}={service_directory / relative_path}"
    run_command(arguments, expected_error=f"sudo -u '#{SERVICE_ID}'")
    run_process.assert_not_called()


def test_root_keeps_running_its_own_store_in_the_directory_of_another_user(
    shared_cluster, service_directory, monkeypatch
):
    monkeypatch.setattr("venire.gateway_launcher.run_gateway", run_process := Mock())
    (service_directory / "store").mkdir()
    config_path = shared_cluster.layout.get_config_path("gateway-0")
    run_command(f"gateway --config {config_path} --set data_directory={service_directory}")
    run_process.assert_called_once()
