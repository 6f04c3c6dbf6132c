// Asks for a key, then polls the cluster's status, and draws the page that the address names.

import { connect, Unauthorized } from "./api.js";
import { Recorder } from "./charts.js";
import { byId, bytes, count, date, duration, el, figure, rate, searchIn, update } from "./dom.js";
import { drawLineage, loadLineage } from "./lineage.js";
import { diskJobs, drawHost, drawSubject, hostJobs, standing } from "./pages.js";
import { showEvents, showLoads } from "./tables.js";

/** Up to this many nodes get a labelled tile each, and more get a small square. */
const ROOMY_MAX = 24;
const VERDICTS = { ok: "Healthy", degraded: "Degraded", unavailable: "Unavailable" };
/** A job that has failed is tried again this soon, however seldom it is due. */
const RETRY_PAUSE_MAX = 2000;
const traffic = new Recorder();
let status = null;
let space = null;
let repairPeak = 0;
let pointedAt = null;
/** Its jobs stop when another takes its place. */
let page = null;

byId("lock").onclick = () => lock("Locked.");
// Other tabs hear of it this way.
window.onstorage = () => localStorage.dashboardKey || byId("board").hidden || location.reload();
byId("racks").onpointerover = ({ target }) => pointAt(target);
byId("racks").addEventListener("focusin", ({ target }) => pointAt(target));
byId("find-host").oninput = drawRacks;
byId("find-disk").oninput = drawLineage;
byId("span").onchange = drawTraffic;
byId("gate").onsubmit = (event) => {
  event.preventDefault();
  open(byId("key").value);
};
// Release 0.3.0 kept lasting keys and tokens here.
localStorage.removeItem("token");
sessionStorage.clear();
byId("refusal").textContent = localStorage.lockReason ?? "";
if (localStorage.dashboardKey) open(localStorage.dashboardKey);

/** Reloading drops all that the page has been told. */
function lock(reason) {
  localStorage.lockReason = reason;
  localStorage.removeItem("dashboardKey");
  location.reload();
}

async function open(key) {
  const get = connect(key);
  try {
    // A token outlasts the node's process, and whoever has the port next can read what this page keeps.
    if (key.includes("kelpie1_")) throw new Error("That is a token. Set KELPIE_TOKEN to it, and ask for a dashboard key.");
    const about = await get("/v1/node");
    byId("source").textContent = `seen from ${about.name}, version ${about.version}`;
    localStorage.dashboardKey = key;
    localStorage.removeItem("lockReason");
  } catch (error) {
    byId("refusal").textContent = error.message;
    return;
  }
  byId("key").value = "";
  byId("gate").hidden = true;
  byId("board").hidden = false;
  window.onhashchange = byId("sort").onchange = () => turnPage(get);
  // Nothing is asked while the page is hidden, so its history has a gap.
  document.onvisibilitychange = () => document.hidden || turnPage(get);
  turnPage(get);
}

