"""One checker per guarantee. Each yields a description of every violation."""

import asyncio
import gc
from fractions import Fraction
from functools import cache
from math import comb
from types import FunctionType, ModuleType

import msgspec

from tests.simulation.sockets import read_message_type
from tests.support.network import TENANT_ID
from tests.support.signed_log import is_valid_entry
from tests.support.store import MemoryStore
from venire.feed.errors import ConflictError, UnknownRequestError
from venire.gateway.executor.failure_detector import NodeState
from venire.gateway.executor.request import Request
from venire.ledger.ledger import Ledger
from venire.ledger.outcomes import OutcomeIndex
from venire.ledger.schema import Tables
from venire.protocol import bls
from venire.protocol.effects import decode_effects
from venire.protocol.entries import Ban, Evict, LoggedEntry, decode_record
from venire.protocol.errors import VerificationError
from venire.protocol.messages import Message
from venire.protocol.requests import compute_request_key
from venire.protocol.verifier import Verifier
from venire.replica.messages import Share

_TABLES = Tables(MemoryStore())
# Replicas learn signatures at different times, and only gateways count usage. Every other row is
# a function of the log.
_LOCAL_PREFIXES = (
    _TABLES.signatures.encode_key(b""),
    _TABLES.signed_round.encode_key(b""),
    _TABLES.unpublished_usage.encode_key(b""),
    _TABLES.cursors.encode_key(b"usage"),
    _TABLES.cursors.encode_key(b"tenant-index"),
    _TABLES.erased_accepts.encode_key(b""),
)


class ShareMonitor:
    """Watches the wire: a signer shares only durable rounds, and one header per round."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._proposals = {}
        self.violations = {}
        cluster.loop.frame_filters.append(self._inspect_frame)

    def _inspect_frame(self, source, destination, frame):
        if read_message_type(frame) == "Share":
            proposal = msgspec.msgpack.decode(frame[4:], type=Share).proposal
            number = proposal.header.round
            if self._proposals.setdefault(number, proposal) != proposal:
                self.violations[f"{source.name} signed a second header for round {number}"] = None
            store = self._cluster.machines[source.name].store
            if not store.is_durable(_TABLES.rounds.encode_key(number)):
                self.violations[f"{source.name} signed round {number} before its fsync"] = None
        return [(frame, 0.0)]


def _group_by_request_id(history):
    groups = {}
    for operation in history:
        groups.setdefault(operation.request_id, []).append(operation)
    return groups.values()


def _read_rules_version(cluster, machine):
    return cluster.read_header(machine.name).rules_version if machine.store.items else 0


def _read_latest_tables(cluster):
    """From rules version 4, only an archive that has finished its backfill holds every row."""
    names = [
        machine.name
        for machine in cluster.list_machines("gateway", "signer")
        if not cluster.read_tables(machine.name).history_start.get(0)
        and (machine.role == "gateway" or _read_rules_version(cluster, machine) < 4)
    ]
    return cluster.read_tables(max(names, key=cluster.read_signed_round))


def check_answers(cluster, history):
    """P1: every outcome verifies offline, and every output is the model's."""
    verifier = Verifier(cluster.keys.genesis, _read_latest_tables(cluster).epochs.get)
    for reply, operation in {item.reply: item for item in history if item.has_outcome()}.items():
        try:
            verifier.verify_reply(reply, tenant_id=TENANT_ID)
        except VerificationError as error:
            yield f"{operation} does not verify: {error}"
        if reply.output and [reply.output.logits] != cluster.engine.run_model(
            [reply.text.encode()]
        ):
            yield f"{operation} has an output that differs from the model's"


def check_unique_outcomes(cluster, history):
    """P2: a request ID has one text, which a client submitted, and one outcome."""
    for operations in _group_by_request_id(history):
        answered = [item for item in operations if item.reply]
        texts = {item.reply.text for item in answered}
        texts.update(item.text for item in answered if item.text is not None)
        if len(texts) > 1 or not texts <= {item.text for item in operations}:
            yield f"{operations[0].request_id} has several texts, or one that nobody submitted"
        if len({item.reply for item in answered if item.has_outcome()}) > 1:
            yield f"{operations[0].request_id} has several outcomes"


