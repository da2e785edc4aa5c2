# A retired gateway served a request after its erasure

**Found by** a model's reading of the code, and then shown by an independent tester's script.

**Symptom.** A gateway was cut off and retired. DELETE returned 204 elsewhere, and that gateway served the
text for the rest of its lease.

**Cause.** The wait for the leases ended early once every *listed* gateway had confirmed. The operator's
commands, such as revoking a key, had the same flaw.

**Fix.** For one lease after a policy that may have dropped a gateway, confirmations end no erasure's wait,
and `/v1/operator/progress` confirms no new round. A process cannot know what the policies before its
start listed, so it assumes the same at its start if the policy has ever changed.

**Test.** `test_erasure_and_progress_wait_for_the_lease_of_a_retired_gateway` in `tests/gateway/test_lease.py`.

**Cost.** In those 5 s, erasures and the operator's commands take up to 5 s.
