# The online client accepted repeated JSON members

**Found by** the [design review](../design-review.md), which admitted it.

**Symptom.** The client accepted a response that both offline verifiers reject. Its caller saw only the
verified value.

**Cause.** It skipped the pass that finds repeated names.

**Fix.** Every response goes through `decode_strict_json`.

**Test.** `tests/client/test_client.py::test_reply_with_a_repeated_member_is_rejected`.

**Cost.** A second parse of each response.
