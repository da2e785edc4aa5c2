# A log member gave up its vote for any failure of etcd

**Found by** a model, by reading, and then shown with real members. It has no script.

**Symptom.** A member whose peer port was in use had itself removed, deleted its data, and then failed as a
learner. Each such start left one voter less, so later writes were stored on fewer machines. Separately, a member
with a full state volume exited before it could start etcd. That lost nothing, because it announced nothing.

**Cause.** The launcher took every exit of etcd for damage. It also rewrote etcd's CRL and created a temporary
directory at every start.

**Fix.** It rejoins only if etcd was removed, panicked without a lack of resources, or also fails without network
and certificates. Otherwise it exits with etcd's error. An unchanged CRL is not written, and the isolated etcd has
its sockets in the state directory itself.

**Tests.** In `tests/log/test_admission.py`, `test_member_whose_port_is_in_use_keeps_its_data_and_its_vote` and
`test_start_needs_no_space_in_the_state_directory`, which injects the errors.

**Cost.** A member with a full data volume no longer frees it by discarding its copy.
