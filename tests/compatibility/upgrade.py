"""Resumes the stopped network of an earlier release, and upgrades it."""

import shutil

from tests.api.harness import Caller
from tests.system.helpers import (
    certify_clause,
    finish_command,
    run_command,
    start_command,
    wait_for_node_status,
)
from venire.cluster.launcher import LocalCluster
from venire.protocol.limits import RULES_VERSION

CONFIG = "--config cluster/cluster.json"
GENESIS = "--genesis cluster/genesis.json"


def check_upgrade(directory, request, check_stored_data, *, rules_version):
    cluster = LocalCluster(directory / "cluster")
    request.addfinalizer(cluster.down)
    for role in ("gateway", "signer"):
        shutil.rmtree(cluster.layout.get_data_directory(f"{role}-0"))
        run_command(f"admin restore {role} {role}-backup --config cluster/{role}-0.toml")
    cluster.up()
    check_stored_data(cluster, directory)
    if rules_version == 1:
        response = Caller(cluster.gateway_urls[0], cluster.api_key).submit_text("new")
        assert response.status == 503
        assert "venire admin policy upgrade" in response.decode_json()["detail"]
    else:
        assert certify_clause(cluster.config_path).certificate.version == rules_version

    options = "--issued-invites 1" if rules_version == 1 else ""
    run_command(f"admin policy upgrade {options} {CONFIG} --operator cluster/operator")
    run_command(f"admin rotate gateway-secret {CONFIG} --operator cluster/operator")
    assert certify_clause(cluster.config_path).certificate.version == RULES_VERSION

    # An empty disk must catch up across the change of rules.
    cluster.stop("gateway-1", "signer-1")
    for name in ("gateway-1", "signer-1"):
        shutil.rmtree(cluster.layout.get_data_directory(name))
    cluster.up()
    check_stored_data(cluster, directory)

    nodes = {
        name: start_command(
            f"node --invite {(directory / f'{name}.invite').read_text()} --dir {name}"
        )
        for name in ("unused", "revoked")
    }
    request.addfinalizer(nodes["unused"].kill)
    assert "revoked" in finish_command(nodes["revoked"], expected_exit_code=1)
    wait_for_node_status(directory / "unused/data", "active")

    run_command(f"export --output export {CONFIG}")
    assert "The audit passed" in run_command(f"audit export {GENESIS}")
    run_command(f"verify pruned-answers.jsonl --log export {GENESIS}")
