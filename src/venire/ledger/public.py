"""A ledger that can also follow the public log, whose redacted entries name no request."""

from msgspec.structs import replace

from venire.ledger.ledger import Ledger
from venire.ledger.schema import Tables
from venire.protocol import entries
from venire.protocol.effects import decode_effects
from venire.protocol.entries import LoggedEntry, PublicEntry, PublicRound
from venire.protocol.header import Header


def read_auditor_round(tables: Tables, round_number: int) -> PublicRound:
    """Add the effects that an audit from a checkpoint cannot compute without the key set."""
    public_round = tables.read_public_round(round_number)
    if public_round.header.rules_version >= 4 and (data := tables.state_changes.get(round_number)):
        effects = decode_effects(data)
        if effects.bindings or effects.state_hash:
            return replace(public_round, effects=data)
    return public_round


class PublicLedger(Ledger):
    """After the first `apply_public_entry`, it knows no request and cannot use `apply_entry`."""

    def apply_public_entry(self, logged: PublicEntry) -> None:
        self.requests.open_accepts.clear()
        self.position, entry = logged.position, logged.entry
        if isinstance(entry, entries.RedactedAccept | entries.Redacted) or not logged.is_valid:
            return
        if isinstance(entry, entries.RedactedSettle):
            if entry.evidence.is_summed():
                self._settle_commit(self.position, entry.evidence.compute_commitment())
                return
            # An eviction before version 4 reads its evidence.
            entry = entries.Settle(
                evidence=entry.evidence,
                randomness=entry.randomness,
                request_keys=(entry.requests_hash,),
                input_commitments=(entry.requests_hash,),
                payload_hash=entry.payload_hash,
            )
            self.tables.entries[self.position] = LoggedEntry(self.position, entry, True)
        self._apply_valid_entry(entry)

    def _apply_erasures(self, *arguments: object, **options: object) -> None:
        """An export holds no payloads."""

    def end_public_round(self, header: Header) -> None:
        self._adopt_header(header)
