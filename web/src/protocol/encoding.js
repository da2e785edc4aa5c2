// Canonical bytes and tagged hashes: "Encoding" in docs/protocol.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

// The key under which a parsed record holds the number of its fields that are hashed.
export const HASHED_FIELD_COUNT = Symbol("hashed field count");

const textEncoder = new TextEncoder();

/** Return the bytes of a parsed value. The keys of a record are in the protocol's field order. */
export function encodeValue(value) {
  if (value === null) return new Uint8Array();
  if (value instanceof Uint8Array) return value;
  if (typeof value === "string") return textEncoder.encode(value);
  if (typeof value === "object")
    return encodeFields(Object.values(value).slice(0, value[HASHED_FIELD_COUNT]));
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(value));
  return bytes;
}

function encodeFields(values) {
  const fields = values.map(encodeValue);
  const bytes = new Uint8Array(fields.reduce((size, field) => size + 4 + field.length, 0));
  const view = new DataView(bytes.buffer);
  let offset = 0;
  for (const field of fields) {
    view.setUint32(offset, field.length);
    bytes.set(field, offset + 4);
    offset += 4 + field.length;
  }
  return bytes;
}

/** Return `integers` as big-endian 32-bit words, in two's complement if negative. */
export function encodeWords(integers) {
  const view = new DataView(new ArrayBuffer(4 * integers.length));
  integers.forEach((integer, index) => view.setInt32(4 * index, integer));
  return new Uint8Array(view.buffer);
}

/** Return `SHA-256(tag(tag) || parts[0] || ...)`. */
export function hashConcatenation(tag, parts) {
  return sha256(concatBytes(encodeFields([`venire/1/${tag}`]), ...parts));
}

/** Return `H(tag, ...values)`. */
export function hashFields(tag, values) {
  return hashConcatenation(tag, [encodeFields(values)]);
}
