// "Verification" in docs/protocol.md.

import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { verifyStatements } from "./bls.js";
import { BoundedCache } from "./cache.js";
import { computeCommittee, decodeBitmap } from "./committee.js";
import { encodeValue, encodeWords, hashConcatenation, hashFields } from "./encoding.js";
import { indexEpochRecords, rebuildEpoch } from "./epochs.js";
import { checkStep } from "./errors.js";
import { reachesRoot } from "./merkle.js";
import { isQuorum } from "./quorum.js";
import { SEGMENT_COUNT } from "./records.js";

export function computeNetworkId(genesis) {
  return hashFields("genesis", [genesis]);
}

export class Verifier {
  #networkId;
  #beaconKey;
  #recordsByEpoch;
  #epochCache = new BoundedCache(8);
  // The replies of a batch share their signatures. A cache key hashes all that the check reads.
  #headerCache = new BoundedCache(40_000);
  #batchCache = new BoundedCache(20_000);

  constructor(genesis, epochRecords) {
    this.#networkId = computeNetworkId(genesis);
    this.#beaconKey = bytesToHex(genesis.beacon_key);
    this.#recordsByEpoch = indexEpochRecords(epochRecords);
  }

  /**
   * Verify a parsed reply. Return the description of an answer's batch, or null for a refusal.
   * Throw the VerificationError of the first step that fails.
   */
  verifyReply({ request_id, status, text, output, certificate, reason }) {
    checkStep("certificate", certificate !== null, `the ${status} reply has no certificate`);
    const { outcome, draw, evidence, salt, leaf_index } = certificate;
    this.#verifyHeader(outcome, "outcome");
    const requestKey = hashFields("request", [certificate.tenant_id, request_id]);
    const binding = [requestKey, hashFields("text", [salt, text])];

    if (certificate.type === "refusal") {
      checkStep(
        "status",
        status === "refused" && reason === "deadline_exceeded" && output === null,
        "a receipt requires status refused, reason deadline_exceeded and no output",
      );
      checkPath(
        "outcome",
        hashConcatenation("refused", binding),
        outcome,
        outcome.header.outcomes_root,
      );
      return null;
    }

    checkStep(
      "status",
      status === "certified" && reason === null && output !== null,
      "an answer requires status certified, an output and no reason",
    );
    const evidenceHash = hashFields("evidence", [evidence]);
    const batch = this.#batchCache.getOrCompute(computeCacheKey([draw, evidenceHash]), () =>
      this.#verifyBatch(draw, evidence),
    );
    checkStep(
      "order",
      outcome.header.round > draw.header.round,
      `outcome round ${outcome.header.round} is not after draw round ${draw.header.round}`,
    );

    const inputLeaf = hashConcatenation("input", binding);
    checkPath(
      "input",
      inputLeaf,
      { index: leaf_index, path: certificate.input_path },
      evidence.roots[0],
    );

    const { logits, label } = output;
    checkStep(
      "output",
      logits.length === batch.labels.length,
      `the output has ${logits.length} logits, expected ${batch.labels.length}`,
    );
    const outputLeaf = hashConcatenation("activation", [requestKey, salt, encodeWords(logits)]);
    checkPath(
      "output",
      outputLeaf,
      { index: leaf_index, path: certificate.output_path },
      evidence.roots[SEGMENT_COUNT],
    );
    const expectedLabel = batch.labels[logits.indexOf(Math.max(...logits))];
    checkStep("label", label === expectedLabel, `the largest logit has label "${expectedLabel}"`);

