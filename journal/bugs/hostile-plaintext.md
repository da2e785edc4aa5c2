# One gateway's record or payload ended the others

**Found by** independent tests of the tenants' functions, which a model wrote and ran. The last two
cases were leads from the simulator.

| Input | Symptom | Fix |
| --- | --- | --- |
| A rate record with NaN | `int()` raised at the tenant's next request, after every restart too. | The time decodes only within the range of log time. Otherwise the record is unreadable, and the next lease replaces it. |
| An `Accept` whose texts are compressed better than an honest gateway does | Its `Reseal` exceeded a log record, and the append raised, after every restart too. | The size is checked first. The payload is logged and skipped, like one that cannot be decrypted. |
| A raw text above 64 KiB | Other gateways adopted it, and workers failed on the whole batch. | A text that is oversized or not UTF-8 is unreadable, and the ledger refuses it at its deadline. |
| A record of version 2^64-1 from a source | The light gateway could not encode the next version. | The version decodes only below 2^53. |

**Cause.** Authenticated plaintext was trusted, but every gateway has the secret. The fuzz tests mutated
only ciphertext.

**Tests.** `tests/gateway/test_hostile_plaintext.py`, `tests/fuzz/test_plaintext.py`, and
`test_record_version_beyond_the_integer_range_is_rejected` in `tests/gateway/test_light.py`.
Reproductions: `tenants/rate_record_stops_gateways` and `tenants/oversized_reseal_stops_gateways`.

**Cost.** None for honest gateways. A skipped payload keeps its erased items on disk until it is pruned,
although they are never served. Its writer could as well have kept them itself.
