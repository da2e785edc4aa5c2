"""One batch from execution to settlement: execute, commit, draw, check, settle.

A contradicted worker or an invalid worker signature returns the batch to execution, after which
it commits again. Every other failure ends the batch, and the scheduler queues its requests anew.
"""

from dataclasses import dataclass, field
from itertools import pairwise
from typing import Final

from venire.gateway.scheduling.check import SegmentCheck
from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.effects import AppendEntry, BatchReport, RunJob
from venire.gateway.scheduling.fanout import TASK_TTL_MS, TaskFanout
from venire.gateway.scheduling.nodes import NodeRecord
from venire.gateway.scheduling.pipeline import Pipeline, Stage
from venire.gateway.scheduling.queue import Request
from venire.gateway.scheduling.sanctions import Sanctions
from venire.model.weights import ACTIVATION_SIZE_BYTES
from venire.protocol.bls import find_invalid_statements
from venire.protocol.committee import encode_bitmap
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import Settle, build_commit, hash_payload
from venire.protocol.evidence import Draw, Evidence, compute_commitment
from venire.protocol.header import SignedHeader
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import Task
from venire.protocol.requests import build_input_tree

STAGE_NAMES: Final = ("queue", "execute", "draw", "check", "verify", "settle")


@dataclass(slots=True, kw_only=True)
class _Attempt:
    nonce: bytes
    commitment: bytes
    roots: tuple[bytes, ...]
    workers: list[NodeRecord]
    worker_signatures: tuple[bytes, ...]
    commit_time_ms: float
    are_claims_verified: bool = False
    randomness: bytes = b""
    worker_indices: tuple[int, ...] = ()
    checks: list[SegmentCheck] = field(default_factory=list)
    settle_time_ms: float | None = None


