"""Checks exported logs: the gateways agree, and only dishonest nodes are evicted."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

import msgspec

from venire.client.public_log import create_epoch_loader, iterate_rounds, read_manifest
from venire.cluster.bench.results import CheckResult, NodeSummary
from venire.protocol.entries import Evict, PublicRound, RedactedSettle, Settle
from venire.protocol.epochs import EpochRecord


@dataclass
class LogSummary:
    # The hash of each whole record, from round 1 and from epoch 0.
    round_hashes: list[bytes] = field(default_factory=list)
    epoch_hashes: list[bytes] = field(default_factory=list)
    settled_inputs: set[tuple[int, bytes]] = field(default_factory=set)
    evicted_keys: set[bytes] = field(default_factory=set)
    invite_indices: dict[bytes, int] = field(default_factory=dict)  # By public key.


def _hash_record(record: PublicRound | EpochRecord) -> bytes:
    return sha256(msgspec.msgpack.encode(record)).digest()


def summarize_log(rounds: Iterable[PublicRound], epochs: Iterable[EpochRecord]) -> LogSummary:
    summary = LogSummary()
    for record in epochs:
        summary.epoch_hashes.append(_hash_record(record))
        summary.invite_indices.update(zip(record.added_keys, record.added_indices, strict=False))
    for public_round in rounds:
        summary.round_hashes.append(_hash_record(public_round))
        for entry in (logged.entry for logged in public_round.entries if logged.is_valid):
            match entry:
                case Settle() | RedactedSettle():
                    summary.settled_inputs.update(enumerate(entry.evidence.roots[:-1]))
                case Evict():
                    summary.evicted_keys.add(entry.public_key)
    return summary


def summarize_export(log_directory: Path) -> LogSummary:
    epochs = map(create_epoch_loader(log_directory), range(read_manifest(log_directory).epoch + 1))
    return summarize_log(iterate_rounds(log_directory), filter(None, epochs))


def check_log_agreement(summaries: Mapping[str, LogSummary], *, last_round: int) -> list[str]:
    """Return a violation for each gateway whose log differs or omits `last_round`."""
    longest_url = max(summaries, key=lambda url: len(summaries[url].round_hashes))
    longest, violations = summaries[longest_url], []
    for url, summary in summaries.items():
        for name, first_number, pairs in (
            ("round", 1, zip(summary.round_hashes, longest.round_hashes, strict=False)),
            ("epoch", 0, zip(summary.epoch_hashes, longest.epoch_hashes, strict=False)),
        ):
            for number, (found_hash, expected_hash) in enumerate(pairs, first_number):
                if found_hash != expected_hash:
                    violations.append(f"{url} and {longest_url} differ at {name} {number}")
                    break
        if (end_round := len(summary.round_hashes)) < last_round:
            violations.append(f"the log of {url} ends at round {end_round}, before {last_round=}")
    return violations


def check_sanctions(nodes: Sequence[NodeSummary], log: LogSummary) -> CheckResult:
    """Compare the log's evictions with what each node really did.

    An unevicted offender is no violation, because its proof is lost if a gateway dies.
    """
    honest = {node.public_key: node.name for node in nodes if node.strategy is None}
    dishonest_keys = {node.public_key for node in nodes if node.strategy is not None}
    offenders = [node for node in nodes if not node.forgeries.isdisjoint(log.settled_inputs)]
    unevicted_names = [node.name for node in offenders if node.public_key not in log.evicted_keys]
    counts = {
        "dishonest_nodes": len(dishonest_keys),
        "offenders": len(offenders),
        "offenders_evicted": len(offenders) - len(unevicted_names),
    }
    names = sorted(honest[key] for key in honest.keys() & log.evicted_keys)
    counts["honest_evicted"] = len(names)
    counts["dishonest_evicted"] = len(dishonest_keys & log.evicted_keys)
    violations = [f"honest node {name} was evicted" for name in names]
    return CheckResult(counts=counts, violations=violations, unevicted_names=unevicted_names)
