"""A key set in the calling process, for a ledger that is no replica's and holds signed rounds."""

from collections.abc import Mapping
from pathlib import Path

from venire.files import create_directory
from venire.ledger.keys import KeyBatch, KeyOverlay, read_key_batches, select_key_batches
from venire.ledger.ledger import CompletedRound, Ledger
from venire.protocol.effects import RoundEffects
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import LoggedEntry
from venire.protocol.errors import VerificationError
from venire.replica.keys.database import KeyDatabase
from venire.replica.keys.key_set import KEY_SET_RULES_VERSION
from venire.replica.keys.store import KeyStore


class LocalKeySet:
    """It reads the entries of earlier versions only once the ledger has reached version 4."""

    def __init__(self, ledger: Ledger, directory: Path) -> None:
        create_directory(directory, mode=0o700)
        self._ledger, self._database = ledger, KeyDatabase(directory)
        self.store = KeyStore(self._database, ledger.network_id)
        self.store.open(ledger.position)
        self._is_filled = False
        ledger.get_keys_hash = lambda position: self.store.get_progress().keys_hashes[position]
        self._claimed_masks: Mapping[int, int] = {}

    def adopt_effects(self, effects: RoundEffects) -> None:
        """For a set that lacks the keys before a checkpoint, take the next round's claims.

        They say which other keys were bound before it, and what the whole set's hash is.
        """
        self._claimed_masks = {item.position: item.bound_mask for item in effects.bindings}
        self._ledger.get_keys_hash = lambda _: effects.state_hash[HASH_SIZE_BYTES:]

    def apply_entry(self, logged: LoggedEntry, payload: bytes) -> CompletedRound | None:
        ledger, bound_mask = self._ledger, None
        if ledger.header.rules_version < KEY_SET_RULES_VERSION:
            return ledger.apply_entry(logged, payload)
        self._fill_store()
        for batch in select_key_batches([logged]):
            unbound_mask = self._insert_keys(batch)
            bound_mask = self._claimed_masks.get(batch.position, unbound_mask)
            if bound_mask & ~unbound_mask:
                raise VerificationError(f"the entry at position={batch.position} binds a key again")
        completed = ledger.apply_entry(logged, payload, bound_mask=bound_mask)
        if completed and completed.header.round in ledger.checkpoints.rows:
            self._save_store(is_checkpoint=True)
        return completed

    def save(self) -> None:
        """Let a later instance continue after the ledger's last round, which is complete."""
        if self._is_filled:
            self._save_store(is_checkpoint=False)

    def close(self) -> None:
        self._database.close()

    def _fill_store(self) -> None:
        if self._is_filled:
            return
        ledger, start = self._ledger, self.store.get_progress().position + 1
        checkpoint_positions = ledger.checkpoints.list_positions()
        for position in (*checkpoint_positions, ledger.position):
            if position >= start:
                for batch in read_key_batches(ledger.tables, range(start, position + 1)):
                    self._insert_keys(batch)
                self.store.commit_batches([], position, position in checkpoint_positions)
                start = position + 1
        self._is_filled = True

    def _insert_keys(self, batch: KeyBatch) -> int:
        overlay = KeyOverlay()
        bound_mask = overlay.insert_keys(batch, *self.store.find_stored_masks([batch]))
        self.store.commit_batches(overlay.batches, batch.position, False)
        return bound_mask

    def _save_store(self, *, is_checkpoint: bool) -> None:
        self.store.commit_batches([], self._ledger.position, is_checkpoint)
        self.store.save_state(self._ledger.checkpoints.list_positions())
