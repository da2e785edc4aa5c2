// Runs named sequences of actions in Chromium or Firefox, and prints what the page shows after each.
// Standard input is {browser, executablePath, screenshotDirectory, probeUrl?, steps}, where `steps`
// maps a name to an array of [action, ...arguments]. The action `read` adds the texts of the
// elements that match each of its selectors to the step's view.

import { readFileSync, writeFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import puppeteer from "puppeteer-core";

const plan = await json(process.stdin);
const isChromium = plan.browser === "chrome";
const chromiumArguments = [
  "--disable-gpu",
  "--disable-quic",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];
const TIMEOUT_MS = 120_000;
const browser = await puppeteer.launch({
  browser: plan.browser,
  executablePath: plan.executablePath,
  args: isChromium ? chromiumArguments : [],
  extraPrefsFirefox: { "network.dns.disabled": true, "network.proxy.type": 0 },
  defaultViewport: { width: 1100, height: 800 },
  timeout: TIMEOUT_MS,
});
const page = await browser.newPage();
const requestUrls = [];
const errors = [];
let texts = {};
page.setDefaultTimeout(TIMEOUT_MS);
page.on("request", (request) => requestUrls.push(request.url()));
page.on("pageerror", (error) => errors.push(error.message));
page.on("console", (message) => message.type() === "error" && errors.push(message.text()));

async function chooseFiles(pathsByInput) {
  for (const [name, paths] of Object.entries(pathsByInput)) {
    await (await page.$(`[name=${name}]`)).uploadFile(...paths);
  }
  await page.waitForSelector(".verdict");
}

async function dropFile(selector, path) {
  const target = await page.$(selector);
  await target.scrollIntoView();
  if (isChromium) {
    const point = await target.clickablePoint();
    const data = { items: [], files: [path], dragOperationsMask: 1 };
    for (const method of ["dragEnter", "dragOver", "drop"]) await page.mouse[method](point, data);
  } else {
    // WebDriver BiDi cannot drag a file from outside the page.
    await target.evaluate(
      (element, content) => {
        const event = new Event("drop", { bubbles: true, cancelable: true });
        event.dataTransfer = new DataTransfer();
        event.dataTransfer.items.add(new File([content], "dropped"));
        element.dispatchEvent(event);
      },
      readFileSync(path, "utf8"),
    );
  }
}

async function readTexts(...selectors) {
  texts = await page.evaluate((selectors) => {
    const listTexts = (selector) =>
      Array.from(document.querySelectorAll(selector), (element) => element.innerText ?? "");
    return Object.fromEntries(selectors.map((selector) => [selector, listTexts(selector)]));
  }, selectors);
}

const ACTIONS = {
  read: readTexts,
  signal: (pid, name) => process.kill(pid, name),
  open: (url) => page.goto(url),
  choose: chooseFiles,
  drop: dropFile,
  write: writeFileSync,
  click: (selector) => page.click(selector),
  wait: (selector) => page.waitForSelector(selector),
  type: (selector, text) => page.type(selector, text),
  clear: (selector) => page.$eval(selector, (input) => (input.value = "")),
  focus: (selector) => page.focus(selector),
  press: (key) => page.keyboard.press(key),
  resize: (width) => page.setViewport({ width, height: 800 }),
  print: (path) => page.pdf({ path, format: "A4" }),
};

function describePage() {
  const selectAll = (selector, root = document) => [...root.querySelectorAll(selector)];
  const getText = (element) => element?.textContent.replace(/\s+/g, " ").trim() ?? null;
  const listCells = (selector) =>
    selectAll(selector).map((row) => Array.from(row.children, getText));
  const verdict = document.querySelector(".verdict");
  return {
    state: verdict?.classList[1],
    verdict: verdict?.innerText,
    text: document.querySelector("main").textContent,
    summary: listCells("#summary tbody tr"),
    candidates: getText(document.querySelector("#candidates")),
    rows: listCells("summary:has(bdi), .clauses tbody tr"),
    focus: document.activeElement.localName === "button" ? getText(document.activeElement) : null,
    firstRowTop: document.querySelector("summary")?.getBoundingClientRect().top,
    overflows: document.documentElement.scrollWidth > window.innerWidth,
    segments: selectAll(".segment").map((segment) =>
      selectAll(".member", segment).map((member) => [
        Number(member.textContent),
        member.classList[1],
      ]),
    ),
  };
}

/** Use a network API and an HTML sink, which only the page's policy can block. */
async function probePolicy(url) {
  const writeHtml = async () => (document.body.innerHTML = "<b>text</b>");
  const loadImage = () => Object.assign(new Image(), { src: url }).decode();
  const [fetchResult, htmlResult] = await Promise.allSettled([
    fetch(url, { mode: "no-cors" }),
    writeHtml(),
    loadImage(),
  ]);
  return {
    fetch: fetchResult.status,
    html: htmlResult.status,
    hasTrustedTypes: "trustedTypes" in window,
  };
}

try {
  const views = {};
  for (const [name, actions] of Object.entries(plan.steps)) {
    for (const [action, ...values] of actions) await ACTIONS[action](...values);
    views[name] = { ...(await page.evaluate(describePage)), ...texts };
    texts = {};
    if (plan.screenshotDirectory) {
      await page.screenshot({
        path: `${plan.screenshotDirectory}/${plan.browser} ${name}.png`,
        fullPage: true,
      });
    }
  }
  const observations = structuredClone({ views, requestUrls, errors });
  const probe = plan.probeUrl && (await page.evaluate(probePolicy, plan.probeUrl));
  console.log(JSON.stringify({ ...observations, probe }));
} finally {
  await browser.close();
}
