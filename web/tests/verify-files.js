// Reads a JSON array of inputs, as paths, from standard input and prints the report of each.

import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { json } from "node:stream/consumers";
import { createReport } from "../src/report.js";

const reports = [];
for (const pathsByInput of await json(process.stdin)) {
  const inputs = { epochs: [], document: [] };
  for (const [name, paths] of Object.entries(pathsByInput)) {
    inputs[name] = paths.map((path) => new File([readFileSync(path)], basename(path)));
  }
  reports.push(await createReport(inputs, () => {}));
}
console.log(
  JSON.stringify(reports, (_, value) => (ArrayBuffer.isView(value) ? [...value] : value)),
);
