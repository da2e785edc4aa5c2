// "Outputs" in docs/protocol.md. The order of the floating-point operations is part of the protocol.

import { concatBytes, createView, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeWords } from "./encoding.js";
import { checkStep } from "./errors.js";
import { getMinConfidence, getOutputKind, hasWindows } from "./manifest.js";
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
const SPAN_SIZE_BYTES = 11;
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
  spans: null,
  score: null,
  window_count: null,
  truncated_at: null,
};
const parseLabel = createNullableParser(parseString);
const parseUint32 = createIntegerParser(0, 2 ** 32 - 1);
const parseSpan = createRecordParser(
  {
    start: parseUint32,
    end: parseUint32,
    text: parseString,
    confidence: createNumberParser(0, 1),
    label: parseLabel,
  },
  { label: null },
);
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export const parseOutput = createRecordParser(
  {
    label: parseLabel,
    logits: createArrayParser(createIntegerParser(-(2 ** 31), 2 ** 31 - 1)),
    confidence: createNullableParser(createNumberParser(-Infinity, Infinity)),
    category: (value, path) => (value === undefined ? value : parseLabel(value, path)),
    embedding: createArrayParser(createNumberParser(-1, 1)),
    token_count: createNullableParser(parseUint32),
    error: createNullableParser(createEnumParser("text_too_long", "query_too_long")),
    spans: createNullableParser(createArrayParser(parseSpan)),
    score: createNullableParser(
      createNumberParser(-(2 ** 15), 2 ** 15 - 2 ** -LOGIT_FRACTION_BITS),
    ),
    window_count: createNullableParser(parseUint32),
    truncated_at: createNullableParser(parseUint32),
  },
  EMPTY_OUTPUT,
);

/** Return the last segment's bytes that the unverified output claims. */
export function encodeOutput(manifest, output) {
  const counts = [output.token_count, output.window_count, output.truncated_at];
  const header = encodeWords(counts.slice(0, countHeaderWords(manifest)).map((item) => item ?? 0));
  return concatBytes(header, encodeValues(manifest, output));
}

/** Interpret the bytes that the model returned for an input with `text`. */
export function buildOutput(manifest, bytes, text) {
  const wordCount = countHeaderWords(manifest);
  const [token_count = null, window_count = null, truncated_at] = Array.from(
    { length: wordCount },
    (_, index) => createView(bytes).getUint32(4 * index),
  );
  const output = { ...EMPTY_OUTPUT, token_count };
  if (window_count === 0) return { ...output, error: "query_too_long" };
  if (wordCount === 1 && token_count > manifest.profile.max_token_count)
    return { ...output, error: "text_too_long" };
  const values = decodeValues(manifest, createView(bytes.subarray(4 * wordCount)), text);
  return { ...output, ...values, window_count, truncated_at: truncated_at || null };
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

function countHeaderWords(manifest) {
  if (hasWindows(manifest)) return 3;
  return manifest.profile ? 1 : 0;
}

/** Return the label of a span for each label index, or null for a model without spans. */
function listSpanLabels(manifest) {
  const kind = getOutputKind(manifest);
  if (kind === "entities") return manifest.labels.map((label) => label.replace(/^[BI]-/, ""));
  return kind === "answer" ? [null] : null;
}

function encodeValues(manifest, { logits, embedding, error, spans, score }) {
  const kind = getOutputKind(manifest);
  const spanLabels = listSpanLabels(manifest);
  if (spanLabels) return encodeSpans(spanLabels, error === null ? (spans ?? []) : []);
  const dimensionCount = kind === "embedding" ? manifest.profile.output_count : 0;
  const values = new Uint8Array(4 * manifest.labels.length + 2 * dimensionCount);
  if (error !== null) return values;
  if (kind === "ranking") return encodeWords([Math.floor(score * 2 ** LOGIT_FRACTION_BITS)]);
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
  return values;
}

function encodeSpans(labels, spans) {
  const values = new Uint8Array(SPAN_SIZE_BYTES * spans.length);
  spans.forEach(({ start, end, label, confidence }, index) => {
    checkStep("output", labels.includes(label), `span ${index} has a label that the model lacks`);
    const view = createView(values.subarray(SPAN_SIZE_BYTES * index));
    view.setUint32(0, start);
    view.setUint32(4, end);
    view.setUint8(8, labels.indexOf(label));
    view.setUint16(9, Math.round(confidence * CONFIDENCE_SCALE));
  });
  return values;
}

function decodeValues(manifest, view, text) {
  const { labels, profile } = manifest;
  const kind = getOutputKind(manifest);
  const spanLabels = listSpanLabels(manifest);
  if (spanLabels) return { spans: decodeSpans(spanLabels, view, utf8ToBytes(text)) };
  if (kind === "ranking") return { score: view.getInt32(0) / 2 ** LOGIT_FRACTION_BITS };
  if (kind === "embedding") {
    const readValue = (_, index) => view.getInt16(2 * index) / EMBEDDING_SCALE;
    return { embedding: Array.from({ length: profile.output_count }, readValue) };
  }
  const logits = labels.map((_, index) => view.getInt32(4 * index));
  const label = labels[logits.indexOf(Math.max(...logits))];
  const confidence = BLANK_PATTERN.test(text) ? 0 : computeConfidence(profile, logits);
  const category = selectCategory({ label, confidence }, getMinConfidence(manifest));
  return { label, logits, confidence, category };
}

/** The members have the order of `parseSpan`, because `checkOutput` compares their JSON. */
function decodeSpans(labels, view, textBytes) {
  return Array.from({ length: view.byteLength / SPAN_SIZE_BYTES }, (_, index) => {
    const offset = SPAN_SIZE_BYTES * index;
    const [start, end] = [view.getUint32(offset), view.getUint32(offset + 4)];
    const text = textDecoder.decode(textBytes.subarray(start, end));
    const confidence = view.getUint16(offset + 9) / CONFIDENCE_SCALE;
    return { start, end, text, confidence, label: labels[view.getUint8(offset + 8)] };
  });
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
