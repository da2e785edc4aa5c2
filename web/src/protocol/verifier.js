// "Verification" in docs/protocol.md.

import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { verifyStatements } from "./bls.js";
import { BoundedCache } from "./cache.js";
import { computeCommittee, decodeBitmap } from "./committee.js";
import { encodeValue, encodeWords, hashConcatenation, hashFields } from "./encoding.js";
import { indexEpochRecords, listEligibleIndices, rebuildEpoch } from "./epochs.js";
import { checkStep } from "./errors.js";
import { checkInput, encodeInput } from "./inputs.js";
import { computeModelId } from "./manifest.js";
import { reachesRoot } from "./merkle.js";
import { buildOutput, checkOutput, encodeOutput } from "./output.js";
import { isQuorum } from "./quorum.js";
import { RULES_VERSION, SEGMENT_COUNT } from "./records.js";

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
   * Verify a parsed reply. Return its `batch` and complete `output`, both null for a refusal.
   * Throw the VerificationError of the first step that fails.
   */
  verifyReply({ request_id, status, text, query, truncate, output, certificate, reason }) {
    checkStep("certificate", certificate !== null, `the ${status} reply has no certificate`);
    const { outcome, draw, evidence, salt, leaf_index, certified } = certificate;
    checkStep(
      "format",
      certificate.version === outcome.header.rules_version,
      `the certificate's version differs from rules_version=${outcome.header.rules_version}`,
    );
    checkStep(
      "format",
      certificate.type === "refusal" || certified.length > 0 === certificate.version >= 4,
      "a certificate has the field certified exactly from version 4",
    );
    this.#verifyHeader(outcome, "outcome");
    const requestKey = hashFields("request", [certificate.tenant_id, request_id]);
    const binding = [requestKey, hashFields("text", [salt, encodeInput(text, query, truncate)])];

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
      return { batch: null, output: null };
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

    checkInput(batch.manifest, query, truncate);

    const outputBytes = encodeOutput(batch.manifest, output);
    const outputLeaf = hashConcatenation("activation", [requestKey, salt, outputBytes]);
    checkPath(
      "output",
      outputLeaf,
      { index: leaf_index, path: certificate.output_path },
      evidence.roots[SEGMENT_COUNT],
    );
    const completeOutput = buildOutput(batch.manifest, outputBytes, text);
    checkOutput(output, completeOutput, certificate.version);

    checkStep(
      "outcome",
      certificate.version < 4 || decodeBitmap(certified).includes(leaf_index),
      `the settlement has not certified leaf_index=${leaf_index}`,
    );
    const outcomeLeaf =
      certificate.version < 4
        ? hashConcatenation("certified", [...binding, evidenceHash, encodeValue(leaf_index)])
        : hashFields("settled", [evidenceHash, certified]);
    checkPath("outcome", outcomeLeaf, outcome, outcome.header.outcomes_root);
    return { batch, output: completeOutput };
  }

  #verifyHeader({ header, signature }, fieldName) {
    checkStep(
      "header",
      equalBytes(header.network_id, this.#networkId),
      `${fieldName}.header.network_id differs from the genesis file's`,
    );
    checkStep(
      "header",
      header.rules_version <= RULES_VERSION,
      `rules_version=${header.rules_version} needs a later release of this page`,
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
        epoch.keysByIndex.size === header.roster_size &&
        equalBytes(epoch.policyHash, header.policy_hash),
      `the roster or policy of epoch ${header.epoch} differs from the signed header's`,
    );
    checkStep(
      "epoch",
      header.rules_version === epoch.policy.rules_version,
      `the header's rules_version=${header.rules_version} differs from its policy's`,
    );
    const size = Math.max(header.roster_size, epoch.referenceSize);
    checkStep(
      "epoch",
      header.dishonest_count >= Math.ceil(size / 5),
      `dishonest_count=${header.dishonest_count} is below a fifth of ${size}`,
    );
    return epoch;
  }

  #verifyBatch(draw, evidence) {
    const { header, signature: randomness } = draw;
    const { nonce, model_id, roots, workers, worker_signatures, bitmaps, aggregates, excluded } =
      evidence;
    this.#verifyHeader(draw, "draw");
    const extension = excluded.length > 0 ? [excluded] : [];
    const commitment = hashFields("commitment", [
      nonce,
      model_id,
      ...roots,
      ...worker_signatures,
      ...extension,
    ]);
    checkPath("commitment", hashFields("committed", [commitment]), draw, header.commitments_root);

    const epoch = this.#verifyEpoch(header);
    const { keysByIndex, policy } = epoch;
    const manifest = policy.models.find((model) => equalBytes(computeModelId(model), model_id));
    checkStep(
      "model",
      manifest !== undefined,
      `the policy of epoch ${header.epoch} does not list model_id`,
    );

    const settings = policy.model_settings.find((item) => equalBytes(item.model_id, model_id));
    const span = settings?.segments_per_committee ?? 1;
    checkStep(
      "quorum",
      span * bitmaps.length === SEGMENT_COUNT,
      `the evidence has ${bitmaps.length} committees, but the policy has segments_per_committee=${span}`,
    );

    checkStep(
      "quorum",
      excluded.length === 0 || header.rules_version > 1,
      "the evidence excludes members, which rules_version 1 forbids",
    );
    workers.forEach((workerIndex, index) =>
      checkStep(
        "quorum",
        keysByIndex.has(workerIndex),
        `workers[${index}]=${workerIndex} is outside the roster`,
      ),
    );
    const eligibleIndices = listEligibleIndices(epoch, excluded);
    const pool = { rosterSize: eligibleIndices.length, dishonestCount: header.dishonest_count };
    const committees = bitmaps.map((bitmap, index) => ({
      workerIndices: workers.slice(index * span, (index + 1) * span),
      signedRanks: decodeQuorum(bitmap, pool, index),
      members: computeCommittee(
        hashFields("committee", [randomness, commitment, index * span]),
        eligibleIndices,
      ),
    }));

    const workerStatements = workers.map((workerIndex, index) => ({
      hexKeys: [keysByIndex.get(workerIndex)],
      message: hashFields("worker", [
        this.#networkId,
        model_id,
        index,
        ...roots.slice(index, index + 2),
      ]),
      signature: worker_signatures[index],
    }));
    checkStep("workers", verifyStatements(workerStatements), "worker_signatures do not verify");

    const voteContext = [this.#networkId, model_id, commitment, randomness];
    const voteStatements = committees.map(({ signedRanks, members }, index) => {
      const start = index * span;
      return {
        hexKeys: signedRanks.map((rank) => keysByIndex.get(members[rank])),
        message: hashFields("vote", [
          ...voteContext,
          start,
          ...roots.slice(start, start + span + 1),
        ]),
        signature: aggregates[index],
      };
    });
    checkStep("votes", verifyStatements(voteStatements), "aggregates do not verify");

    return {
      modelId: bytesToHex(model_id),
      modelName: settings?.name ?? null,
      manifest,
      rosterSize: header.roster_size,
      eligibleCount: eligibleIndices.length,
      dishonestCount: header.dishonest_count,
      span,
      committees,
    };
  }
}

function computeCacheKey(values) {
  return bytesToHex(hashFields("cache", values));
}

function checkPath(step, leaf, { index, path }, root) {
  checkStep(
    step,
    reachesRoot(leaf, index, path, root),
    `the ${step} leaf at index ${index} does not reach the signed root`,
  );
}

/** Return the signed ranks of `bitmap`, or fail the step `quorum`. */
function decodeQuorum(bitmap, pool, committeeIndex) {
  checkStep("quorum", bitmap.at(-1) !== 0, `bitmaps[${committeeIndex}] ends with a zero byte`);
  const signedRanks = decodeBitmap(bitmap);
  const signerCount = signedRanks.length;
  const skippedCount = signedRanks.at(-1) + 1 - signerCount;
  checkStep(
    "quorum",
    isQuorum({ signerCount, skippedCount, ...pool }),
    `bitmaps[${committeeIndex}] is no quorum: ${signerCount} signers, ${skippedCount} skipped`,
  );
  return signedRanks;
}
