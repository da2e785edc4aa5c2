from contextlib import closing, suppress
from random import Random

import pytest

from tests.support.batches import ManualBatch
from tests.support.disks import read_all_files
from tests.support.fakes import FakeEngine, use_fake_curve
from tests.support.network import TENANT_ID, InMemoryNetwork
from tests.support.signed_log import create_log
from tests.support.store import MemoryStore
from tests.support.waiting import wait_until_async
from venire.archive.erasure.eraser import build_reseal
from venire.feed.errors import PrunedError
from venire.ledger.erasure import is_authentic_payload
from venire.ledger.history import read_stored_rounds
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.ledger.sweeps import drop_pruned_outputs, drop_version_1_copies
from venire.protocol.entries import Accept, Erase, ErasureTarget, Sync
from venire.protocol.payloads import encode_mask
from venire.protocol.requests import compute_request_key
from venire.tenancy.keyring import UnreadablePayloadError


@pytest.fixture(params=[1, 2])
def network(request):
    with use_fake_curve():
        yield InMemoryNetwork(engine=FakeEngine(), rules_version=request.param)


def upgrade_rules(network):
    assert network.log.change_policy(rules_version=2)
    network.log.advance_epoch()


def erase_request(network, request_id):
    state = network.ledger.requests.get_state(compute_request_key(TENANT_ID, request_id))
    target = ErasureTarget(state.accept_position, encode_mask(1 << state.accept_index))
    assert network.log.append_entry(Erase(gateway="gateway-0", nonce=bytes(32), targets=(target,)))
    network.log.cut_round()


def submit_together(network, request_ids):
    """Each text is its request ID."""
    requests = [network.create_request(item, item, deadline_ms=20_000) for item in request_ids]
    network.bind_requests(requests)
    for request in requests:
        if (
            request.key
            in network.ledger.requests.pending.keys() - network.executor.scheduler.requests
        ):
            network.executor.scheduler.add_request(request, network.now_ms)


def run_background_work(network):
    ledger = network.ledger
    list(drop_pruned_outputs(ledger))
    list(drop_version_1_copies(ledger))
    network.log.cut_round()
    for key, _ in list(ledger.tables.due_reseals.scan()):
        for gateway in ("gateway-0", "gateway-1"):
            record = build_reseal(ledger, network.keyring, int.from_bytes(key), gateway=gateway)
            assert network.log.append_entry(*record)
    network.log.cut_round()


def decrypt_store(network):
    """Return every text, and the number of outputs, that the secret recovers."""
    tables, texts, outputs = network.ledger.tables, [], []
    for key, payload in tables.payloads.scan():
        entry = tables.entries[key].entry
        if int.from_bytes(key) <= network.ledger.get_pruned_position():
            continue
        for index in range(len(entry.request_keys)):
            with suppress(UnreadablePayloadError):
                if isinstance(entry, Accept):
                    texts.append(network.keyring.open_inputs(payload).read_text(index).decode())
                else:
                    opened = network.keyring.open_outputs(payload, entry.request_keys)
                    outputs.append(opened.read_output(index))
    return sorted(filter(None, texts)), sum(map(bool, outputs))


def test_erasure_removes_every_copy_and_keeps_the_other_requests_of_the_batch(network):
    submit_together(network, "abc")
    submit_together(network, "bd")
    network.run_until_idle()
    expected = list(map(network.get_reply, "acd"))
    upgrade_rules(network)
    erase_request(network, "b")
    run_background_work(network)
    assert decrypt_store(network) == (list("acd"), 3)
    network.reader = type(network.reader)(network.ledger, network.keyring)
    assert list(map(network.get_reply, "acd")) == expected
    submit_together(network, "b")
    network.log.cut_round()
    assert decrypt_store(network) == (list("acd"), 3)
    with pytest.raises(PrunedError):
        network.get_reply("b")


def test_output_of_a_request_that_was_erased_while_pending_is_not_kept(network):
    submit_together(network, "ab")
    upgrade_rules(network)
    erase_request(network, "a")
    with pytest.raises(PrunedError):
        network.get_reply("a")
    network.run_until_idle()
    run_background_work(network)
    assert network.ledger.counters.certified_count == 2
    assert decrypt_store(network) == (["b"], 1)
    network.assert_certified([network.get_reply("b")])


def test_pruning_removes_an_output_that_was_settled_after_the_pruned_round(network):
    submit_together(network, "a")
    pruned_round = network.log.cut_round().round
    submit_together(network, "b")
    network.run_until_idle()
    assert network.log.change_policy(pruned_round=pruned_round)
    upgrade_rules(network)
    run_background_work(network)
    assert decrypt_store(network) == (["b"], 1)
    network.assert_certified([network.get_reply("b")])


