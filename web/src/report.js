// Verifies the user's files and describes the result as plain data, which a worker can post.

import { bytesToHex } from "@noble/hashes/utils.js";
import { InputError, readDocument, readEpochRecords, readEvidence, readGenesis } from "./files.js";
import { parseBundle, verifyBundle, verifyDocument } from "./protocol/bundle.js";
import { VerificationError } from "./protocol/errors.js";
import { parseReply } from "./protocol/records.js";
import { Verifier, computeNetworkId } from "./protocol/verifier.js";
import { assignSections } from "./sections.js";
import { listWarnings } from "./warnings.js";

/**
 * `inputs` has an array of File objects under `genesis`, `evidence`, `epochs` and `document`. The
 * report's `type` is `unreadable`, `wrongFile`, `invalidBundle`, `bundle` or `answers`.
 */
export async function createReport(inputs, reportProgress) {
  try {
    const genesis = await readGenesis(inputs.genesis);
    const { bundleJson, bundleError, replyLoaders, otherFileType } = await readEvidence(
      inputs.evidence,
    );
    if (bundleError) return { type: "invalidBundle", failure: describeFailure(bundleError) };
    if (otherFileType) {
      return {
        type: "wrongFile",
        otherFileType,
        failure: { step: "format", message: "the file holds no reply" },
      };
    }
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
    const { reviewId, results, questions } = verifyBundle(bundle, genesis, reportProgress);
    const rows = assignSections(
      bundle.replies.map((reply, index) => describeReply(reply, results[index], index)),
    );
    for (const { clause_index, reason } of bundle.reading?.guesses ?? [])
      (rows[clause_index].guessReasons ??= []).push(reason);
    return {
      type: "bundle",
      reviewId,
      documentName: bundle.document.name,
      documentHash: bytesToHex(bundle.document.sha256),
      failure: findDocumentFailure(bundle, documentBytes),
      rows,
      questions,
      omissions: bundle.reading?.omissions ?? null,
      warnings: listWarnings(rows),
    };
  } catch (error) {
    return { type: "invalidBundle", failure: describeFailure(error) };
  }
}

function findDocumentFailure(bundle, documentBytes) {
  try {
    if (documentBytes !== null) verifyDocument(bundle, documentBytes);
  } catch (error) {
    return describeFailure(error);
  }
}

function createAnswersReport(replyLoaders, genesis, epochRecords, reportProgress) {
  const verifier = new Verifier(genesis, epochRecords);
  const rows = [];
  for (const [index, loadJson] of replyLoaders.entries()) {
    reportProgress(index, replyLoaders.length);
    let reply;
    try {
      const json = loadJson();
      // The input record's other fields, which no certificate covers.
      delete json?.fields;
      reply = parseReply(json, "reply");
      rows.push(describeReply(reply, verifier.verifyReply(reply), index));
    } catch (error) {
      const failure = describeFailure(error);
      // Neither of the first two is a sign of forgery.
      let status = "invalid";
      if (failure.missingEpoch !== undefined) status = "unchecked";
      if (failure.step === "certificate" && reply.status === "pending" && !reply.output)
        status = "pending";
      rows.push({ index, text: reply?.text, status, failure });
    }
  }
  return { type: "answers", rows };
}

function describeReply(
  { request_id, status, text, query, certificate },
  { batch, output, parts, isDoubtful },
  index,
) {
  return {
    index,
    text: parts ? parts.map((part) => part.text).join("") : text,
    submittedText: text,
    query,
    parts,
    isDoubtful,
    status,
    requestId: request_id,
    output,
    tenantId: bytesToHex(certificate.tenant_id),
    timeMs: certificate.outcome.header.time_ms,
    batch,
  };
}

function describeFailure(error) {
  if (!(error instanceof VerificationError)) throw error;
  const { step, message, clauseIndex, missingEpoch, cause } = error;
  return { step, message, clauseIndex, missingEpoch, replyStep: cause?.step };
}
