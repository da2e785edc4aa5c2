from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from venire.deploy.errors import DeploymentError
from venire.deploy.history_copies import check_history_copies


def build_policy(names):
    return SimpleNamespace(list_ledger_gateways=lambda: [SimpleNamespace(name=x) for x in names])


@pytest.mark.parametrize(
    ("old_names", "new_names", "complete_names", "is_allowed"),
    [
        pytest.param("abc", "a", None, True, id="signers_hold_every_round"),
        pytest.param("abcd", "abc", "abcd", True, id="three_remain"),
        pytest.param("abc", "ab", "ab", True, id="removed_one_is_down"),
        pytest.param("abc", "ab", "abc", False, id="two_would_remain"),
        pytest.param("abcd", "abd", "abc", False, id="replacement_is_backfilling"),
        pytest.param("ab", "b", "", False, id="only_copy_is_down"),
    ],
)
def test_removal_keeps_the_copies_of_dropped_rounds(
    old_names, new_names, complete_names, is_allowed
):
    statuses = [SimpleNamespace(complete_archives=complete_names)]
    with nullcontext() if is_allowed else pytest.raises(DeploymentError, match="have dropped"):
        check_history_copies(build_policy(old_names), build_policy(new_names), statuses)
