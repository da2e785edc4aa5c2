"""An audit that resumes from its state reaches the verdict of a whole one."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec import json
from msgspec.structs import replace

from tests.analysis.export import write_export
from tests.support.commands import invoke_command
from tests.support.histories import generate_log
from tests.support.network import InMemoryNetwork
from venire.analysis.audit import replay, resumption
from venire.analysis.audit.errors import AuditError
from venire.analysis.audit.resumption import AuditStateError, audit_export
from venire.client import public_log
from venire.protocol.limits import RULES_VERSION


@pytest.fixture(autouse=True)
def use_threads(monkeypatch):
    """Starting the processes would take most of each test's time."""
    monkeypatch.setattr(replay, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1))


@pytest.fixture
def network(tmp_path):
    network = InMemoryNetwork(rules_version=3)
    network.infer("The first clause.", "first")
    write_export(network.ledger, tmp_path / "export")
    return network


def run_audit(log, directory, report_round=lambda number: None, *, state_name="state"):
    return audit_export(
        directory / "export",
        log.keys.genesis,
        directory / state_name,
        process_count=1,
        report_round=report_round,
    )


def set_last_round(directory, number):
    manifest = replace(public_log.read_manifest(directory / "export"), round=number)
    (directory / "export" / public_log.MANIFEST_NAME).write_bytes(json.encode(manifest))


@pytest.mark.parametrize("is_redacted", [False, True])
@pytest.mark.parametrize(
    "options", [{"rules_version": 1, "upgrade_cycle": 1}, {"rules_version": RULES_VERSION}]
)
def test_audit_in_parts_gives_the_report_of_a_whole_one(tmp_path, is_redacted, options):
    log = generate_log(0, cycle_count=3, **options)
    last_round = log.cut_round().round
    write_export(log.ledger, tmp_path / "export", is_redacted=is_redacted)
    expected, audited_rounds = run_audit(log, tmp_path, state_name="whole")[0], []
    for number in [*range(1, last_round, last_round // 10), last_round, last_round]:
        set_last_round(tmp_path, number)
        report, _ = run_audit(log, tmp_path, audited_rounds.append)
    assert report == expected
    assert audited_rounds == list(range(1, last_round + 1))
    assert len(list(tmp_path.glob("state/audit-part-*"))) == 1


def test_interrupted_audit_resumes_after_its_last_part(network, tmp_path, monkeypatch):
    def interrupt_third_round(number):
        if number == 3:
            raise KeyboardInterrupt

    with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr(resumption, "_PART_DURATION_S", 0)
        run_audit(network.log, tmp_path, interrupt_third_round)
    report, earlier_round_count = run_audit(network.log, tmp_path)
    assert (report.last_header, earlier_round_count) == (network.ledger.header, 2)


def test_copied_and_extended_export_keeps_its_audited_rounds(network, tmp_path):
    last_round = run_audit(network.log, tmp_path)[0].last_header.round
    network.add_nodes(1)
    network.infer("The second clause.", "second")
    shutil.rmtree(tmp_path / "export")
    write_export(network.ledger, tmp_path / "export")
    report, earlier_round_count = run_audit(network.log, tmp_path)
    assert (report.counters.certified_count, earlier_round_count) == (2, last_round)


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [("rounds", '"is_valid":true', '"is_valid":false'), ("epochs", '"epoch":1', '"epoch":2')],
)
def test_record_that_is_altered_after_its_audit_fails_the_next(network, tmp_path, name, old, new):
    last_round = run_audit(network.log, tmp_path)[0].last_header.round
    [path] = (tmp_path / "export" / name).iterdir()
    content = path.read_text()
    path.write_text(content.replace(old, new, 1))
    for _ in range(2):
        with pytest.raises(AuditError):
            run_audit(network.log, tmp_path)
    path.write_text(content)
    assert run_audit(network.log, tmp_path)[1] == last_round


def test_failed_part_is_not_saved(network, tmp_path):
    """The replay passes a wrong signature, which a job finds later."""
    [path] = (tmp_path / "export/rounds").iterdir()
    *rounds, last = public_log.iterate_rounds(tmp_path / "export")
    path.write_bytes(
        json.Encoder().encode_lines([*rounds, replace(last, signature=rounds[0].signature)])
    )
    for _ in range(2):
        with pytest.raises(AuditError, match="beacon signature"):
            run_audit(network.log, tmp_path)


def test_state_of_another_release_or_a_longer_export_is_not_used(network, tmp_path, monkeypatch):
    last_round = run_audit(network.log, tmp_path)[0].last_header.round
    monkeypatch.setattr(resumption, "version", lambda name: "another")
    assert run_audit(network.log, tmp_path)[1] == 0
    set_last_round(tmp_path, last_round - 1)
    report, earlier_round_count = run_audit(network.log, tmp_path)
    assert (report.last_header.round, earlier_round_count) == (last_round - 1, 0)


def test_state_inside_the_export_is_refused(network, tmp_path):
    with pytest.raises(AuditStateError, match="outside the export"):
        run_audit(network.log, tmp_path, state_name="export/state")


def test_command_resumes_from_the_cache_directory(network, tmp_path, monkeypatch):
    monkeypatch.setattr("venire.cli.audit._MIN_SAVED_ROUND_COUNT", 1)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    arguments = ["audit", f"{tmp_path}/export", "--genesis", f"{tmp_path}/export/genesis.json"]
    first, second = (invoke_command(*arguments).output for _ in range(2))
    assert f"State        {tmp_path}/cache/venire/audits/" in first
    assert second.replace(f"Resumed      after round {network.ledger.header.round}\n", "") == first
    assert second != first and "1 certified" in first
