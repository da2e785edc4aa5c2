"""An etcd that is starting can answer `GET /members` with `null`."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from venire.log.config import LogPeer
from venire.log.etcd import admission, rejoin


@pytest.fixture
def config(monkeypatch):
    for module in (admission, rejoin):
        monkeypatch.setattr(module, "get_peer_url", lambda _: "https://peer")
    return MagicMock(election_timeout_ms=60_000, get_other_peers=lambda: [MagicMock(spec=LogPeer)])


@pytest.mark.parametrize(("reply", "expected"), [(b"null\n", False), (b'[{"peerURLs":[]}]', True)])
async def test_null_member_list_omits_no_member(config, monkeypatch, reply, expected):
    monkeypatch.setattr(admission, "fetch_member_list", AsyncMock(return_value=reply))
    assert await admission._is_omitted_by(config, MagicMock()) == expected


async def test_learner_polls_again_after_a_null_member_list(config, monkeypatch):
    monkeypatch.setattr(
        rejoin, "fetch_member_list", AsyncMock(side_effect=[b"null", b'[{"id":7}]'])
    )
    assert await rejoin._wait_until_listed(config, 7)
