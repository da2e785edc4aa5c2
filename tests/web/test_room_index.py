"""The index page of a room filters its contracts without a script."""

from pathlib import Path

import pytest

from tests.review.test_certification import RefusingClient
from tests.web.browsers import EXECUTABLE_NAMES, run_steps
from venire.review.outputs import get_output_paths
from venire.review.room import store_room
from venire.review.summaries import StoredSummary, Summary


@pytest.mark.parametrize("browser", EXECUTABLE_NAMES)
async def test_category_hides_the_other_contracts(browser, tmp_path):
    outcomes = {}
    for name, labels in {"a.txt": ["insurance"], "b.txt": ["audit_rights", "insurance"]}.items():
        get_output_paths(tmp_path / name).rows.touch()
        summary = Summary(*[bytes(32)] * 3, 2, 0, 0, dict.fromkeys(labels, 1), [])
        outcomes[Path(name)] = StoredSummary(summary, bytes(32), ())
    await store_room(RefusingClient(set()), tmp_path, outcomes, 1_000)
    read_table = ("read", "#contracts tbody")
    steps = {
        "all": [("open", (tmp_path / "room.html").as_uri()), read_table],
        "audit": [("click", "[for=with-0]"), read_table],
        "insurance": [("click", "[for=with-1]"), read_table],
    }
    views = run_steps(browser, steps)["views"]
    assert {
        name: [word for word in view["#contracts tbody"][0].split() if word.endswith(".txt")]
        for name, view in views.items()
    } == {"all": ["a.txt", "b.txt"], "audit": ["b.txt"], "insurance": ["a.txt", "b.txt"]}
