from msgspec.structs import replace

from tests.simulation.checks import list_reachable_objects
from tests.support.signed_log import create_log
from venire.replica.messages import Proposal, Share
from venire.replica.shares import SHARE_WINDOW_ROUND_COUNT, ShareCollector

LOG = create_log(0)
SIGNERS = LOG.keys.genesis.policy.signers


def build_share(round_number=1, invalid_positions=()):
    header = replace(LOG.ledger.header, round=round_number)
    return Share(Proposal(header, invalid_positions), bytes(48))


def test_agreement_needs_three_distinct_listed_signers_with_equal_verdicts():
    collector = ShareCollector(0)
    for name in ("signer-0", "signer-0", "signer-2", "gateway-0"):
        collector.add_share(name, build_share())
    collector.add_share("signer-3", build_share(invalid_positions=(1,)))
    assert collector.find_agreement(1, SIGNERS, now_s=0) is None
    collector.add_share("signer-4", build_share())
    proposal, shares = collector.find_agreement(1, SIGNERS, now_s=0)
    assert (proposal, list(shares)) == (build_share().proposal, [0, 2, 4])


def test_exclusion_of_a_signer_expires():
    collector = ShareCollector(0)
    collector.exclude_signers(["signer-0"], now_s=0)
    for signer in SIGNERS[:3]:
        collector.add_share(signer.name, build_share())
    assert collector.find_agreement(1, SIGNERS, now_s=0) is None
    assert collector.find_agreement(1, SIGNERS, now_s=600) is not None


def test_one_signer_occupies_one_share_per_round_of_the_window():
    collector = ShareCollector(100)
    for index in range(10 * SHARE_WINDOW_ROUND_COUNT):
        collector.add_share("signer-0", build_share(index // 2, (index,)))
    shares = [value for value in list_reachable_objects(collector) if isinstance(value, Share)]
    assert len(shares) == SHARE_WINDOW_ROUND_COUNT
