"""The offline verifier. It trusts the genesis file and nothing else."""

from collections.abc import Callable
from functools import lru_cache
from typing import Final, NamedTuple

from msgspec.structs import replace

from venire.protocol import bls, requests
from venire.protocol.certificate import (
    REFUSAL_REASON,
    Certificate,
    Inclusion,
    RefusalReceipt,
    Reply,
)
from venire.protocol.epochs import EpochHistory, EpochRecord
from venire.protocol.errors import ModelMismatchError, VerificationError
from venire.protocol.evidence import Evidence, compute_commitment_leaf, resolve_statements
from venire.protocol.header import Header
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import ModelManifest
from venire.protocol.merkle import is_valid_path
from venire.protocol.output import Output, build_output, check_output, encode_output
from venire.protocol.payloads import decode_mask
from venire.protocol.policy import DEFAULT_MODEL_ALIAS, Genesis, check_rules_version

# The answers of a batch share their headers and evidence, which are verified once.
_CACHED_BATCH_COUNT: Final = 4096

_OUTPUT_SUBJECTS: Final = {
    "embedding": "embedding is",
    "answer": "spans are",
    "entities": "spans are",
    "ranking": "score is",
}


class VerifiedEvidence(NamedTuple):
    manifest: ModelManifest
    model_name: str | None
    evidence_hash: bytes
    eligible_count: int


