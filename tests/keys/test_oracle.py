"""A ledger with a key set computes the headers of one that looks up each key in its own rows.

The headers cover each bound mask and each checkpoint. Between rounds, the first ledger crashes,
installs ranges, discards its open round and starts from checkpoints.
"""

import asyncio
from functools import cache, partial
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tests.simulation.keys import KeyDisk
from tests.support.fakes import use_fake_curve
from tests.support.signed_log import create_log
from tests.support.store import MemoryStore
from tests.support.traffic import TrafficWriter, generate_steps
from venire.ledger import checkpoints
from venire.ledger.checkpoints import decode_page, list_signed_rounds
from venire.ledger.history import read_stored_rounds
from venire.ledger.ledger import Ledger
from venire.ledger.pruning import list_deleted_ranges
from venire.ledger.ranges import RoundRange, split_rounds
from venire.ledger.schema import Tables
from venire.protocol.authorization import sign_tenants
from venire.protocol.effects import decode_effects
from venire.protocol.entries import Accept, Bind, Certify
from venire.replica.keys import key_set
from venire.replica.keys.store import KeyStore
from venire.runtime import cancel_tasks

pytestmark = pytest.mark.usefixtures("short_intervals")


@pytest.fixture(autouse=True)
def fake_curve():
    with use_fake_curve():
        yield


@cache
def write_reference(seed):
    """Return the log, its rounds, and by round the manifest and pages of each checkpoint."""

    def copy_checkpoint(completed, signature):
        if row := log.ledger.checkpoints.rows.get(completed.header.round):
            pages = log.ledger.tables.checkpoint_pages
            manifest = pages[row.manifest_hash]
            copies[completed.header.round] = (
                manifest,
                [pages[item] for item in decode_page(manifest).values()],
            )

    log, copies = create_log(rules_version=3 + seed % 2, epoch_duration_ms=200), {}
    log.round_listeners.append(copy_checkpoint)
    writer = TrafficWriter(log)
    for index, step in enumerate(generate_steps(seed, 200)):
        if index == 30:
            log.change_policy(rules_version=4)
        if index % 40 == 0:
            log.append_entry(log.keys.sign_leave(log.nodes.pop()))
            log.nodes += log.add_nodes(1)
        writer.apply_step(step)
        log.cut_round()
    rounds = list(read_stored_rounds(log.ledger.tables, range(1, log.ledger.header.round + 1)))
    assert sum(bool(decode_effects(stored.state_changes).state_hash) for stored in rounds) >= 3
    return log, rounds, copies


class InlineWorker:
    """Runs each call in order, after a random number of iterations of the event loop."""

    def __init__(self, disk, network_id, random):
        disk.begin_operation = lambda: True
        self._store, self._random, self._calls = KeyStore(disk, network_id), random, asyncio.Queue()

    async def start(self):
        pass

    async def wait_for_failure(self):
        while True:
            future, method, arguments = await self._calls.get()
            result = method(self._store, *arguments)
            for _ in range(self._random.choice((0, 1, 5))):
                await asyncio.sleep(0)
            future.set_result(result)

    def submit(self, method, *arguments):
        self._calls.put_nowait((future := asyncio.Future(), method, arguments))
        return future


@pytest.mark.parametrize("seed", range(4))
async def test_key_set_gives_the_reference_headers(seed, monkeypatch, tmp_path):
    (log, rounds, _), random = write_reference(seed), Random(seed)
    store, disk = MemoryStore(), KeyDisk()
    monkeypatch.setattr(
        key_set, "KeyWorker", lambda _, network_id: InlineWorker(disk, network_id, random)
    )

    async def apply_entries(stored_entries):
        entries = [item.decode_entry() for item in stored_entries]
        await keys.prepare_entries(entries)
        for logged, item in zip(entries, stored_entries, strict=True):
            keys.apply_entry(logged, item.payload)

    async def follow_rounds():
        while ledger.header.round < len(rounds) and random.random() > 0.02:
            upcoming = rounds[ledger.header.round :]
            # These lookups precede the commits and evictions of the rounds before their entries.
            for item in random.choice(upcoming[:30]).entries:
                keys.start_lookup(item.position, item.decode_entry().entry)
            if random.random() < 0.03:
                # A log that has lost records can put a later `Accept` at the next position.
                entries = [item.decode_entry() for stored in upcoming for item in stored.entries]
                for logged in [item for item in entries if isinstance(item.entry, Accept)][-1:]:
                    position = ledger.position + 1
                    await keys.prepare_entries([logged := replace(logged, position=position)])
                    if len(upcoming) > 25 and keys.apply_entry(logged, b""):
                        return  # It has completed a round, which the crash discards.
                keys.discard_open_round()
                ledger.install_rounds(upcoming[: random.randint(1, 25)])
            else:
                await apply_entries(upcoming[0].entries)
                assert ledger.header == upcoming[0].header
                ledger.tables.write_signature(
                    ledger.header.round, upcoming[0].signature, with_round=True
                )
            keys.handle_signed_round()
            await asyncio.sleep(0)

    ledger = Ledger(log.keys.genesis, store, has_outcome_index=False)
    while ledger.header.round < len(rounds):
        keys = key_set.KeySet(
            ledger,
            tmp_path,
            get_signed_header=partial(getattr, ledger, "header"),
            sync_ledger=lambda: asyncio.sleep(0),
        )
        tasks = [asyncio.create_task(keys.run()), asyncio.create_task(follow_rounds())]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        await cancel_tasks(*tasks)
        done.pop().result()
        disk = disk.copy_after_crash(random)
        ledger = Ledger(log.keys.genesis, store, has_outcome_index=False)


