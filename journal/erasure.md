# Erasure, backups and corruption

## Problem

At 747e526, pruning wrote a range tombstone and nothing else, so every pruned text could still be
decrypted from all eight replicas and from a later backup. A payload was one ciphertext for a whole
batch, signers had no key, and nothing recorded a request's tenant.

## How to erase one request of a batch

These were compared on paper.

| Option | Outcome |
| --- | --- |
| Destroy a key per request | Rejected. Every replica must store and erase that key, which is the same problem with more bytes. |
| A gateway encrypts the batch again without the request | Kept only for version 1 payloads. Log traffic equals the size of every touched batch, and erasure is incomplete until a gateway acts. |
| Payload files that are overwritten in place | Rejected. It avoids compactions, but needs a second fsync and its own crash recovery. |
| One ciphertext per request, replaced by its digest | **Chosen.** A signer needs no key, and the log entry takes one bit per request. It costs 36 bytes per answer. |

A `Settle` used to store salts, from which a reader rebuilt the sibling leaves of its output path. It
now stores those leaves, because an erased neighbor has no output to hash.

A tenant tag in the clear would let replicas erase a tenant by themselves, but would show signers
which requests belong together. The tenants are encrypted instead, and gateways scan them. A retention
period is the same scan with a moving cutoff, so a changed period also covers stored requests.

## Copies that the first design missed

- A retry at a second gateway appends the text again, and a takeover settles the output again. No
  index points at either. Replicas now drop an item as soon as no request refers to it.
- A pruned request's output can lie after the pruned round.
- An erased pending request can still be settled.
- A gateway served outcomes from its disk without asking anyone, so an old disk served erased texts.

## Transfers

Version 1 justified an omitted payload with the signed pruning policy. An `Erase` can lie days after
its payload, so a receiver cannot check an omission when it arrives. Sending the erasing round as proof
would cost a signature per omission. The receiver instead records a gap, which the later `Erase`
closes, and fetches what is left from another peer.

## Removing bytes from RocksDB

A purge flushes every column family, which deletes the write-ahead log, and compacts the payloads'
upper levels into the last. It keeps no list of keys, so a crash loses nothing: a start purges again.
Payloads have their own column family, or each purge would also rewrite the index.

The first purge was one compaction of all keys, and passed every test on small stores. On 2 GB of
payloads it rewrote 2 GB in 5.5 s for one request, because the flushed file spans the old tombstone and
the newest payload. With one level above the last, and one call per file, it rewrites 15 MiB in 0.2 s.
A hundred scattered requests take 1 GB and 7 s.

## Signers keep payloads

With payloads on three gateways only, a minority crash plus one lost disk is survivable only if the
log waits for all three. One dead gateway would then stop trimming, and with it the log's own erasure.

## Corruption

Repairing one table file in place would need to know which rounds wrote its rows. The replica instead
takes the tested path of an empty disk, by executing itself again: a gateway's parts all hold
references to the ledger. The old store is kept until the replica is ready. A recovery reads every
block at some peer, so it could expose latent damage on all of them at once; the background scan exists
to make that unlikely.

Discarding the store discards what a signer has signed. In the simulator, 747e526's signers with empty
stores signed a second header for rounds of a rewound log. The hashes of the last 512 headers now live
outside the store.

A version 1 backup whose MANIFEST is truncated opens as an older database without an error. `restore`
therefore also compares the number of table files with the MANIFEST's.

## Clocks

Restarting three signers in turn, each 100 days ahead, moved 747e526's log time by 100 days in the
simulator. Comparing only with the peers' running readings would deadlock after a suspended machine's
monotonic clock falls behind. Comparing only with their wall clocks would exclude a correct signer after
those jump, and 747e526 does not report them. Either one confirms.
