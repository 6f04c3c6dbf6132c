// Headless Chromium, for the dashboard's tests. It can reach only the node that it is given.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

export const origin = "https://kelpie.test";

/** Calls `test` with a function that opens the dashboard in a new tab, and with the list of all that the tabs report. */
export async function withBrowser(address, test) {
  const profile = mkdtempSync(`${tmpdir()}/kelpie-chromium-`);
  const flags = ["--headless", "--no-sandbox", "--remote-debugging-pipe", "--no-proxy-server", `--user-data-dir=${profile}`];
  const browser = spawn("chromium", [...flags, `--host-resolver-rules=MAP kelpie.test ${address}, MAP * ~NOTFOUND`], {
    stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"],
  });
  const [waiting, events] = [[], []];
  let unread = "";
  browser.stdio[4].setEncoding("utf8").on("data", (chunk) => {
    const messages = (unread + chunk).split("\0");
    unread = messages.pop();
    for (const message of messages.map((text) => JSON.parse(text))) {
      if (message.id) waiting[message.id - 1](message.result);
      else events.push(message);
    }
  });
  const send = (method, params, sessionId) =>
    new Promise((resolve) => browser.stdio[3].write(`${JSON.stringify({ id: waiting.push(resolve), sessionId, method, params })}\0`));

  async function openTab(scheme = "dark") {
    const { targetId } = await send("Target.createTarget", { url: "about:blank" });
    const { sessionId } = await send("Target.attachToTarget", { targetId, flatten: true });
    const call = (method, params) => send(method, params, sessionId);
    const evaluate = async (expression) => (await call("Runtime.evaluate", { expression, returnByValue: true }))?.result.value;
    const enter = (text) => evaluate(`key.value = ${JSON.stringify(text)}; gate.requestSubmit()`);
    async function until(expression) {
      for (let tries = 0; tries < 300; tries++, await sleep(100)) if (await evaluate(expression)) return;
      assert.fail(`never true: ${expression}\n${await evaluate("document.body.innerText")}`);
    }
    await Promise.all([call("Network.enable"), call("Runtime.enable")]);
    await call("Emulation.setDeviceMetricsOverride", { width: 1400, height: 800, deviceScaleFactor: 1, mobile: false });
    await call("Emulation.setEmulatedMedia", { features: [{ name: "prefers-color-scheme", value: scheme }] });
    // As an operator does who accepts the cluster's own certificate.
    await call("Security.setIgnoreCertificateErrors", { ignore: true });
    await call("Page.navigate", { url: origin });
    await until("Boolean(window.gate?.onsubmit)");
    return { call, evaluate, enter, until };
  }

  try {
    await test(openTab, events);
    assert.deepEqual(events.filter(({ method }) => method === "Runtime.exceptionThrown"), []);
  } finally {
    send("Browser.close");
    await once(browser, "exit");
    rmSync(profile, { recursive: true, force: true, maxRetries: 5 });
  }
}
