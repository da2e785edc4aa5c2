// docs/bundle.md.

import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hashFields } from "./encoding.js";
import { VerificationError, checkStep } from "./errors.js";
import { parseHash } from "./fields.js";
import { createArrayParser, createEnumParser, createRecordParser, parseString } from "./parsers.js";
import { parseEpochRecord, parseReply } from "./records.js";
import { collectQuotedWords, parseClause, verifyDerivation } from "./replacements.js";
import { Verifier } from "./verifier.js";

export const MAX_REPLY_COUNT = 20_000;

const parseBundleFields = createRecordParser(
  {
    format: createEnumParser("venire-review"),
    version: createEnumParser(1, 2),
    document: createRecordParser({ name: parseString, sha256: parseHash, encoding: parseString }),
    nonce: parseHash,
    clauses: createArrayParser(parseClause, 0, MAX_REPLY_COUNT),
    replies: createArrayParser(parseReply, 1, MAX_REPLY_COUNT),
    epochs: createArrayParser(parseEpochRecord),
  },
  { clauses: [] },
);

export function parseBundle(value, path) {
  const bundle = parseBundleFields(value, path);
  const expectedCount = bundle.version === 1 ? 0 : bundle.replies.length;
  checkStep(
    "format",
    bundle.clauses.length === expectedCount,
    `${path}.clauses must have ${expectedCount} members`,
  );
  if (bundle.version === 1)
    bundle.clauses = bundle.replies.map(({ text }) => ({ text, replacements: [] }));
  return bundle;
}

/**
 * Verify a parsed bundle. Return its review ID, and the `batch`, `output` and `parts` of each clause.
 * Throw the VerificationError of the first failed step.
 */
export function verifyBundle(
  { version, document, nonce, clauses, replies, epochs },
  genesis,
  reportProgress,
) {
  const verifier = new Verifier(genesis, epochs);
  const identity = [nonce, document.name, document.sha256, document.encoding];
  const reviewId = bytesToHex(
    version === 1
      ? hashFields("review", [...identity, ...clauses.map(({ text }) => text)])
      : hashFields("redacted-review", [...identity, ...clauses]),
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
  const quotedWords = collectQuotedWords(clauses);
  const partsByClause = clauses.map((clause, index) =>
    verifyDerivation(clause, replies[index].text, quotedWords, index),
  );
  replies.forEach(({ status }, clauseIndex) => {
    checkStep("status", status === "certified", `status is ${status}`, { clauseIndex });
  });
  const results = replies.map((reply, clauseIndex) => {
    reportProgress(clauseIndex, replies.length);
    const result = verifyClause(verifier, reply, clauseIndex);
    checkStep(
      "reply",
      equalBytes(reply.certificate.tenant_id, replies[0].certificate.tenant_id),
      "tenant_id differs from the first reply's",
      { clauseIndex },
    );
    return { ...result, parts: partsByClause[clauseIndex] };
  });
  return { reviewId, results };
}

export function verifyDocument({ document }, documentBytes) {
  const [actual, expected] = [sha256(documentBytes), document.sha256].map(bytesToHex);
  checkStep(
    "document",
    actual === expected,
    `the file's SHA-256 is ${actual}, expected ${expected}`,
  );
}

function verifyClause(verifier, reply, clauseIndex) {
  try {
    return verifier.verifyReply(reply);
  } catch (cause) {
    if (!(cause instanceof VerificationError)) throw cause;
    throw new VerificationError("reply", cause.message, { cause, clauseIndex });
  }
}
