// The tables that several pages have.

import { amount, byId, count, date, el, fillTable, link, micros, rate } from "./dom.js";

const EVENTS_SHOWN_MAX = 200;
/** Any busy disk has been waiting for a moment. */
const STALL_MICROS_MIN = 500_000;
const BAD = ["down", "drive_stalled", "network_broken", "out", "lost_copies", "mass_failure_began", "loss_found", "loss_accepted"];
const GOOD = ["up", "repaired", "mass_failure_ended"];

export const isStalled = (load) => load.stalled_micros >= STALL_MICROS_MIN;

export function waitsFor(load) {
  if (isStalled(load)) return el("b", { class: "bad" }, `stalled on ${load.waits_for}`);
  const total = Object.values(load.recent.wait_micros).reduce((a, b) => a + b, 0);
  const time = load.recent.wait_micros[load.waits_for];
  return time ? `${load.waits_for} ${Math.round((100 * time) / total)}%` : "–";
}

export async function showLoads(get, node) {
  const query = `sort=${byId("sort").value}&${node ? `node=${node}&limit=100` : "limit=10"}`;
  const { disks, open_disks: open, silent_nodes: silent } = await get(`/v1/loads?${query}`);
  const time = (value) => (value ? micros(value) : "–");
  const rows = disks.map((load) => [
    link("disk", load.name), link("host", load.node), amount(load.iops), rate(load.bytes_per_second),
    time(load.mean_wait_micros), time(Math.max(load.recent.longest_micros, load.stalled_micros)), waitsFor(load),
  ]);
  fillTable("loads", ["Disk", "Host", " I/Os a second", " Throughput", " Mean wait", " Longest", "Waits for"], rows, "No disk is known to be open.");
  byId("load-count").textContent = count(open, "open disk") + (silent.length ? ` · no answer from ${count(silent.length, "node")}` : "");
}

export async function showEvents(get, node) {
  const events = (await get("/v1/events")).filter((event) => !node || (event.node ?? node) === node);
  const rows = events.slice(-EVENTS_SHOWN_MAX).reverse().map(({ time, kind, node, message }) => [
    date(time),
    el("span", { class: BAD.includes(kind) ? "bad" : GOOD.includes(kind) ? "good" : "" },
      node ? [link("host", node), message.slice(node.length)] : message),
  ]);
  fillTable("events", ["When", "What"], rows, "The voters that answer have seen nothing happen.");
}
