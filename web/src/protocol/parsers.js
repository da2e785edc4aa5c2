// Strict parsers for the protocol's JSON types. A parser takes a JSON value and its path, and
// returns the parsed value or fails the step `format`.

import { HASHED_FIELD_COUNT } from "./encoding.js";
import { VerificationError, checkStep } from "./errors.js";

// A string with the colon that makes it a name, a brace, or the start of a fraction or exponent.
const TOKEN_PATTERN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]|\d[.eE]/g;
const BASE64_PATTERN = /^[A-Za-z0-9+/]*={0,2}$/;
const NAME_PATTERN = /^[a-z0-9][a-z0-9-]{0,62}$/;
const FRACTIONAL_MEMBER_NAMES = ["confidence", "embedding", "score"];

function rejectValue(path, expected) {
  throw new VerificationError("format", `${path} must be ${expected}`);
}

export function parseJson(text) {
  const value = parseJsonSyntax(text);
  checkTokens(text);
  return value;
}

/** The caller must also call `checkTokens`. */
export function parseJsonSyntax(text) {
  try {
    return JSON.parse(text);
  } catch (error) {
    throw new VerificationError("format", `invalid JSON: ${error.message}`);
  }
}

/** JSON.parse hides a repeated member name, and rounds 1.00000000000000000001 to an integer. */
export function checkTokens(text) {
  const nameSets = [];
  let name;
  // The depth inside a reply's `fields`, which may hold any JSON.
  let fieldsDepth = 0;
  for (const match of text.matchAll(TOKEN_PATTERN)) {
    const [token, string, colon] = match;
    if (fieldsDepth > 0 || (token === "{" && name === "fields" && nameSets.length === 1)) {
      fieldsDepth += (token === "{") - (token === "}");
      name = undefined;
    } else if (token === "{") nameSets.push(new Set());
    else if (token === "}") nameSets.pop();
    else if (!string && !FRACTIONAL_MEMBER_NAMES.includes(name))
      rejectValue(`the number at offset ${match.index}`, "an integer");
    else if (colon) {
      name = JSON.parse(string);
      const names = nameSets.at(-1);
      if (names.has(name)) rejectValue(`the name ${string.slice(0, 40)}`, "unique in its object");
      names.add(name);
    }
  }
}

export function createIntegerParser(minimum, maximum) {
  return (value, path) =>
    Number.isInteger(value) && minimum <= value && value <= maximum
      ? value
      : rejectValue(path, `an integer from ${minimum} to ${maximum}`);
}

export function createNumberParser(minimum, maximum) {
  return (value, path) =>
    Number.isFinite(value) && minimum <= value && value <= maximum
      ? value
      : rejectValue(path, `a number from ${minimum} to ${maximum}`);
}

export function createEnumParser(...members) {
  return (value, path) =>
    members.includes(value) ? value : rejectValue(path, members.join(" or "));
}

export function parseString(value, path) {
  return typeof value === "string" && value.isWellFormed()
    ? value
    : rejectValue(path, "a string without unpaired surrogates");
}

export function parseName(value, path) {
  return NAME_PATTERN.test(parseString(value, path))
    ? value
    : rejectValue(path, `a string that matches ${NAME_PATTERN}`);
}

export function createBytesParser(minSize, maxSize = minSize) {
  return (value, path) => {
    if (typeof value !== "string" || value.length % 4 !== 0 || !BASE64_PATTERN.test(value)) {
      rejectValue(path, "base64 with padding");
    }
    const characters = atob(value);
    checkLength(characters, path, minSize, maxSize);
    return new Uint8Array(characters.length).map((_, index) => characters.charCodeAt(index));
  };
}

export function createArrayParser(parseMember, minLength = 0, maxLength = Infinity) {
  return (value, path) => {
    if (!Array.isArray(value)) rejectValue(path, "an array");
    checkLength(value, path, minLength, maxLength);
    return value.map((member, index) => parseMember(member, `${path}[${index}]`));
  };
}

function checkLength({ length }, path, minLength, maxLength) {
  if (length < minLength) rejectValue(path, `of length at least ${minLength}, not ${length}`);
  if (length > maxLength) rejectValue(path, `of length at most ${maxLength}, not ${length}`);
}

export function createNullableParser(parse) {
  return (value, path) => (value === null ? null : parse(value, path));
}

/** The parsed record has the key order of `fieldParsers`. Only fields in `defaults` may be missing. */
export function createRecordParser(fieldParsers, defaults = {}) {
  return (value, path) => {
    if (typeof value !== "object" || value === null || Array.isArray(value)) {
      rejectValue(path, "an object");
    }
    const members = { ...defaults, ...value };
    const record = {};
    for (const [name, parse] of Object.entries(fieldParsers)) {
      checkStep("format", Object.hasOwn(members, name), `${path}.${name} is missing`);
      record[name] = parse(members[name], `${path}.${name}`);
    }
    const unknownName = Object.keys(value).find((name) => !Object.hasOwn(fieldParsers, name));
    checkStep(
      "format",
      unknownName === undefined,
      `${path} has the unknown field "${unknownName?.slice(0, 40)}"`,
    );
    return record;
  };
}

/** The last fields are those of `extensionDefaults`. A trailing run at its defaults is not hashed. */
export function createExtendedRecordParser(fieldParsers, extensionDefaults, defaults = {}) {
  const parseRecord = createRecordParser(fieldParsers, { ...defaults, ...extensionDefaults });
  return (value, path) => {
    const record = parseRecord(value, path);
    const isHashed = (name) =>
      !Object.hasOwn(extensionDefaults, name) ||
      (Object.hasOwn(value, name) &&
        JSON.stringify(value[name]) !== JSON.stringify(extensionDefaults[name]));
    record[HASHED_FIELD_COUNT] = Object.keys(record).findLastIndex(isHashed) + 1;
    return record;
  };
}