    const outcomeLeaf = hashConcatenation("certified", [
      ...binding,
      evidenceHash,
      encodeValue(leaf_index),
    ]);
    checkPath("outcome", outcomeLeaf, outcome, outcome.header.outcomes_root);
    return batch;
  }

  #verifyHeader({ header, signature }, fieldName) {
    checkStep(
      "header",
      equalBytes(header.network_id, this.#networkId),
      `${fieldName}.header.network_id differs from the genesis file's`,
    );
    const isSigned = this.#headerCache.getOrCompute(computeCacheKey([header, signature]), () =>
      verifyStatements([
        { hexKeys: [this.#beaconKey], message: hashFields("header", [header]), signature },
      ]),
    );
    checkStep(
      "header",
      isSigned,
      `${fieldName}.signature is not the beacon's signature of round ${header.round}`,
    );
  }

  #verifyEpoch(header) {
    const epoch = this.#epochCache.getOrCompute(header.epoch, () =>
      rebuildEpoch(this.#recordsByEpoch, header.epoch),
    );
    checkStep(
      "epoch",
      equalBytes(epoch.rosterRoot, header.roster_root) &&
        epoch.roster.length === header.roster_size &&
        equalBytes(epoch.policyHash, header.policy_hash),
      `the roster or policy of epoch ${header.epoch} differs from the signed header's`,
    );
    checkStep(
      "epoch",
      header.dishonest_count >= Math.ceil(header.roster_size / 5),
      `dishonest_count=${header.dishonest_count} is below a fifth of roster_size=${header.roster_size}`,
    );
    return epoch;
  }

  #verifyBatch(draw, evidence) {
    const { header, signature: randomness } = draw;
    const { nonce, model_id, roots, workers, worker_signatures, bitmaps, aggregates } = evidence;
    this.#verifyHeader(draw, "draw");
    const commitment = hashFields("commitment", [nonce, model_id, ...roots, ...worker_signatures]);
    checkPath("commitment", hashFields("committed", [commitment]), draw, header.commitments_root);

    const { roster, policy } = this.#verifyEpoch(header);
    const manifest = policy.models.find((model) => equalBytes(computeModelId(model), model_id));
    checkStep(
      "model",
      manifest !== undefined,
      `the policy of epoch ${header.epoch} does not list model_id`,
    );

    const segments = bitmaps.map((bitmap, index) => {
      checkStep(
        "quorum",
        workers[index] < roster.length,
        `workers[${index}]=${workers[index]} is outside the roster`,
      );
      const seed = hashFields("committee", [randomness, commitment, index]);
      return {
        workerIndex: workers[index],
        signedRanks: decodeQuorum(bitmap, header, index),
        committee: computeCommittee(seed, roster.length),
      };
    });

    const workerStatements = segments.map(({ workerIndex }, index) => ({
      hexKeys: [roster[workerIndex]],
      message: hashFields("worker", [
        this.#networkId,
        model_id,
        index,
        roots[index],
        roots[index + 1],
      ]),
      signature: worker_signatures[index],
    }));
    checkStep("workers", verifyStatements(workerStatements), "worker_signatures do not verify");

    const voteContext = [this.#networkId, model_id, commitment, randomness];
    const voteStatements = segments.map(({ signedRanks, committee }, index) => ({
      hexKeys: signedRanks.map((rank) => roster[committee[rank]]),
      message: hashFields("vote", [...voteContext, index, roots[index], roots[index + 1]]),
      signature: aggregates[index],
    }));
    checkStep("votes", verifyStatements(voteStatements), "aggregates do not verify");

    return {
      modelId: bytesToHex(model_id),
      labels: manifest.labels,
      rosterSize: header.roster_size,
      dishonestCount: header.dishonest_count,
      segments,
    };
  }
}

function computeCacheKey(values) {
  return bytesToHex(hashFields("cache", values));
}

function computeModelId({ arithmetic_version, architecture, weights_hash, labels }) {
  return hashFields("model", [arithmetic_version, architecture, weights_hash, ...labels]);
}

function checkPath(step, leaf, { index, path }, root) {
  checkStep(
    step,
    reachesRoot(leaf, index, path, root),
    `the ${step} leaf at index ${index} does not reach the signed root`,
  );
}

/** Return the signed ranks of `bitmap`, or fail the step `quorum`. */
function decodeQuorum(bitmap, header, segmentIndex) {
  checkStep("quorum", bitmap.at(-1) !== 0, `bitmaps[${segmentIndex}] ends with a zero byte`);
  const signedRanks = decodeBitmap(bitmap);
  const signerCount = signedRanks.length;
  const skippedCount = signedRanks.at(-1) + 1 - signerCount;
  checkStep(
    "quorum",
    isQuorum({
      signerCount,
      skippedCount,
      rosterSize: header.roster_size,
      dishonestCount: header.dishonest_count,
    }),
    `bitmaps[${segmentIndex}] is no quorum: ${signerCount} signers, ${skippedCount} skipped`,
  );
  return signedRanks;
}
