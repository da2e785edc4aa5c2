# Pruning whole rounds

## Problem

Pruning deleted only payloads. An archive kept 222 bytes per pruned answer, and an idle one grew by 170 MB a day. Keys, commitments and
signatures do not compress, so only deleting the rounds helps. But a backfill, an export and an audit all began at round 1, and the outcome
rows were the only proof at an archive that an ID is bound.

[The manual](../docs/checkpoints.md#pruning) has the behavior. An archive now moves its `history_start`, as a signer already did.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What a pruned history starts from | A *retained* checkpoint with its own copy of the pages. The next is retained after one round per 80 bytes of it, so they add at most a tenth. | Keeping every checkpoint: under churn each changes all its pages, and the state grows by 20 MB a day. Sharing pages by hash: a page can recur, so deleting one needs every manifest. Replaying to the pruned round when it is needed: that rewrites the pruned history once. Keeping redacted entries: headers, evidence and ticks alone exceed 40 bytes, and an idle network would still grow. |
| Checking an old checkpoint | `state_hash` is now two hashes, of which the first needs no key set. | Storing `keys_hash` with it. A backfilled archive never computes that for old positions. |
| Epoch records, which certificates need | They stay. A checkpoint has their running hash, and a backfill streams them from one peer and compares at the end. | A header per epoch: a pairing each, 86,400 a day. A majority's word: one honest peer would not suffice. |
| A pruned ID | After its barrier, a read without a state asks the key set for bindings through the start's position. | Compact rows in the archive's store: 22 bytes more, so 44. |
| Outcome rows | A sweep reads the pruned entries and deletes each key. It compacts the family if that was a quarter of it. | A compaction filter, which rocksdict lacks. |
| When to delete | Once the offered checkpoint has the pruning policy, the key set is durable, and the usage is published. | At once. A peer that is behind could then neither fetch its next round, nor prove that it may skip it, for up to 27 minutes. |
| The audit | An auditor gets the whole checkpoint, and each round's effects that depend on the key set. The replay takes from those only which unknown keys were bound before, and the set's hash. A key that it knows may not be bound again. | The key set in an export, for a full replay: 2.2 GB per 100 million IDs, and every auditor would hold every ID's key. Only the pages that name no request, as at first: no outcome was audited. |
| The key set in backups | Always, copied before the store so that it is not ahead | Only for a pruned store: the command learns that only from the finished copy. |

## Who may skip rounds

A signer now starts from a checkpoint whenever that saves enough. It fetches the whole key set again, so the threshold is one round per 500
keys, a ratio that I computed from the two rates. An archive with a long history does not: signers may have dropped rounds because it holds
them. Deleting its rows would leave two copies, and keeping them would keep texts whose erasures it has skipped. Its gateway serves through
another archive while it replays. It skips only if it has stalled and everything that it holds is pruned.

The same copies were not protected against the operator. `retire-gateway` accepted a backfilling archive as the remaining one, and an
independent check lost every old answer that way. A change of the policy now counts complete archives. Letting signers backfill instead
would make all five replace their stores with slightly older ones at the same time.

## Measurements

`benchmarks.commands.recovery DIR prune`, with a million answers in batches of 20 and the whole network on two shared Ice Lake cores. One run.

| An archive | Store | Key set | Bytes per answer |
| --- | --- | --- | --- |
| Before | 517 MB | 22.2 MB | 540 |
| Without the payloads, as pruning used to leave it | 188 MB | 22.2 MB | 210 |
| Without the rounds through 98,304 | 16.4 MB | 22.7 MB | 39 |

The remaining 16 MB are about 14,000 later rounds and RocksDB's logs, which do not grow with what is pruned. So a further pruned answer
costs the key set's 22.7 bytes. The deletion took 156 s, mostly in the sweep of the outcome rows, which yields to an overloaded loop after each
256 entries.

Twelve generated idle hours, 108,000 rounds, took 75.9 MB, or 152 MB a day. After pruning, an archive kept 6.6 MB and a signer 4.3 MB, which
included the 17,000 later rounds that the benchmark had appended (one run). That network had four epochs. Epoch records come from churn alone. They
stay because a certificate needs them: 120 MB a day at the peak's churn are 2.8 bytes per answer.

## What failed

- I removed the checkpoint's page of the tenants' round, because no gateway reads it under version 4. The operator's commands do. That round now
  outlasts pruning, and `/v1/log/headers` serves the header before it.
- That page crashed a replica whose unstaged range held both the change and the checkpoint: the range's signatures were in another buffer.
- The audit passed in a unit test and failed on real processes. A commit that is open at the checkpoint can be older than its 64 signatures.
- The alert for a long backfill would have fired at every pruned archive.
- A prune of recent requests answered 503 until their usage was published, and a test was made to retry. The archive now waits for that.
- `policy prune` searched the rounds by time from round 1, so a second one would have failed.
