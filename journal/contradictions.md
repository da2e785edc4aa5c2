# Where the documents contradicted each other or the brief

A model that had not written the code listed 29 such places in release 0.3.0. Each was settled in one of three ways.

**The system broke the stronger statement,** so it was a bug, and has its own file or a line in the README's known issues:

- A failed tensor or embeddings call had bound texts.
- A retry at a light gateway was executed again, and a light gateway took API keys on its source's word.
- Half of the ledger gateways being down kept nodes from leaving or returning.
- etcd did not start after a crash around a defragmentation.
- The loss of all caches stalled a small uplink, and scattered deletions exceeded 60 s.
- A signer outage extended the settlement window.
- `light-overload` failed on a busy host.
- Earlier bundles failed `--document`, another original file was amber in the browser, and redaction missed listed kinds.

**It is a limit of the trust model or of the design,** and no document now promises otherwise:

| Limit | Stated in |
| --- | --- |
| An erased request has no readable outcome, and a hostile gateway can erase one, bind a seen ID or empty a rate limit. | README, docs/security.md |
| Verification needs the genesis file, and IDs are per tenant. | README, docs/security.md |
| A committee is sized for the volume, may run several segments and may hold its worker. A gateway chooses the eligible set. | docs/security.md |
| Corrupt and failed signers share one budget of 2, and only ledger gateways count for a minority. | README |
| A gateway without the log or the beacon answers 503, because it cannot know of an erasure. | docs/security.md, docs/storage.md |
| The first text that is *bound* keeps an ID, and nobody takes over a request that was never acknowledged. | docs/api.md |
| The log, backups and stopped replicas keep erased ciphertext for longer than 60 s. | docs/storage.md, docs/log.md |
| Enough connections within one round trip make handshakes fail. | docs/security.md |
| Bulk work raises the latency of interactive requests, although they do not wait for it. | docs/performance.md |

**The text was out of date:** certificate versions, the clock on which a deadline counts, what is background work, a cache's round
trips and retention, when a finished review is sent again, and the penalty of a pause.
