# The archive as its own process: plan

**State:** prepared, not built. `venire.archive` imports nothing of the gateway, and `archive/archive.py` assembles it. It still runs in the
main process of `gateway/ledger_gateway.py`.

## Why

A ledger gateway's loop applies every request of the network, serves lookups, and runs its own executor. The first two delay the third, which is why
[reads have a budget](gateway-cpu.md). Two kinds of gateway also mean two implementations of the store, reads, binding lookups and node admission.

## What crosses the boundary today

Most of it already has a feed message, because light gateways need it. These do not:

| Use | Today | As a process |
| --- | --- | --- |
| `Host.tenant_directory` | The eraser and the usage report read the gateway's directory. | The archive builds its own from its ledger. Under rules version 2 it needs `tenants_path`. |
| `Host.take_read_token` | A tombstone takes a read token. | The calling gateway takes it before it forwards the `EraseRequest`, and the archive keeps a bucket per gateway. |
| `Host.handle_call` | A light gateway's reads wait in the host's queues, for fairness and for the host's unappended requests. | The archive gets its own rotation by tenant, with a fixed share. A `DELETE` of a bulk item reaches its gateway by `FindUnboundKeys`, as for a light one. |
| `Host.find_unbound_keys` | A direct call. | Deleted: the local gateway is one more subscriber. |
| `Archive.handle_round` returns conflicts | The driver drops those requests. | Deleted: `FeedRound.unbound_keys`. |
| `Archive.adopt_requests` | A poll every 50 ms, with the scheduled keys. | New `Adopt(requests)` to the local gateway, in chunks of 1,024. `LightHeartbeat` gains `served_model_ids` and `is_congested`. The gateway skips what it has scheduled. `_origins` moves to the adopter, so that it gets the finished keys. |
| `LedgerRegistrar` | Reads the membership, and appends joins and leaves. | New `CheckJoin`/`CheckLeave` and `Membership(public_key, update)`, pushed while a link is pending. It is the largest piece, and only a gateway with a local archive admits new nodes, as today. |
| `Follower.peers` | Also accepts `SubscribeFailures`. | The archive owns the peer port, so it relays the local gateway's reports. That keeps addresses and certificates unchanged. |
| `Status.is_serving`, `api_port` | Attributes. | From the local gateway's heartbeat. |
| Ledger metrics, backups | The gateway's registry and control socket. | A `GetLedgerMetrics` operation. The control socket stays with the store. |

## Steps

Each can land alone.

1. Give the archive its own tenant directory, read queues and read tokens. `Host` is then empty, and goes.
2. Add the messages for takeover and membership, over an in-process connection pair.
3. Make `LedgerGateway` a `LightGateway` whose first source is that pair. Delete `LedgerGateway`, `Gateway`'s abstract methods, `RosterRegistrar`, and `Store`, `Reads` and
   `Operations` as protocols. The simulator's seeds change here, since there are more messages.
4. Fork the archive with `fork_child` before the event loop starts, with the beacon's verifier pool as its children. The pair becomes a Unix socket. Either process's exit ends both.
   The simulator's `_fork_child` needs no change, but the crash of one of the two needs a test.
5. Let a gateway fall back to a remote archive while its own catches up. Until then it only uses its own.

## What to check

- **Trust.** Ledger gateways verify every round today. Steps 3 and 4 keep that, since the source is the gateway's own child. Step 5 must wait until a header commits to the latest
  tenants, or a hostile source could give every gateway earlier API keys.
- **Names.** A gateway and its archive share one name and certificate. `light_statuses` and `get_gateway_statuses` must not count it twice, and `wait_out_leases` must still end on the archives' confirmations alone.
- **Latency.** A lone request gains a local hop for its lookup, its draw and its outcome. Skip the lookup while the gateway is idle, since a duplicate then costs nothing that matters.
- **Verification.** `RemoteStore` checks a header every 0.5 s. For the local archive that pairing is wasted.
- **Fault tests.** `crashing_gateway.py` patches `Follower.append_entry`, which the gateway will no longer call. It must patch `RemoteStore`, and kill both processes. `list_process_tree` must become recursive.
- **Rolling upgrade.** The new messages use only the local connection, so no peer sees them.
