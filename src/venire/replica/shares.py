"""Collects the signers' shares until a threshold of them agree on a round."""

from collections.abc import Iterable, Sequence
from typing import Final

from venire.protocol.policy import SignerSpec
from venire.protocol.threshold import compute_threshold
from venire.replica.messages import Proposal, Share

# Shares are sent and kept for this many rounds after the receiver's signed round.
SHARE_WINDOW_ROUND_COUNT: Final = 512
# Shares of this many signed rounds are resent, so catch-up can stop this near the end.
RESENT_ROUND_COUNT: Final = 32
# Finding an invalid share triples the cost of a round, so its sender is ignored for a while.
_EXCLUSION_S: Final = 10.0


class ShareCollector:
    def __init__(self, signed_round: int) -> None:
        self._signed_round = signed_round
        self._shares: dict[int, dict[str, Share]] = {}
        self._excluded_until_s: dict[str, float] = {}

    def add_share(self, signer_name: str, share: Share) -> bool:
        """Return whether the round of `share` is in the window. If not, `share` is dropped."""
        round_number = share.proposal.header.round
        if is_kept := 0 < round_number - self._signed_round <= SHARE_WINDOW_ROUND_COUNT:
            self._shares.setdefault(round_number, {})[signer_name] = share
        return is_kept

    def advance_round(self, signed_round: int) -> None:
        for number in range(self._signed_round + 1, signed_round + 1)[:SHARE_WINDOW_ROUND_COUNT]:
            self._shares.pop(number, None)
        self._signed_round = signed_round

    def exclude_signers(self, signer_names: Iterable[str], *, now_s: float) -> None:
        for name in signer_names:
            self._shares.get(self._signed_round + 1, {}).pop(name, None)
            self._excluded_until_s[name] = now_s + _EXCLUSION_S

    def list_excluded_signers(self, *, now_s: float) -> list[str]:
        return [name for name, end_s in self._excluded_until_s.items() if end_s > now_s]

    def find_agreement(
        self, round_number: int, signers: Sequence[SignerSpec], *, now_s: float
    ) -> tuple[Proposal, dict[int, bytes]] | None:
        """Return the proposal for `round_number` with a threshold of shares, by signer index.

        One of those signers is honest, so the proposal's verdicts are right.
        """
        shares = self._shares.get(round_number, {})
        threshold = compute_threshold(len(signers))
        groups: dict[Proposal, dict[int, bytes]] = {}
        for signer_index, signer in enumerate(signers):
            share = shares.get(signer.name)
            if share is not None and self._excluded_until_s.get(signer.name, now_s) <= now_s:
                group = groups.setdefault(share.proposal, {})
                group[signer_index] = share.signature
                if len(group) == threshold:
                    return share.proposal, group
        return None
