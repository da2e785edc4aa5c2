// Writes the self-contained page to the path in the first argument.

import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { buildSync } from "esbuild";

// The output is not minified, so that a recipient can audit it.
function bundleSource(entryPoint, define = {}) {
  return buildSync({ entryPoints: [entryPoint], bundle: true, write: false, define }).outputFiles[0]
    .text;
}

function formatHashSource(source) {
  return `'sha256-${createHash("sha256").update(source).digest("base64")}'`;
}

const style = bundleSource("src/page/style.css");
const script = bundleSource("src/page/main.js", {
  WORKER_SOURCE: JSON.stringify(bundleSource("src/worker.js")),
});
const policy = [
  "default-src 'none'",
  `script-src ${formatHashSource(script)}`,
  `style-src ${formatHashSource(style)}`,
  "worker-src blob:",
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "trusted-types worker",
].join("; ");
const { dependencies } = JSON.parse(readFileSync("package.json", "utf8"));
const bundledNames = Object.keys(dependencies).filter((name) => name !== "esbuild");
const licenses = bundledNames.map(
  (name) => `${name}\n\n${readFileSync(`node_modules/${name}/LICENSE`, "utf8")}`,
);
const fragments = {
  policy: `<meta http-equiv="Content-Security-Policy" content="${policy}" />`,
  style: `<style>${style}</style>`,
  script: `<script>${script}</script>`,
  licenses: `<!--\n${licenses.join("\n\n")}\n-->`,
};
const template = readFileSync("src/page/index.html", "utf8");
writeFileSync(
  process.argv[2],
  template.replace(/<!-- build:(\w+) -->/g, (_, name) => fragments[name]),
);
