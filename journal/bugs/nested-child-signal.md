# A nested SIGCHLD handler killed a reaped worker

When two workers of a file job died together, the job sometimes reported "status 1" and a traceback instead of their signal. Python ran the fork server's handler again inside its first call, which had
already reaped one worker. The second call then tried to kill that one. The handler now blocks the signal before it reaps. `test_killed_worker_is_an_error_instead_of_a_hang` found it, in one of three runs of the suite.
