# A write's third attempt could land after an erasure

**Found by** the model that wrote the [fence](write-applied-after-its-timeout.md), which recorded it as a
limit. It has no script.

**Symptom.** A write met two changes of the tenants, and etcd paused during its third attempt. The test shows that
this attempt was applied after a further change, such as that of `admin erase`.

**Cause.** The third attempt omitted the fence, so that a hostile gateway could not stop all writes with a stream
of invalid changes. A member cannot validate a change, because it does not know the operator's key.

**Fix.** Every attempt is fenced. Instead, a member admits one append a second with such a change from each gateway,
after a burst of 10.

**Tests.** `tests/log/test_lifetimes.py::test_repeated_write_in_a_paused_etcd_is_not_applied_after_a_change_of_tenants`,
which delivers the attempts itself, and `test_changes_of_tenants_wait_beyond_their_rate` in the same file.

**Cost.** A long series of tenant commands runs at one a second. One hostile gateway can void an attempt once a second
per member, so with five members it can stop a log whose writes take over 200 ms. Not measured.
