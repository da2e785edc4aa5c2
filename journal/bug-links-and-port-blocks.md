# Dashboard links guess a port, and a stopped cluster can lose its ports

**Found by** the project's own design notes, `dashboard.md` and `launcher.md`. Both bugs are open, and have no script.

**Links.** A link to a gateway on another host uses this gateway's client port, because the policy lists none. A fix needs
gateways to announce their URLs. It was not tried. `test_dashboard_link_has_the_client_port_of_its_gateway` in
`tests/gateway/test_status_reports.py` is expected to fail.

**Ports.** Only a running fork server reserved a cluster's block, so a new cluster could draw the block of a stopped one, which
then refused to start. Now a link in the user's state directory reserves the block while the cluster's directory exists,
and a new cluster takes such a block only if none of the 100 is otherwise free. Another user's cluster does not see the
link. Test: `tests/cluster/test_stopped_cluster.py`.

`design-review.md` also listed that `venire review` prints no cause while it retries. That entry was outdated: the command
prints it after 2 s, which `test_unreachable_gateway_is_logged_before_timeout` in `tests/review/test_commands.py` covers.
