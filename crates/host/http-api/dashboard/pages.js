// The page for a disk, and the page for a host. Each gives its jobs: a pause in milliseconds, and what to repeat.

import { Unavailable } from "./api.js";
import { drawDiskCharts, HOUR, keep, MOMENT, Recorder } from "./charts.js";
import { byId, bytes, date, el, figure, fillTable, link, micros, rate } from "./dom.js";
import { isStalled, showEvents, showLoads, waitsFor } from "./tables.js";

/** A load's recent figures cover this many seconds. */
const WINDOW = 2;
const WAITS = {
  queued: "its own connection, which has as much under way as it may",
  limits: "the limits that are set on it",
  overlap: "its own earlier writes to the same blocks",
  partial_block: "the rest of blocks that it writes in part",
  dirty_memory: "write-back to make room",
  staging: "holders to store large writes",
  commit: "keepers to store writes",
  confirmation: "keepers to confirm its gateway",
  holders: "holders to serve reads",
  takeover: "its gateway to get its log",
  group_snapshot: "a snapshot of several disks",
  other: "work in its gateway",
};

let hostTraffic = null;

export function standing(node) {
  const state = node.state === "up" && !node.reporting ? "silent" : node.state;
  return [state, node.draining && "draining", node.maintenance && "in maintenance"].filter(Boolean);
}

export function drawSubject(title, facts, figures, state = "") {
  byId("subject").className = `card banner ${state}`;
  byId("subject-name").textContent = title;
  byId("subject-facts").replaceChildren(...facts.filter(Boolean).map((fact) => el("li", {}, fact)));
  byId("subject-figures").replaceChildren(...figures.map(([label, value]) => figure(label, value)));
}

export function diskJobs(name) {
  const samples = [];
  const details = async (get) => {
    const [disk, snapshots] = await Promise.all(["", "/snapshots"].map((rest) => get(`/v1/disks/${name}${rest}`)));
    const { iops, bytes_per_second: bandwidth } = disk.limits;
    const hosts = disk.reservation?.nodes.flatMap(({ node }) => [" ", link("host", node)]);
    drawSubject(disk.name, [
      hosts ? ["Reserved at", ...hosts] : "Not reserved",
      disk.parent && ["Cloned from ", link("disk", disk.parent.disk), disk.parent.snapshot && `@${disk.parent.snapshot}`],
      (iops || bandwidth) && `Limited to ${[iops && `${iops} I/Os a second`, bandwidth && rate(bandwidth)].filter(Boolean).join(" and ")}`,
      Object.entries(disk.labels).map((label) => label.join("=")).join(" · "),
    ], [
      ["Size", bytes(disk.size)], ["Own", bytes(disk.allocated - disk.shared)], ["Shared", bytes(disk.shared)],
      ["Kept by snapshots", disk.snapshot_bytes === null ? "–" : bytes(disk.snapshot_bytes)],
    ]);
    const rows = snapshots.reverse().map((one) => [one.name, date(one.created), bytes(one.size), one.clones]);
    fillTable("snapshots", ["Snapshot", "Taken", " Size", " Clones"], rows, "No snapshots.");
  };
  const load = async (get) => {
    const { disks: loads, silent_nodes: silent } = await get(`/v1/disks/${name}/load`);
    const total = (field) => loads.reduce((sum, { recent }) => sum + recent[field], 0) / WINDOW;
    const [worst] = loads;
    keep(samples, {
      time: Date.now() / 1000,
      requests: ["reads", "writes"].map(total),
      throughput: ["bytes_read", "bytes_written"].map(total),
      latency: [worst?.mean_wait_micros || null, (worst && Math.max(worst.recent.longest_micros, worst.stalled_micros)) || null],
    }, MOMENT);
    drawDiskCharts(samples);
    const waits = Object.entries(worst?.recent.wait_micros ?? {}).sort((a, b) => b[1] - a[1]);
    const max = waits.reduce((sum, [, time]) => sum + time, 0);
    const rows = waits.map(([wait, value]) =>
      [wait, WAITS[wait] ?? "", el("progress", { max, value }), micros(value / (worst.recent.reads + worst.recent.writes))]);
    const ifEmpty = worst ? "No request has ended lately." : `It has no client${silent.length ? " at any node that answers" : ""}.`;
    fillTable("waits", ["Wait", "For", "Share", " Per request"], rows, ifEmpty);
    byId("wait-note").replaceChildren(...(worst
      ? [isStalled(worst) ? waitsFor(worst) : "", el("span", {}, `${worst.in_flight} under way at`, link("host", worst.node))]
      : []));
  };
  drawDiskCharts(samples);
  // Describing a disk has it make a checkpoint.
  return [[30_000, details], [WINDOW * 1000, load]];
}

export function hostJobs(name) {
  const own = (hostTraffic = new Recorder());
  own.draw(HOUR);
  // The page already says so if the node is away, and that is no fault of the rest.
  const unlessAway = (error) => (error instanceof Unavailable ? undefined : Promise.reject(error));
  return [
    [2000, (get) => showLoads(get, name)],
    [10_000, (get) => showEvents(get, name)],
    [20_000, (get) => get(`/v1/traffic?node=${name}`).then((history) => own.setHistory(history), unlessAway)],
  ];
}

export function drawHost(status, name) {
  const node = status.nodes.find((node) => node.name === name);
  if (!node) return drawSubject(name, ["There is no such node."], []);
  hostTraffic.record(node.traffic, node.reporting ? node.life : "");
  hostTraffic.draw(HOUR);
  const states = standing(node);
  const figures = [["Used on its drives", bytes(node.used_bytes)], ["Free on its drives", bytes(node.free_bytes)],
    ["Objects", node.objects.toLocaleString("en")], ["Logs", node.logs], ["Disks attached", node.attached_disks]];
  drawSubject(name, [
    [...states, status.voters.includes(name) && "a voter"].filter(Boolean).join(", "),
    [`host ${node.host}`, node.rack && `rack ${node.rack}`, node.address].filter(Boolean).join(" · "),
  ], node.reporting ? figures : [], states[0] === "up" ? "ok" : "unavailable");
  const rows = node.drives.map((drive) => [
    drive.path, el("span", { class: drive.state === "ok" ? "" : "bad" }, [drive.state, drive.cause].filter(Boolean).join(": ")),
    ...[drive.used_bytes, drive.free_bytes].map((value) => (drive.used_bytes + drive.free_bytes ? bytes(value) : "–")),
    drive.write_micros ? micros(drive.write_micros) : "–", drive.damaged_objects,
  ]);
  fillTable("drives", ["Drive", "State", " Used", " Free", " Synced write", " Damaged"], rows, "No report.");
}
