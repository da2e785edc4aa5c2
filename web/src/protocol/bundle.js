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
import {
  checkAnswerFormat,
  listAnswerInputs,
  locatePassages,
  parseQuestions,
} from "./questions.js";
import { parseReading } from "./reading.js";
import { parseEpochRecord, parseReply } from "./records.js";
import { parseClause, verifyDerivations } from "./replacements.js";
import { Verifier } from "./verifier.js";

export const MAX_REPLY_COUNT = 20_000;
// Release 0.2.0, the last to write version 2 bundles, cannot read certificates of later rules.
// The same holds for release 0.3.0 and version 3. Only these certificates allow their weaker rules.
const MAX_RULES_VERSIONS = { 2: 2, 3: 3 };
const REVIEW_ID_TAGS = {
  2: "redacted-review",
  3: "model-review",
  4: "review-4",
  5: "review-5",
  6: "review-6",
};

const parseBundleFields = createRecordParser(
  {
    format: createEnumParser("venire-review"),
    version: createEnumParser(1, 2, 3, 4, 5, 6),
    document: createRecordParser({ name: parseString, sha256: parseHash, encoding: parseString }),
    nonce: parseHash,
    model_id: createNullableParser(parseHash),
    clauses: createArrayParser(parseClause, 0, MAX_REPLY_COUNT),
    reading: createNullableParser(parseReading),
    replies: createArrayParser(parseReply, 1, MAX_REPLY_COUNT),
    questions: createNullableParser(parseQuestions),
    answers: createArrayParser(parseReply, 0, MAX_REPLY_COUNT),
    epochs: createArrayParser(parseEpochRecord),
  },
  { model_id: null, clauses: [], reading: null, questions: null, answers: [] },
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
    `${path}.reading belongs in versions from 5, and in no earlier version`,
  );
  checkStep(
    "format",
    (bundle.questions === null) === bundle.version < 6,
    `${path}.questions belongs in version 6, and in no earlier version`,
  );
  checkAnswerFormat(bundle, path);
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
 * Verify a parsed bundle. Return its review ID, each clause's `batch`, `output`, `parts` and
 * `isDoubtful`, and any `questions`. Throw the VerificationError of the first failed step.
 */
export function verifyBundle(
  { version, document, nonce, model_id, clauses, reading, replies, questions, answers, epochs },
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
    ...(questions ? [questions] : []),
  ];
  const reviewId = bytesToHex(
    version === 1
      ? hashFields("review", [...identity, ...clauses.map(({ text }) => text)])
      : hashFields(REVIEW_ID_TAGS[version], [...identity, ...clauses]),
  );
  const allReplies = [...replies, ...answers];
  // A failure names its clause, unless it concerns an answer.
  const locate = (index) => (index < replies.length ? { clauseIndex: index } : {});
  allReplies.forEach(({ request_id, query, truncate }, index) => {
    const prefix = `review:${reviewId}:${index}:`;
    // Any edit changes every prefix, so the error does not identify a clause.
    checkStep(
      "binding",
      request_id.startsWith(prefix),
      `the request_id of reply ${index} does not start with ${prefix}`,
    );
    checkStep(
      "binding",
      index >= replies.length || (query === null && !truncate),
      `replies[${index}] has a query, or may be truncated`,
    );
  });
  const hasEarlierRules = (earlierVersion) =>
    version <= earlierVersion &&
    replies.every(
      ({ certificate }) =>
        !(certificate?.outcome.header.rules_version > MAX_RULES_VERSIONS[earlierVersion]),
    );
  const derivations = verifyDerivations(clauses, replies, [2, 3].find(hasEarlierRules) ?? 4);
  listAnswerInputs(questions, replies).forEach(({ query, text }, index) => {
    checkStep(
      "question",
      answers[index].query === query && answers[index].text === text && !answers[index].truncate,
      `answers[${index}] is not for its question and its whole excerpt`,
    );
  });
  allReplies.forEach(({ status }, index) => {
    checkStep("status", status === "certified", `status is ${status}`, locate(index));
  });
  const results = allReplies.map((reply, index) => {
    reportProgress(index, allReplies.length);
    const result = verifyMember(verifier, reply, locate(index));
    checkStep(
      "reply",
      equalBytes(reply.certificate.tenant_id, replies[0].certificate.tenant_id),
      "tenant_id differs from the first reply's",
      locate(index),
    );
    return { ...result, ...derivations[index] };
  });
  const clauseModelId = model_id ? bytesToHex(model_id) : results[0].batch.modelId;
  results.forEach(({ batch: { modelId } }, index) => {
    const expectedModelId = index < replies.length ? clauseModelId : bytesToHex(questions.model_id);
    checkStep(
      "model",
      modelId === expectedModelId,
      `the answer is from model ${modelId}, expected ${expectedModelId}`,
      locate(index),
    );
  });
  const answerResults = results.splice(replies.length);
  if (questions === null) return { reviewId, results };
  const outputs = answerResults.map(({ output }) => output);
  outputs.forEach(({ spans }, index) => {
    checkStep("model", spans !== null, `the model did not read the excerpt of answers[${index}]`);
  });
  const partsByClause = results.map(({ parts }) => parts);
  const items = locatePassages(questions, partsByClause, outputs);
  return { reviewId, results, questions: { items, model: answerResults[0].batch } };
}

export function verifyDocument({ document }, documentBytes) {
  const [actual, expected] = [sha256(documentBytes), document.sha256].map(bytesToHex);
  checkStep(
    "document",
    actual === expected,
    `the file's SHA-256 is ${actual}, expected ${expected}`,
  );
}

function verifyMember(verifier, reply, location) {
  try {
    return verifier.verifyReply(reply);
  } catch (cause) {
    if (!(cause instanceof VerificationError)) throw cause;
    throw new VerificationError("reply", cause.message, { cause, ...location });
  }
}
