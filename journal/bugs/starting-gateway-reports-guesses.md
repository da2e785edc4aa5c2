# A starting gateway reported what it had not yet seen

**Found by** an independent test of the dashboard in Chromium, which a model ran. It has no script.

**Symptom.** A gateway that restarted during an outage of the signers reported "24 of 24 nodes, needed 25", which fired a
critical alert. Ordinary restarts showed "0 of 5 signers work" for a second.

**Cause.** Until its first signed round, the failure detector assumes that every node is dishonest, and the status
published the count that follows from this. A signer that had not been polled yet counted as "no response".

**Fix.** Before the first signed round, the status omits the nodes, and for up to 5 s also the peers that have not
responded. The dashboard shows them as unknown, and the metrics have no value. The detector is unchanged.

**Tests.** In `tests/gateway/test_status_reports.py`: `test_required_node_count_is_unknown_before_the_first_signed_round`
and `test_signers_are_unknown_until_they_had_time_to_respond`.

**Cost.** A gateway that starts during an outage of the signers names them up to 5 s later.
