"""One batch from execution to settlement: execute, commit, draw, check, settle.

A disputed or contradicted claim, or an invalid worker signature, returns the batch to execution,
after which it commits again. After any other failure, the executor queues its requests anew.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from venire.gateway.executor import effects, latency
from venire.gateway.executor.check import Check
from venire.gateway.executor.effects import Effect
from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord
from venire.gateway.executor.pipeline import Pipeline, SegmentClaim
from venire.gateway.executor.request import Request
from venire.gateway.executor.workers import WorkerPool
from venire.gateway.keyring import Keyring
from venire.protocol.bls import find_invalid_statements
from venire.protocol.committee import encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import Evict, Settle, build_commit, hash_payload
from venire.protocol.epochs import Epoch
from venire.protocol.evidence import Draw, Evidence, Execution, build_execution, compute_commitment
from venire.protocol.header import SignedHeader
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import Task, TaskReply
from venire.protocol.payloads import hash_items
from venire.protocol.quorum import compute_dishonest_count, get_quorum_rule
from venire.protocol.requests import build_input_tree

# The wait for a round or a signature job, which exceeds a failover of the log.
_LOG_TIMEOUT_MS: Final = 5_000


class GatewayIdentity(NamedTuple):
    name: str
    network_id: bytes
    keyring: Keyring


class BatchTimes(NamedTuple):
    """The service times of the claims, of the median vote and of the batch, and its duration."""

    claim_ms: float
    vote_ms: float
    service_ms: float
    total_ms: float


@dataclass(slots=True, kw_only=True)
class _Commit:
    job_id: int
    nonce: bytes
    commitment: bytes
    claims: list[SegmentClaim]
    roots: tuple[bytes, ...]
    excluded: bytes
    commit_time_ms: float
    are_claims_verified: bool = False
    randomness: bytes = b""
    worker_indices: tuple[int, ...] = ()
    draw_time_ms: float = 0.0
    checks: list[Check] = field(default_factory=list)
    settle_time_ms: float | None = None


class Batch:
    def __init__(
        self,
        requests: list[Request],
        identity: GatewayIdentity,
        epoch: Epoch,
        *,
        is_background: bool,
        has_spares: bool,
        estimates: latency.LatencyEstimates,
        task_ids: Iterator[int],
        detector: FailureDetector,
        workers: WorkerPool,
        now_ms: float,
    ) -> None:
        """`task_ids` yields the IDs of this batch's tasks and jobs."""
        self.requests = requests
        self.model_id = requests[0].model_id
        self.cost_ms = sum([request.cost_ms for request in requests])
        self.start_time_ms = self._progress_time_ms = now_ms
        self._identity = identity
        self._has_spares = has_spares
        self._task_ids = task_ids
        self._detector = detector
        self._workers = workers
        self._expected_vote_ms = estimates.vote.estimate_ms(self.cost_ms)
        self._request_keys = tuple([request.key for request in requests])
        self._input_commitments = tuple([request.input_commitment for request in requests])
        self._template = Task(
            task_id=0,
            sent_ms=0.0,
            ttl_ms=latency.MIN_TTL_MS,
            model_id=self.model_id,
            segment_index=0,
            draw=None,
            keyed_salts=tuple([request.key + request.salt for request in requests]),
            inputs=tuple([request.text for request in requests]),
            is_background=is_background,
        )
        input_tree = build_input_tree(
            request_keys=self._request_keys, input_commitments=self._input_commitments
        )
        self._pipeline = Pipeline(
            self._template,
            epoch.manifests[self.model_id],
            input_root=input_tree.root,
            expected_service_ms=estimates.claim.estimate_ms(self.cost_ms),
            task_ids=task_ids,
            detector=detector,
            workers=workers,
        )
        self.size_bytes = self._pipeline.activation_size_bytes
        self._commit: _Commit | None = None
        self._commit_count = 0
        # By task ID. Those of abandoned commits stay, because their votes can prove a forgery.
        self._checks: dict[int, Check] = {}
        # A closed batch sends nothing, but still observes late replies.
        self.is_closed = False
        # The settled evidence and its log position.
        self._settlement: tuple[Evidence, int] | None = None
        self._has_unaudited_replies = False
        self._accused_nodes: set[NodeRecord] = set()

    def get_commitment(self) -> bytes | None:
        return self._commit.commitment if self._commit else None

    def is_needed(self) -> bool:
        return any(request.is_active for request in self.requests)

    def is_drawn(self) -> bool:
        return bool(self._commit and self._commit.checks)

    def is_awaiting_replies(self) -> bool:
        return self._pipeline.is_awaiting_replies() or any(
            check.is_awaiting_replies() for check in self._checks.values()
        )

    def close(self) -> None:
        self.is_closed = True

    def has_expired_tasks(self, now_ms: float) -> bool:
        """Return whether a large committee had almost no votes within its task's time to live."""
        commit = self._commit
        return (
            not self.is_closed
            and commit is not None
            and any(check.has_expired(now_ms) for check in commit.checks)
        )

    def has_timed_out(self, now_ms: float) -> bool:
        """Return whether nothing that this batch waits for can still be expected."""
        commit, timeout_ms = self._commit, self._compute_check_ttl_ms() / 2
        if (
            commit
            and not self.is_closed
            and not any(item.is_exhausted or item.has_expired(now_ms) for item in commit.checks)
        ):
            timeout_ms = max(timeout_ms, _LOG_TIMEOUT_MS)
        return now_ms - self._progress_time_ms > timeout_ms and not self.is_awaiting_replies()

    def measure_times(self, now_ms: float) -> BatchTimes | None:
        """Return the times of a batch that ends now, or None if it has had too few votes."""
        medians_ms = [check.estimate_median_ms() for check in self._checks.values()]
        if not (known_ms := [median_ms for median_ms in medians_ms if median_ms is not None]):
            return None
        claim_ms, vote_ms = self._pipeline.service_time_ms, sum(known_ms) / len(known_ms)
        check_service_ms = latency.compute_timeout_ms(vote_ms)
        if (commit := self._commit) is None or self._settlement is None:
            # The timeouts of a failed batch say nothing about the next one.
            return BatchTimes(claim_ms, vote_ms, *[claim_ms + check_service_ms] * 2)
        check_ms = max(check.quorum_time_ms for check in commit.checks) - commit.draw_time_ms
        transit_ms = self._pipeline.transit_time_ms + max(check_ms - check_service_ms, 0)
        total_ms = now_ms - self.start_time_ms
        return BatchTimes(claim_ms, vote_ms, total_ms - transit_ms, total_ms)

    def advance(self, epoch: Epoch, now_ms: float) -> list[Effect]:
        """Ask the workers or checkers that are missing, or commit to the workers' claims."""
        commit = self._commit
        if self.is_closed:
            return []
        if commit and commit.checks:
            return [effect for check in commit.checks for effect in check.ask_members(now_ms)]
        claims, tasks = self._pipeline.advance(now_ms)
        if claims is None:
            self._commit = None
            return [*tasks]
        return (
            [] if commit and commit.claims == claims else self._start_commit(claims, epoch, now_ms)
        )

    def handle_timer(self, epoch: Epoch, *, cutoff_ms: float, now_ms: float) -> list[Effect]:
        """Every reply that arrived before `cutoff_ms` has been passed to `handle_reply`."""
        if self.is_awaiting_replies():
            self._progress_time_ms = now_ms
            self._pipeline.expire_workers(cutoff_ms=cutoff_ms, now_ms=now_ms)
            for check in self._checks.values():
                check.expire_members(cutoff_ms=cutoff_ms, now_ms=now_ms)
        is_awaiting_draw = self._commit is not None and not self._commit.checks
        return [] if is_awaiting_draw else self.advance(epoch, now_ms)

    def handle_cached_delivery(self, task_id: int, nodes: Iterable[NodeRecord]) -> None:
        if check := self._checks.get(task_id):
            check.handle_cached_delivery(nodes)

    def handle_reply(
        self, node: NodeRecord, reply: TaskReply, epoch: Epoch, now_ms: float
    ) -> list[Effect]:
        self._has_unaudited_replies = True
        commit, check = self._commit, self._checks.get(reply.task_id)
        if check is None:
            if not self._pipeline.handle_reply(node, reply, now_ms):
                return []
            self._progress_time_ms = now_ms
            return self.advance(epoch, now_ms)
        if (vote := check.handle_reply(node, reply, now_ms)) is None:
            return []
        self._progress_time_ms = now_ms
        if not (commit and self._is_undecided(commit, check)):
            return []
        results = check.examine_vote(vote, now_ms)
        if check.contradiction is None:
            return results
        self._pipeline.establish_execution(check.contradiction)
        self._commit = None
        return self.advance(epoch, now_ms)

    def handle_job_result(
        self, job_id: int, result: Any, epoch: Epoch, now_ms: float
    ) -> list[Effect]:
        commit = self._commit
        if check := self._checks.get(job_id):
            if not (commit and self._is_undecided(commit, check)):
                return []
            self._progress_time_ms = now_ms
            return check.handle_verdict(result, now_ms) or self._settle(commit, epoch, now_ms)
        if commit is None or commit.job_id != job_id or self.is_closed:
            return []
        if not result:
            commit.are_claims_verified = True
            return self._settle(commit, epoch, now_ms)
        for segment_index in result:
            self._detector.quarantine_node(commit.claims[segment_index].worker, now_ms)
        self._commit = None
        return self.advance(epoch, now_ms)

    def handle_draw(self, draw_round: SignedHeader, epoch: Epoch, now_ms: float) -> list[Effect]:
        """Start the checks. `epoch` is the one that `draw_round` pins."""
        commit = self._commit
        assert commit is not None
        if commit.checks:  # The round was delivered again.
            return []
        worker_keys = [claim.worker.public_key for claim in commit.claims]
        if not all(key in epoch.indices for key in worker_keys):
            self._commit = None
            return self.advance(epoch, now_ms)
        commit.worker_indices = tuple(epoch.indices[key] for key in worker_keys)
        commit.randomness = draw_round.signature
        commit.draw_time_ms = self._progress_time_ms = now_ms
        eligible = EligibleSet(epoch, draw_round.header, commit.excluded)
        draw = Draw(commit.commitment, draw_round.signature)
        for segments in epoch.policy.list_committee_segments(self.model_id):
            task = self._build_check_task(commit, segments)
            check = Check(
                replace(task, task_id=next(self._task_ids), draw=draw),
                build_execution(self.model_id, commit.roots, segments),
                eligible,
                network_id=self._identity.network_id,
                expected_service_ms=self._expected_vote_ms,
                cost_ms=self.cost_ms * len(segments),
                has_spares=self._has_spares,
                detector=self._detector,
            )
            self._checks[check.task.task_id] = check
            commit.checks.append(check)
        return self.advance(epoch, now_ms)

    def handle_settlement(
        self, evidence: Evidence, position: int, now_ms: float
    ) -> effects.BatchReport:
        commit = self._commit
        assert commit is not None and commit.settle_time_ms is not None
        self._settlement = (evidence, position)
        self._workers.add_proven_worker(commit.claims[-1].worker)
        for check in commit.checks:
            self._workers.add_candidate(check.get_first_signer())
        times_ms = (
            sum([request.arrival_time_ms for request in self.requests]) / len(self.requests),
            self.start_time_ms,
            commit.commit_time_ms,
            commit.draw_time_ms,
            max(check.quorum_time_ms for check in commit.checks),
            commit.settle_time_ms,
            now_ms,
        )
        durations_ms = [end - start for start, end in pairwise(times_ms)]
        return effects.BatchReport(
            request_count=len(self.requests),
            commit_count=self._commit_count,
            stage_durations_ms=dict(zip(effects.STAGE_NAMES, durations_ms, strict=True)),
            asked_counts=[len(check.asked) for check in commit.checks],
            signer_counts=[len(check.quorum_ranks) for check in commit.checks],
        )

    def collect_evictions(self) -> list[Evict]:
        """Return an unverified proof for each further node that contradicts the settlement."""
        if self._settlement is None or not self._has_unaudited_replies:
            return []
        self._has_unaudited_replies = False
        evidence, position = self._settlement
        proofs = []
        for execution, draw, signatures in self._iterate_signed_executions():
            for node, signature in signatures.items() if evidence.contradicts(execution) else ():
                if node not in self._accused_nodes:
                    self._accused_nodes.add(node)
                    proof = Evict(
                        public_key=node.public_key,
                        settle_position=position,
                        execution=execution,
                        draw=draw,
                        signature=signature,
                    )
                    proofs.append(proof)
        return proofs

    def _iterate_signed_executions(
        self,
    ) -> Iterator[tuple[Execution, Draw | None, dict[NodeRecord, bytes]]]:
        for claim in self._pipeline.list_claims():
            yield claim.execution, None, {claim.worker: claim.signature}
        for check in self._checks.values():
            for execution, signatures in check.list_votes():
                yield execution, check.task.draw, signatures

    def _is_undecided(self, commit: _Commit, check: Check) -> bool:
        return not self.is_closed and commit.settle_time_ms is None and check in commit.checks

    def _compute_check_ttl_ms(self) -> int:
        """The workers' time shows a slow pool before any vote does."""
        service_ms = max(self._expected_vote_ms, self._pipeline.service_time_ms / 2)
        return latency.compute_ttl_ms(latency.compute_timeout_ms(service_ms))

    def _build_check_task(self, commit: _Commit, segments: range) -> Task:
        return replace(
            self._template,
            ttl_ms=self._compute_check_ttl_ms(),
            segment_index=segments.start,
            inputs=self._pipeline.get_inputs(segments.start, commit.roots[segments.start]),
            input_segment_index=segments.start,
            segment_count=len(segments),
        )

    def _start_commit(
        self, claims: list[SegmentClaim], epoch: Epoch, now_ms: float
    ) -> list[Effect]:
        identity = self._identity
        roots = (claims[0].execution.input_root, *(item.execution.output_root for item in claims))
        nonce = identity.keyring.generate_bytes(HASH_SIZE_BYTES)
        excluded = epoch.encode_excluded(self._detector.get_excluded_keys(self.model_id))
        commitment = compute_commitment(
            nonce=nonce,
            model_id=self.model_id,
            roots=roots,
            worker_signatures=[claim.signature for claim in claims],
            excluded=excluded,
        )
        self._commit = commit = _Commit(
            job_id=next(self._task_ids),
            nonce=nonce,
            commitment=commitment,
            claims=claims,
            roots=roots,
            excluded=excluded,
            commit_time_ms=now_ms,
        )
        self._commit_count += 1
        self._progress_time_ms = now_ms
        statements = [
            ((worker.public_key,), execution.compute_message(identity.network_id, None), signature)
            for worker, execution, signature in claims
        ]
        roster_size = len(epoch.roster)
        rule = get_quorum_rule(
            roster_size=roster_size, dishonest_count=compute_dishonest_count(roster_size)
        )
        return [
            effects.AppendEntry(
                build_commit(commitment, gateway=identity.name, policy=epoch.policy)
            ),
            # The signatures are verified during the draw, since they are almost always valid.
            effects.RunJob(commit.job_id, find_invalid_statements, (statements,)),
            *(
                effects.PrepareInputs(
                    self._build_check_task(commit, segments), rule.compute_quorum_size(0)
                )
                for segments in epoch.policy.list_committee_segments(self.model_id)
            ),
        ]

    def _settle(self, commit: _Commit, epoch: Epoch, now_ms: float) -> list[Effect]:
        """Settle if every committee has its quorum and the workers' signatures are valid."""
        aggregates = tuple(check.aggregate for check in commit.checks if check.aggregate)
        if not commit.are_claims_verified or not 0 < len(aggregates) == len(commit.checks):
            return []
        evidence = Evidence(
            nonce=commit.nonce,
            model_id=self.model_id,
            roots=commit.roots,
            workers=commit.worker_indices,
            worker_signatures=tuple(claim.signature for claim in commit.claims),
            bitmaps=tuple(encode_bitmap(check.quorum_ranks) for check in commit.checks),
            aggregates=aggregates,
            excluded=commit.excluded,
        )
        outputs = self._pipeline.get_inputs(SEGMENT_COUNT, commit.roots[-1])
        salts = [request.salt for request in self.requests]
        payload = self._identity.keyring.encrypt_outputs(
            self._request_keys, salts, outputs, rules_version=epoch.policy.rules_version
        )
        entry = Settle(
            evidence=evidence,
            randomness=commit.randomness,
            request_keys=self._request_keys,
            input_commitments=self._input_commitments,
            payload_hash=hash_payload(payload),
            items_hash=hash_items(payload),
        )
        commit.settle_time_ms = self._progress_time_ms = now_ms
        return [effects.AppendEntry(entry, payload)]
