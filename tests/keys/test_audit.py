"""An auditor's replay recomputes the key set and the checkpoints."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from tests.analysis.export import write_export
from tests.analysis.test_audit_resumption import run_audit, set_last_round
from tests.support.batches import ManualBatch
from tests.support.signed_log import create_log
from venire.analysis.audit import replay
from venire.protocol.effects import decode_effects
from venire.protocol.entries import LoggedEntry


@pytest.mark.usefixtures("short_intervals")
def test_audit_resumes_across_checkpoints_and_takes_one_prefix_as_one_key(tmp_path, monkeypatch):
    monkeypatch.setattr(replay, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1))
    log = create_log(rules_version=3)
    assert ManualBatch(log, ["old"]).accept() and log.change_policy(rules_version=4)
    log.advance_epoch()
    batch = ManualBatch(log, ["old", "new"])
    twin = batch.request_keys[0][:16] + bytes(16)
    entry = replace(batch.build_accept(), request_keys=(twin, batch.request_keys[1]))
    # This is the mask of a replica's key set.
    log.ledger.apply_entry(
        LoggedEntry(log.ledger.position + 1, entry, True), batch.payload, bound_mask=0b10
    )
    while log.cut_round().round < 230:
        log.advance_time(2)
        if log.ledger.header.round % 20 == 0:
            assert ManualBatch(log, ["new", str(log.ledger.header.round)]).accept()
    assert decode_effects(log.ledger.tables.state_changes[224]).state_hash
    write_export(log.ledger, tmp_path / "export")
    for number in (2, 80, 100, 230):
        set_last_round(tmp_path, number)
        report, _ = run_audit(log, tmp_path)
    assert report.last_complete_round == 230