def check_termination(cluster, history):
    """P3: every gateway finally serves the outcome of every acknowledged request."""
    for operations in _group_by_request_id(history):
        if any(item.reply for item in operations):
            for operation in {item.gateway_name: item for item in operations}.values():
                if not operation.has_outcome():
                    yield f"the last read of an acknowledged request was {operation}"


@cache
def _compute_capture_bound(roster_size, dishonest_count, signer_count, rank_count):
    """Evaluate the quorum formula independently of `venire.protocol.quorum`."""
    capture_count = sum(
        comb(dishonest_count, count) * comb(roster_size - dishonest_count, rank_count - count)
        for count in range(signer_count, rank_count + 1)
    )
    skipped_count = rank_count - signer_count
    weight = (skipped_count + 1) * (skipped_count + 2)
    return Fraction(capture_count * weight, comb(roster_size, rank_count))


def check_quorums(cluster, history):
    """P4: an answer has six quorums, and a refusal follows the deadline."""
    tables = _read_latest_tables(cluster)
    for reply, operation in {item.reply: item for item in history if item.has_outcome()}.items():
        if reply.certificate is None:
            yield f"{operation} has no certificate"
        elif reply.status == "certified":
            header = reply.certificate.draw.header
            for bitmap in reply.certificate.evidence.bitmaps:
                bits = int.from_bytes(bitmap, "little")
                bound = _compute_capture_bound(
                    header.roster_size, header.dishonest_count, bits.bit_count(), bits.bit_length()
                )
                if bound > Fraction(1, 2**60):
                    yield f"{operation} has a committee with capture bound {float(bound):.3g}"
        else:
            outcome = OutcomeIndex(tables).get_state(
                compute_request_key(TENANT_ID, reply.request_id)
            )
            deadlines_ms = tables.entries[outcome.accept_position].entry.deadlines_ms
            if reply.certificate.outcome.header.time_ms <= deadlines_ms[outcome.accept_index]:
                yield f"{operation} precedes its deadline"


def check_linearizability(cluster, history):
    """No read is stale, and a conflict needs another text."""
    for operations in _group_by_request_id(history):
        for later in operations:
            earlier = [item for item in operations if item.reply and item.end_s < later.start_s]
            if earlier and later.error is UnknownRequestError:
                yield f"{later} follows {earlier[0]}"
            if later.get_status() == "pending" and any(item.has_outcome() for item in earlier):
                yield f"{later} follows an outcome"
            if later.error is ConflictError and any(
                item.reply and item.reply.text == later.text for item in operations
            ):
                yield f"{later} carried the bound text"


def _select_later_rows(rows, start):
    """Return the rows that a store must hold exactly although its history begins at `start`."""
    tables = Tables(MemoryStore(rows))
    by_position = (tables.entries, tables.payloads, tables.dropped_items, tables.outcome_rounds)
    stops = dict.fromkeys((*by_position, tables.settled_commits), start.log_position + 1)
    stops |= dict.fromkeys((tables.rounds, tables.state_changes), start.round + 1)
    stops[tables.epochs] = tables.rounds[start.round].header.epoch
    for table, stop in stops.items():
        for key, _ in table.scan_encoded(None):
            if int.from_bytes(key) < stop:
                del table[key]
    # A replica that started from a checkpoint keeps no output of a request that was pending then.
    for _, effects in tables.state_changes.scan():
        for run in decode_effects(effects).outcome_runs:
            if run.accept_position <= start.log_position:
                del tables.payloads[run.settle_position], tables.dropped_items[run.settle_position]
    del tables.cursors[b"retained-checkpoint"]
    # The state hashes in the headers cover the checkpoints.
    for table in (
        tables.outcomes,
        tables.history_start,
        tables.checkpoints,
        tables.checkpoint_pages,
        tables.retained_checkpoints,
        tables.retained_pages,
    ):
        for key in table.list_keys():
            del table[key]
    return {key: row for key, row in rows.items() if key not in tables.buffer.changes}


