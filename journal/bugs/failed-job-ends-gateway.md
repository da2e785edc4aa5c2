# An exception in a signature job ended the gateway

**Found by** a model that read the code. No input is known that raises one, so it has no reproduction script.

**Cause.** The exception ended the verifier process, and its parent stops when a child exits. With a log record as the input, every
signer would have ended at every start.

**Fix.** The child logs the exception and returns None. A batch then times out and is repeated, a joining node is disconnected
without a verdict, a source or a peer in a catch-up is replaced, and a signer judges the entry invalid. Jobs are pure, so all signers
agree on that. `MemoryError` and `OSError` belong to one machine, and still end the process.

**Cost.** A failed job delays its batch by 5 s.

**Test.** `tests/replica/test_failed_jobs.py`.
