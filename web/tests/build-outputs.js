// Checks each of a JSON array of {manifest, output, text}, and prints its model ID and output bytes.

import { json } from "node:stream/consumers";
import { bytesToHex } from "@noble/hashes/utils.js";
import { computeModelId, parseManifest } from "../src/protocol/manifest.js";
import { buildOutput, checkOutput, encodeOutput, parseOutput } from "../src/protocol/output.js";
import { parseJson } from "../src/protocol/parsers.js";

const results = (await json(process.stdin)).map((item) => {
  const manifest = parseManifest(item.manifest, "manifest");
  const output = parseOutput(parseJson(item.output), "output");
  const bytes = encodeOutput(manifest, output);
  checkOutput(output, buildOutput(manifest, bytes, item.text), 2);
  return [computeModelId(manifest), bytes].map(bytesToHex);
});
console.log(JSON.stringify(results));