def check_agreement(cluster, history):
    """Each replica's store equals a sequential replay of the log up to the same round.

    The replay looks up each key in the outcome rows, so it is also the oracle of the key sets.
    """

    def select_rows(store):
        items = store.items.items()
        return {key: value for key, value in items if not key.startswith(_LOCAL_PREFIXES)}

    def matches_replay(machine):
        rows, expected = select_rows(machine.store), select_rows(store)
        if machine.role == "signer" and ledger.header.rules_version >= 4:
            # It keeps the outcome rows only of earlier requests.
            prefix = _TABLES.outcomes.encode_key(b"")
            expected = {
                key: row for key, row in expected.items() if key[:1] != prefix or key in rows
            }
        if start := cluster.read_tables(machine.name).history_start.get(0):
            rows, expected = (_select_later_rows(items, start) for items in (rows, expected))
        return rows == expected

    machines_by_round = {}
    for machine in cluster.list_machines("gateway", "signer"):
        if counters := cluster.read_tables(machine.name).counters.get(0):
            machines_by_round.setdefault(counters.round, []).append(machine)
    store = MemoryStore()
    ledger = Ledger(cluster.keys.genesis, store)
    for record in cluster.log.records:
        entry, payload = decode_record(record.data)
        logged = LoggedEntry(
            record.position, entry, is_valid_entry(ledger, entry), record.is_deferred
        )
        if ledger.apply_entry(logged, payload):
            signature = bls.sign_message(cluster.keys.beacon_secret, ledger.header.compute_hash())
            ledger.tables.write_signature(ledger.header.round, signature, with_round=True)
            for machine in machines_by_round.pop(ledger.header.round, ()):
                if not matches_replay(machine):
                    yield f"{machine.name} differs from the replay at round {ledger.header.round}"
    for round_number in machines_by_round.keys() - {0}:
        yield f"a replica is at {round_number=}, which the replay does not reach"


def check_sanctions(cluster, history):
    """No honest node is evicted, banned or quarantined."""
    nodes = cluster.list_machines("node")
    honest_names = {item.node_keys.public_key: item.name for item in nodes if not item.strategy}
    for _, logged in _read_latest_tables(cluster).entries.scan():
        if logged.is_valid and isinstance(entry := logged.entry, Ban | Evict):
            for key in entry.public_keys if isinstance(entry, Ban) else [entry.public_key]:
                if key in honest_names:
                    yield f"{type(entry).__name__} at {logged.position} names {honest_names[key]}"
    for process, gateway in cluster.gateways.items():
        for record in gateway.driver.executor.detector.list_members(NodeState.QUARANTINED):
            if record.public_key in honest_names:
                yield f"{process.name} quarantined {honest_names[record.public_key]}"


def list_reachable_objects(root):
    """Follow references and closures, but not classes, modules, globals or the event loop."""
    found, stack = {}, [root]
    while stack:
        value = stack.pop()
        if id(value) in found or isinstance(value, type | ModuleType | asyncio.AbstractEventLoop):
            continue
        found[id(value)] = value
        is_function = isinstance(value, FunctionType)
        stack += (value.__closure__ or ()) if is_function else gc.get_referents(value)
    return list(found.values())


def check_memory(cluster, history):
    """An idle executor retains no request, task or reply."""
    for process, gateway in cluster.gateways.items():
        if process.is_alive:
            objects = list_reachable_objects(gateway.driver.executor)
            if retained := [value for value in objects if isinstance(value, Request | Message)]:
                type_name = type(retained[0]).__name__
                yield f"{process.name} retains {len(retained)} objects such as a {type_name}"


CHECKERS = {
    "P1": check_answers,
    "P2": check_unique_outcomes,
    "P3": check_termination,
    "P4": check_quorums,
    "linearizability": check_linearizability,
    "agreement": check_agreement,
    "sanctions": check_sanctions,
    "memory": check_memory,
}
