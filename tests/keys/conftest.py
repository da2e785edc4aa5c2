import pytest

from tests.keys.networks import start_network
from venire.ledger import checkpoints
from venire.replica import catch_up
from venire.replica.keys import key_set
from venire.signer import dropping


@pytest.fixture
def short_intervals(monkeypatch):
    """Commits, evictions, saves, checkpoints and drops then all occur within a few seconds."""
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_ROUND_COUNT", 80)
    monkeypatch.setattr(key_set, "_STEP_KEY_COUNT", 2)
    monkeypatch.setattr(key_set, "_COMMIT_INTERVAL_S", 0.05)
    monkeypatch.setattr(key_set, "_SAVE_INTERVAL_S", 0.5)
    monkeypatch.setattr(catch_up, "_MIN_STAGED_SIZE_BYTES", 20_000)
    monkeypatch.setattr(dropping, "_CHECK_INTERVAL_S", 0.5)


@pytest.fixture
def network(short_intervals):
    with start_network() as network:
        yield network
