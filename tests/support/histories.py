"""Random logs that contain every type of entry."""

from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.signed_log import create_log
from venire.protocol import entries
from venire.protocol.authorization import sign_tenants
from venire.protocol.policy import ModelSettings


def generate_log(seed, *, cycle_count, upgrade_cycle=None, upgraded_version=3, **policy_fields):
    """Return a `SignedLog` after `cycle_count` random permutations of all operations.

    The policy changes to the rules `upgraded_version` within the permutation `upgrade_cycle`.
    """
    log = create_log(6, seed=seed, planned_size=4, **policy_fields)
    keys, random = log.keys, log.keys.random

    def choose_node():
        return keys.nodes[random.choice(log.ledger.membership.epoch.roster)]

    def open_batch(deadline_ms=60_000):
        excluded_keys = log.ledger.membership.epoch.roster[1::3]
        request_ids = [str(random.randrange(100)) for _ in range(3)]
        batch = ManualBatch(log, request_ids, excluded_keys=excluded_keys)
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
            log.append_entry(entries.ReportAbsence(name, (absent_key, choose_node().public_key)))

    def leave_and_return():
        node = choose_node()
        use_count = log.ledger.membership.get_use_count(node.join.invite.invite_key)
        log.append_entry(keys.sign_leave(node, use_count))
        log.advance_time(random.choice((1, 2_000)))
        log.append_entry(keys.sign_rejoin(node, use_count + 1))

    def issue_invites():
        expiry_ms = log.ledger.time_ms + 3_000
        nodes = [
            keys.create_node(expiry_ms=expiry_ms, replaced=old) for old in (choose_node(), None)
        ]
        log.append_entry(keys.sign_issue(nodes))
        log.append_entry(nodes[0].join)

    def append_gateway_entries():
        name, digest = "gateway-1", entries.hash_payload(PAYLOAD)
        for version in (1, random.randint(2, 3)):
            log.append_entry(
                entries.PutRecord(gateway=name, key=digest, version=version, value=PAYLOAD)
            )
        target = entries.ErasureTarget(0, b"\x01")
        log.append_entry(entries.Erase(gateway=name, nonce=digest, targets=(target,)))

    def change_tenants():
        previous = tenant_changes[-1] if tenant_changes else None
        entry = sign_tenants(
            PAYLOAD,
            previous,
            network_id=keys.network_id,
            operator_secret=keys.operator_secret,
            voided_keys=(bytes(32),) * (log.ledger.header.rules_version > 3),
        )
        if log.append_entry(entry):
            tenant_changes.append(entry)

    def void_requests():
        batch = ManualBatch(log, [str(random.randrange(100, 200)) for _ in range(3)])
        void = entries.Void(
            gateway="gateway-2", nonce=bytes(32), request_keys=batch.request_keys[1:]
        )
        log.append_entry(void)
        batch.accept()

    def change_span():
        settings = ModelSettings(keys.model_id, None, random.choice((1, 2, 3, 6)))
        log.change_policy(model_settings=(settings,))

    tenant_changes = []
    for cycle_index in range(cycle_count):
        operations = [
            open_batch,
            settle_and_evict,
            report_absence,
            lambda: open_batch(deadline_ms=1),
            lambda: log.add_nodes(3),
            lambda: log.append_entry(keys.sign_leave(choose_node())),
            lambda: log.append_entry(keys.sign_revocation(choose_node())),
            lambda: log.append_entry(entries.Ban("gateway-2", (choose_node().public_key,))),
            lambda: log.change_policy(planned_size=random.randint(2, 6)),
            lambda: log.append_record(random.choice(log.records)),
            lambda: log.append_record(random.randbytes(8)),
        ]
        if cycle_index == upgrade_cycle:
            operations.append(
                lambda: log.change_policy(rules_version=upgraded_version) and log.advance_epoch()
            )
        if log.ledger.header.rules_version > 1:
            operations += [leave_and_return, issue_invites, append_gateway_entries, change_span]
        if log.ledger.header.rules_version > 2:
            operations.append(change_tenants)
        if log.ledger.header.rules_version > 3:
            operations.append(void_requests)
        log.advance_time(random.choice((1, 500, 40_000)))
        for operation in random.sample(operations, len(operations)):
            operation()
    log.advance_epoch()
    log.cut_round()
    return log
