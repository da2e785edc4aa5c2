"""A gateway that checks every entry's signatures itself, as a signer does.

The product's gateway applies the verdicts that a threshold of signers agree on. The comparison is
in journal/scale-out.md. Run the distributed benchmark with
`--gateway-command "python -m experiments.scale_out.verifying_gateway"`.
"""

import asyncio
from collections import defaultdict

from venire.cli.main import main
from venire.gateway import gateway
from venire.gateway.store.follower import Follower
from venire.ledger.ledger import CompletedRound
from venire.ledger.validation import SignatureCheck, list_signature_checks
from venire.log.interface import LogRecord
from venire.protocol.entries import Entry, LoggedEntry, decode_record
from venire.replica.config import ReplicaConfig
from venire.replica.messages import Proposal
from venire.replica.replica import LogContradictionError, VerifierPools


class VerifyingFollower(Follower):
    def __init__(self, config: ReplicaConfig, pools: VerifierPools) -> None:
        super().__init__(config, pools)
        # By log position.
        self._verdicts: dict[int, dict[SignatureCheck, asyncio.Future[bool]]] = defaultdict(dict)

    def _start_checks(self, position: int, entry: Entry) -> list[asyncio.Future[bool]]:
        verdicts = self._verdicts[position]
        checks = list_signature_checks(self.ledger, entry) or []
        for check in checks:
            if check not in verdicts:
                verdicts[check] = self.pools.general.submit(check.function, *check.arguments)
                verdicts[check].add_done_callback(lambda _: self._progress_event.set())
        return [verdicts[check] for check in checks]

    async def _handle_records(self, records: list[LogRecord]) -> None:
        # Starting here overlaps these checks with those of the signers.
        for record in records:
            if record.position > self.ledger.position:
                self._start_checks(record.position, decode_record(record.data)[0])
        await super()._handle_records(records)

    def _get_round_entries(
        self, proposal: Proposal, after_position: int
    ) -> list[tuple[LoggedEntry, bytes]] | None:
        entries = super()._get_round_entries(proposal, after_position)
        verdicts = [
            verdict
            for logged, _ in entries or ()
            if logged.is_valid
            for verdict in self._start_checks(logged.position, logged.entry)
        ]
        if not all(verdict.done() for verdict in verdicts):
            return None
        if not all(verdict.result() for verdict in verdicts):
            raise LogContradictionError(proposal.header)
        return entries

    def _handle_new_round(self, completed: CompletedRound) -> None:
        for logged in completed.entries:
            self._verdicts.pop(logged.position, None)
        super()._handle_new_round(completed)


if __name__ == "__main__":
    gateway.Follower = VerifyingFollower
    main()
