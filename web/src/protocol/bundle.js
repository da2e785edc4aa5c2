// docs/bundle.md.

import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hashFields } from "./encoding.js";
import { VerificationError, checkStep } from "./errors.js";
import { parseHash } from "./fields.js";
import {
  createArrayParser,
  createEnumParser,
  createNullableParser,
  createRecordParser,
  parseString,
} from "./parsers.js";
import { parseReading } from "./reading.js";
import { parseEpochRecord, parseReply } from "./records.js";
import { parseClause, verifyDerivations } from "./replacements.js";
import { Verifier } from "./verifier.js";

export const MAX_REPLY_COUNT = 20_000;
// Release 0.2.0, the last to write version 2 bundles, cannot read certificates of later rules.
// The same holds for release 0.3.0 and version 3. Only these certificates allow their weaker rules.
const MAX_RULES_VERSIONS = { 2: 2, 3: 3 };
const REVIEW_ID_TAGS = { 2: "redacted-review", 3: "model-review", 4: "review-4", 5: "review-5" };

const parseBundleFields = createRecordParser(
  {
    format: createEnumParser("venire-review"),
    version: createEnumParser(1, 2, 3, 4, 5),
    document: createRecordParser({ name: parseString, sha256: parseHash, encoding: parseString }),
    nonce: parseHash,
    model_id: createNullableParser(parseHash),
    clauses: createArrayParser(parseClause, 0, MAX_REPLY_COUNT),
    reading: createNullableParser(parseReading),
    replies: createArrayParser(parseReply, 1, MAX_REPLY_COUNT),
    epochs: createArrayParser(parseEpochRecord),
  },
  { model_id: null, clauses: [], reading: null },
);

export function parseBundle(value, path) {
  const bundle = parseBundleFields(value, path);
  checkStep(
    "format",
    (bundle.model_id === null) === bundle.version < 3,
    `${path}.model_id belongs in versions from 3, and in no earlier version`,
  );
  checkStep(
    "format",
    (bundle.reading === null) === bundle.version < 5,
    `${path}.reading belongs in version 5, and in no earlier version`,
  );
  checkStep(
    "format",
    Object.values(bundle.reading ?? {})
      .flat()
      .every((entry) => entry.clause_index < bundle.replies.length),
    `a clause_index in ${path}.reading is beyond the last clause`,
  );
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
 * Verify a parsed bundle. Return its review ID, and each clause's `batch`, `output`, `parts` and
 * `isDoubtful`. Throw the VerificationError of the first failed step.
 */
export function verifyBundle(
  { version, document, nonce, model_id, clauses, reading, replies, epochs },
  genesis,
  reportProgress,
) {
  const verifier = new Verifier(genesis, epochs);
  const identity = [
    nonce,
    ...(model_id ? [model_id] : []),
    document.name,
    document.sha256,
    document.encoding,
    ...(reading ? [reading] : []),
  ];
  const reviewId = bytesToHex(
    version === 1
      ? hashFields("review", [...identity, ...clauses.map(({ text }) => text)])
      : hashFields(REVIEW_ID_TAGS[version], [...identity, ...clauses]),
  );
  replies.forEach(({ request_id, query, truncate }, clauseIndex) => {
    const prefix = `review:${reviewId}:${clauseIndex}:`;
    // Any edit changes every prefix, so the error does not identify a clause.
    checkStep(
      "binding",
      request_id.startsWith(prefix),
      `replies[${clauseIndex}].request_id does not start with ${prefix}`,
    );
    checkStep(
      "binding",
      query === null && !truncate,
      `replies[${clauseIndex}] has a query, or may be truncated`,
    );
  });
  const hasEarlierRules = (earlierVersion) =>
    version <= earlierVersion &&
    replies.every(
      ({ certificate }) =>
        !(certificate?.outcome.header.rules_version > MAX_RULES_VERSIONS[earlierVersion]),
    );
  const derivations = verifyDerivations(clauses, replies, [2, 3].find(hasEarlierRules) ?? 4);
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
    return { ...result, ...derivations[clauseIndex] };
  });
  const expectedModelId = model_id ? bytesToHex(model_id) : results[0].batch.modelId;
  results.forEach(({ batch: { modelId } }, clauseIndex) => {
    checkStep(
      "model",
      modelId === expectedModelId,
      `the answer is from model ${modelId}, expected ${expectedModelId}`,
      { clauseIndex },
    );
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
