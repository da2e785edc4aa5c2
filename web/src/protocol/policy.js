// The operator's policy and the genesis file. Field order determines the hashes.

import { bytesToHex } from "@noble/hashes/utils.js";
import { HASHED_FIELD_COUNT } from "./encoding.js";
import { checkStep } from "./errors.js";
import { MAX_REFERENCE_SIZE, parseHash, parseKey, parseUint } from "./fields.js";
import { hasWindows, parseManifest } from "./manifest.js";
import {
  createArrayParser,
  createBytesParser,
  createEnumParser,
  createExtendedRecordParser,
  createIntegerParser,
  createNullableParser,
  createRecordParser,
  parseName,
  parseString,
} from "./parsers.js";

const parseSigner = createRecordParser({
  name: parseName,
  peer_address: parseString,
  clock_key: createBytesParser(32),
  share_key: parseKey,
});

const parseGateway = createExtendedRecordParser(
  {
    name: parseName,
    peer_address: parseString,
    node_address: parseString,
    has_ledger: createEnumParser(true, false),
  },
  { has_ledger: true },
);

const parseModelSettings = createRecordParser(
  {
    model_id: parseHash,
    name: createNullableParser(parseName),
    segments_per_committee: createEnumParser(1, 2, 3, 6),
  },
  { name: null, segments_per_committee: 1 },
);

const parsePolicyFields = createExtendedRecordParser(
  {
    sequence: parseUint,
    models: createArrayParser(parseManifest, 1, 8),
    planned_size: createIntegerParser(2, MAX_REFERENCE_SIZE),
    max_commits_per_second: createIntegerParser(1, 5000),
    epoch_duration_ms: createIntegerParser(200, 60000),
    pruned_round: parseUint,
    signers: createArrayParser(parseSigner, 1, 15),
    gateways: createArrayParser(parseGateway, 1, 64),
    rules_version: createIntegerParser(1, 2 ** 16 - 1),
    model_settings: createArrayParser(parseModelSettings, 0, 8),
    caches: createArrayParser(parseString, 0, 1024),
    operator_key: createNullableParser(parseHash),
    sealed_secrets: createBytesParser(0, 64 * 1024),
    secret_generation: parseUint,
    pruned_position: parseUint,
  },
  {
    rules_version: 1,
    model_settings: [],
    caches: [],
    operator_key: null,
    sealed_secrets: "",
    secret_generation: 0,
    pruned_position: 0,
  },
  { max_commits_per_second: 5000, epoch_duration_ms: 2000, pruned_round: 0 },
);

export function parsePolicy(value, path) {
  const policy = parsePolicyFields(value, path);
  const hasLedger = (gateway) => gateway.has_ledger;
  checkStep("format", policy.gateways.some(hasLedger), `${path} has no gateway with a ledger`);
  const names = [...policy.signers, ...policy.gateways].map(({ name }) => name);
  const clockKeys = policy.signers.map((signer) => bytesToHex(signer.clock_key));
  checkStep("format", new Set(names).size === names.length, `${path} repeats a name`);
  checkStep("format", new Set(clockKeys).size === clockKeys.length, `${path} repeats a clock_key`);
  checkStep(
    "format",
    policy.rules_version > 1 ||
      (policy[HASHED_FIELD_COUNT] === Object.keys(policy).indexOf("rules_version") &&
        policy.gateways.every(hasLedger) &&
        policy.models.every(({ profile }) => profile === null)),
    `${path} has a field or a model that requires rules_version 2`,
  );
  checkStep(
    "format",
    policy.rules_version > 3 || !(policy.pruned_position || policy.models.some(hasWindows)),
    `${path} has a field or a model that requires rules_version 4`,
  );
  const modelKeys = policy.model_settings
    .flatMap(({ model_id, name }) => [bytesToHex(model_id), name])
    .filter(Boolean);
  checkStep(
    "format",
    new Set(modelKeys).size === modelKeys.length,
    `${path} repeats a model ID or name`,
  );
  return policy;
}

export const parseGenesis = createRecordParser({
  version: createEnumParser(1),
  beacon_key: parseKey,
  operator_key: createBytesParser(32),
  policy: parsePolicy,
});
