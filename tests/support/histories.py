"""Random logs that contain every type of entry."""

from tests.support.batches import ManualBatch
from tests.support.signed_log import create_log
from venire.protocol.entries import Ban, ReportAbsence


def generate_log(seed, *, cycle_count):
    """Return a `SignedLog` after `cycle_count` random permutations of all operations."""
    log = create_log(6, seed=seed, planned_size=4)
    keys, random = log.keys, log.keys.random

    def choose_node():
        return keys.nodes[random.choice(log.ledger.membership.epoch.roster)]

    def open_batch(deadline_ms=60_000):
        batch = ManualBatch(log, [str(random.randrange(100)) for _ in range(3)])
        batch.accept(deadline_ms=deadline_ms)
        return batch if batch.commit() else None

    def settle_and_evict():
        if (batch := open_batch()) and batch.settle():
            execution = batch.build_execution(random.randrange(6), output_root=bytes(32))
            public_key, position = choose_node().public_key, log.ledger.position
            log.append_entry(batch.build_eviction(public_key, execution, settle_position=position))

    def report_absence():
        absent_key = choose_node().public_key
        for name in ("gateway-0", "gateway-1"):
            log.append_entry(ReportAbsence(name, (absent_key, choose_node().public_key)))

    operations = [
        open_batch,
        settle_and_evict,
        report_absence,
        lambda: open_batch(deadline_ms=1),
        lambda: log.add_nodes(3),
        lambda: log.append_entry(keys.sign_leave(choose_node())),
        lambda: log.append_entry(keys.sign_revocation(choose_node())),
        lambda: log.append_entry(Ban("gateway-2", (choose_node().public_key,))),
        lambda: log.change_policy(planned_size=random.randint(2, 6)),
        lambda: log.append_record(random.choice(log.records)),
        lambda: log.append_record(random.randbytes(8)),
    ]
    for _ in range(cycle_count):
        log.advance_time(random.choice((1, 500, 40_000)))
        for operation in random.sample(operations, len(operations)):
            operation()
    log.advance_epoch()
    log.cut_round()
    return log
