// The records of docs/protocol.md. Field order determines the hashes.

import { bytesToHex } from "@noble/hashes/utils.js";
import { checkStep } from "./errors.js";
import {
  createArrayParser,
  createBytesParser,
  createEnumParser,
  createIntegerParser,
  createNullableParser,
  createRecordParser,
  parseName,
  parseString,
} from "./parsers.js";

export const SEGMENT_COUNT = 6;

export const parseHash = createBytesParser(32);
export const parseVersion = createEnumParser(1);
const parseSignature = createBytesParser(48);
const parseKey = createBytesParser(96);
const parseUint = createIntegerParser(0, Number.MAX_SAFE_INTEGER);
const parsePath = createArrayParser(parseHash, 0, 32);

const parseManifest = createRecordParser({
  arithmetic_version: parseUint,
  architecture: parseString,
  weights_hash: parseHash,
  labels: createArrayParser(parseString, 2, 256),
});

const parseSigner = createRecordParser({
  name: parseName,
  peer_address: parseString,
  clock_key: createBytesParser(32),
  share_key: parseKey,
});

const parseGateway = createRecordParser({
  name: parseName,
  peer_address: parseString,
  node_address: parseString,
});

const parsePolicyFields = createRecordParser(
  {
    sequence: parseUint,
    models: createArrayParser(parseManifest, 1, 8),
    planned_size: createIntegerParser(2, 2 ** 24),
    max_commits_per_second: createIntegerParser(1, 5000),
    epoch_duration_ms: createIntegerParser(200, 60000),
    pruned_round: parseUint,
    signers: createArrayParser(parseSigner, 1, 15),
    gateways: createArrayParser(parseGateway, 1, 64),
  },
  { max_commits_per_second: 5000, epoch_duration_ms: 2000, pruned_round: 0 },
);

function parsePolicy(value, path) {
  const policy = parsePolicyFields(value, path);
  const names = [...policy.signers, ...policy.gateways].map(({ name }) => name);
  const clockKeys = policy.signers.map((signer) => bytesToHex(signer.clock_key));
  checkStep("format", new Set(names).size === names.length, `${path} repeats a name`);
  checkStep("format", new Set(clockKeys).size === clockKeys.length, `${path} repeats a clock_key`);
  return policy;
}

export const parseGenesis = createRecordParser({
  version: parseVersion,
  beacon_key: parseKey,
  operator_key: createBytesParser(32),
  policy: parsePolicy,
});

export const parseEpochRecord = createRecordParser({
  epoch: parseUint,
  added_keys: createArrayParser(parseKey),
  removed_keys: createArrayParser(parseKey),
  policy: createNullableParser(parsePolicy),
});

const parseHeader = createRecordParser({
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
});

const parseInclusion = createRecordParser({
  header: parseHeader,
  signature: parseSignature,
  index: parseUint,
  path: parsePath,
});

const parseEvidence = createRecordParser({
  nonce: parseHash,
  model_id: parseHash,
  roots: createArrayParser(parseHash, SEGMENT_COUNT + 1, SEGMENT_COUNT + 1),
  workers: createArrayParser(parseUint, SEGMENT_COUNT, SEGMENT_COUNT),
  worker_signatures: createArrayParser(parseSignature, SEGMENT_COUNT, SEGMENT_COUNT),
  bitmaps: createArrayParser(createBytesParser(1, 64), SEGMENT_COUNT, SEGMENT_COUNT),
  aggregates: createArrayParser(parseSignature, SEGMENT_COUNT, SEGMENT_COUNT),
});

const OUTCOME_FIELD_PARSERS = {
  type: createEnumParser("answer", "refusal"),
  version: parseVersion,
  tenant_id: createBytesParser(16),
  salt: parseHash,
  outcome: parseInclusion,
};

const parseReceipt = createRecordParser(OUTCOME_FIELD_PARSERS);

const parseCertificate = createRecordParser({
  ...OUTCOME_FIELD_PARSERS,
  draw: parseInclusion,
  evidence: parseEvidence,
  leaf_index: parseUint,
  input_path: parsePath,
  output_path: parsePath,
});

const parseOutput = createRecordParser({
  label: parseString,
  logits: createArrayParser(createIntegerParser(-(2 ** 31), 2 ** 31 - 1)),
});

export const parseReply = createRecordParser(
  {
    request_id: parseString,
    status: createEnumParser("pending", "certified", "refused"),
    text: parseString,
    output: createNullableParser(parseOutput),
    certificate: createNullableParser((value, path) =>
      value.type === "refusal" ? parseReceipt(value, path) : parseCertificate(value, path),
    ),
    reason: createNullableParser(parseString),
  },
  { output: null, certificate: null, reason: null },
);
