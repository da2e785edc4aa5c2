"""A log whose entries are validated, applied and signed as soon as they are appended."""

from msgspec.structs import replace

from tests.support.fakes import FAKE_MANIFEST
from tests.support.keys import START_TIME_MS, NetworkKeys
from tests.support.store import MemoryStore
from venire.ledger.ledger import Ledger
from venire.ledger.validation import list_signature_checks
from venire.protocol import bls
from venire.protocol.entries import LoggedEntry, Sync, build_commit, decode_record, encode_record


def is_valid_entry(ledger, entry):
    checks = list_signature_checks(ledger, entry)
    return checks is not None and all(function(*arguments) for function, arguments in checks)


class SignedLog:
    def __init__(self, keys, *, node_count=0, store=None):
        self.keys = keys
        self.store = MemoryStore() if store is None else store
        self.ledger = Ledger(keys.genesis, self.store)
        # The record at index `i` has log position `i + 1`.
        self.records = []
        self.round_listeners = []
        self.set_time(START_TIME_MS)
        self.nodes = self.add_nodes(node_count)

    def append_record(self, data, *, is_deferred=False):
        """Return the verdict on the record."""
        self.records.append(data)
        entry, payload = decode_record(data)
        is_valid = is_valid_entry(self.ledger, entry)
        self.apply_entry(entry, payload, is_valid=is_valid, is_deferred=is_deferred)
        return is_valid

    def apply_entry(self, entry, payload=b"", *, is_valid=True, is_deferred=False):
        logged = LoggedEntry(self.ledger.position + 1, entry, is_valid, is_deferred)
        if completed := self.ledger.apply_entry(logged, payload):
            header = completed.header
            signature = bls.sign_message(self.keys.beacon_secret, header.compute_hash())
            self.ledger.tables.write_signature(header.round, signature, with_round=True)
            for listener in self.round_listeners:
                listener(completed, signature)

    def append_entry(self, entry, payload=b""):
        return self.append_record(encode_record(entry, payload))

    def build_commit(self, commitment, gateway="gateway-0"):
        return build_commit(commitment, gateway=gateway, policy=self.ledger.membership.epoch.policy)

    def read_state(self):
        """Return every row that an invalid entry must leave unchanged, flushed or not."""
        tables = self.ledger.tables
        history = (tables.entries, tables.rounds, tables.signatures, tables.signed_round)
        prefixes = tuple(
            table.encode_key(b"") for table in (*history, tables.state_changes, tables.counters)
        )
        rows = self.store.items | tables.buffer.changes
        return (
            {key: row for key, row in rows.items() if row and not key.startswith(prefixes)},
            replace(self.ledger.counters, round=0, round_tokens=0),
            self.ledger.time_ms,
        )

    def assert_rejected(self, entry, payload=b""):
        """Append `entry`, which must be well formed, invalid and a no-op."""
        state = self.read_state()
        assert decode_record(encode_record(entry, payload)) == (entry, payload)
        assert not self.append_entry(entry, payload), f"{entry} is valid"
        assert self.read_state() == state

    def append_tick(self, signer_index, time_ms):
        round_number = self.ledger.header.round
        return self.append_entry(
            self.keys.sign_tick(signer_index, round_number=round_number, time_ms=time_ms)
        )

    def set_time(self, time_ms):
        for signer_index in range(3):
            self.append_tick(signer_index, time_ms)

    def advance_time(self, duration_ms):
        self.set_time(self.ledger.time_ms + duration_ms)

    def advance_epoch(self):
        self.advance_time(self.ledger.membership.epoch.policy.epoch_duration_ms)
        return self.ledger.membership.epoch

    def cut_round(self):
        self.append_entry(Sync(bytes(32)))
        return self.ledger.header

    def add_nodes(self, node_count):
        """Join `node_count` nodes, and return them once the roster lists them."""
        nodes = [self.keys.create_node() for _ in range(node_count)]
        for node in nodes:
            assert self.append_entry(node.join)
        self.advance_epoch()
        return nodes

    def change_policy(self, **fields):
        latest = self.ledger.membership.get_latest_policy()
        policy = replace(latest, **{"sequence": latest.sequence + 1, **fields})
        return self.append_entry(self.keys.sign_policy(policy))


def create_log(node_count=10, *, store=None, **fields):
    """`fields` are those of `NetworkKeys` and of the policy."""
    keys = NetworkKeys(FAKE_MANIFEST, **{"planned_size": 10} | fields)
    return SignedLog(keys, node_count=node_count, store=store)
