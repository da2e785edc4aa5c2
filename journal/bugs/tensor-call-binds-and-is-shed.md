# A tensor call got 429 after it had bound another call's request

**Found by** a model's reading of the admission code, and confirmed in the simulator.

**Symptom.** A call shared one ID with a waiting request. It bound that ID, and its other texts were shed, although a 429 promises
that the call has bound nothing.

**Cause.** Shedding looked only at the call's new IDs.

**Fix.** A call that binds a shared ID binds all its IDs.

**Test.** `tests/gateway/test_admission.py::test_tensor_call_that_binds_a_waiting_request_is_not_shed`.

**Cost.** In an overload, such a call ends in refusals.
