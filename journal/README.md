# Journal

One file per design decision: the problem, every option with its numbers, and what failed. An entry is true of the commit that it names,
and [the manual](../README.md#documentation) of today's code. [bugs/](bugs/) has one file per fault.

## Start here

- [Where the time goes](time-table.md)
- [Measuring a run against its limit](measuring.md)
- [Design review](design-review.md)
- [Where the documents contradicted each other or the brief](contradictions.md)
- [The baseline](baseline.md)
- [The figures of release 0.3.0](figures-0.3.0.md)
- [The textbook design, and fixed against adaptive quorums](textbook-design.md)

## Protocol

- [Beacon: a threshold signature of the header that holds the commitment](beacon.md)
- [Quorum: adaptive, over one ranking](quorum.md)
- [Votes: BLS aggregates in G1, verified as sums](aggregation.md)
- [Vote signatures](vote-signatures.md)
- [Capture, grinding and churn: the shipped design beside naive ones](capture-and-grinding.md)
- [Protocol version 2: versioned rules, invites and a redacted log](protocol-version-2.md)
- [One gateway's word, rules version 3 and replacing the CA](one-gateway.md)
- [Generating and resharing the beacon key](key-ceremony.md)
- [Pools of 40,000 and 400,000 nodes](large-pools.md)

## Scheduling and delivery

- [Using the whole pool](whole-pool.md)
- [The window on busy hosts](window.md)
- [Sharing a pool with a backlog](shared-pool.md)
- [Recovery at the peak](recovery.md)
- [What a node promises](node-backlog.md)
- [One scheduler, and shared failure reports](scheduler.md)
- [Scheduling under load](scheduling.md)
- [The executor](executor.md)
- [Overload](overload.md)
- [Hedging and batch sizes](hedging-and-batching.md)
- [Batch slots](batch-slots.md)
- [Takeover and readiness](takeover.md)
- [Activation caches](caches.md)
- [Gateway egress](gateway-egress.md)
- [Distant volunteers](wide-area.md)
- [The new scheduler at a distance](three-sites.md)
- [The cost of node connections](connections.md)

## Ledger, log and storage

- [The ledger's part of rules version 4](rules-version-4.md)
- [Making rules version 4 the default, and deleting what it replaces](default-rules.md)
- [The set of bound keys](key-set.md)
- [Checkpoints](checkpoints.md)
- [Pruning whole rounds](pruning.md)
- [The operator's CPU time under rules version 4](operator-cost.md)
- [Standby signers, and the idle network](standby-signers.md)
- [Payloads leave RocksDB](payload-files.md)
- [Backups, audits, exports and erasure that cost what is new](incremental-history.md)
- [Repeated work in the replicas and the log](ledger-loop.md)
- [Does etcd carry the payloads at the ceiling?](log-throughput.md)
- [The archive as its own process](archive-process.md)
- [How gateways and signers replicate the ledger](replicas.md)
- [The disk, catch-up time and CPU of a replica](replica-cost.md)
- [The cost of a round, a catch-up, an audit and a large store](round-cost.md)
- [Erasure, backups and corruption](erasure.md)
- [The ordered log](log.md)
- [Rights in the log, and revocation](log-access.md)
- [One failover layer, and the cost of an append](log-failover.md)
- [Trims, shares and erasure in the log](log-shares.md)
- [The log's disk use](log-size.md)

## Gateways and tenants

- [The gateways' work per request](gateway-cpu.md)
- [The CPU time of a gateway's data path](relay-cost.md)
- [One message and one state for a group of texts](request-groups.md)
- [A cheap 429](early-rejection.md)
- [A bulk overload at late archives](bulk-overload.md)
- [Frontend processes](frontends.md)
- [Another HTTP server for the frontends](http-servers.md)
- [Light gateways](light-gateways.md)
- [Scaling over machines](scale-out.md)
- [Rate limits for many tenants](rate-limits.md)
- [Network-wide API keys and rate limits](shared-tenants.md)
- [Tenants in the log, and leases](tenant-leases.md)
- [Request IDs for clients that choose none](derived-request-ids.md)

## Nodes and models

- [The integer engine](engine.md)
- [The cost of a checker's task](node-cost.md)
- [The order in which nodes share a machine's cores](core-queue.md)
- [One segment in memory](segment-residency.md)
- [Training the clause model](model.md)
- [Pretrained transformers in integers](transformers.md)
- [An encoder's task on a full node](encoder-steps.md)
- [RoBERTa, XLM-R, MPNet and arithmetic version 2](model-families.md)
- [Pairs, windows and spans](model-inputs-and-outputs.md)
- [The estimate of `venire plan --model`](sizing.md)

## Clients and reviews

- [A file job in flat memory, on several cores](file-jobs.md)
- [What users wait for besides a request](user-waits.md)
- [Contract review](review.md)
- [Omitted text and guessed readings](omissions-and-guesses.md)
- [Reviewing a room](rooms.md)
- [Questions about whole contracts](questions.md)
- [Redaction](redaction.md)
- [Browser verifier](browser-verifier.md)

## Operation

- [Deployment from an inventory, and rotation](deployment.md)
- [The dashboard's diagnosis and history](dashboard.md)
- [Starting 4,000 node processes](launcher.md)

## Tests and measurements

- [The deterministic simulator](simulator.md)
- [Checking the promises from outside](fault-tests.md)
- [The independent check of rules version 4](independent-check.md)
- [Fault scenarios in lanes](ci-lanes.md)
- [Making the test suite pass every time](test-reliability.md)
- [The load generator](load-generator.md)
- [Site tests of version 1](version-1-site-tests.md)
- [One-machine measurements of version 2](version-2-measurements.md)
