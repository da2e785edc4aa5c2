"""The barrier of the benchmark across machines, between threads on loopback."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.distributed import exchange
from tests.support.ports import allocate_address

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")


@pytest.fixture
def executor(monkeypatch):
    monkeypatch.setattr(exchange, "_PORT", int(allocate_address().rpartition(":")[2]))
    with ThreadPoolExecutor(len(HOSTS)) as executor:
        yield executor


def test_files_reach_all_machines_or_only_the_first(executor, tmp_path):
    def share_files(index):
        own, directory = exchange.Exchange(HOSTS, index), tmp_path / str(index)
        directory.mkdir()
        for name, is_broadcast in ((f"all-{index}", True), (f"first-{index}", False)):
            (directory / name).write_bytes(bytes(1_000_000))
            own.share_files(directory, [directory / name], is_broadcast=is_broadcast)
        return sorted(path.name for path in directory.iterdir())

    first, _, last = executor.map(share_files, range(3))
    assert first == ["all-0", "all-1", "all-2", "first-0", "first-1", "first-2"]
    assert last == ["all-0", "all-1", "all-2", "first-2"]


def test_machine_that_exits_is_named(executor):
    first, second, last = executor.map(exchange.Exchange, [HOSTS] * 3, range(3))
    second._streams[0].close()
    with pytest.raises(ConnectionError, match=r"127\.0\.0\.2 has exited"):
        first.gather_payloads()
    for own in (first, last):
        for stream in own._streams.values():
            stream.close()
