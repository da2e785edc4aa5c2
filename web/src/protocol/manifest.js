// A model's manifest and ID.

import { hashFields } from "./encoding.js";
import { checkStep } from "./errors.js";
import { parseHash, parseUint } from "./fields.js";
import {
  createArrayParser,
  createEnumParser,
  createExtendedRecordParser,
  createIntegerParser,
  createNullableParser,
  parseString,
} from "./parsers.js";

const DEFAULT_MIN_CONFIDENCE_PERCENT = 80;

const parseCount = createIntegerParser(1, 2 ** 16);

const PLAIN_OUTPUT_KINDS = ["softmax", "sigmoid", "embedding"];
const LABEL_COUNTS = { embedding: 0, ranking: 1, answer: 2 };

const parseProfileFields = createExtendedRecordParser(
  {
    output_kind: createEnumParser(...PLAIN_OUTPUT_KINDS, "answer", "entities", "ranking"),
    output_count: parseCount,
    min_confidence_percent: createIntegerParser(1, 100),
    max_token_count: parseCount,
    activation_bytes_per_token: parseCount,
    segment_macs_per_token: parseUint,
    segment_macs_per_token_pair: parseUint,
    weights_size_bytes: parseUint,
    memory_size_bytes: parseUint,
    input_format: createIntegerParser(0, 1),
  },
  { input_format: 0 },
);

function parseProfile(value, path) {
  const profile = parseProfileFields(value, path);
  checkStep(
    "format",
    value.input_format === 1 ||
      (value.input_format === undefined && PLAIN_OUTPUT_KINDS.includes(profile.output_kind)),
    `${path}.input_format must be 1, or omitted for a classifier or an embedding`,
  );
  return profile;
}

const parseManifestFields = createExtendedRecordParser(
  {
    arithmetic_version: parseUint,
    architecture: parseString,
    weights_hash: parseHash,
    labels: createArrayParser(parseString, 0, 256),
    profile: createNullableParser(parseProfile),
  },
  { profile: null },
);

export function parseManifest(value, path) {
  const manifest = parseManifestFields(value, path);
  const { length } = manifest.labels;
  checkStep(
    "format",
    length === (LABEL_COUNTS[getOutputKind(manifest)] ?? Math.max(length, 2)) &&
      (length === 0 || length === (manifest.profile?.output_count ?? length)),
    `${path} cannot have ${length} labels`,
  );
  return manifest;
}

export function getOutputKind({ profile }) {
  return profile?.output_kind ?? "softmax";
}

export function hasWindows({ profile }) {
  return profile?.input_format === 1;
}

export function getMinConfidence({ profile }) {
  return (profile?.min_confidence_percent ?? DEFAULT_MIN_CONFIDENCE_PERCENT) / 100;
}

export function computeModelId(manifest) {
  const { arithmetic_version, architecture, weights_hash, labels, profile } = manifest;
  return profile
    ? hashFields("profiled-model", [manifest])
    : hashFields("model", [arithmetic_version, architecture, weights_hash, ...labels]);
}
