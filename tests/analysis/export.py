"""Writes an in-memory network's public log as `venire export` would."""

import msgspec

from venire.client.public_log import EPOCHS, MANIFEST_NAME, ROUNDS, LogManifest
from venire.ledger.public import read_auditor_round
from venire.protocol.entries import redact_round


def write_export(ledger, output_directory, *, is_redacted=False, checkpoint_round=0):
    """Also write `genesis.json` into `output_directory`."""
    header = ledger.header

    def read_round(number):
        public_round = read_auditor_round(ledger.tables, number)
        return redact_round(public_round) if is_redacted else public_round

    for series, first_number, last_number, read_record in (
        (ROUNDS, checkpoint_round + 1, header.round, read_round),
        (EPOCHS, 0, header.epoch, ledger.tables.epochs.get),
    ):
        (output_directory / series.name).mkdir(parents=True)
        for numbers in series.iterate_pages(last_number, from_number=first_number):
            lines = msgspec.json.Encoder().encode_lines(map(read_record, numbers))
            series.get_page_path(output_directory, numbers.start).write_bytes(lines)
    manifest = LogManifest(
        version=1,
        network_id=header.network_id,
        round=header.round,
        epoch=header.epoch,
        is_current=True,
        checkpoint_round=checkpoint_round,
    )
    (output_directory / MANIFEST_NAME).write_bytes(msgspec.json.encode(manifest))
    (output_directory / "genesis.json").write_bytes(msgspec.json.encode(ledger.genesis))
