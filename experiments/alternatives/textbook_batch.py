"""The textbook gateway: commit, draw and check one segment at a time, verifying each vote.

`--set scheduling.max_batch_size=1 --set scheduling.min_spare_count=108` completes the design:
no batching, and every committee member asked at once.
"""

from bisect import bisect_left

from msgspec.structs import asdict, replace

from experiments.alternatives.designs import replace_attribute
from experiments.alternatives.fixed_check import FixedCheck
from experiments.alternatives.textbook_evidence import (
    Evidence,
    SegmentDraw,
    TextbookEvidence,
    compute_segment_commitment,
)
from venire.gateway.scheduling.batch import Batch
from venire.gateway.scheduling.effects import AppendEntry, RunJob
from venire.gateway.scheduling.scheduler import Scheduler
from venire.gateway.scheduling.verification import verify_reply
from venire.gateway.scheduling.window import Window
from venire.ledger.ledger import build_commitment_tree
from venire.protocol import bls
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import Commit
from venire.protocol.evidence import Draw, compute_commitment
from venire.protocol.limits import SEGMENT_COUNT
from venire.runtime import split_chunks

VOTES_PER_JOB = 8
# Requests in flight per gateway. Each costs about a CPU second, so these saturate 32 cores.
WINDOW_SIZE = 12


def find_invalid_votes(message, votes):
    return [key for key, signature in votes if not verify_reply(key, message, signature, True)]


class TextbookCheck(FixedCheck):
    def _examine_votes(self, output_root):
        """Replace the verification of an aggregate by one for each vote of the quorum."""
        was_verifying, effects = self._is_verifying, self._context.effects
        super()._examine_votes(output_root)
        if was_verifying or not self._is_verifying:
            return
        job = effects.pop()
        message, votes = job.arguments
        chunks, results = list(split_chunks(votes, VOTES_PER_JOB)), []

        def handle_result(invalid_keys):
            results.append(invalid_keys)
            if len(results) == len(chunks):
                job.handle_result(
                    [key for keys in results for key in keys]
                    or bls.aggregate_signatures(signature for _, signature in votes)
                )

        effects += [RunJob(find_invalid_votes, (message, chunk), handle_result) for chunk in chunks]


class TextbookBatch(Batch):
    round_commitments = ()

    def get_commitment(self):
        return self._commitment if self._attempt else None

    def is_drawn(self):
        return bool(self._attempt) and self._is_drawn

    def retry_asks(self):
        super().retry_asks()
        return True  # A committee that lacks members is redrawn.

    def handle_draw(self, draw_round):
        attempt, context = self._attempt, self._context
        segment_index = len(attempt.checks)
        worker = attempt.workers[segment_index]
        if not worker.is_in_roster:
            self._execute_again()
            return
        self._is_drawn = True
        index = self.round_commitments.index(self._commitment)
        path = build_commitment_tree(self.round_commitments).get_path(index)
        self._draws[segment_index:] = [
            SegmentDraw(draw_round.header, draw_round.signature, self._nonce, index, path)
        ]
        attempt.randomness = draw_round.signature
        attempt.worker_indices = (
            *attempt.worker_indices[:segment_index],
            bisect_left(context.epoch.roster, worker.public_key),
        )
        check = TextbookCheck(
            context,
            self._pipeline.stages[segment_index],
            draw=Draw(self._commitment, draw_round.signature),
            header=draw_round.header,
            sanctions=self._sanctions,
            listener=self,
        )
        attempt.checks.append(check)
        check.ask_checkers()

    def handle_quorum(self):
        attempt, effects = self._attempt, self._context.effects
        if not self.is_drawn() or attempt.checks[-1].aggregate is None:
            return
        if len(attempt.checks) < SEGMENT_COUNT:
            self._commit_count += 1
            self._commit_segment()
        elif attempt.are_claims_verified:
            super().handle_quorum()
            effect = effects.pop()
            evidence = TextbookEvidence(
                **asdict(effect.entry.evidence), earlier_draws=tuple(self._draws[:-1])
            )
            effects.append(AppendEntry(replace(effect.entry, evidence=evidence), effect.payload))

    def redraw_committee(self):
        check = self._attempt.checks.pop()
        check.listener = None
        self._abandoned_checks.append(check)
        self._commit_count += 1
        self._commit_segment()

    def _commit(self):
        super()._commit()
        self._context.effects.remove(AppendEntry(Commit(self._attempt.commitment)))
        self._draws = []
        self._commit_segment()

    def _commit_segment(self):
        attempt, index = self._attempt, len(self._attempt.checks)
        self._nonce = nonce = self._context.keyring.generate_bytes(HASH_SIZE_BYTES)
        self._is_drawn = False
        if index < SEGMENT_COUNT - 1:
            execution = self._pipeline.stages[index].get_execution(attempt.roots[index + 1])
            signature = attempt.worker_signatures[index]
            self._commitment = compute_segment_commitment(nonce, execution, signature)
        else:
            attempt.nonce = nonce
            self._commitment = attempt.commitment = compute_commitment(
                nonce=nonce,
                model_id=self._model_id,
                roots=attempt.roots,
                worker_signatures=attempt.worker_signatures,
            )
        self._context.effects.append(AppendEntry(Commit(self._commitment)))


class TextbookScheduler(Scheduler):
    def _advance_batch(self, batch, logged, completed, signature):
        batch.round_commitments = completed.commitments
        super()._advance_batch(batch, logged, completed, signature)


class ConstantWindow(Window):
    """The product's window shrinks to one batch, which here would be a single request."""

    def __init__(self, **options):
        super().__init__(**options)
        self.size = WINDOW_SIZE

    def record_batch(self, **measurements):
        pass


def install_patches():
    replace_attribute("venire.gateway.scheduling.batch", "Evidence", Evidence)
    replace_attribute("venire.gateway.scheduling.scheduler", "Batch", TextbookBatch)
    replace_attribute("venire.gateway.scheduling.scheduler", "Window", ConstantWindow)
    replace_attribute("venire.gateway.dispatcher", "Scheduler", TextbookScheduler)
