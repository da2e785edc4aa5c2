// Opens the page in offline Chromium, drops each step's files on it and prints what it then shows.
// Standard input is {executablePath, pageUrl, probeUrl?, steps}, where `steps` maps a name to
// {files, query?, screenshotPath?}.

import { json } from "node:stream/consumers";
import { chromium } from "playwright-core";

const { executablePath, pageUrl, probeUrl, steps } = await json(process.stdin);
const browser = await chromium.launch({
  executablePath,
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ],
});
const context = await browser.newContext({ offline: true, viewport: { width: 1100, height: 800 } });
const page = await context.newPage();
const session = await context.newCDPSession(page);
const requestUrls = [];
const errors = [];
context.on("request", (request) => requestUrls.push(request.url()));
page.on("pageerror", (error) => errors.push(error.message));
page.on("console", (message) => message.type() === "error" && errors.push(message.text()));

async function dropFiles(inputName, files) {
  const box = page.locator(`label:has([name=${inputName}]) strong`);
  await box.scrollIntoViewIfNeeded();
  const { x, y } = await box.boundingBox();
  const data = { items: [], files, dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"]) {
    await session.send("Input.dispatchDragEvent", { type, x, y, data });
  }
}

async function runStep({ files, query, screenshotPath }) {
  await page.getByText("Clear all").click();
  // The evidence is last, so that the first verdict covers every file.
  const { evidence, ...otherFiles } = files;
  for (const [name, paths] of Object.entries({ ...otherFiles, evidence }))
    await dropFiles(name, paths);
  const verdict = await page.locator(".verdict").innerText({ timeout: 200_000 });
  if (query) await page.getByRole("searchbox").fill(query);
  const rowCount = await page.locator("details").count();
  if (rowCount > 0) {
    if ((await page.locator("details[open]").count()) === 0)
      await page.locator("summary").first().click();
    await page.locator("details[open] p").first().waitFor();
  }
  if (screenshotPath) await page.screenshot({ path: screenshotPath, fullPage: true });
  return {
    verdict,
    rowCount,
    text: await page.locator("#result").textContent(),
    segments: await page
      .locator(".segment")
      .evaluateAll((segments) =>
        segments.map((segment) =>
          Array.from(segment.querySelectorAll(".member"), (member) => [
            Number(member.textContent),
            member.classList[1],
          ]),
        ),
      ),
  };
}

/** Go online and use a network API and an HTML sink, which only the page's policy can block. */
async function probePolicy() {
  await context.setOffline(false);
  return page.evaluate(async (url) => {
    const writeHtml = async () => (document.body.innerHTML = "<b>text</b>");
    const loadImage = () => Object.assign(new Image(), { src: url }).decode();
    const [fetchResult, htmlResult] = await Promise.allSettled([
      fetch(url, { mode: "no-cors" }),
      writeHtml(),
      loadImage(),
    ]);
    return { fetch: fetchResult.status, html: htmlResult.status };
  }, probeUrl);
}

try {
  await page.goto(pageUrl);
  const views = {};
  for (const [name, step] of Object.entries(steps)) views[name] = await runStep(step);
  const observations = structuredClone({ views, requestUrls, errors });
  console.log(JSON.stringify({ ...observations, probe: probeUrl && (await probePolicy()) }));
} finally {
  await browser.close();
}
