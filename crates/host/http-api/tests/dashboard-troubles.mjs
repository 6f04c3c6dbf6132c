// What the dashboard shows when things go wrong. The cluster needs a disk `Web.Prod_1` that n1 can serve, a token `watcher`
// that asked for the key, and a node n3 that is down. `$KELPIE` must reach it.
//
//   node dashboard-troubles.mjs HOST:PORT KEY_FILE

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";

import { withBrowser } from "./browser.mjs";

const [address, keyFile] = process.argv.slice(2);
const key = readFileSync(keyFile, "utf8").trim();
const kelpie = (line) => JSON.parse(execFileSync(process.env.KELPIE, [...line.split(" "), "--json"]));

await withBrowser(address, async (openTab, events) => {
  const { call, evaluate, enter, until } = await openTab();
  const asked = (path) => events.filter(({ params }) => params.request?.url.includes(path)).length;
  const awaitPolls = async () => {
    for (const goal = asked("/v1/status") + 3; asked("/v1/status") < goal; ) await until("true");
  };
  await enter(key);

  // Space is counted as `df` counts it. Other programs share the file system, so only the factor is checked.
  const shown = (label) => `[...totals.children].find((it) => it.firstChild.textContent === "${label}")?.lastChild.textContent`;
  await until(`/%$/.test(${shown("Used")})`);
  const [, number, unit] = (await evaluate(shown("Free"))).match(/([\d.]+) (.)iB/);
  const ratio = (number * 1024 ** (1 + "KMGT".indexOf(unit))) / kelpie("df --quick").free_bytes;
  assert.ok(ratio > 0.5 && ratio < 2, `"Free" is ${ratio} times what df says`);

  // A search ignores case, and finds idle disks too.
  await until("Boolean(document.getElementById('disk-count').textContent)");
  const search = (text) => evaluate(`{ const it = document.getElementById("find-disk"); it.value = "${text}"; it.oninput(); }`);
  await search("web.prod");
  await until("found.innerText.includes('Web.Prod_1') && found.closest('.card').innerText.startsWith('Disks')");
  await search("");

  // The focus outlasts redrawing.
  await evaluate("racks.querySelectorAll('.node')[1].focus()");
  await awaitPolls();
  assert.match(await evaluate("document.activeElement.ariaLabel"), /^n1: up/);

  // A job that is seldom due fails, and the warning still goes with its cause.
  const setOffline = (offline) => call("Network.emulateNetworkConditions", { offline, latency: 0, downloadThroughput: -1, uploadThroughput: -1 });
  await setOffline(true);
  await evaluate("location.hash = 'host/n1'");
  await until("!subject.hidden");
  await evaluate("location.hash = ''");
  await until(`subject.hidden && /^Out of date since \\d.*doesn't answer$/.test(stale.textContent)`);
  await setOffline(false);
  await until("!stale.textContent");

  await evaluate("location.hash = 'host/n3'");
  await until("document.getElementById('subject-facts').textContent.startsWith('down') && loads.textContent && events.textContent");
  await awaitPolls();
  assert.equal(await evaluate("stale.textContent"), "");

  // A host's rates are the present ones, and not those of its history.
  await evaluate("location.hash = 'host/n1'");
  const reads = "requests.querySelector('dd').textContent";
  const load = spawn("qemu-img", ["bench", "-f", "raw", "-d1", "-c1000000000", kelpie("disk url Web.Prod_1 --node n1").url], { stdio: "ignore" });
  try {
    await until(`parseFloat(${reads}) > 0 && loads.innerText.includes("Web.Prod_1")`);
    // On a phone, a table scrolls within its card, and its words stay whole.
    await call("Emulation.setDeviceMetricsOverride", { width: 360, height: 700, deviceScaleFactor: 1, mobile: true });
    await until("innerWidth === 360 && document.documentElement.scrollWidth <= 360");
    assert.ok(await evaluate("[...loads.rows].every((row) => row.offsetHeight < 80)"));
  } finally {
    load.kill();
  }
  await once(load, "exit");
  await awaitPolls();
  assert.equal(await evaluate(reads), "0");

  const other = await openTab();
  await other.until("!board.hidden");
  await other.evaluate("document.getElementById('lock').click()");
  await until("window.board?.hidden && refusal.textContent === 'Locked.'");

  await call("Page.bringToFront");
  await enter(key);
  await until("!board.hidden");
  kelpie("token revoke watcher");
  await until("window.board?.hidden && refusal.textContent.includes('revoked')");
});
