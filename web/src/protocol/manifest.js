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
  createRecordParser,
  parseString,
} from "./parsers.js";

const DEFAULT_MIN_CONFIDENCE_PERCENT = 80;

const parseCount = createIntegerParser(1, 2 ** 16);

const parseProfile = createRecordParser({
  output_kind: createEnumParser("softmax", "sigmoid", "embedding"),
  output_count: parseCount,
  min_confidence_percent: createIntegerParser(1, 100),
  max_token_count: parseCount,
  activation_bytes_per_token: parseCount,
  segment_macs_per_token: parseUint,
  segment_macs_per_token_pair: parseUint,
  weights_size_bytes: parseUint,
  memory_size_bytes: parseUint,
});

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
    isEmbeddingModel(manifest)
      ? length === 0
      : length >= 2 && length === (manifest.profile?.output_count ?? length),
    `${path} cannot have ${length} labels`,
  );
  return manifest;
}

export function isEmbeddingModel({ profile }) {
  return profile?.output_kind === "embedding";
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
