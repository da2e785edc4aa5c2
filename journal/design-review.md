# Design review

The packages were written in parallel, so the expected problem was the same logic in several places.
The review read `src/` and the manual, ran a line-based duplicate detector and vulture, and tried
`--help` of 73 commands and about 100 typical mistakes. Of `benchmarks/` and `experiments/` it read
only the summaries and function names.

The detector reported 44 pairs, nearly all of them imports, field lists and option declarations.
Reading found the real copies, which had different spellings. Vulture found no dead code: its
reports were callbacks, serialized fields, and two names that only tests and benchmarks use.

## Changed

| Finding | Now |
| --- | --- |
| Nodes and gateways had one clock estimator each, with opposite signs | `clock.RemoteClock` |
| Four readers of typed JSON files | `files.read_json` |
| The launcher had its own untyped HTTP client for the status route | It uses the client's |
| The embedded log repeated `MessageConnection` | It derives from it |
| Three copies of "cancel tasks and wait" | `runtime.cancel_tasks` |
| Limits on signers, gateways, models and labels stood as literals, one in seven places | `protocol/limits.py` |
| The model file's name and an epoch's checkpoint range, three times each | One function each |
| Path types and shared options were declared again in each command | `cli/_types.py`, `cli/_cluster_options.py` |
| `Node` also downloaded models | `node/downloads.py` |
| Four `wait_until` functions and several command runners in tests | `tests/support/` |
| `Vault`, `Inquiry`, `Standing` and `NodeCensus` were metaphors, and spelling was mixed | `Keyring`, `TaskFanout`, `MembershipUpdate`, `NodeActivity`; American spelling |
| The client and the load generator each had the hedging rule, and its budget was a second token bucket | `client/hedge_policy.py`. Each keeps its own I/O, because the generator avoids a task per request. |
| `launcher.py` held both creation and lifecycle | `LocalCluster` derives from `ClusterDirectory`, so no caller changed |
| The verifier repeated the scheduler's search for invalid statements | `bls.find_invalid_statements` |
| The size of a logit stood as `4` in five places | `LOGIT_SIZE_BYTES` |
| The manual said that any other planned size resets the peak | Only a lower one does |

| Mistake | Before |
| --- | --- |
| `nan` as a rate, share or limit | Only `plan` rejected it, because `click.FloatRange` accepts it |
| A listen address without a host, or a missing TLS key | A traceback from each relay |
| A gateway URL without a scheme in `cluster join` | It waited for its timeout |
| Invalid invites in `cluster join` | Reported only after the directory had been filled |
| A `--ca` file that is no certificate | An OpenSSL message without the file's name |
| `infer` without a reachable gateway | Silence for 20 s; it now prints the cause after 2 s |
| `infer -` with input that is not UTF-8, too long or closed | "Unpaired surrogate", a wrong size, a traceback |
| `verify --log` with a bundle | "Unknown field `format`" |
| `export` onto a truncated last page | It appended to the damaged page and reported success |

## Repeated JSON members

The format let the last of two members with one name count. A bundle with
`"label": "forged", "label": "insurance"` therefore verified, while a person or a parser that takes
the first read another label. Only `venire verify` on answer files rejected it. Now both verifiers
reject it in replies, bundles, genesis files and epoch records. Python accepted all 14
repetitions among the 18 shared vectors before the change.

Neither msgspec nor `JSON.parse` reports a repetition. Python makes a second pass with the standard
library's parser, and JavaScript extends the scan that already looked for fractions. Three alternating
runs on a loaded machine, with a 55 MB bundle of 13,001 clauses:

| Step | Before | After |
| --- | --- | --- |
| `venire verify` | 3.0 to 3.1 s | 2.6 to 3.4 s, of which the second pass is 0.35 s of CPU |
| `parseJson` in Node.js | 0.46 to 0.57 s | 0.73 to 1.07 s |

The online client skips the pass: its caller sees only the decoded, verified value.

## Duration of the test suite

`make test` ran in a new clone, pinned to two cores that other work also used, with warm package
caches. The load differed between runs, so the rows do not measure a speed-up.

| Arrangement | Load average of 32 cores | Tests | Time |
| --- | --- | --- | --- |
| One process | 55 to 655 | 1,085 | 16 min 19 s |
| Two processes, with the shared cluster started last | 19 to 466 | 1,130 | 10 min 17 s |
| The same, at `cd0bc70` | 186 at the start | 1,151 | 9 min 35 s |

Two processes exposed one hidden assertion of speed: the log's quota test took its first timeout for
the quota.

## Left

- `HttpsContext` and `tls.reload_certificates` both reload a certificate, from different file sets.
- The launcher writes `cluster.json` itself, with absolute paths, and `deploy` writes relative ones.
- `gateway/api/tenants.py` is a file format that the CLI and the launcher also use.
- `Replica` holds both following and catch-up.
- `model/datasets.py` chooses a CSV delimiter from the header, which the manual promises.

## Review of 0.2.0

This review read all of `gateway`, `ledger`, `replica`, `signer`, `node`, `client` and `analysis`, parts of
`protocol` and `deploy`, and the manual without its performance and fault pages. The rest was only searched for
names and dead code. The duplicate detector reported 143 pairs, and its first 40 were imports, signatures,
field lists and lines that only have the same shape. Vulture found one dead method.

| Finding | Now |
| --- | --- |
| `gateway/` had 28 top-level modules, so the request path was hard to see | `monitoring/` and `tenancy/`; the eraser and the payload reader are in `store/` |
| `Gateway` passed itself to its frontend connections and its feed, and a lambda to the eraser | `CallRouter`, and a loop that calls the eraser |
| New requests were built by a function of the takeover module | `store/inputs.py` |
| Three tests for a listed gateway, and two for an erased request | `Policy.has_gateway`, `PayloadReader.require_unerased` |
| Tenants were also "accounts", a lane was also a frontend's queue, and two modules were `budgets` | `TenantDirectory`, `_OperationQueue`, `cpu_budget`, `memory_budget` |
| The dashboard had its own words for two node states | It uses the failure detector's |
| `Arrival` and the benchmark `waits` did not say what they are | `PayloadChange`, `benchmarks.commands` |
| The compression dictionary shared ten runs of 10 or more words with the benchmark texts | Phrases of at most 7 words |

`gateway/` has no shared context object and uses no private attribute of aiohttp.

### Left in 0.2.0

- The aim was under 25 scheduling constants, against 75 before. The executor and its driver have 38
  named ones, and about 55 lines with an unnamed factor. Caches, the uplink and takeover have their own.
- `BatchVerifier` in the relay takes a callback per signature. `Health` writes its store's `is_serving`,
  and the feed writes the follower's `light_statuses`.
- The node, `PeerMesh` and a light gateway's `Sources` each reconcile their dialing tasks in four lines.
- `Ledger` both applies entries and installs the rounds of a catch-up.
- HTTP 410 is `PrunedError` for every kind of erasure, because the client's class is public.
- `gateway.secret` has no version field: it is the concatenation of 32-byte generations.
