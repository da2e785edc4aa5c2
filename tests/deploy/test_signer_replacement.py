"""`venire admin policy replace-signers`. A mock stands for the running network."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


def build_signers(moved_count=0):
    return [
        SimpleNamespace(
            name=f"signer-{index}",
            clock_key=bytes([index]),
            peer_address=f"127.0.0.1:{(3_000 if index < moved_count else 2_000) + index}",
        )
        for index in range(5)
    ]


@pytest.mark.parametrize(
    ("moved_count", "live_count", "is_forced", "is_refused"),
    [(2, 5, False, False), (3, 5, False, True), (1, 3, False, True), (3, 5, True, False)],
)
def test_signer_at_its_old_address_does_not_count_for_its_new_one(
    moved_count, live_count, is_forced, is_refused
):
    administrator, ceremony, signers = MagicMock(), MagicMock(), build_signers()
    administrator.network.fetch_policy().signers = signers
    live_names = [spec.name for spec in signers[:live_count]]
    administrator.network.fetch_statuses.return_value = [SimpleNamespace(live_peers=live_names)]
    ceremony.read_plan().resharing.signers = signers
    ceremony.read_confirmed_transcript().signers = build_signers(moved_count)
    with pytest.raises(DeploymentError, match="only 2 of") if is_refused else nullcontext():
        Administrator.replace_signers(administrator, ceremony, is_forced=is_forced)
    assert administrator.change_policy.called != is_refused
