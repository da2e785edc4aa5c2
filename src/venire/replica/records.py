"""Log records that a replica holds until a threshold of signers has given their verdicts."""

from collections import deque

from venire.log.interface import LogRecord
from venire.protocol.entries import LoggedEntry, decode_record
from venire.replica.messages import Proposal


class PendingRecords(deque[LogRecord]):
    def decode_round(
        self, proposal: Proposal, after_position: int
    ) -> list[tuple[LoggedEntry, bytes]] | None:
        """Return the entries and payloads of `proposal`, or None if its last record is missing."""
        if not self or self[-1].position < proposal.header.log_position:
            return None
        entries = []
        for record in self:
            if record.position > proposal.header.log_position:
                break
            if record.position <= after_position:
                continue
            is_valid = record.position not in proposal.invalid_positions
            entry, payload = decode_record(record.data, is_known_valid=is_valid)
            logged = LoggedEntry(record.position, entry, is_valid, bool(record.is_deferred))
            entries.append((logged, payload))
        return entries

    def discard_records(self, *, through_position: int) -> None:
        while self and self[0].position <= through_position:
            self.popleft()