def test_prune_sweep_repeats_the_deletions_of_a_discarded_round(network):
    upgrade_rules(network)
    submit_together(network, "a")
    pruned_round = network.log.cut_round().round
    network.run_until_idle()
    assert network.log.change_policy(pruned_round=pruned_round)
    network.log.advance_epoch()
    ledger, settled_round = network.ledger, network.ledger.header.round
    for _ in range(16):
        network.log.cut_round()
    sweep = drop_pruned_outputs(ledger)
    for _ in range(settled_round // 16 - pruned_round // 16 + 1):
        next(sweep)
    network.log.apply_entry(Sync(bytes(32)), is_valid=False)
    ledger.discard_open_round()
    list(sweep)
    run_background_work(network)
    assert decrypt_store(network) == ([], 0)


@pytest.mark.parametrize("seed", range(4))
def test_catch_up_from_current_and_outdated_peers_gives_the_same_payloads(network, seed):
    def read_rounds():
        return list(read_stored_rounds(source.tables, range(1, source.header.round + 1)))

    random, source, snapshots, request_ids, erased_ids = Random(seed), network.ledger, [], [], set()
    for cycle_index in range(8):
        batch = random.sample([str(number) for number in range(20)], random.randint(1, 4))
        submit_together(network, batch)
        request_ids += batch
        if cycle_index == 3:
            upgrade_rules(network)
        for request_id in random.sample(request_ids, 2 * (cycle_index >= 3)):
            erase_request(network, request_id)
            erased_ids.add(request_id)
        network.run_until_idle()
        snapshots.append(read_rounds())
        if cycle_index >= 3:
            run_background_work(network)
    expected_ids = sorted(set(request_ids) - erased_ids)
    assert decrypt_store(network) == (expected_ids, len(expected_ids))

    snapshots.append(read_rounds())
    ledger = Ledger(network.genesis, MemoryStore())
    while ledger.header != source.header:
        rounds = random.choice(snapshots)[ledger.header.round :][: random.randint(1, 12)]
        entries = [
            (item.decode_entry(), item.payload) for stored in rounds for item in stored.entries
        ]
        assert all(is_authentic_payload(*entry) for entry in entries)
        if rounds and random.random() < 0.7:
            ledger.install_rounds(rounds)
            continue
        for entry in entries:
            if ledger.apply_entry(*entry):
                number = ledger.header.round
                ledger.tables.write_signature(
                    number, source.tables.signatures[number], with_round=True
                )
    list(drop_version_1_copies(ledger))
    ledger.tables.buffer.flush()
    for name in ("payloads", "dropped_items", "reseals", "due_reseals", "payload_gaps"):
        assert dict(getattr(ledger.tables, name).scan()) == dict(
            getattr(source.tables, name).scan()
        )


@pytest.mark.parametrize("is_flushed", [False, True])
@pytest.mark.parametrize("kept_size_bytes", [64, 4096], ids=["rewritten", "zeroed"])
async def test_purge_removes_deleted_and_overwritten_payloads_from_every_file(
    tmp_path, is_flushed, kept_size_bytes
):
    def find_stored_keys():
        data = read_all_files(tmp_path)
        return [key for key, value in rows.items() if value in data]

    rows = {b"y%d" % index: Random(index).randbytes(64) for index in range(4)}
    rows[b"y4"] = Random(4).randbytes(kept_size_bytes)
    with closing(RocksStore(tmp_path)) as store:
        store.write(rows)
        if is_flushed:
            await store.purge_in_thread()
        store.write({b"y2": None, b"y3": b"other", b"e": b"", b"o": b""})
        store.delete_range(b"y0", b"y2")
        assert find_stored_keys() == list(rows)
        await store.purge_in_thread()
        await wait_until_async(lambda: find_stored_keys() == [b"y4"])


async def test_purge_does_not_rewrite_the_files_between_an_old_and_a_new_payload(tmp_path):
    """The payloads are still rows, as in a store of version 2."""
    marker = Random(0).randbytes(64)
    with closing(RocksStore(tmp_path)) as store:
        for index in range(8):
            store.write({b"y%d" % index: marker * (index == 4) + bytes(10 * 2**20)})
            store._compact_payloads(b"y")
        paths = {path for path in tmp_path.glob("*.sst") if path.stat().st_size > 2**20}
        store.write({b"y4": None, b"y9": b"new"})
        await store.purge_in_thread()
    assert marker not in read_all_files(tmp_path)
    # The purge has also moved the first two.
    assert sum(not path.exists() for path in paths) == 3 < len(paths)


def test_erasure_of_a_future_position_has_no_effect_on_a_replica_that_catches_up():
    log = create_log()
    position = log.ledger.position + 3
    target = ErasureTarget(position, b"\x01")
    assert log.append_entry(Erase(gateway="gateway-0", nonce=bytes(32), targets=(target,)))
    log.cut_round()
    assert ManualBatch(log).accept() and log.ledger.position == position
    log.cut_round()
    ledger, numbers = Ledger(log.keys.genesis, MemoryStore()), range(1, log.ledger.header.round + 1)
    ledger.install_rounds(list(read_stored_rounds(log.ledger.tables, numbers)))
    assert ledger.get_erased_mask(position) == log.ledger.get_erased_mask(position) == 0
