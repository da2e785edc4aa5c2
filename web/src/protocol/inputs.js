// "Inputs" in docs/protocol.md.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { checkStep } from "./errors.js";
import { getOutputKind, hasWindows } from "./manifest.js";
import { parseString } from "./parsers.js";

const MAX_QUERY_LENGTH = 4096;

export function parseQuery(value, path) {
  const isShort = [...parseString(value, path)].length <= MAX_QUERY_LENGTH;
  checkStep("format", isShort, `${path} has more than ${MAX_QUERY_LENGTH} characters`);
  return value;
}

/** Return the bytes that a request commits to. */
export function encodeInput(text, query, truncate) {
  if (query === null && !truncate) return utf8ToBytes(text);
  const queryBytes = utf8ToBytes(query ?? "");
  const flags = (query === null ? 0 : 1) + (truncate ? 2 : 0);
  const header = Uint8Array.of(0xff, flags, queryBytes.length >> 8, queryBytes.length);
  return concatBytes(header, queryBytes, utf8ToBytes(text));
}

/** Fail the step `input` if the model has no meaningful output for these options. */
export function checkInput(manifest, query, truncate) {
  const kind = getOutputKind(manifest);
  const isValid = hasWindows(manifest)
    ? ["softmax", "sigmoid"].includes(kind) ||
      (query !== null) === ["answer", "ranking"].includes(kind)
    : query === null && !truncate;
  checkStep("input", isValid, "the model needs other options than this query and truncate");
}