class Batch:
    def __init__(self, context: Context, sanctions: Sanctions, requests: list[Request]) -> None:
        self._context = context
        self._sanctions = sanctions
        self.requests = requests
        # The cost in ordinary requests: a long text adds its bytes to one of the six segments.
        text_size_bytes = sum(len(request.text) for request in requests)
        self.weight = len(requests) + text_size_bytes // (SEGMENT_COUNT * ACTIVATION_SIZE_BYTES)
        self.start_time_ms = context.now_ms
        self._model_id = requests[0].model_id
        self._request_keys = tuple([request.key for request in requests])
        self._input_commitments = tuple([request.input_commitment for request in requests])
        self._attempt: _Attempt | None = None
        self._commit_count = 0
        self._abandoned_checks: list[TaskFanout] = []
        task = Task(
            task_id=0,
            sent_ms=0.0,
            ttl_ms=TASK_TTL_MS,
            model_id=self._model_id,
            segment_index=0,
            draw=None,
            keyed_salts=tuple([request.key + request.salt for request in requests]),
            inputs=tuple([request.text for request in requests]),
        )
        input_tree = build_input_tree(
            request_keys=self._request_keys, input_commitments=self._input_commitments
        )
        self._pipeline = Pipeline(
            context,
            task,
            input_root=input_tree.root,
            label_count=len(context.epoch.manifests[self._model_id].labels),
            handle_completion=self._commit,
        )
        self._pipeline.resume()

    def get_commitment(self) -> bytes | None:
        return self._attempt.commitment if self._attempt else None

    def is_needed(self) -> bool:
        return any(request.is_active for request in self.requests)

    def is_drawn(self) -> bool:
        return bool(self._attempt and self._attempt.checks)

    def measure_vote_time_ms(self) -> float | None:
        checks = self._attempt.checks if self._attempt else ()
        times_ms = [check.median_time_ms for check in checks if check.median_time_ms is not None]
        return sum(times_ms) / len(times_ms) if times_ms else None

    def measure_idle_time_ms(self) -> float:
        fanouts = [*self._pipeline.stages, *(self._attempt.checks if self._attempt else ())]
        return self._context.now_ms - max(fanout.progress_time_ms for fanout in fanouts)

    def has_failed(self) -> bool:
        """Return whether a segment lacks replies that cannot arrive. Call `retry_asks` first."""
        if self._attempt is not None:
            return any(check.has_failed() for check in self._attempt.checks)
        stages = self._pipeline.stages
        return any(stage.count_missing_claims() > 0 and stage.has_ended() for stage in stages)

    def retry_asks(self) -> bool:
        """Ask nodes that have become available. Return whether every committee has enough."""
        if self._attempt is None:
            self._pipeline.resume()
            return True
        for check in self._attempt.checks:
            check.ask_checkers()
        return not any(check.is_exhausted and not check.aggregate for check in self._attempt.checks)

    def close(self) -> None:
        self._abandon_attempt()
        self._pipeline.close()

    def _abandon_attempt(self) -> None:
        self._pipeline.is_running = False
        if self._attempt is not None:
            for check in self._attempt.checks:
                check.listener = None
            self._abandoned_checks += self._attempt.checks
        self._attempt = None

    def handle_draw(self, draw_round: SignedHeader) -> None:
        """Start the checks. `context.epoch` must be the epoch of `draw_round`."""
        attempt, indices = self._attempt, self._context.epoch.indices
        assert attempt is not None
        if not all(worker.is_in_roster for worker in attempt.workers):
            self._execute_again()
            return
        attempt.randomness = draw_round.signature
        attempt.worker_indices = tuple(indices[worker.public_key] for worker in attempt.workers)
        for stage in self._pipeline.stages:
            check = SegmentCheck(
                self._context,
                stage,
                draw=Draw(attempt.commitment, draw_round.signature),
                header=draw_round.header,
                sanctions=self._sanctions,
                listener=self,
            )
            attempt.checks.append(check)
            check.ask_checkers()

    def handle_contradiction(self, stage: Stage, output_root: bytes) -> None:
        stage.established_root = output_root
        self._execute_again()

    def handle_quorum(self) -> None:
        """Settle if every segment has its quorum and the workers' signatures are valid."""
        attempt = self._attempt
        if attempt is None or not attempt.are_claims_verified:
            return
        aggregates = tuple(check.aggregate for check in attempt.checks if check.aggregate)
        if len(aggregates) < len(attempt.workers):
            return
        evidence = Evidence(
            nonce=attempt.nonce,
            model_id=self._model_id,
            roots=attempt.roots,
            workers=attempt.worker_indices,
            worker_signatures=attempt.worker_signatures,
            bitmaps=tuple(encode_bitmap(check.quorum_ranks) for check in attempt.checks),
            aggregates=aggregates,
        )
        outputs = self._pipeline.stages[-1].outputs[attempt.roots[-1]]
        salts = [request.salt for request in self.requests]
        payload = self._context.keyring.encrypt_items([outputs, *salts])
        entry = Settle(
            evidence=evidence,
            randomness=attempt.randomness,
            request_keys=self._request_keys,
            input_commitments=self._input_commitments,
            payload_hash=hash_payload(payload),
        )
        attempt.settle_time_ms = self._context.now_ms
        self._context.effects.append(AppendEntry(entry, payload))

    def handle_settlement(self, evidence: Evidence, position: int) -> None:
        attempt = self._attempt
        assert attempt is not None and attempt.settle_time_ms is not None
        stages = self._pipeline.stages + self._pipeline.discarded_stages
        fanouts = [*stages, *attempt.checks, *self._abandoned_checks]
        self._sanctions.audit_fanouts(fanouts, evidence, position)
        times_ms = (
            sum(request.arrival_time_ms for request in self.requests) / len(self.requests),
            self.start_time_ms,
            attempt.commit_time_ms,
            attempt.checks[0].start_time_ms,
            max(check.quorum_time_ms for check in attempt.checks),
            attempt.settle_time_ms,
            self._context.now_ms,
        )
        durations_ms = [end - start for start, end in pairwise(times_ms)]
        report = BatchReport(
            request_count=len(self.requests),
            commit_count=self._commit_count,
            stage_durations_ms=dict(zip(STAGE_NAMES, durations_ms, strict=True)),
            asked_counts=[len(check.asked) for check in attempt.checks],
            signer_counts=[len(check.quorum_ranks) for check in attempt.checks],
        )
        self._context.effects.append(report)

    def _execute_again(self) -> None:
        if self._attempt is None or self._attempt.settle_time_ms is None:
            self._abandon_attempt()
            self._pipeline.resume()

    def _commit(self) -> None:
        stages = self._pipeline.stages
        roots = (stages[0].input_root, *(stage.output_root or b"" for stage in stages))
        workers = [stage.list_workers(stage.output_root)[0] for stage in stages]
        statements = [
            ((worker.public_key,), stage.compute_message(root), stage.signatures[root][worker])
            for stage, root, worker in zip(stages, roots[1:], workers, strict=True)
        ]
        signatures = tuple(signature for _, _, signature in statements)
        nonce = self._context.keyring.generate_bytes(HASH_SIZE_BYTES)
        self._attempt = attempt = _Attempt(
            nonce=nonce,
            commitment=compute_commitment(
                nonce=nonce, model_id=self._model_id, roots=roots, worker_signatures=signatures
            ),
            roots=roots,
            workers=workers,
            worker_signatures=signatures,
            commit_time_ms=self._context.now_ms,
        )
        self._commit_count += 1

        def handle_verdict(invalid_indices: list[int]) -> None:
            for segment_index in invalid_indices:
                self._sanctions.ban_node(workers[segment_index])
            if self._attempt is attempt and invalid_indices:
                self._execute_again()
            elif self._attempt is attempt:
                attempt.are_claims_verified = True
                self.handle_quorum()

        # The signatures are verified during the draw, since they are almost always valid.
        self._context.effects += [
            AppendEntry(
                build_commit(
                    attempt.commitment,
                    gateway=self._context.gateway_name,
                    policy=self._context.epoch.policy,
                )
            ),
            RunJob(find_invalid_statements, (statements,), handle_verdict),
        ]
