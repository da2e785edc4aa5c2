import time

import pytest

from venire.node.limits import HoursError, SizeError, UsageMeter, parse_hours, parse_size
from venire.node.status import StatusReport


@pytest.mark.parametrize(
    ("hours", "expected_hours"),
    [
        ("9:00-11:00", [9, 10]),
        ("22:00-02:00", [0, 1, 22, 23]),
        ("01:30 - 03:30, 23:00-24:00", [2, 3, 23]),
        ("00:00-24:00", list(range(24))),
    ],
)
def test_node_works_only_within_its_hours(monkeypatch, hours, expected_hours):
    meter, working_hours = UsageMeter(StatusReport(), hours=hours), []
    monkeypatch.setattr(time, "localtime", lambda: time.gmtime(3600 * hour))
    for hour in range(24):
        if not meter.find_pause_reason():
            working_hours.append(hour)
    assert working_hours == expected_hours


@pytest.mark.parametrize("hours", ["", "9-17", "09:00", "09:00-24:01", "09:60-10:00", "1:00-2:00,"])
def test_malformed_hours_are_refused(hours):
    with pytest.raises(HoursError, match="22:00-07:00"):
        parse_hours(hours)


@pytest.mark.parametrize(
    ("size", "expected"), [("500MB", 5 * 10**8), ("1.5 GiB", 3 << 29), ("2g", 2 * 10**9)]
)
def test_size_has_a_decimal_or_binary_unit(size, expected):
    assert parse_size(size) == expected


@pytest.mark.parametrize("size", ["500", "-1MB", "nanGB", "1 MB each", ""])
def test_malformed_size_is_refused(size):
    with pytest.raises(SizeError, match="a number and a unit"):
        parse_size(size)
