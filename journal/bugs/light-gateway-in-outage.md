# Light gateways failed `export` and `status` during an outage

**Found by** independent tests of the request path and of the clients, which models wrote and ran.

**Symptom.** With the ledger gateways paused, a light gateway answered the log routes with 200 and an
aborted body. With the beacon down, `export` wrote nothing and `status` called every gateway unreachable.

**Cause.** A log route sent its head before it had read anything. A light gateway forwarded operations only
to a current ledger gateway, and none is current without the beacon.

**Fix.** The first chunk is read before the head is sent. Without a source, operations go to any ledger
gateway that responds, which answers them as it would its own clients. Reads still get 503 at once.

**Test.** `tests/gateway/test_light_calls.py`. Reproductions: `requests/light_log_routes_answer_200` and
`clients/light_gateways_fail_export_and_status`.

**Cost.** None.
