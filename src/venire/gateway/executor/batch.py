"""One batch from execution to settlement: execute, commit, draw, check, settle.

A disputed or contradicted claim, or an invalid worker signature, returns the batch to execution,
after which it commits again, and repeats that commit if the ledger rejects it. After any other
failure, the executor queues its requests anew.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import Any, Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from venire.gateway.executor import effects, latency
from venire.gateway.executor.check import Check
from venire.gateway.executor.delays import Stage
from venire.gateway.executor.effects import Effect
from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord
from venire.gateway.executor.optimism import OptimisticMode
from venire.gateway.executor.pipeline import Pipeline, SpanClaim
from venire.gateway.executor.scheduler import BatchPlan, Scheduler
from venire.gateway.executor.workers import WorkerPool
from venire.protocol.bls import find_invalid_statements, sum_signatures
from venire.protocol.committee import encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import Certify, Evict, Settle, build_commit, hash_payload
from venire.protocol.epochs import Epoch
from venire.protocol.errors import InvalidPointError
from venire.protocol.evidence import Draw, Evidence, Execution, build_execution, compute_commitment
from venire.protocol.header import SignedHeader
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import Acknowledgement, Task, TaskReply
from venire.protocol.payloads import hash_items
from venire.protocol.quorum import compute_dishonest_count, get_quorum_rule
from venire.protocol.requests import build_input_tree
from venire.tenancy.keyring import Keyring

# The wait for a round or a signature job, which exceeds a failover of the log.
_LOG_TIMEOUT_MS: Final = 5_000
_TIMERS_PER_TASK: Final = 16
# A batch is abandoned once this share of the roster has disconnected, which would more than double
# its committees. The dishonest fifth cannot cause that.
_MAX_LOST_SHARE: Final = 1 / 4

SignedExecution: TypeAlias = tuple[Execution, Draw | None, dict[NodeRecord, bytes]]


class GatewayIdentity(NamedTuple):
    name: str
    network_id: bytes
    keyring: Keyring


@dataclass(slots=True, kw_only=True)
class _Commit:
    job_id: int
    nonce: bytes
    commitment: bytes
    claims: list[SpanClaim]
    roots: tuple[bytes, ...]
    worker_signatures: tuple[bytes, ...]
    excluded: bytes
    commit_time_ms: float
    are_claims_verified: bool = False  # Also true if `skipped_job` is set.
    skipped_job: effects.RunJob | None = None
    randomness: bytes = b""
    draw_position: int = 0
    worker_indices: tuple[int, ...] = ()
    draw_time_ms: float = 0.0
    checks: list[Check] = field(default_factory=list)
    times: latency.DrawTimes = field(default_factory=latency.DrawTimes)
    has_check_sample: bool = False
    settle_time_ms: float | None = None


class Batch:
    def __init__(
        self,
        plan: BatchPlan,
        identity: GatewayIdentity,
        epoch: Epoch,
        *,
        task_ids: Iterator[int],
        scheduler: Scheduler,
        detector: FailureDetector,
        optimism: OptimisticMode,
        worker_pools: Mapping[int, WorkerPool],
    ) -> None:
        """`task_ids` yields the IDs of its tasks and jobs. `worker_pools` is keyed by segment."""
        self.plan = plan
        self.requests = requests = plan.requests
        self.model_id = requests[0].model_id
        self._progress_time_ms = plan.start_time_ms
        self._timer_time_ms = plan.start_time_ms
        self._identity = identity
        self._task_ids = task_ids
        self._scheduler = scheduler
        self._detector = detector
        self._offline_share = detector.compute_offline_share()
        self._optimism = optimism
        self._worker_pools = worker_pools
        self._spans = epoch.policy.list_committee_segments(self.model_id)
        manifest, span = epoch.manifests[self.model_id], len(self._spans[0])
        self._load_ms = latency.estimate_load_ms(manifest, span)
        self._estimates = scheduler.estimates[self.model_id]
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
            segment_macs=tuple([request.segment_macs for request in requests if manifest.profile]),
            segment_count=span,
            is_background=plan.is_background,
            acknowledgement_threshold_ms=latency.compute_threshold_ms(
                plan.task_ms, self._estimates.vote.median_ms
            ),
        )
        input_tree = build_input_tree(
            request_keys=self._request_keys, input_commitments=self._input_commitments
        )
        self._pipeline = Pipeline(
            self._template,
            manifest,
            input_root=input_tree.root,
            cost_ms=plan.task_ms,
            reference_ms=plan.reference_ms,
            estimate=self._estimates.claim,
            task_ids=task_ids,
            detector=detector,
            worker_pools=worker_pools,
        )
        self._commit: _Commit | None = None
        self._commit_count = 0
        self._next_commit_time_ms = plan.start_time_ms
        # By task ID. Those of abandoned commits stay, because their votes can prove a forgery.
        self._checks: dict[int, Check] = {}
        # A closed batch sends nothing, but still observes late replies.
        self.is_closed = False
        self._observation_end_ms = math.inf
        # The settled evidence and its log position.
        self._settlement: tuple[Evidence, int] | None = None
        self._has_unaudited_replies = False
        self.input_root = input_tree.root
        # Those of abandoned batches with the same requests.
        self.earlier_executions: list[SignedExecution] = []
        self._collected_proofs: set[Evict] = set()

    def get_commitment(self) -> bytes | None:
        return self._commit.commitment if self._commit else None

    def is_needed(self) -> bool:
        """After a mass failure, the requests are better served by a new, merged batch."""
        return not self._has_lost_members() and any(request.is_active for request in self.requests)

    def is_allowed(self, epoch: Epoch) -> bool:
        """Return whether the policy of `epoch` has the model, with this batch's span."""
        spans = epoch.policy.list_committee_segments(self.model_id)
        return self.model_id in epoch.manifests and spans == self._spans

    def is_drawn(self) -> bool:
        return bool(self._commit and self._commit.checks)

    def is_settling(self) -> bool:
        return bool(self._commit and self._commit.settle_time_ms is not None)

    def get_append_time_ms(self) -> float:
        """Return since when this batch has awaited a round, or infinity if it does not."""
        commit = self._commit
        if commit and commit.checks:
            return math.inf if commit.settle_time_ms is None else commit.settle_time_ms
        return commit.commit_time_ms if commit else math.inf

    def has_committed(self) -> bool:
        return self._commit_count > 0

    def is_deferred(self, now_ms: float) -> bool:
        """Return whether the first commit waits for another gateway's batch."""
        return not self.has_committed() and now_ms < self._next_commit_time_ms

    def has_replaced_commit(self) -> bool:
        return self._commit_count > 1

    def postpone_commit(self, time_ms: float) -> None:
        """Discard the undrawn commit but keep the claims, and commit again at `time_ms`."""
        self._commit = None
        self._next_commit_time_ms = time_ms

    def is_awaiting_replies(self) -> bool:
        return self._pipeline.is_awaiting_replies() or any(
            check.is_awaiting_replies() for check in self._checks.values()
        )

    def close(self, now_ms: float) -> None:
        self.is_closed = True
        # Losses can inflate a timeout to a minute, for which the texts must not be retained.
        self._observation_end_ms = now_ms + _LOG_TIMEOUT_MS
        self._pipeline.limit_timeouts(self._observation_end_ms)
        commit = self._commit
        if commit and any(votes for check in commit.checks for _, votes in check.list_votes()):
            self._record_check_time(commit, now_ms)

    def has_timed_out(self, now_ms: float) -> bool:
        """Return whether nothing that this batch waits for can still be expected."""
        commit, timeout_ms = self._commit, self._compute_check_ttl_ms() / 2
        if self.is_closed:
            # A pause of this gateway inflates the time to live, and must not retain the texts.
            timeout_ms = min(timeout_ms, _LOG_TIMEOUT_MS)
        elif commit:
            if self._have_tasks_expired(commit, now_ms):
                timeout_ms = 0.0
            elif not any(check.is_exhausted for check in commit.checks):
                timeout_ms = max(timeout_ms, _LOG_TIMEOUT_MS)
        start_ms = max(self._progress_time_ms, self._next_commit_time_ms)
        return now_ms - start_ms >= timeout_ms and not self.is_awaiting_replies()

    def advance(self, epoch: Epoch, now_ms: float) -> list[Effect]:
        """Send tasks to the missing workers or checkers, or commit to the workers' claims."""
        commit = self._commit
        if self.is_closed or self._has_lost_members():
            return []
        if commit and commit.checks:
            if self._have_tasks_expired(commit, now_ms):
                return []
            return [effect for check in commit.checks for effect in check.extend_committee(now_ms)]
        claims, tasks = self._pipeline.advance(now_ms)
        if claims is None:
            self._commit = None
            return [effect for task in tasks for effect in _send_to_workers(task, epoch)]
        if now_ms < self._next_commit_time_ms or (commit and commit.claims == claims):
            return []
        return self._start_commit(claims, epoch, now_ms)

    def handle_timer(self, epoch: Epoch, *, cutoff_ms: float, now_ms: float) -> list[Effect]:
        """Every reply that arrived before `cutoff_ms` has been passed to `handle_reply`."""
        if now_ms < self._timer_time_ms:
            return []
        # A pool that needs long for each task has many batches in flight.
        self._timer_time_ms = now_ms + self.plan.task_ms / _TIMERS_PER_TASK
        commit, results = self._commit, []
        if self.is_awaiting_replies():
            self._progress_time_ms = now_ms
            self._pipeline.expire_workers(cutoff_ms=cutoff_ms, now_ms=now_ms)
            for check in self._checks.values():
                is_abandoned = self.is_closed or not (commit and check in commit.checks)
                results += check.cancel_tasks(is_abandoned=is_abandoned)
                check.expire_members(cutoff_ms=cutoff_ms, now_ms=now_ms)
                if cutoff_ms >= self._observation_end_ms:
                    check.stop_waiting()
        if commit and not commit.checks:
            return results
        return results + self.advance(epoch, now_ms)

    def handle_acknowledgement(
        self, node: NodeRecord, message: Acknowledgement, now_ms: float
    ) -> None:
        if check := self._checks.get(message.task_id):
            check.handle_acknowledgement(node, message, now_ms)

    def handle_cached_delivery(
        self, task_id: int, nodes: Iterable[NodeRecord], fallback_ms: float, round_trip_count: int
    ) -> None:
        if check := self._checks.get(task_id):
            check.handle_cached_delivery(nodes, fallback_ms, round_trip_count)
        else:
            self._pipeline.handle_cached_delivery(task_id, nodes, fallback_ms)

    def is_requested_reply(self, node: NodeRecord, reply: TaskReply, now_ms: float) -> bool:
        """Return whether `reply` is the first of `node` to a task that was sent to it."""
        if check := self._checks.get(reply.task_id):
            return check.is_requested_reply(node, reply, now_ms)
        return self._pipeline.is_requested_reply(node, reply)

    def is_in_grace_time(self, now_ms: float) -> bool:
        """Return whether a checker's late vote can still cancel its timeout."""
        return any(now_ms < check.grace_end_ms for check in self._checks.values())

    def handle_reply(
        self, node: NodeRecord, reply: TaskReply, epoch: Epoch, now_ms: float
    ) -> list[Effect]:
        self._has_unaudited_replies = True
        commit, check = self._commit, self._checks.get(reply.task_id)
        if check is None:
            sample_count = len(self._pipeline.service_times_ms)
            if not self._pipeline.handle_reply(node, reply, now_ms):
                return []
            for service_ms in self._pipeline.service_times_ms[sample_count:]:
                self._record_time("claim", service_ms)
            self._progress_time_ms = now_ms
            return self.advance(epoch, now_ms)
        if (vote := check.handle_reply(node, reply, now_ms)) is None:
            return []
        self._progress_time_ms = now_ms
        if not (commit and self._is_undecided(commit, check)):
            return []
        results = check.examine_vote(vote, now_ms)
        if (results or check.skipped_job) and all(check.quorum_ranks for check in commit.checks):
            self._record_check_time(commit, now_ms)
            results += self._settle(commit, epoch, now_ms) if check.contradiction is None else []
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
            if isinstance(result, list):  # Also for an abandoned commit, to spare another search.
                check.reject_voters(list(map(self._detector.get_record, result)), now_ms)
            if not (commit and self._is_undecided(commit, check)):
                return []
            self._progress_time_ms = now_ms
            return check.handle_verdict(result, now_ms) or self._settle(commit, epoch, now_ms)
        if commit is None or commit.job_id != job_id or (self.is_closed and not result):
            return []
        if not result:
            commit.are_claims_verified = True
            if commit.checks:  # The verifiers' queue counts too.
                self._record_time("draw", now_ms - commit.commit_time_ms)
            return self._settle(commit, epoch, now_ms)
        for segment_index in result:
            claim = commit.claims[segment_index // self._template.segment_count]
            self._detector.quarantine_node(claim.worker, now_ms)
        self._commit = None
        return self.advance(epoch, now_ms)

    def handle_rejection(self, now_ms: float) -> list[Effect]:
        """Return the skipped jobs, which find the sender of any invalid signature."""
        if (commit := self._commit) is None:
            return []
        jobs = [commit.skipped_job, *(check.skipped_job for check in commit.checks)]
        if any(jobs):
            self._optimism.record_rejection(now_ms)
        return list(filter(None, jobs))

    def handle_draw(self, draw_round: SignedHeader, epoch: Epoch, now_ms: float) -> list[Effect]:
        """Start the checks. `epoch` is the one that `draw_round` pins."""
        commit = self._commit
        assert commit is not None
        if commit.checks:  # The round was delivered again.
            return []
        worker_keys = [claim.worker.public_key for claim in commit.claims for _ in claim.signatures]
        if not all(key in epoch.indices for key in worker_keys):
            self._commit = None
            return self.advance(epoch, now_ms)
        commit.worker_indices = tuple(epoch.indices[key] for key in worker_keys)
        commit.randomness = draw_round.signature
        commit.draw_position = draw_round.header.log_position
        commit.draw_time_ms = self._progress_time_ms = now_ms
        eligible = EligibleSet(epoch, draw_round.header, commit.excluded)
        draw = Draw(commit.commitment, draw_round.signature)
        if commit.are_claims_verified:
            self._record_time("draw", now_ms - commit.commit_time_ms)
        max_task_ms = self._scheduler.compute_max_task_ms()
        for segments in self._spans:
            task = self._build_check_task(commit, segments)
            check = Check(
                replace(task, task_id=next(self._task_ids), draw=draw),
                build_execution(self.model_id, commit.roots, segments),
                eligible,
                network_id=self._identity.network_id,
                times=commit.times,
                task_ms=self.plan.task_ms,
                reference_ms=self.plan.reference_ms,
                load_ms=self._load_ms,
                margin_ms=latency.compute_margin_ms(self.plan.task_ms, max_task_ms),
                congestion=min(self._scheduler.delays.load, 1.0),
                overlap_count=self._scheduler.count_overlapping_batches(),
                detector=self._detector,
                optimism=self._optimism,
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
        self._record_time("settle", now_ms - commit.settle_time_ms)
        for claim, check in zip(commit.claims, commit.checks, strict=True):
            self._worker_pools[check.task.segment_index].record_settlement(
                worker=claim.worker,
                first_voter=check.get_first_signer(),
                random_signer=check.get_random_signer(),
            )
        return self._build_report(commit, now_ms)

    def _build_report(self, commit: _Commit, now_ms: float) -> effects.BatchReport:
        assert commit.settle_time_ms is not None
        arrival_times_ms = [request.arrival_time_ms for request in self.requests]
        last_check = max(commit.checks, key=lambda check: check.quorum_time_ms)
        asked_counts = [len(check.send_times_ms) for check in commit.checks]
        task_count = sum([len(check.send_times_ms) for check in self._checks.values()])
        times_ms = (
            sum(arrival_times_ms) / len(self.requests),
            self.plan.start_time_ms,
            commit.commit_time_ms,
            commit.draw_time_ms,
            last_check.quorum_time_ms,
            commit.settle_time_ms,
            now_ms,
        )
        durations_ms = [end - start for start, end in pairwise(times_ms)]
        return effects.BatchReport(
            model_id=self.model_id,
            is_background=self.plan.is_background,
            request_count=len(self.requests),
            commit_count=self._commit_count,
            stage_durations_ms=dict(zip(effects.STAGE_NAMES, durations_ms, strict=True)),
            max_queue_ms=self.plan.start_time_ms - min(arrival_times_ms),
            worker_task_count=self._pipeline.count_tasks(),
            abandoned_task_count=task_count - sum(asked_counts),
            excluded=commit.excluded,
            vote_times_ms=[
                arrival_ms - commit.draw_time_ms
                for check in commit.checks
                for arrival_ms in check.list_quorum_arrivals_ms()
            ],
            last_vote=last_check.classify_last_vote(),
            asked_counts=asked_counts,
            signer_counts=[len(check.quorum_ranks) for check in commit.checks],
            skipped_counts=[check.count_skipped_tasks() for check in commit.checks],
        )

    def collect_evictions(self) -> list[Evict]:
        """Return an unverified proof for each further signature that contradicts the settlement."""
        if self._settlement is None or not self._has_unaudited_replies:
            return []
        self._has_unaudited_replies = False
        evidence, position = self._settlement
        proofs = []
        for execution, draw, signatures in self.iterate_signed_executions():
            for node, signature in signatures.items() if evidence.contradicts(execution) else ():
                proof = Evict(
                    public_key=node.public_key,
                    settle_position=position,
                    execution=execution,
                    draw=draw,
                    signature=signature,
                )
                if proof not in self._collected_proofs:
                    self._collected_proofs.add(proof)
                    proofs.append(proof)
        return proofs

    def iterate_signed_executions(self) -> Iterator[SignedExecution]:
        yield from self.earlier_executions
        for claim in self._pipeline.list_claims():
            for execution, signature in claim.iterate_segments():
                yield execution, None, {claim.worker: signature}
        for check in self._checks.values():
            for execution, signatures in check.list_votes():
                yield execution, check.task.draw, signatures

    def _is_undecided(self, commit: _Commit, check: Check) -> bool:
        return not self.is_closed and commit.settle_time_ms is None and check in commit.checks

    def _record_time(self, stage: Stage, duration_ms: float) -> None:
        self._scheduler.delays.record_stage(self.plan.delays, stage, duration_ms)

    def _record_check_time(self, commit: _Commit, now_ms: float) -> None:
        """Without every quorum, the time so far is a lower bound."""
        if not commit.has_check_sample:
            commit.has_check_sample = True
            check_ms, median_ms = now_ms - commit.draw_time_ms, commit.times.finish.median_ms
            self._estimates.vote.add_sample(
                cost_ms=self.plan.task_ms, duration_ms=check_ms if median_ms is None else median_ms
            )
            self._record_time("check", check_ms)

    def _has_lost_members(self) -> bool:
        lost_share = self._detector.compute_offline_share() - self._offline_share
        return lost_share > _MAX_LOST_SHARE and not self.is_settling()

    def _have_tasks_expired(self, commit: _Commit, now_ms: float) -> bool:
        """An extension would then double the load on a pool or an uplink that is far behind."""
        return (
            bool(commit.checks)
            and commit.times.response.median_ms is None
            and now_ms - commit.draw_time_ms >= commit.checks[0].task.ttl_ms
        )

    def _compute_check_ttl_ms(self) -> int:
        """The workers' time shows a slow pool before any vote does."""
        service_ms = max(
            self._estimates.vote.estimate_ms(self.plan.task_ms),
            self.plan.task_ms,
            max(self._pipeline.service_times_ms, default=0.0),
        )
        return latency.compute_ttl_ms(latency.compute_timeout_ms(service_ms) + self._load_ms)

    def _build_check_task(self, commit: _Commit, segments: range) -> Task:
        ttl_ms = self._compute_check_ttl_ms()
        return replace(
            self._template,
            ttl_ms=ttl_ms,
            deadline_ms=ttl_ms,
            segment_index=segments.start,
            inputs=self._pipeline.get_inputs(segments.start, commit.roots[segments.start]),
            input_segment_index=segments.start,
        )

    def _start_commit(self, claims: list[SpanClaim], epoch: Epoch, now_ms: float) -> list[Effect]:
        identity = self._identity
        segments = [(claim.worker, *item) for claim in claims for item in claim.iterate_segments()]
        roots = (claims[0].execution.input_root, *(item.output_root for _, item, _ in segments))
        signatures = tuple([signature for _, _, signature in segments])
        if epoch.policy.rules_version >= 4:
            # If one is no point, the job below ends this commit.
            with suppress(InvalidPointError):
                signatures = (sum_signatures(signatures),)
        nonce = identity.keyring.generate_bytes(HASH_SIZE_BYTES)
        excluded = self._detector.choose_excluded(
            self.model_id,
            reference_ms=self.plan.reference_ms,
            median_ms=self._estimates.vote.estimate_ms(self.plan.task_ms),
            now_ms=now_ms,
        )
        commitment = compute_commitment(
            nonce=nonce,
            model_id=self.model_id,
            roots=roots,
            worker_signatures=signatures,
            excluded=excluded,
        )
        self._commit = commit = _Commit(
            job_id=next(self._task_ids),
            nonce=nonce,
            commitment=commitment,
            claims=claims,
            roots=roots,
            worker_signatures=signatures,
            excluded=excluded,
            commit_time_ms=now_ms,
        )
        self._commit_count += 1
        self._progress_time_ms = now_ms
        statements = [
            ((worker.public_key,), execution.compute_message(identity.network_id, None), signature)
            for worker, execution, signature in segments
        ]
        entry = build_commit(commitment, gateway=identity.name, policy=epoch.policy)
        # The signatures are verified during the draw, since they are almost always valid.
        job = effects.RunJob(commit.job_id, find_invalid_statements, (statements,))
        # Only a sum has shown that each of them is a point.
        if len(signatures) == 1 and self._optimism.may_skip_verification(
            [claim.worker for claim in claims], reference_ms=self.plan.reference_ms, now_ms=now_ms
        ):
            commit.are_claims_verified, commit.skipped_job = True, job
            return [effects.AppendEntry(entry)]
        return [effects.AppendEntry(entry), job]

    def _settle(self, commit: _Commit, epoch: Epoch, now_ms: float) -> list[Effect]:
        """Settle if every committee has its quorum and the workers' signatures are valid."""
        aggregates = tuple(check.aggregate for check in commit.checks if check.aggregate)
        if not commit.are_claims_verified or not 0 < len(aggregates) == len(commit.checks):
            return []
        if is_summed := len(commit.worker_signatures) == 1:
            aggregates = (sum_signatures(aggregates),)
        evidence = Evidence(
            nonce=commit.nonce,
            model_id=self.model_id,
            roots=commit.roots,
            workers=commit.worker_indices,
            worker_signatures=commit.worker_signatures,
            bitmaps=tuple(encode_bitmap(check.quorum_ranks) for check in commit.checks),
            aggregates=aggregates,
            excluded=commit.excluded,
        )
        outputs = self._pipeline.get_inputs(SEGMENT_COUNT, commit.roots[-1])
        salts = [request.salt for request in self.requests]
        payload = self._identity.keyring.encrypt_outputs(self._request_keys, salts, outputs)
        create_entry = partial(Certify, draw_position=commit.draw_position) if is_summed else Settle
        entry = create_entry(
            evidence=evidence,
            randomness=commit.randomness,
            request_keys=self._request_keys,
            input_commitments=self._input_commitments,
            payload_hash=hash_payload(payload),
            items_hash=hash_items(payload),
        )
        commit.settle_time_ms = self._progress_time_ms = now_ms
        return [effects.AppendEntry(entry, payload)]


def _send_to_workers(effect: effects.SendTask, epoch: Epoch) -> list[Effect]:
    """A span's checkers get the same inputs, so the copy in the caches serves its second worker."""
    task, public_keys, roster_size = effect.task, effect.public_keys, len(epoch.roster)
    rule = get_quorum_rule(
        roster_size=roster_size, dishonest_count=compute_dishonest_count(roster_size)
    )
    return [
        effects.SendTask(task, public_keys[:1]),
        effects.PrepareInputs(task, rule.compute_quorum_size(0)),
        *(effects.SendTask(task, [public_key]) for public_key in public_keys[1:]),
    ]
