# Dashboard links guessed a port, and a stopped cluster could lose its ports

**Found by** the project's own design notes, `dashboard.md` and `launcher.md`. Neither bug has a script.

**Links.** A link to a gateway on another host used this gateway's client port, because the policy lists none. Now
gateways report their ports in their statuses and heartbeats, in a last field that 0.3.0 ignores, and a gateway that has
reported none has no link. Tests: `test_dashboard_link_has_the_client_port_of_its_gateway` and
`test_gateways_learn_the_client_ports_of_each_other` in `tests/gateway/test_status_reports.py`.

**Ports.** Only a running fork server reserved a cluster's block, so a new cluster could draw the block of a stopped one, which
then refused to start. Now a link in the user's state directory reserves the block while the cluster's directory exists,
and a new cluster takes such a block only if none of the 100 is otherwise free. Another user's cluster does not see the
link. Test: `tests/cluster/test_stopped_cluster.py`.

`design-review.md` also listed that `venire review` prints no cause while it retries. That entry was outdated: the command
prints it after 2 s, which `test_unreachable_gateway_is_logged_before_timeout` in `tests/review/test_commands.py` covers.
