// Asks for a token, then polls the cluster's status and draws it.

import { connect, Unauthorized } from "./api.js";
import { drawCharts, record } from "./charts.js";
import { amount, byId, bytes, count, duration, el, figure, rate } from "./dom.js";
import { drawLineage, loadLineage } from "./lineage.js";

/** Up to this many nodes get a labelled tile each, and more get a small square. */
const ROOMY_MAX = 24;
const VERDICTS = { ok: "Healthy", degraded: "Degraded", unavailable: "Unavailable" };
let status = null;
let repairPeak = 0;
let pointedAt = null;

byId("lock").onclick = lock;
byId("find-host").oninput = drawRacks;
byId("find-disk").oninput = drawLineage;
byId("gate").onsubmit = (event) => {
  event.preventDefault();
  open(byId("key").value);
};
// It outlasts a reload, but not its tab, and no other page can read it.
if (sessionStorage.token) open(sessionStorage.token);

function lock() {
  sessionStorage.clear();
  location.reload();
}

async function open(token) {
  const get = connect(token);
  try {
    const about = await get("/v1/node");
    byId("source").textContent = `seen from ${about.name}, version ${about.version}`;
  } catch (error) {
    byId("refusal").textContent = error.message;
    return;
  }
  sessionStorage.token = token;
  byId("key").value = "";
  byId("gate").hidden = true;
  byId("board").hidden = false;
  // A status asks every node, so a large cluster is asked less often.
  repeat(() => (status?.nodes.length > 100 ? 2000 : 1000), () => refresh(get), showStale);
  repeat(() => 30_000, () => loadLineage(get), (error) => (byId("disk-count").textContent = error.message));
}

async function repeat(pause, work, failed) {
  if (!document.hidden) await work().catch(failed);
  setTimeout(repeat, document.hidden ? 500 : pause(), pause, work, failed);
}

function showStale(error) {
  if (error instanceof Unauthorized) lock();
  byId("stale").textContent = error ? `Out of date: ${error.message}` : "";
  byId("board").classList.toggle("stale", Boolean(error));
}

async function refresh(get) {
  status = await get("/v1/status");
  showStale(null);
  record(status, performance.now());
  for (const draw of [drawHealth, drawRepair, drawCharts, drawRacks, drawBusiest]) draw();
}

function drawHealth() {
  const { health, nodes, problems, warnings } = status;
  const total = (name) => nodes.reduce((sum, node) => sum + node[name], 0);
  document.title = `${VERDICTS[health]} · Kelpie`;
  byId("health").className = `card ${health}`;
  byId("verdict").textContent = VERDICTS[health];
  const lines = problems.length ? problems : ["Everything has three copies. Any two nodes may be lost."];
  byId("problems").replaceChildren(...[...lines, ...warnings].map((line) => el("li", {}, line)));
  byId("totals").replaceChildren(
    figure("Nodes up", `${nodes.filter((node) => node.state === "up").length} / ${nodes.length}`),
    figure("Disks attached", total("attached_disks").toLocaleString("en")),
    figure("Used", bytes(total("used_bytes"))),
    figure("Free", bytes(total("free_bytes"))),
    figure("Epoch", status.epoch),
  );
}

function drawRepair() {
  const { objects_left: left, bytes_per_second: pace, seconds_left: seconds, rate_limit: limit } = status.recovery;
  repairPeak = left && Math.max(repairPeak, left);
  byId("repair").hidden = !left;
  byId("repair-bar").value = left && 1 - left / repairPeak;
  const parts = [
    `${count(left, "object")} to copy`,
    limit === 0 ? "paused" : rate(pace),
    limit && `limited to ${rate(limit)} a node`,
    seconds && `about ${duration(seconds)} left`,
  ];
  byId("repair-text").textContent = parts.filter(Boolean).join(" · ");
}

function standing(node) {
  const state = node.state === "up" && !node.reporting ? "silent" : node.state;
  return [state, node.draining && "draining", node.maintenance && "in maintenance"].filter(Boolean);
}

function drawDetail() {
  const node = status.nodes.find(({ name }) => name === pointedAt);
  const figures = node?.reporting
    ? [`${bytes(node.used_bytes)} used`, `${bytes(node.free_bytes)} free`, count(node.objects, "object"),
      count(node.drives.filter(({ state }) => state === "ok").length, "working drive"),
      count(node.logs, "log"), `${count(node.attached_disks, "disk")} attached`]
    : [];
  byId("detail").textContent = node
    ? [`${node.name} on ${node.host}`, node.address, ...standing(node), ...figures].join(" · ")
    : "Point at a node for its details.";
}

function tile(node, roomy, wanted) {
  const [state, ...plans] = standing(node);
  const classes = [
    "node",
    state === "up" && plans.length ? "busy" : state,
    status.voters.includes(node.name) && "voter",
    ![node.name, node.host, node.address].some((text) => text.includes(wanted)) && "dim",
  ];
  const summary = [state, ...plans].join(", ");
  const load = node.reporting ? `${bytes(node.used_bytes)} · ${count(node.attached_disks, "disk")}` : "no report";
  const label = roomy ? [el("span", {}, el("b", {}, node.name), " ", el("small", {}, summary)), el("small", {}, load)] : [];
  const button = el("button", { class: classes.filter(Boolean).join(" "), "aria-label": `${node.name}: ${summary}` }, label);
  button.style.setProperty("--full", `${(100 * node.used_bytes) / (node.used_bytes + node.free_bytes || 1)}%`);
  button.onpointerenter = button.onfocus = () => {
    pointedAt = node.name;
    drawDetail();
  };
  return button;
}

function drawRacks() {
  if (!status) return;
  const roomy = status.nodes.length <= ROOMY_MAX;
  const wanted = byId("find-host").value.trim();
  const order = new Intl.Collator("en", { numeric: true }).compare;
  const sorted = status.nodes.toSorted((a, b) => order(a.rack, b.rack) || order(a.host, b.host) || order(a.name, b.name));
  const racks = [...Map.groupBy(sorted, (node) => node.rack)].map(([name, nodes]) => {
    const up = nodes.filter((node) => node.state === "up").length;
    const tally = el("span", { class: up < nodes.length ? "short" : "" }, `${up} / ${nodes.length}`);
    return el("div", { class: "rack" }, el("h3", {}, name || "No rack", tally),
      el("div", {}, nodes.map((node) => tile(node, roomy, wanted))));
  });
  byId("racks").className = roomy ? "roomy" : racks.length < 4 ? "wide" : "";
  byId("racks").replaceChildren(...racks);
  drawDetail();
}

function drawBusiest() {
  const disks = status.busiest_disks.slice(0, 10);
  const max = Math.max(1, ...disks.map((disk) => disk.iops));
  const row = (tag, cells) => el("tr", {}, cells.map((cell) => el(tag, {}, cell)));
  const rows = disks.map((disk) =>
    row("td", [disk.name, disk.node, el("progress", { max, value: disk.iops }), amount(disk.iops), rate(disk.bytes_per_second)]));
  byId("busiest").replaceChildren(
    rows.length ? row("th", ["Disk", "Gateway", "", "I/Os a second", "Throughput"]) : row("th", ["No disk is busy."]),
    ...rows,
  );
}
