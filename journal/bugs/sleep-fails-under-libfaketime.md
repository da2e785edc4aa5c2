# `time.sleep` fails under libfaketime

`clock-jumps` and `wrong-start-clocks` failed because replicas exited with "the store failed: [Errno 22] Invalid argument". A purge had begun to wait for its compactions with `time.sleep`.
Python 3.11 sleeps until an absolute monotonic time, and Debian's libfaketime, with a shifted wall clock and `FAKETIME_DONT_FAKE_MONOTONIC`, makes that call fail. One line of Python shows it.

No real clock causes this. The scenarios are unchanged, and the three blocking waits of gateways and signers now use `select`, which takes a duration.
