"""Naive committee designs, applied by patching. The product has no switch for them."""

from contextlib import contextmanager
from functools import cache
from unittest.mock import patch

from venire.protocol.committee import rank_committee
from venire.protocol.evidence import resolve_statements
from venire.protocol.quorum import QuorumRule

WEAK_QUORUM_SIZE, WEAK_COMMITTEE_SIZE = 6, 9


class WeakQuorumRule(QuorumRule):
    """Accepts 6 of the first 9 ranks, as well as every production quorum."""

    def is_quorum(self, *, signer_count, skipped_count):
        return (
            signer_count >= WEAK_QUORUM_SIZE and signer_count + skipped_count <= WEAK_COMMITTEE_SIZE
        ) or super().is_quorum(signer_count=signer_count, skipped_count=skipped_count)


get_weak_rule = cache(WeakQuorumRule)


def select_seed(seeding, *, randomness, commitment, input_root, known_randomness):
    """Return the `randomness` and `commitment` arguments of `rank_committee` under `seeding`."""
    return {
        "beacon": {"randomness": randomness, "commitment": commitment},
        "known-randomness": {"randomness": known_randomness, "commitment": commitment},
        # Root 0 of one request is a hash of its tenant, ID and text.
        "request-id": {"randomness": b"", "commitment": input_root},
    }[seeding]


@contextmanager
def use_weak_design(seeding, evidence, ledger):
    """Check `evidence` with 6 of 9 and `seeding`. Round 1 supplies the known randomness."""

    def rank_members(*, randomness, commitment, **arguments):
        seed = select_seed(
            seeding,
            randomness=randomness,
            commitment=commitment,
            input_root=evidence.roots[0],
            known_randomness=ledger.tables.signatures[1],
        )
        return rank_committee(**seed, **arguments)

    resolve_statements.cache_clear()
    try:
        with (
            patch("venire.protocol.eligibility.get_quorum_rule", get_weak_rule),
            patch("venire.protocol.eligibility.rank_committee", rank_members),
        ):
            yield
    finally:
        resolve_statements.cache_clear()
