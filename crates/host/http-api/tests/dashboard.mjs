// Drives the dashboard of a running node in headless Chromium, and saves pictures of it: PICTURE.png, PICTURE-disk.png and
// PICTURE-host.png. The cluster needs a disk.
//
//   node dashboard.mjs HOST:PORT KEY_FILE PICTURE.png [light|dark] [SECONDS]

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { origin, withBrowser } from "./browser.mjs";

const [address, keyFile, picture, scheme = "dark", seconds = 5] = process.argv.slice(2);
const key = readFileSync(keyFile, "utf8").trim();

await withBrowser(address, async (openTab, events) => {
  const { call, evaluate, enter, until } = await openTab(scheme);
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
  assert.equal(await evaluate("stale.textContent"), "");
});
