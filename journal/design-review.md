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
| The manual said that any other planned size resets the peak | Only a lower one does |

| Mistake | Before |
| --- | --- |
| `nan` as a rate, share or limit | Only `plan` rejected it, because `click.FloatRange` accepts it |
| A listen address without a host, or a missing TLS key | A traceback from each relay |
| A gateway URL without a scheme in `cluster join` | It waited for its timeout |
| Invalid invites in `cluster join` | Reported only after the directory had been filled |
| A `--ca` file that is no certificate | An OpenSSL message without the file's name |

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

- The client and the load generator each implement hedging, because the generator avoids a task per
  request. Their rule for when a hedge needs budget is written twice, and `HedgeBudget` is a second
  token bucket.
- `HttpsContext` and `tls.reload_certificates` both reload a certificate, from different file sets.
- The launcher writes `cluster.json` itself, with absolute paths, and `deploy` writes relative ones.
- `gateway/api/tenants.py` is a file format that the CLI and the launcher also use.
- `Replica` holds both following and catch-up, and `LocalCluster` both creation and lifecycle.
- `model/datasets.py` chooses a CSV delimiter from the header, which the manual promises.
- `venire infer` prints nothing while it retries an unreachable network, by default for 20 s.
