"""Positions that a threshold of signers has reported to a member, so one honest signer at least."""

from statistics import median_low

from venire.log.access import ClientAccess
from venire.protocol.threshold import compute_threshold


class SignerReports:
    """A report counts only while its signer is connected, so a revocation withdraws it."""

    def __init__(self, signer_count: int) -> None:
        self._signer_count = signer_count
        self._positions: dict[ClientAccess, int] = {}

    def add_report(self, client: ClientAccess, position: int) -> None:
        if client.is_signer:
            self._positions[client] = position

    def has_report(self, client: ClientAccess) -> bool:
        return client in self._positions

    def get_round_trip_ms(self) -> float:
        return median_low([client.round_trip_ms for client in self._positions] or [0.0])

    def get_agreed_position(self) -> int | None:
        """Return the highest position that a threshold has reached, or None if fewer report."""
        positions = sorted(
            position for client, position in self._positions.items() if client.is_connected
        )
        threshold = compute_threshold(max(self._signer_count, len(positions)))
        return positions[-threshold] if len(positions) >= threshold else None
