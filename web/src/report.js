// Verifies the user's files and describes the result as plain data, which a worker can post.

import { bytesToHex } from "@noble/hashes/utils.js";
import { InputError, readDocument, readEpochRecords, readEvidence, readGenesis } from "./files.js";
import { parseBundle, verifyBundle } from "./protocol/bundle.js";
import { getCheckpointEpoch } from "./protocol/epochs.js";
import { VerificationError } from "./protocol/errors.js";
import { parseReply } from "./protocol/records.js";
import { Verifier, computeNetworkId } from "./protocol/verifier.js";

/**
 * `inputs` has an array of File objects under `genesis`, `evidence`, `epochs` and `document`. The
 * report's `type` is `unreadable`, `invalidBundle`, `bundle`, `epochsRequired` or `answers`.
 */
export async function createReport(inputs, reportProgress) {
  try {
    const genesis = await readGenesis(inputs.genesis);
    const { bundleJson, replyLoaders } = await readEvidence(inputs.evidence);
    const report = bundleJson
      ? createBundleReport(bundleJson, genesis, await readDocument(inputs.document), reportProgress)
      : createAnswersReport(
          replyLoaders,
          genesis,
          await readEpochRecords(inputs.epochs),
          reportProgress,
        );
    return {
      ...report,
      networkId: bytesToHex(computeNetworkId(genesis)),
      hasDocument: inputs.document.length > 0,
    };
  } catch (error) {
    if (!(error instanceof InputError)) throw error;
    return {
      type: "unreadable",
      inputName: error.inputName,
      failure: { step: "format", message: error.message },
    };
  }
}

function createBundleReport(bundleJson, genesis, documentBytes, reportProgress) {
  try {
    const bundle = parseBundle(bundleJson, "bundle");
    const { reviewId, batches } = verifyBundle(bundle, genesis, documentBytes, reportProgress);
    return {
      type: "bundle",
      reviewId,
      documentName: bundle.document.name,
      documentHash: bytesToHex(bundle.document.sha256),
      rows: bundle.replies.map((reply, index) => describeReply(reply, batches[index], index)),
    };
  } catch (error) {
    return { type: "invalidBundle", failure: describeFailure(error) };
  }
}

function createAnswersReport(replyLoaders, genesis, epochRecords, reportProgress) {
  const verifier = new Verifier(genesis, epochRecords);
  const rows = [];
  for (const [index, loadJson] of replyLoaders.entries()) {
    reportProgress(index, replyLoaders.length);
    let reply;
    try {
      reply = parseReply(loadJson(), "reply");
      rows.push(describeReply(reply, verifier.verifyReply(reply), index));
    } catch (error) {
      const failure = describeFailure(error);
      if (failure.step === "epoch" && epochRecords.length === 0) {
        const firstEpoch = getCheckpointEpoch(reply.certificate.draw.header.epoch);
        return { type: "epochsRequired", failure, firstEpoch };
      }
      rows.push({ index, text: reply?.text, failure });
    }
  }
  return { type: "answers", rows };
}

function describeReply({ request_id, status, text, output, certificate }, batch, index) {
  return {
    index,
    text,
    status,
    requestId: request_id,
    label: output?.label,
    tenantId: bytesToHex(certificate.tenant_id),
    timeMs: certificate.outcome.header.time_ms,
    batch,
  };
}

function describeFailure(error) {
  if (!(error instanceof VerificationError)) throw error;
  const { step, message, clauseIndex, cause } = error;
  return { step, message, clauseIndex, replyStep: cause?.step };
}
