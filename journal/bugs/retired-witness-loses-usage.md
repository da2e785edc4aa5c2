# A recovered usage count is lost if its witness is retired (open)

**Found by** a model's reading of [an earlier fix](recovered-usage-is-not-passed-on.md), and shown in the simulator.

**Symptom.** A request is erased while gateways A and C are down. C returns and recovers A's count from B, and B is retired.
A returns and rejects that count. Once A publishes again, no report has it.

**Cause.** `_add_peer_record` requires every witness to be in the current policy.

**Not fixed.** Without the check, a hostile gateway could add arbitrary names to another's record. Without B's name, an operator could not
subtract what a compromised B falsified. A fix needs the names of earlier policies, and was not attempted.

**Test.** `tests/gateway/test_recovered_usage.py::test_recovered_count_is_passed_on_after_its_witness_stops` is expected to fail if B is
retired, and passes if B has only crashed.
