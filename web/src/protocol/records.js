// The records of docs/protocol.md. Field order determines the hashes.

import { checkStep } from "./errors.js";
import { MAX_REFERENCE_SIZE, parseHash, parseKey, parseUint } from "./fields.js";
import { parseQuery } from "./inputs.js";
import { parseOutput } from "./output.js";
import {
  createArrayParser,
  createBytesParser,
  createEnumParser,
  createExtendedRecordParser,
  createIntegerParser,
  createNullableParser,
  createRecordParser,
  parseString,
} from "./parsers.js";
import { parsePolicy } from "./policy.js";

export const RULES_VERSION = 4;
export const SEGMENT_COUNT = 6;
const MAX_CERTIFIED_BATCH_SIZE = 1024;

const parseSignature = createBytesParser(48);
const parsePath = createArrayParser(parseHash, 0, 32);

const parseEpochFields = createExtendedRecordParser(
  {
    epoch: parseUint,
    added_keys: createArrayParser(parseKey),
    removed_keys: createArrayParser(parseKey),
    policy: createNullableParser(parsePolicy),
    added_indices: createArrayParser(createIntegerParser(0, MAX_REFERENCE_SIZE - 1)),
    reference_size: createIntegerParser(0, MAX_REFERENCE_SIZE),
  },
  { added_indices: [], reference_size: 0 },
);

export function parseEpochRecord(value, path) {
  const record = parseEpochFields(value, path);
  checkStep(
    "format",
    [0, record.added_keys.length].includes(record.added_indices.length),
    `${path}.added_indices and added_keys differ in length`,
  );
  return record;
}

const parseHeader = createExtendedRecordParser(
  {
    network_id: parseHash,
    round: parseUint,
    previous_hash: parseHash,
    log_position: parseUint,
    log_hash: parseHash,
    time_ms: parseUint,
    epoch: parseUint,
    roster_root: parseHash,
    roster_size: parseUint,
    dishonest_count: parseUint,
    policy_hash: parseHash,
    commitments_root: parseHash,
    outcomes_root: parseHash,
    changes_hash: parseHash,
    rules_version: parseUint,
  },
  { rules_version: 1 },
);

const parseInclusion = createRecordParser({
  header: parseHeader,
  signature: parseSignature,
  index: parseUint,
  path: parsePath,
});

const parseEvidenceFields = createExtendedRecordParser(
  {
    nonce: parseHash,
    model_id: parseHash,
    roots: createArrayParser(parseHash, SEGMENT_COUNT + 1, SEGMENT_COUNT + 1),
    workers: createArrayParser(parseUint, SEGMENT_COUNT, SEGMENT_COUNT),
    worker_signatures: createArrayParser(parseSignature, 1, SEGMENT_COUNT),
    bitmaps: createArrayParser(createBytesParser(1, 64), 1, SEGMENT_COUNT),
    aggregates: createArrayParser(parseSignature, 1, SEGMENT_COUNT),
    excluded: createBytesParser(0, MAX_REFERENCE_SIZE / 8),
  },
  { excluded: "" },
);

function parseEvidence(value, path) {
  const evidence = parseEvidenceFields(value, path);
  const { length } = evidence.bitmaps;
  const isSummed = evidence.worker_signatures.length === 1;
  checkStep(
    "format",
    evidence.aggregates.length === (isSummed ? 1 : length) && SEGMENT_COUNT % length === 0,
    `${path}.bitmaps must have 1, 2, 3 or 6 members, and aggregates as many or their sum`,
  );
  checkStep(
    "format",
    isSummed || evidence.worker_signatures.length === SEGMENT_COUNT,
    `${path}.worker_signatures must have 1 or ${SEGMENT_COUNT} members`,
  );
  return evidence;
}

const OUTCOME_FIELD_PARSERS = {
  type: createEnumParser("answer", "refusal"),
  version: createIntegerParser(1, RULES_VERSION),
  tenant_id: createBytesParser(16),
  salt: parseHash,
  outcome: parseInclusion,
};

const parseReceipt = createRecordParser(OUTCOME_FIELD_PARSERS);

const parseCertificate = createRecordParser(
  {
    ...OUTCOME_FIELD_PARSERS,
    draw: parseInclusion,
    evidence: parseEvidence,
    leaf_index: parseUint,
    input_path: parsePath,
    output_path: parsePath,
    certified: createBytesParser(0, MAX_CERTIFIED_BATCH_SIZE / 8),
  },
  { certified: "" },
);

export const parseReply = createRecordParser(
  {
    request_id: parseString,
    status: createEnumParser("pending", "certified", "refused"),
    text: parseString,
    query: createNullableParser(parseQuery),
    truncate: createEnumParser(true, false),
    output: createNullableParser(parseOutput),
    certificate: createNullableParser((value, path) =>
      value.type === "refusal" ? parseReceipt(value, path) : parseCertificate(value, path),
    ),
    reason: createNullableParser(parseString),
  },
  { query: null, truncate: false, output: null, certificate: null, reason: null },
);
