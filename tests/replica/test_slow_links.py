"""Catch-up over links on which one transfer takes longer than a query's timeout."""

from msgspec.structs import replace

from tests.replica.test_catch_up import restart_without_disk
from tests.support.entries import build_binding
from venire.protocol.entries import Sync, encode_record
from venire.protocol.payloads import ItemizedPayload
from venire.replica import catch_up
from venire.replica.messages import Transfer

CHUNK_SIZE_BYTES = 4096
PAYLOAD = ItemizedPayload(b"", [bytes(32 * 1024)]).encode()


def limit_peer_rates(loop, name, *, bytes_per_second):
    """Deliver the frames of each peer to `name` in chunks, at `bytes_per_second`."""

    def split_frame(source, destination, frame):
        if destination.name != name:
            return [(frame, 0.0)]
        chunks, time_s = [], max(free_times_s.get(source, 0.0), loop.now_s)
        for start in range(0, len(frame), CHUNK_SIZE_BYTES):
            chunk = frame[start : start + CHUNK_SIZE_BYTES]
            time_s += len(chunk) / bytes_per_second
            chunks.append((chunk, time_s - loop.now_s))
        free_times_s[source] = time_s
        return chunks

    free_times_s = {}
    loop.frame_filters.append(split_frame)
    loop.mean_latency_s = 0.0  # A random latency would reorder the chunks.


def append_large_rounds(cluster, round_count, *, deadline_ms=0):
    for index in range(round_count):
        entry = build_binding(
            cluster.read_header(),
            PAYLOAD,
            gateway="gateway-1",
            model_id=cluster.keys.model_id,
            request_keys=(index.to_bytes(32),),
            input_commitments=(bytes(32),),
            deadlines_ms=(deadline_ms,),
        )
        cluster.log.append_record(encode_record(entry, PAYLOAD))
        cluster.log.append_record(encode_record(Sync(bytes(32))))
    cluster.loop.run_for(2)


def test_slow_transfers_complete_and_are_seldom_repeated(cluster, monkeypatch):
    def count_rounds(source, destination, transfer):
        round_counts.append(len(transfer.rounds))
        return [transfer]

    monkeypatch.setattr(catch_up, "_FIRST_FETCH_ROUND_COUNT", 24)
    monkeypatch.setattr(catch_up, "_MAX_FETCH_ROUND_COUNT", 24)
    append_large_rounds(cluster, 200)
    append_large_rounds(cluster, 200)
    round_counts, target_round = [], cluster.read_signed_round("signer-4")
    cluster.loop.intercept_messages(Transfer, count_rounds)
    limit_peer_rates(cluster.loop, "signer-0", bytes_per_second=100_000)
    restart_without_disk(cluster, "signer-0")
    assert cluster.loop.run_until(
        lambda: cluster.read_signed_round("signer-0") >= target_round, timeout_s=40
    )
    assert sum(round_counts) < 2 * target_round


def test_payload_gap_is_filled_by_a_slow_transfer(cluster):
    def omit_payloads(source, destination, transfer):
        rounds = [
            replace(stored, entries=[replace(entry, payload=b"") for entry in stored.entries])
            for stored in transfer.rounds
        ]
        return [replace(transfer, rounds=rounds)]

    def count_gaps():
        return len(list(cluster.read_tables("signer-0").payload_gaps.scan()))

    append_large_rounds(cluster, 16, deadline_ms=2**50)
    cluster.loop.intercept_messages(Transfer, omit_payloads)
    restart_without_disk(cluster, "signer-0")
    cluster.loop.run_for(5)
    assert count_gaps()
    cluster.loop.frame_filters.clear()
    limit_peer_rates(cluster.loop, "signer-0", bytes_per_second=100_000)
    assert cluster.loop.run_until(lambda: not count_gaps(), timeout_s=40)
