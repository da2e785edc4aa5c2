# Anonymous uploads to a cache port paused its node for hours

**Found by** an independent tester, a model, with `cache_uploads_pause_node`.

**Cause.** A fix since 0.3.0 charged the bytes that a cache port receives to the bandwidth limit, so 3 s of uploads ran up hours
of debt.

**Fix.** That charge is undone, with its test. Ending it once the node refuses work was tried first, and the script still failed:
494 MB were charged before that.

**Test.** `test_uploads_to_a_cache_port_do_not_pause_its_node` in `tests/delivery/test_cache_abuse.py`.

**Cost.** As in 0.3.0, those bytes are missing from the node's traffic (`test_uploads_to_a_cache_port_count_as_its_traffic`, expected to fail).
