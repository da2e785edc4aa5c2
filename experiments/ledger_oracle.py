"""Prints a digest of everything that the ledger derives from seeded, irregular request traffic.

python -m experiments.ledger_oracle [SEED_COUNT]

Run it with the `venire` and `tests` of two commits. Equal output means equal headers, stored rows,
completed rounds and request states, which a change without new rules must preserve.
"""

import sys
from hashlib import sha256
from random import Random

from tests.support.signed_log import create_log
from venire.ledger.ledger import Ledger
from venire.protocol import entries
from venire.protocol.evidence import Evidence
from venire.protocol.payloads import ItemizedPayload, hash_items


def build_fields(requests):
    keys, commitments = zip(*requests, strict=True)
    payload = ItemizedPayload(b"", list(keys)).encode()
    hashes = {"payload_hash": entries.hash_payload(payload), "items_hash": hash_items(payload)}
    return {"request_keys": keys, "input_commitments": commitments, **hashes}, payload


def compute_digest(seed):
    random, digest, accepts = Random(seed), sha256(), []
    log = create_log(seed=seed, rules_version=random.choice((1, 2, 3, 3)))
    model_ids, known_requests = [log.keys.model_id] * 7 + [bytes(32)], []

    def record_round(completed, signature):
        digest.update(repr(completed).encode())

    def disturb_requests(requests):
        for _ in range(random.choice((0, 0, 1, 5))):
            key, commitment = random.choice(random.choice((known_requests, requests)))
            request = (key, random.choice((commitment, commitment, bytes(32))))
            requests.insert(random.randint(0, len(requests)), request)
        return requests[:256]

    def accept_requests():
        size = random.choice((1, 2, 5, 20, 256))
        requests = [(random.randbytes(32), random.randbytes(32)) for _ in range(size)]
        requests = random.choice(accepts)[1][:] if accepts and random.random() < 0.1 else requests
        known_requests.extend(requests)
        requests = disturb_requests(requests)
        delays_ms = random.sample((-1, 0, 100, 101, 700, 5_000, 5_001, 2**40), random.randint(1, 3))
        deadlines_ms = tuple(log.ledger.time_ms + random.choice(delays_ms) for _ in requests)
        fields, payload = build_fields(requests)
        fields |= {"gateway": f"gateway-{random.randrange(2)}", "deadlines_ms": deadlines_ms}
        log.apply_entry(entries.Accept(model_id=random.choice(model_ids), **fields), payload)
        accepts.append((log.ledger.position, requests))

    def settle_requests():
        requests = []
        for _, accepted in random.choices(accepts[-3:], k=random.choice((1, 1, 3))):
            start = random.choice((0, 0, random.randrange(len(accepted))))
            requests += accepted[start : start + random.choice((1, 3, 256, 256))]
        fields, payload = build_fields(disturb_requests(requests))
        evidence = Evidence(
            nonce=random.randbytes(32),
            model_id=random.choice(model_ids),
            roots=(bytes(32),) * 7,
            workers=(0,) * 6,
            worker_signatures=(bytes(48),) * 6,
            bitmaps=(b"\1",) * 6,
            aggregates=(bytes(48),) * 6,
        )
        log.apply_entry(log.build_commit(evidence.compute_commitment()))
        if random.random() < 0.5:  # An `Accept` can share the round of its `Settle`.
            accept_requests()
            fields, payload = build_fields(disturb_requests(accepts[-1][1] + requests))
        log.apply_entry(entries.Settle(evidence=evidence, randomness=bytes(48), **fields), payload)

    def erase_requests():
        target = entries.ErasureTarget(random.choice(accepts[-3:])[0], random.randbytes(2))
        log.apply_entry(entries.Erase(gateway="gateway-0", nonce=bytes(32), targets=(target,)))

    def restart_ledger():
        log.cut_round()
        if log.ledger.position == log.ledger.header.log_position:
            log.ledger = Ledger(log.keys.genesis, log.store)

    def advance_time():
        log.advance_time(random.choice((1, 100, 100, 600, 4_000, 4_000_000)))

    log.round_listeners.append(record_round)
    accept_requests()
    operations = [accept_requests, settle_requests, advance_time] * 3
    for _ in range(150):
        random.choice([*operations, erase_requests, restart_ledger])()
        registry = log.ledger.requests
        states = [registry.get_state(key) for key, _ in random.choices(known_requests, k=20)]
        summary = (registry.count_pending_by_model(), +registry.gateway_pending_counts)
        digest.update(repr((states, list(registry.pending.items()), summary)).encode())
    digest.update(repr(sorted(log.store.items.items())).encode())
    counters = log.ledger.counters
    return f"{counters.certified_count} certified, {counters.refused_count} refused, " + (
        digest.hexdigest()
    )


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]) if sys.argv[1:] else 20):
        print(f"{seed=}: {compute_digest(seed)}")
