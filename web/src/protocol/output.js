// "Outputs" in docs/protocol.md. The order of the floating-point operations is part of the protocol.

import { concatBytes, createView } from "@noble/hashes/utils.js";
import { encodeWords } from "./encoding.js";
import { checkStep } from "./errors.js";
import { getMinConfidence, isEmbeddingModel } from "./manifest.js";
import {
  createArrayParser,
  createEnumParser,
  createIntegerParser,
  createNullableParser,
  createNumberParser,
  createRecordParser,
  parseString,
} from "./parsers.js";

const TARGET_LOGIT = 2 ** 19;
const LOGIT_FRACTION_BITS = 16;
const EMBEDDING_SCALE = 25_000;
const CONFIDENCE_SCALE = 10_000;
const SQUARING_COUNT = 20;
const BLANK_PATTERN =
  /^[\x00-\x20\x7f-\xa0\u1680\u2000-\u200f\u2028-\u202f\u205f\u2060\u3000\ufeff]*$/;

// An undefined category is absent, which differs from null.
const EMPTY_OUTPUT = {
  label: null,
  logits: [],
  confidence: null,
  category: undefined,
  embedding: [],
  token_count: null,
  error: null,
};
const parseLabel = createNullableParser(parseString);

export const parseOutput = createRecordParser(
  {
    label: parseLabel,
    logits: createArrayParser(createIntegerParser(-(2 ** 31), 2 ** 31 - 1)),
    confidence: createNullableParser(createNumberParser(-Infinity, Infinity)),
    category: (value, path) => (value === undefined ? value : parseLabel(value, path)),
    embedding: createArrayParser(createNumberParser(-1, 1)),
    token_count: createNullableParser(createIntegerParser(0, 2 ** 32 - 1)),
    error: createNullableParser(createEnumParser("text_too_long")),
  },
  EMPTY_OUTPUT,
);

/** Return the last segment's bytes that the unverified output claims. */
export function encodeOutput(manifest, { logits, embedding, token_count, error }) {
  const dimensionCount = isEmbeddingModel(manifest) ? manifest.profile.output_count : 0;
  const values = new Uint8Array(4 * manifest.labels.length + 2 * dimensionCount);
  if (error === null) {
    checkStep(
      "output",
      logits.length === manifest.labels.length && embedding.length === dimensionCount,
      `the output has ${logits.length} logits and ${embedding.length} embedding values, ` +
        `expected ${manifest.labels.length} and ${dimensionCount}`,
    );
    values.set(encodeWords(logits));
    const view = createView(values);
    embedding.forEach((value, index) =>
      view.setInt16(2 * index, Math.round(value * EMBEDDING_SCALE)),
    );
  }
  return manifest.profile ? concatBytes(encodeWords([token_count ?? 0]), values) : values;
}

/** Interpret the bytes that the model returned for `text`. */
export function buildOutput(manifest, bytes, text) {
  const { labels, profile } = manifest;
  const output = { ...EMPTY_OUTPUT, token_count: profile && createView(bytes).getUint32(0) };
  const view = createView(bytes.subarray(profile ? 4 : 0));
  if (profile && output.token_count > profile.max_token_count)
    return { ...output, error: "text_too_long" };
  if (isEmbeddingModel(manifest)) {
    const readValue = (_, index) => view.getInt16(2 * index) / EMBEDDING_SCALE;
    return { ...output, embedding: Array.from({ length: profile.output_count }, readValue) };
  }
  const logits = labels.map((_, index) => view.getInt32(4 * index));
  const label = labels[logits.indexOf(Math.max(...logits))];
  const confidence = BLANK_PATTERN.test(text) ? 0 : computeConfidence(profile, logits);
  const category = selectCategory({ label, confidence }, getMinConfidence(manifest));
  return { ...output, label, logits, confidence, category };
}

export function selectCategory({ label, confidence }, minConfidence) {
  return confidence >= minConfidence ? label : null;
}

/** Fail the step `label` unless `output` states exactly `expectedOutput`. */
export function checkOutput(output, expectedOutput, certificateVersion) {
  if (
    certificateVersion === 1 &&
    output.confidence === null &&
    expectedOutput.token_count === null
  ) {
    expectedOutput = { ...expectedOutput, confidence: null, category: undefined };
  }
  for (const name of Object.keys(EMPTY_OUTPUT)) {
    const expected = JSON.stringify(expectedOutput[name]);
    // A serializer may omit a null member.
    const isOmitted = output[name] === undefined && expectedOutput[name] === null;
    checkStep(
      "label",
      isOmitted || JSON.stringify(output[name]) === expected,
      `the certified output implies the ${name} ${expected?.slice(0, 80)}`,
    );
  }
}

function computeConfidence(profile, logits) {
  const largest = Math.max(...logits);
  const fraction = profile
    ? computeSoftmax(largest, profile.output_kind === "sigmoid" ? [largest, 0] : logits)
    : Math.min(Math.max(largest, 0), TARGET_LOGIT) / TARGET_LOGIT;
  return Math.floor(fraction * CONFIDENCE_SCALE) / CONFIDENCE_SCALE;
}

function computeSoftmax(selectedLogit, logits) {
  const largest = Math.max(...logits);
  const total = logits.reduce((sum, logit) => sum + computeExponential(logit - largest), 0);
  return computeExponential(selectedLogit - largest) / total;
}

function computeExponential(logit) {
  let power = 1 + logit / 2 ** (LOGIT_FRACTION_BITS + SQUARING_COUNT);
  for (let count = 0; count < SQUARING_COUNT; count++) power *= power;
  return power;
}