@pytest.mark.parametrize("seed", range(4))
def test_each_checkpoint_suffices_for_every_later_header(seed):
    log, rounds, copies = write_reference(seed)
    tables = log.ledger.tables
    for number, (manifest, pages) in copies.items():
        ledger = Ledger(log.keys.genesis, MemoryStore(), has_outcome_index=False)
        ledger.install_rounds(rounds[:20])
        ledger.install_checkpoint(
            manifest, pages, [tables.signatures[item] for item in list_signed_rounds(number)]
        )
        reference = Ledger(log.keys.genesis, log.store)
        ledger.get_keys_hash = reference.get_keys_hash
        for key_range in list_deleted_ranges(ledger.tables, ledger.history_start):
            store = ledger.tables.buffer.store
            store.write(dict.fromkeys(dict(store.scan(*key_range))))
        assert ledger.header == rounds[number - 1].header and ledger.tables.rounds.get(20) is None
        for stored in rounds[number:]:
            masks = {
                item.position: item.bound_mask
                for item in decode_effects(stored.state_changes).bindings
            }
            for item in stored.entries:
                ledger.apply_entry(
                    item.decode_entry(), item.payload, bound_mask=masks.get(item.position)
                )
            assert ledger.header == stored.header
            ledger.tables.write_signature(stored.header.round, stored.signature, with_round=True)


def test_pages_are_a_function_of_the_state_and_expire_with_their_checkpoints():
    log, rounds, copies = write_reference(1)
    last_round, expected_hashes = max(copies), set()
    for number in sorted(copies)[-3:]:
        expected_hashes |= {
            checkpoints.hash_page(page) for page in (copies[number][0], *copies[number][1])
        }
    assert set(log.ledger.tables.checkpoint_pages.list_keys()) == expected_hashes
    ledger = Ledger(log.keys.genesis, MemoryStore())
    ledger.install_rounds(rounds[: last_round - 1])
    ledger.checkpoints.rows.clear()  # It then encodes every row, instead of the changed ones.
    ledger.install_rounds(rounds[last_round - 1 : last_round])
    assert ledger.checkpoints.rows[last_round] == log.ledger.checkpoints.rows[last_round]


def test_each_table_is_state_or_history():
    """A new table that a rule reads must be part of the checkpoints."""
    tables = Tables(MemoryStore())
    state = [*tables.list_large_state_tables(), *dict(tables.list_small_state_rows([]))]
    names = {
        name
        for name, value in vars(tables).items()
        if getattr(value, "table", value) in tables.list_tables()
        and getattr(value, "table", value) not in state
    }
    history = (
        "rounds signatures state_changes entries epochs settled_commits outcomes outcome_rounds"
    )
    payloads = "payloads dropped_items reseals due_reseals payload_gaps"
    local = "signed_round cursors unpublished_usage history_start tenant_chunks tenant_masks"
    local += " erased_accepts"
    copies = "checkpoints checkpoint_pages changed_rows retained_checkpoints retained_pages"
    assert names <= set(f"{history} {payloads} {local} {copies}".split())


def test_staged_range_of_version_4_survives_its_encoding():
    _, rounds, _ = write_reference(1)
    round_range, _ = split_rounds(rounds, [stored.decode_entries() for stored in rounds])
    assert {Bind, Certify} <= {type(change.entry) for change in round_range.payload_changes}
    encoded = msgspec.msgpack.encode(round_range)
    assert msgspec.msgpack.encode(
        msgspec.msgpack.decode(encoded, type=RoundRange).payload_changes
    ) == msgspec.msgpack.encode(round_range.payload_changes)


def test_installed_rounds_hold_a_change_of_the_tenants_and_the_next_checkpoint(short_intervals):
    log = create_log(rules_version=4)
    options = {"network_id": log.ledger.network_id, "operator_secret": log.keys.operator_secret}
    assert log.append_entry(sign_tenants(b"tenants", None, **options))
    while log.cut_round().round < 80:
        log.advance_time(2)
    ledger = Ledger(log.keys.genesis, MemoryStore())
    ledger.install_rounds(list(read_stored_rounds(log.ledger.tables, range(1, 81))))
    assert ledger.checkpoints.rows == log.ledger.checkpoints.rows
