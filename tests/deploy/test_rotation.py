from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from venire.deploy.errors import DeploymentError
from venire.deploy.operator import OperatorDirectory
from venire.deploy.rotation import rotate_gateway_secret
from venire.tenancy.secret_file import read_secrets


def test_rotation_never_activates_a_secret_that_another_directory_delivered(tmp_path):
    administrator = MagicMock(operator=OperatorDirectory(tmp_path))
    administrator.operator.create_keys()
    gateway = SimpleNamespace(name="gateway-0", secret_count=2, time_ms=0)
    administrator.network.fetch_statuses.return_value = [gateway]
    administrator.fetch_upgraded_policy.return_value = SimpleNamespace(
        rules_version=3, secret_generation=0, gateways=[gateway]
    )
    with pytest.raises(DeploymentError, match="lacks generation 1"):
        rotate_gateway_secret(administrator)
    administrator.change_policy.assert_not_called()
    assert len(read_secrets(administrator.operator.gateway_secret_path)) == 1
