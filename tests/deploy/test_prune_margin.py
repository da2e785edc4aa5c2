from unittest.mock import MagicMock

import pytest

from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


@pytest.mark.parametrize(("age_s", "expected_age_s"), [(0, 0), (10, 11), (86_400, 86_406)])
def test_pruning_allows_for_a_lag_of_log_time(age_s, expected_age_s):
    network = MagicMock(**{"fetch_statuses.return_value": []})
    with pytest.raises(DeploymentError, match="no gateway"):
        Administrator(MagicMock(), network).prune_answers(age_s=age_s)
    assert network.find_last_round_before.call_args.args[0] == expected_age_s
