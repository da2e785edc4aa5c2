from unittest.mock import MagicMock, patch

import pytest

from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


@pytest.mark.parametrize(
    ("age_s", "last_round", "expected_wait_s"),
    [(0, 6, 0), (10, 6, 10), (86_400, 6, 12), (86_400, 5, 0)],
)
def test_pruning_allows_for_a_lag_of_log_time(age_s, last_round, expected_wait_s):
    def record_wait(duration_s):
        assert network.find_last_round_before.call_args.args[0] == age_s
        waits_s.append(duration_s)

    network, waits_s = MagicMock(**{"fetch_statuses.return_value": []}), []
    network.find_last_round_before.return_value = last_round
    network.fetch_policy.return_value.pruned_round = 5
    with patch("time.sleep", record_wait), pytest.raises(DeploymentError, match="no gateway"):
        Administrator(MagicMock(), network).prune_answers(age_s=age_s)
    assert sum(waits_s) == expected_wait_s
    network.find_last_round_before.assert_called_once()
