import pytest

from venire.cluster.directory import match_predecessors
from venire.cluster.layout import ProcessSpec


@pytest.mark.parametrize(
    ("added", "removed", "expected"),
    [
        ("hd", "dh", "hd"),
        ("hh", "hd", "h-"),
        ("hhhhd", "hhhhh", "-----"),
        ("hhhhhd", "hh", "h-----"),
    ],
)
def test_reissuing_never_raises_the_dishonest_share(added, removed, expected):
    strategies = {"h": None, "d": "forge"}
    specs = [ProcessSpec(name=kind, role="node", strategy=strategies[kind]) for kind in removed]
    matches = match_predecessors([strategies[kind] for kind in added], specs)
    assert "".join(spec.name if spec else "-" for spec in matches) == expected
