from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.deploy.test_moves import LIGHT_SETTINGS, build_inventory, change_settings
from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


def test_last_running_ledger_gateway_is_not_retired_beside_a_light_one():
    specs = change_settings(build_inventory(), "gateway-2", LIGHT_SETTINGS).list_gateway_specs()
    administrator = MagicMock()
    policy = SimpleNamespace(gateways=specs)
    administrator.fetch_upgraded_policy.return_value = policy
    administrator.network.fetch_statuses.return_value = [
        SimpleNamespace(name=name, is_ready=True, serving_node_count=4, roster_size=4)
        for name in ("gateway-0", "gateway-2")
    ]
    with pytest.raises(DeploymentError, match="no gateway other than gateway-0"):
        Administrator.retire_gateway(administrator, "gateway-0")
    administrator.change_policy.assert_not_called()
