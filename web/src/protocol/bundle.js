// docs/bundle.md.

import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hashFields } from "./encoding.js";
import { VerificationError, checkStep } from "./errors.js";
import { createArrayParser, createEnumParser, createRecordParser, parseString } from "./parsers.js";
import { parseEpochRecord, parseHash, parseReply, parseVersion } from "./records.js";
import { Verifier } from "./verifier.js";

export const MAX_REPLY_COUNT = 20_000;

export const parseBundle = createRecordParser({
  format: createEnumParser("venire-review"),
  version: parseVersion,
  document: createRecordParser({ name: parseString, sha256: parseHash, encoding: parseString }),
  nonce: parseHash,
  replies: createArrayParser(parseReply, 1, MAX_REPLY_COUNT),
  epochs: createArrayParser(parseEpochRecord),
});

/**
 * Verify a parsed bundle, and return its review ID and the batch of each reply. `documentBytes` is
 * the original file or null. Throw the VerificationError of the first step that fails.
 */
export function verifyBundle(
  { document, nonce, replies, epochs },
  genesis,
  documentBytes,
  reportProgress,
) {
  const verifier = new Verifier(genesis, epochs);
  const texts = replies.map(({ text }) => text);
  const reviewId = bytesToHex(
    hashFields("review", [nonce, document.name, document.sha256, document.encoding, ...texts]),
  );
  replies.forEach(({ request_id }, clauseIndex) => {
    const prefix = `review:${reviewId}:${clauseIndex}:`;
    // Any edit changes every prefix, so the error does not identify a clause.
    checkStep(
      "binding",
      request_id.startsWith(prefix),
      `replies[${clauseIndex}].request_id does not start with ${prefix}`,
    );
  });
  replies.forEach(({ status }, clauseIndex) => {
    checkStep("status", status === "certified", `status is ${status}`, { clauseIndex });
  });
  const batches = replies.map((reply, clauseIndex) => {
    reportProgress(clauseIndex, replies.length);
    const batch = verifyClause(verifier, reply, clauseIndex);
    checkStep(
      "reply",
      equalBytes(reply.certificate.tenant_id, replies[0].certificate.tenant_id),
      "tenant_id differs from the first reply's",
      { clauseIndex },
    );
    return batch;
  });
  if (documentBytes !== null) {
    const [actual, expected] = [sha256(documentBytes), document.sha256].map(bytesToHex);
    checkStep(
      "document",
      actual === expected,
      `the file's SHA-256 is ${actual}, expected ${expected}`,
    );
  }
  return { reviewId, batches };
}

function verifyClause(verifier, reply, clauseIndex) {
  try {
    return verifier.verifyReply(reply);
  } catch (cause) {
    if (!(cause instanceof VerificationError)) throw cause;
    throw new VerificationError("reply", cause.message, { cause, clauseIndex });
  }
}
