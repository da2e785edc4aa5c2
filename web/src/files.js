// Reading the user's files.

import { MAX_REPLY_COUNT } from "./protocol/bundle.js";
import { VerificationError, checkStep } from "./protocol/errors.js";
import { checkTokens, parseJson, parseJsonSyntax } from "./protocol/parsers.js";
import { parseGenesis } from "./protocol/policy.js";
import { parseEpochRecord } from "./protocol/records.js";

const MAX_INPUT_SIZE_BYTES = 256 * 2 ** 20;
// A member of a reply, a bundle, a genesis file or an epoch record. Damage leaves some of them.
const RECORD_MEMBER =
  /[{,]\s*"(?:request_id|certificate|replies|beacon_key|added_keys)"\s*:|^\s*\{\s*"format"\s*:\s*"venire-review"/;

/** The files of the input `inputName` are unreadable, too large or of the wrong type. */
export class InputError extends Error {
  constructor(inputName, message) {
    super(message);
    this.inputName = inputName;
  }
}

async function readFiles(inputName, files, parseBytes) {
  const size = files.reduce((sum, file) => sum + file.size, 0);
  if (size > MAX_INPUT_SIZE_BYTES) {
    throw new InputError(inputName, `${size} bytes exceed the limit of ${MAX_INPUT_SIZE_BYTES}`);
  }
  const results = [];
  for (const file of files) {
    try {
      results.push(parseBytes(new Uint8Array(await file.arrayBuffer())));
    } catch (error) {
      throw new InputError(inputName, `${file.name}: ${error.message}`);
    }
  }
  return results;
}

/** Decode UTF-8 and drop a leading byte order mark. */
function decodeText(bytes) {
  return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
}

function* iterateNonBlankLines(text) {
  for (const [line] of text.matchAll(/[^ \t\r\n][^\n]*/g)) yield line;
}

/** Yield each line, or each indented object as `jq .` prints it. */
function* iterateRecords(text) {
  // A line's record also ends where an indented object starts.
  const pattern =
    /\{[ \t\r]*\n[^]*?(?:\}(?=[ \t\r]*\n[ \t\r\n]*\{)|$)|[^ \t\r\n][^\n]*?(?:\}(?=[ \t]*\{[ \t\r]*\n)|(?=\n)|$)/g;
  for (const [record] of text.matchAll(pattern)) yield* splitObjects(record);
}

/** Split `text` between adjacent objects, as `cat` joins files without a final line feed. */
function* splitObjects(text) {
  let [start, depth] = [0, 0];
  // The closing quotation mark is optional, so that a truncated string is scanned only once.
  const pattern = /"[^"\\]*(?:\\.[^"\\]*)*"?|(\})[ \t,]*(?=\{)|[{}[\]]/g;
  for (const { 0: token, 1: boundary, index } of text.matchAll(pattern)) {
    if ("{[".includes(token[0])) depth += 1;
    else if (token[0] !== '"') depth -= 1;
    if (depth === 0 && boundary) {
      yield text.slice(start, index + 1);
      start = index + token.length;
    }
  }
  yield text.slice(start);
}

/** Split `text` where an array or a byte order mark shows that `cat` joined two files. */
function* splitFiles(text) {
  let start = 0;
  // Outside its strings, no JSON value has an opening bracket after a closing one.
  const pattern =
    /"[^"\\\n]*(?:\\.[^"\\\n]*)*"?|[}\]][ \t\r\n]*\ufeff(?=[ \t\r\n]*[{[])|\][ \t\r\n]*(?=[{[])|\}[ \t\r\n]*(?=\[)/g;
  for (const { 0: token, index } of text.matchAll(pattern)) {
    if (token[0] === '"') continue;
    yield text.slice(start, index + 1);
    start = index + token.length;
  }
  yield text.slice(start);
}

/**
 * Return the top-level objects and arrays of `text`, and an empty array for byte order marks.
 * Return null if a bracket is unbalanced or a separator is one that `venire verify` rejects.
 */
function splitValues(text) {
  const values = [];
  let [start, depth] = [0, 0];
  const separatorPattern = /(?<=\})[ \t,]*(?=\{)|[ \t\r\n\ufeff]*/y;
  const skipSeparators = (index) => {
    separatorPattern.lastIndex = index;
    if (separatorPattern.exec(text)[0].includes("\ufeff")) values.push("[]");
    start = separatorPattern.lastIndex;
  };
  skipSeparators(0);
  for (const { 0: token, index } of text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"?|[{}[\]]/g)) {
    const isOpening = token === "{" || token === "[";
    if (depth === 0 && !(isOpening && index === start)) return null;
    if (token[0] === '"') continue;
    depth += isOpening ? 1 : -1;
    if (depth > 0) continue;
    if (values.push(text.slice(start, index + 1)) > 2 * MAX_REPLY_COUNT) return null;
    skipSeparators(index + 1);
  }
  return start === text.length ? values : null;
}

function* iterateValueLoaders(values) {
  for (const value of values) {
    const array = parseArray(value);
    if (array) for (const element of iterateLeaves(array)) yield () => element;
    else yield () => parseJson(value);
  }
}

/** Yield a loader for each array element and each other record of the joined files in `text`. */
function* iterateJoinedLoaders(text) {
  for (const fileText of splitFiles(text)) {
    const array = parseArray(fileText);
    if (array) for (const element of iterateLeaves(array)) yield () => element;
    else for (const record of iterateRecords(fileText)) yield () => parseJson(record);
  }
}

/** Yield `json`, or its elements if it is an array, at any depth and without recursion. */
function* iterateLeaves(json) {
  const iterators = [[json].values()];
  while (iterators.length > 0) {
    const { done, value } = iterators.at(-1).next();
    if (done) iterators.pop();
    else if (Array.isArray(value)) iterators.push(value.values());
    else yield value;
  }
}

/** Return null unless `text` is a well-formed array. */
function parseArray(text) {
  try {
    return /^[ \t\r\n]*\[/.test(text) ? parseJson(text) : null;
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    return null;
  }
}

export async function readGenesis(files) {
  const [genesis] = await readFiles("genesis", files, (bytes) =>
    parseGenesis(parseJson(decodeText(bytes)), "genesis"),
  );
  return genesis;
}

export async function readEpochRecords(files) {
  const recordsByFile = await readFiles("epochs", files, (bytes) =>
    Array.from(iterateNonBlankLines(decodeText(bytes)), (line, index) =>
      parseEpochRecord(parseJson(line), `records[${index}]`),
    ),
  );
  const records = recordsByFile.flat();
  if (new Set(records.map(({ epoch }) => epoch)).size < records.length) {
    throw new InputError("epochs", "an epoch has two records: use the files of one export");
  }
  return records;
}

export async function readDocument(files) {
  const [documentBytes = null] = await readFiles("document", files, (bytes) => bytes);
  return documentBytes;
}

/**
 * Return `{bundleJson}`, `{bundleError}`, `{replyLoaders}`, or `{otherFileType}` for a file without
 * evidence. A loader returns one reply's JSON value or throws, so that a malformed line fails alone.
 */
export async function readEvidence(files) {
  const [evidence] = await readFiles("evidence", files, (bytes) => {
    const text = decodeText(bytes);
    if (!RECORD_MEMBER.test(text)) return { otherFileType: "unknown" };
    const values = splitValues(text);
    if (values?.length > 1)
      return createReplyLoaders(iterateValueLoaders(values), (loadJson) => loadJson());
    // A damaged file is split at its lines and file boundaries, so that its other replies verify.
    const [, secondFile] = splitFiles(text);
    if (secondFile) return createReplyLoaders(iterateJoinedLoaders(text), (loadJson) => loadJson());
    // Within one JSON value, "}" is never followed by "{", and a string has no line feed.
    if (/\}[ \t\r]*\n[ \t\r\n]*\{/.test(text))
      return createReplyLoaders(iterateRecords(text), parseJson);
    const [, secondObject] = splitObjects(text);
    if (secondObject) return createReplyLoaders(splitObjects(text), parseJson);
    const json = parseJsonSyntax(text);
    const isBundle = json?.format === "venire-review" || (json?.replies && json.nonce);
    try {
      checkTokens(text);
    } catch (error) {
      // The file is readable, so a repeated member is a failed check.
      if (isBundle) return { bundleError: error };
      return createReplyLoaders([text], parseJson);
    }
    if (isBundle) return { bundleJson: json };
    return createReplyLoaders(iterateLeaves(json), (value) => value);
  });
  return evidence;
}

function createReplyLoaders(sources, loadJson) {
  const replyLoaders = [];
  for (const source of sources) {
    checkStep(
      "format",
      replyLoaders.length < MAX_REPLY_COUNT,
      `more than ${MAX_REPLY_COUNT} replies: use the command venire verify`,
    );
    replyLoaders.push(() => loadJson(source));
  }
  checkStep("format", replyLoaders.length > 0, "the file has no replies");
  const fileTypes = new Set();
  for (const loadJson of replyLoaders) {
    if (fileTypes.add(identifyRecord(loadJson)).has("reply")) return { replyLoaders };
  }
  return { otherFileType: [...fileTypes][0] };
}

function identifyRecord(loadJson) {
  let json;
  try {
    json = loadJson();
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    return "reply";
  }
  const hasMember = (name) => json?.[name] !== undefined;
  if (hasMember("certificate") || (hasMember("request_id") && ["status", "output"].some(hasMember)))
    return "reply";
  if (hasMember("beacon_key")) return "genesis";
  return hasMember("added_keys") ? "epochs" : "unknown";
}