function turnPage(get) {
  const [, kind = "cluster", name] = location.hash.match(/^#(disk|host)\/([\w.-]+)$/) ?? [];
  const own = (page = { kind, name, errors: new Map() });
  for (const part of document.querySelectorAll("[data-on]")) part.hidden = !part.dataset.on.includes(kind);
  for (const part of document.querySelectorAll("table, #wait-note")) part.replaceChildren();
  byId("repair").hidden = true;
  drawSubject(name ?? "", [], []);
  // An answer that comes after the page has been turned is dropped.
  const getWhileShown = (target) => get(target).then((value) => (page === own ? value : new Promise(() => {})));
  const jobs = { cluster: () => clusterJobs(get), disk: diskJobs, host: hostJobs }[kind](name);
  [byId("found").hidden, byId("loads").hidden] = [true, false];
  drawLineage();
  for (const [pause, work] of [[1000, refresh], ...jobs]) repeat(own, pause, () => work(getWhileShown));
}

const clusterJobs = (lastingGet) => [
  [2000, showLoads],
  [10_000, showEvents],
  [600_000, async (get) => traffic.setHistory(await get("/v1/traffic"))],
  [30_000, loadSpace],
  [30_000, () => loadLineage(lastingGet).catch((error) => (byId("disk-count").textContent = error.message))],
];

async function loadSpace(get) {
  space = await get("/v1/space?usage=skip").catch((error) => {
    space = null;
    throw error;
  });
}

async function repeat(own, pause, work) {
  if (page !== own) return;
  const since = own.errors.get(work)?.since ?? Date.now() / 1000;
  if (!document.hidden) await work().then(() => own.errors.delete(work), (error) => own.errors.set(work, { error, since }));
  if (page === own) showStale([...own.errors.values()]);
  const next = own.errors.has(work) ? Math.min(pause, RETRY_PAUSE_MAX) : pause;
  // Most questions go to every node, so a large cluster is asked less often.
  setTimeout(repeat, status?.nodes.length > 100 ? 2 * next : next, own, pause, work);
}

function showStale(failures) {
  const refused = failures.find(({ error }) => error instanceof Unauthorized);
  if (refused) lock(refused.error.message);
  byId("stale").textContent = failures.length ? `Out of date since ${date(failures[0].since)}: ${failures[0].error.message}` : "";
}

async function refresh(get) {
  status = await get("/v1/status").catch((error) => {
    byId("board").classList.add("stale");
    throw error;
  });
  byId("board").classList.remove("stale");
  traffic.record(status.traffic, status.nodes.filter((node) => node.reporting).map((node) => node.life).join());
  document.title = [page.name, VERDICTS[status.health], "Kelpie"].filter(Boolean).join(" · ");
  if (page.kind === "host") drawHost(status, page.name);
  if (page.kind === "cluster") for (const draw of [drawHealth, drawRepair, drawTraffic, drawRacks]) draw();
}

function drawTraffic() {
  traffic.draw(Number(byId("span").value));
}

function drawHealth() {
  const { health, nodes, problems, warnings, next_step: next } = status;
  const total = (name) => nodes.reduce((sum, node) => sum + node[name], 0);
  const isCounted = (node) => node.reporting && node.drives.every(({ state }) => state !== "opening");
  const partly = nodes.every((node) => node.state === "out" || isCounted(node)) ? "" : "≥ ";
  const sum = (name, format) => (nodes.some(isCounted) ? partly + format(total(name)) : "–");
  // These are the figures of `kelpie df`, which count one copy of three.
  const isMeasured = space?.usable_bytes > 0;
  byId("health").className = `card banner ${health}`;
  byId("verdict").textContent = VERDICTS[health];
  const advice = next ? [`Next: ${next.command}`, `Risk: ${next.risk}`] : [];
  const lines = problems.length ? [...advice, ...problems] : ["Everything has three copies. Any two nodes may be lost."];
  byId("problems").replaceChildren(...[...lines, ...warnings].map((line) => el("li", {}, line)));
  byId("totals").replaceChildren(
    figure("Nodes up", `${nodes.filter((node) => node.state === "up").length} / ${nodes.length}`),
    figure("Disks attached", sum("attached_disks", (disks) => disks.toLocaleString("en"))),
    figure("Used", isMeasured ? `${bytes(space.used_bytes)} · ${Math.round((100 * space.used_bytes) / space.usable_bytes)}%` : "–"),
    figure("Free", isMeasured ? (space.silent_nodes ? "≥ " : "") + bytes(space.free_bytes) : "–"),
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

function drawDetail() {
  const node = status.nodes.find(({ name }) => name === pointedAt);
  const figures = node?.reporting
    ? [`${bytes(node.used_bytes)} used`, `${bytes(node.free_bytes)} free`, count(node.objects, "object"),
      count(node.drives.filter(({ state }) => state === "ok").length, "working drive"),
      count(node.logs, "log"), `${count(node.attached_disks, "disk")} attached`]
    : [];
  byId("detail").textContent = node
    ? [`${node.name} on ${node.host}`, node.address, ...standing(node), ...figures].join(" · ")
    : "Point at a node for its details, or click for its page.";
}

function pointAt(element) {
  pointedAt = element.closest(".node")?.dataset.name ?? pointedAt;
  drawDetail();
}

function tile(node, roomy, isWanted) {
  const [state, ...plans] = standing(node);
  const classes = [
    "node",
    state === "up" && plans.length ? "busy" : state,
    status.voters.includes(node.name) && "voter",
    ![node.name, node.host, node.address].some(isWanted) && "dim",
  ];
  const summary = [state, ...plans].join(", ");
  const load = node.reporting ? `${bytes(node.used_bytes)} · ${count(node.attached_disks, "disk")}` : "no report";
  const label = roomy ? [el("span", {}, el("b", {}, node.name), " ", el("small", {}, summary)), el("small", {}, load)] : [];
  const names = { href: `#host/${node.name}`, "data-name": node.name, "aria-label": `${node.name}: ${summary}` };
  const anchor = el("a", { class: classes.filter(Boolean).join(" "), ...names }, label);
  anchor.style.setProperty("--full", `${(100 * node.used_bytes) / (node.used_bytes + node.free_bytes || 1)}%`);
  return anchor;
}

function drawRacks() {
  if (!status) return;
  const roomy = status.nodes.length <= ROOMY_MAX;
  const isWanted = searchIn("find-host");
  const order = new Intl.Collator("en", { numeric: true }).compare;
  const sorted = status.nodes.toSorted((a, b) => order(a.rack, b.rack) || order(a.host, b.host) || order(a.name, b.name));
  const racks = [...Map.groupBy(sorted, (node) => node.rack)].map(([name, nodes]) => {
    const up = nodes.filter((node) => node.state === "up").length;
    const tally = el("span", { class: up < nodes.length ? "short" : "" }, `${up} / ${nodes.length}`);
    return el("div", { class: "rack" }, el("h3", {}, name || "No rack", tally),
      el("div", {}, nodes.map((node) => tile(node, roomy, isWanted))));
  });
  byId("racks").className = roomy ? "roomy" : racks.length < 4 ? "wide" : "";
  update(byId("racks"), racks);
  drawDetail();
}
