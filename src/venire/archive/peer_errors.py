"""Finds the signers and gateways that are at fault, from what an archive receives."""

from collections.abc import Collection, Mapping
from typing import Final

from venire.feed.messages import NO_RESPONSE
from venire.ledger.ledger import Ledger
from venire.protocol.policy import Policy, SignerSpec
from venire.replica.peers import STALL_TIMEOUT_S

# Above the skew between confirmed clocks, which is 5 s.
_MAX_CLOCK_ERROR_MS: Final = 10_000


class SignerMonitor:
    """A signer can answer polls and yet contribute no share or no clock reading."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._share_times_s: dict[str, float] = {}

    def record_share(self, signer_name: str, now_s: float) -> None:
        self._share_times_s[signer_name] = now_s

    def find_errors(
        self, *, live_names: Collection[str], excluded_names: Collection[str], is_current: bool
    ) -> dict[str, str | None]:
        ledger, share_times_s = self._ledger, self._share_times_s
        # Relative to the other signers, because none of them signs while the log is down.
        min_share_time_s = max(share_times_s.values(), default=0.0) - STALL_TIMEOUT_S

        def find_error(signer: SignerSpec) -> str | None:
            if signer.name not in live_names:
                return NO_RESPONSE
            if signer.name in excluded_names:
                return "invalid beacon shares"
            if share_times_s.get(signer.name, 0.0) < min_share_time_s:
                return "not signing (catching up, cut off from the log, or missing its key)"
            reading = ledger.tables.clocks.rows.get(signer.clock_key)
            error_ms = abs(ledger.time_ms - (reading.time_ms if reading else 0))
            if is_current and error_ms > _MAX_CLOCK_ERROR_MS:
                return "clock readings are missing or wrong"
            return None

        return {spec.name: find_error(spec) for spec in ledger.membership.epoch.policy.signers}


def find_gateway_errors(
    policy: Policy, serving_reports: Mapping[str, bool]
) -> dict[str, str | None]:
    errors = {True: None, False: "not serving", None: NO_RESPONSE}
    return {spec.name: errors[serving_reports.get(spec.name)] for spec in policy.gateways}
