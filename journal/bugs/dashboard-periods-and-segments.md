# The dashboard stated wrong periods and segments

**Found by** an independent test of the dashboard in Chromium, which a model ran. It has no script.

**Symptom.** After an outage, 100 requests read as 659 a minute, with no period. After a restart, the gateway's own
figures claimed a whole minute. With spans of 3 segments, an eviction named the wrong segment.

**Cause.** One duration described two periods: the network's rates exclude an outage, and the gateway's own figures
cannot precede its start. An eviction named the first segment of the signed span, wherever the difference lay.

**Fix.** `Traffic` has both periods, and each tile and the latency table state their own. An eviction names the whole
span, and its proof shows the segment.

**Tests.** In `tests/gateway/test_status_reports.py`: `test_outcome_rates_after_an_outage_state_their_period` and
`test_local_rates_after_a_restart_cover_only_the_uptime`. `tests/web/test_dashboard_text.py` covers evictions.

**Cost.** `/v1/overview`, `/v1/history` and the history file gain the optional field `outcome_duration_ms`.
