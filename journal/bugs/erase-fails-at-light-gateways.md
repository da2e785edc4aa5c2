# `admin erase` failed with only light gateways' URLs

**Found by** a model's reading of the code, and then shown by an independent tester's script.

**Symptom.** The command erased the tenant's requests, but always exited 1 and asked to be repeated.

**Cause.** Only ledger gateways reported the erasure's progress.

**Fix.** Ledger gateways send it in their heartbeats, and a light gateway reports what a majority of them
have reached.

**Test.** `test_progress_reports_the_erasures_of_the_ledger_gateways` in `tests/gateway/test_light_calls.py`.

**Cost.** One trailing field in a heartbeat, which earlier releases ignore.
