// Drives the dashboard of a running node in headless Chromium, and saves pictures of it: PICTURE.png, PICTURE-disk.png and
// PICTURE-host.png. The cluster needs a disk.
//
//   node dashboard.mjs HOST:PORT KEY_FILE PICTURE.png [light|dark] [SECONDS]

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const [address, keyFile, picture, scheme = "dark", seconds = 5] = process.argv.slice(2);
const key = readFileSync(keyFile, "utf8").trim();
const origin = "https://kelpie.test";
const profile = mkdtempSync(`${tmpdir()}/kelpie-chromium-`);
const flags = ["--headless", "--no-sandbox", "--remote-debugging-pipe", "--no-proxy-server", `--user-data-dir=${profile}`];
const browser = spawn("chromium", [...flags, `--host-resolver-rules=MAP kelpie.test ${address}, MAP * ~NOTFOUND`], {
  stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"],
});

const waiting = [];
const events = [];
let unread = "";
browser.stdio[4].setEncoding("utf8").on("data", (chunk) => {
  const messages = (unread + chunk).split("\0");
  unread = messages.pop();
  for (const message of messages.map((text) => JSON.parse(text))) {
    if (message.id) waiting[message.id - 1](message.result);
    else events.push(message);
  }
});
let sessionId;
const call = (method, params) =>
  new Promise((resolve) => browser.stdio[3].write(`${JSON.stringify({ id: waiting.push(resolve), sessionId, method, params })}\0`));
const evaluate = async (expression) => (await call("Runtime.evaluate", { expression, returnByValue: true }))?.result.value;
const enter = (text) => evaluate(`key.value = ${JSON.stringify(text)}; gate.requestSubmit()`);

async function until(expression) {
  for (let tries = 0; tries < 300; tries++, await sleep(100)) if (await evaluate(expression)) return;
  assert.fail(`never true: ${expression}\n${await evaluate("document.body.innerText")}`);
}

try {
  const { targetId } = await call("Target.createTarget", { url: "about:blank" });
  ({ sessionId } = await call("Target.attachToTarget", { targetId, flatten: true }));
  await Promise.all([call("Network.enable"), call("Runtime.enable")]);
  await call("Emulation.setDeviceMetricsOverride", { width: 1400, height: 800, deviceScaleFactor: 1, mobile: false });
  await call("Emulation.setEmulatedMedia", { features: [{ name: "prefers-color-scheme", value: scheme }] });
  // As an operator does who accepts the cluster's own certificate.
  await call("Security.setIgnoreCertificateErrors", { ignore: true });
  await call("Page.navigate", { url: origin });
  await until("Boolean(window.gate?.onsubmit)");

  await enter("not the key");
  await until("refusal.textContent.includes('dashboard key') && board.hidden");
  await enter("kelpie1_00_1_00");
  await until("refusal.textContent.includes('is a token') && board.hidden");
  await enter(key);
  await until("!board.hidden");
  await evaluate("window.isOld = true; sessionStorage.clear(); location.reload()");
  await until("!window.isOld && window.board && !board.hidden");
  await until("verdict.textContent && racks.querySelector('.node') && lineage.textContent");
  await until("/\\d/.test(requests.querySelector('dd').textContent)");
  await until("requests.querySelector('path').getAttribute('d').split('L').length > 170 && events.textContent");
  for (const [suffix, click, shown] of [
    ["", "board", "loads.textContent"],
    ["-disk", "document.querySelector('#loads a, #lineage a')", "waits.textContent && snapshots.textContent"],
    ["-host", "racks.querySelector('.node.up')", "drives.textContent && loads.textContent && events.textContent"],
  ]) {
    await evaluate(`${click}.click()`);
    await until(`Boolean(${shown})`);
    await sleep(seconds * 1000);
    const clip = { x: 0, y: 0, width: 1400, height: await evaluate("document.body.scrollHeight"), scale: 1 };
    const { data } = await call("Page.captureScreenshot", { captureBeyondViewport: true, clip });
    writeFileSync(picture.replace(/(\.png)?$/, `${suffix}$1`), data, "base64");
  }

  const sent = events.filter(({ method }) => method === "Network.requestWillBeSent").map(({ params }) => params.request);
  assert.deepEqual(sent.map(({ url }) => url).filter((url) => !url.startsWith(`${origin}/`) && url !== "data:,"), []);
  assert.ok(!sent.some(({ url }) => url.includes(key)), "the key was in a URL");
  assert.deepEqual(events.filter(({ method }) => method === "Runtime.exceptionThrown"), []);
  assert.equal(await evaluate("stale.textContent"), "");
} finally {
  sessionId = undefined;
  call("Browser.close");
  await once(browser, "exit");
  rmSync(profile, { recursive: true, force: true, maxRetries: 5 });
}
