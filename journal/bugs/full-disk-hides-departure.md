# A full disk hid a node's departure

Found by an independent test of volunteer nodes, which a model wrote and ran. `venire node leave`
succeeded but exited with 1, and `status` showed `active`.

**Cause.** Both read the status file, whose replacement needs a new block.

**Fix.** If the replacement fails, the node overwrites the file in place. `leave` trusts the file
only if the process that it signaled wrote a final status. Otherwise it asks the gateways itself,
and uses the result in memory.

**Test.** `tests/node/test_leave_command.py`. Script: `nodes/full_disk_hides_departure`.

**Cost.** None. On a full copy-on-write file system, `status` can still show the last status that
was written.
