# A role that root ran left files that its service could not open

**Found by** an independent test of the operator's tools, which a model wrote and ran, as a lead without a script.

**Symptom.** The manual says to run `venire log --trust-data` by hand. Run as root, it created stamp
files and etcd files with mode 0600 that the service's user could not open afterwards.

**Cause.** Nothing compared the process's user with the owner of its data. Signers and gateways were alike.

**Fix.** Each of the three commands refuses to run as root if the lock file or store of an earlier run
belongs to another user, and prints the `sudo` option. Dropping the privileges instead would keep root's
environment, and with it a home directory whose etcd the user cannot execute.
A light gateway has no store, which the script `light_gateway_runs_as_root` showed later, so its `sources-v1.json` counts too.
A model's reading then showed that root was accepted once those files were lost, which is when `--trust-data` is likeliest.
Without them, the owner of the nearest directory that exists now decides.

**Tests.** `test_root_cannot_run_a_process_on_the_data_of_the_service` and `test_root_cannot_run_a_process_whose_data_is_lost` in `tests/system/test_file_owners.py`.

**Cost.** Moving a service from its own user to root needs a `chown` first. So does a first start as root in another
user's directory. A store that root already owns starts as before.
