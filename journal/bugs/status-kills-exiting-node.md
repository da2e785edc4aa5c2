# `node status` killed an exiting node, which then rejoined

**Found by** an independent tester, a model, with `status_during_leave_rejoins_node`.

**Symptom.** `node leave` reported success, but the node died of SIGUSR2. Its unit restarts a killed node, and that rejoins.

**Cause.** Closing the event loop restores the default action of its signals, and commands signal the process until it exits.

**Fix.** The process installs those handlers itself, and replaces them by `SIG_IGN` when the node ends. Blocking the signals
would cover only one thread, and removing a loop's handler passes through the default action.

**Test.** `tests/node/test_exit_signals.py`.

**Cost.** None.