class Verifier:
    def __init__(
        self, genesis: Genesis, load_epoch_record: Callable[[int], EpochRecord | None]
    ) -> None:
        """`load_epoch_record` reads the public log, which is untrusted."""
        self._beacon_key = genesis.beacon_key
        self._network_id = genesis.compute_network_id()
        self._load_epoch_record = load_epoch_record
        self._epochs = EpochHistory(load_epoch_record)
        self._verify_header_once = lru_cache(2 * _CACHED_BATCH_COUNT)(self._verify_header)
        self._verify_evidence_once = lru_cache(_CACHED_BATCH_COUNT)(self._verify_evidence)
        # By model ID in hex and name: the last round at which the model is known to have the name.
        self._named_rounds: dict[tuple[str, str | None], int] = {}

    def clear_caches(self) -> None:
        self._epochs = EpochHistory(self._load_epoch_record)
        self._verify_header_once.cache_clear()
        self._verify_evidence_once.cache_clear()

    def add_model_names(self, header: Header, signature: bytes) -> None:
        """Accept the names that the models have at `header` for their earlier answers too."""
        self._verify_header_once(header, signature)
        for settings in self._epochs.get_pinned_epoch(header).policy.model_settings:
            key = settings.model_id.hex(), settings.name
            self._named_rounds[key] = max(self._named_rounds.get(key, 0), header.round)

    def has_model_name(self, header: Header, name: str) -> bool:
        """Return whether a model has `name` at `header`, whose signature the caller verifies."""
        policy = self._epochs.get_pinned_epoch(header).policy
        return any(settings.name == name for settings in policy.model_settings)

    def verify_reply(
        self, reply: Reply, *, tenant_id: bytes | None = None, model: str | None = None
    ) -> Reply:
        """Raise VerificationError unless `reply` is a proven outcome of its ID and text.

        The caller compares `reply.request_id` and `reply.get_input()` with what it submitted. The
        result is `reply` with the confidence and category that a version 1 answer omits.

        `model` pins an answer's model, by its ID in hex, by its name at the time of the draw, or by
        a later name that `add_model_names` has proven.
        """
        proof = reply.certificate
        if proof is None:
            raise VerificationError(f"the reply has status={reply.status!r} and no certificate")
        if tenant_id is not None and proof.tenant_id != tenant_id:
            raise VerificationError(
                f"the certificate is for tenant {proof.tenant_id.hex()}, expected {tenant_id.hex()}"
            )
        outcome = proof.outcome
        if proof.version != outcome.header.rules_version:
            raise VerificationError(
                f"malformed reply: the certificate has version={proof.version}, "
                f"but its outcome header has rules_version={outcome.header.rules_version}"
            )
        if isinstance(proof, Certificate) and bool(proof.certified) != (proof.version >= 4):
            raise VerificationError(
                "malformed reply: a certificate has the field certified exactly from version 4, "
                f"but this one has version={proof.version}"
            )
        self._verify_header_once(outcome.header, outcome.signature)
        request_key = requests.compute_request_key(proof.tenant_id, reply.request_id)
        model_input = reply.get_input()
        commitment = requests.compute_input_commitment(salt=proof.salt, text=model_input.encode())
        if isinstance(proof, RefusalReceipt):
            if (reply.status, reply.reason, reply.output) != ("refused", REFUSAL_REASON, None):
                raise VerificationError(
                    f"a refusal needs status='refused', reason={REFUSAL_REASON!r} and no output"
                )
            leaf = requests.compute_refused_leaf(
                request_key=request_key, input_commitment=commitment
            )
        elif reply.status != "certified" or reply.output is None or reply.reason is not None:
            raise VerificationError("an answer needs status='certified', an output and no reason")
        else:
            leaf, output = self._verify_answer(
                proof,
                reply.output,
                model_input,
                request_key=request_key,
                input_commitment=commitment,
            )
            reply = replace(reply, output=output)
            model_id, name = proof.evidence.model_id.hex(), self.verify_evidence(proof).model_name
            has_later_name = self._named_rounds.get((model_id, model), 0) > proof.draw.header.round
            if model not in (None, model_id, name) and not has_later_name:
                message = f"the answer is from model {name or model_id}, expected {model}"
                header = proof.draw.header
                if model == DEFAULT_MODEL_ALIAS and not self.has_model_name(header, model):
                    message += (
                        ", an alias of the tenant's default model that only a gateway can resolve:"
                        " pass the model's name or ID"
                    )
                raise ModelMismatchError(message)
        if not is_valid_path(
            outcome.path, leaf=leaf, leaf_index=outcome.index, root=outcome.header.outcomes_root
        ):
            raise VerificationError(
                f"round {outcome.header.round} has no such outcome for this tenant, request ID, "
                "text and evidence: the outcome path does not reach outcomes_root"
            )
        return reply

    def verify_evidence(self, certificate: Certificate) -> VerifiedEvidence:
        """Verify the part that a batch's answers share. The result is cached by `verify_reply`."""
        return self._verify_evidence_once(certificate.evidence, certificate.draw)

    def _verify_answer(
        self,
        proof: Certificate,
        output: Output,
        model_input: ModelInput,
        *,
        request_key: bytes,
        input_commitment: bytes,
    ) -> tuple[bytes, Output]:
        """Return the outcome leaf that the answer implies, and its complete output."""
        manifest, _, evidence_hash, _ = self.verify_evidence(proof)
        if proof.outcome.header.round <= proof.draw.header.round:
            raise VerificationError("the outcome round does not follow the draw round")
        roots, leaf_index = proof.evidence.roots, proof.leaf_index
        leaf = requests.build_input_tree(
            request_keys=[request_key], input_commitments=[input_commitment]
        ).root
        if not is_valid_path(proof.input_path, leaf=leaf, leaf_index=leaf_index, root=roots[0]):
            raise VerificationError(
                "the tenant, request ID, text or salt is not the certified input: "
                f"input_path does not reach root 0 from {leaf_index=}"
            )
        if error := manifest.find_input_error(model_input):
            raise VerificationError(f"the input has no meaningful output: {error}")
        output_data = encode_output(manifest, output)
        leaf = requests.build_activation_tree(
            keyed_salts=[request_key + proof.salt], activations=output_data
        ).root
        if not is_valid_path(proof.output_path, leaf=leaf, leaf_index=leaf_index, root=roots[-1]):
            subject = _OUTPUT_SUBJECTS.get(manifest.output_kind, "logits are")
            raise VerificationError(
                f"the {subject} not the certified output: output_path does not reach root 6"
            )
        expected_output = build_output(manifest, output_data, model_input.text)
        is_version_1 = proof.version == 1 and output.confidence is None
        check_output(output, expected_output.to_version_1() if is_version_1 else expected_output)
        if proof.version < 4:
            leaf = requests.compute_certified_leaf(
                request_key=request_key,
                input_commitment=input_commitment,
                evidence_hash=evidence_hash,
                leaf_index=leaf_index,
            )
        elif decode_mask(proof.certified) >> leaf_index & 1:
            leaf = requests.compute_settled_leaf(
                evidence_hash=evidence_hash, certified=proof.certified
            )
        else:
            raise VerificationError(f"the settlement has not certified {leaf_index=}")
        return leaf, expected_output

    def _verify_header(self, header: Header, signature: bytes) -> None:
        if header.network_id != self._network_id:
            raise VerificationError(
                f"the header is from network {header.network_id.hex()}, "
                f"but the genesis file is for network {self._network_id.hex()}"
            )
        if not bls.verify_signature(self._beacon_key, header.compute_hash(), signature):
            raise VerificationError(
                f"the beacon signature does not match the header of round {header.round} "
                "(its round, log position, time, roster, policy and roots)"
            )
        check_rules_version(header.rules_version)

    def _verify_evidence(self, evidence: Evidence, draw: Inclusion) -> VerifiedEvidence:
        self._verify_header_once(draw.header, draw.signature)
        leaf = compute_commitment_leaf(evidence.compute_commitment())
        if not is_valid_path(
            draw.path, leaf=leaf, leaf_index=draw.index, root=draw.header.commitments_root
        ):
            raise VerificationError(
                f"round {draw.header.round} has no commitment to this nonce, model, segment roots, "
                "worker signatures and eligible set: the draw path does not reach commitments_root"
            )
        epoch = self._epochs.get_pinned_epoch(draw.header)
        statements = resolve_statements(evidence, draw, epoch)
        for group, error in (
            (statements.workers, "the worker signature does not match the worker"),
            (statements.committees, "the aggregate signature does not match the committee bitmap"),
        ):
            if segment_indices := bls.find_invalid_statements(group):
                location = "some segment" if evidence.is_summed() else f"{segment_indices=}"
                raise VerificationError(f"{error} for {location}")
        return VerifiedEvidence(
            epoch.manifests[evidence.model_id],
            epoch.policy.get_model_name(evidence.model_id),
            evidence.compute_hash(),
            statements.eligible_count,
        )
