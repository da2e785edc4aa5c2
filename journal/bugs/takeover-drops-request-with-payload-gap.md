# Takeover dropped a request whose payload arrived late

**Found by** a model that read the code, and then shown in the simulator.

**Symptom.** A gateway caught up from peers that omitted a pending request's payload. It fetched the
payload seconds later, but never executed the request.

**Cause.** Adoption took a missing payload for an erased one, and forgot the entry.

**Fix.** An entry with a recorded payload gap stays in the rotation until the gap is filled.

**Test.** `tests/gateway/test_takeover_gaps.py`. It has no reproduction script.

**Cost.** One lookup per adopted entry.
