"""An auditor's replay recomputes the key set and the checkpoints."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from msgspec.structs import replace

from tests.analysis.export import write_export
from tests.analysis.test_audit_resumption import run_audit, set_last_round
from tests.support.batches import ManualBatch
from tests.support.signed_log import create_log
from venire.analysis.audit import replay
from venire.client.public_log import CHECKPOINT_NAME
from venire.ledger.checkpoints import list_exported_pages
from venire.protocol.api import CheckpointPart
from venire.protocol.effects import decode_effects
from venire.protocol.entries import LoggedEntry
from venire.protocol.errors import VerificationError
from venire.replica.checkpoints.serving import build_offer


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


def write_checkpoint(ledger, export_directory, round_number, alter_parts=list, *, is_redacted=True):
    manifest = ledger.checkpoints.read_manifest(round_number)
    page_hashes = list_exported_pages(manifest, is_redacted=is_redacted)
    parts = [msgspec.msgpack.encode(build_offer(ledger, round_number))]
    parts += (ledger.checkpoints.read_page(round_number, item) for item in page_hashes)
    lines = [CheckpointPart(round_number, len(parts), data) for data in alter_parts(parts)]
    (export_directory / CHECKPOINT_NAME).write_bytes(msgspec.json.Encoder().encode_lines(lines))
    return parts


@pytest.mark.usefixtures("short_intervals")
def test_audit_starts_at_a_checkpoint_that_names_no_request(tmp_path, monkeypatch):
    """Before and after the checkpoint, nodes leave and their invites are used again."""
    monkeypatch.setattr(replay, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1))
    log, request_keys = create_log(rules_version=4), []
    nodes = list(log.keys.nodes.values())
    (old_batch := ManualBatch(log, ["old"])).commit()
    while (number := log.cut_round().round) < 230:
        log.advance_time(2)
        if number >= 82 and old_batch:  # Its draw precedes the checkpoint's signatures.
            assert old_batch.settle()
            old_batch = None
        if number % 10 == 0:
            batch = ManualBatch(log, [str(number)])
            assert batch.accept()
            request_keys += batch.request_keys
            assert log.append_entry(log.keys.sign_leave(nodes[0]))
            nodes[0] = log.keys.create_node(replaced=nodes[0])
            assert log.append_entry(nodes[0].join)
            log.advance_epoch()
    last_round = log.ledger.header.round
    write_export(log.ledger, tmp_path / "export", is_redacted=True, checkpoint_round=80)
    parts = write_checkpoint(log.ledger, tmp_path / "export", 80)
    assert not any(key in part for key in request_keys for part in parts)
    for number in (100, last_round):
        set_last_round(tmp_path, number)
        report, earlier_round_count = run_audit(log, tmp_path)
    assert (report.last_header, earlier_round_count) == (log.ledger.header, 100)
    for alter_parts, message in (
        (lambda parts: parts[:-1], "pages differ"),
        (lambda parts: [parts[0].replace(log.ledger.tables.signatures[79], bytes(48))], "commits"),
    ):
        write_checkpoint(log.ledger, tmp_path / "export", 80, alter_parts)
        with pytest.raises(VerificationError, match=message):
            run_audit(log, tmp_path)


@pytest.mark.usefixtures("short_intervals")
@pytest.mark.parametrize("rebinds_key", [False, True])
def test_auditor_checks_the_outcomes_after_a_checkpoint(tmp_path, monkeypatch, rebinds_key):
    """One request is pending at the checkpoint, and one that has finished is sent again."""
    monkeypatch.setattr(replay, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1))
    log = create_log(rules_version=4)

    def advance_to_round(number):
        while log.cut_round().round < number:
            log.advance_time(2)

    def certify_requests(request_ids):
        batch = ManualBatch(log, request_ids)
        assert batch.accept() and batch.commit() and batch.settle()

    certify_requests(["old"])
    assert (pending_batch := ManualBatch(log, ["pending"])).accept()
    advance_to_round(90)
    assert pending_batch.commit() and pending_batch.settle()
    certify_requests(["old", "new"])
    if rebinds_key:
        entry = (batch := ManualBatch(log, ["new"])).build_accept()
        logged = LoggedEntry(log.ledger.position + 1, entry, True)
        log.ledger.apply_entry(logged, batch.payload, bound_mask=1)
    advance_to_round(230)
    write_export(log.ledger, tmp_path / "export", checkpoint_round=80)
    write_checkpoint(log.ledger, tmp_path / "export", 80, is_redacted=False)
    if rebinds_key:
        with pytest.raises(VerificationError, match="binds a key again"):
            run_audit(log, tmp_path)
        return
    for number in (85, 150, 230):
        set_last_round(tmp_path, number)
        report, _ = run_audit(log, tmp_path)
    assert (report.last_complete_round, report.counters.certified_count) == (230, 3)
