// Turns the cluster's running totals into rates and percentiles, and draws the last two minutes.

import { amount, byId, el, figure, micros, rate, svg } from "./dom.js";

const SPAN_MS = 120_000;
const [WIDTH, HEIGHT, TOP] = [400, 100, 14];
const KINDS = ["reads", "writes", "flushes"];
const samples = [];
let previous = null;

const sum = (values) => values.reduce((a, b) => a + b, 0);

/** Bucket i holds waits of up to 16 << i microseconds. They are taken to be spread evenly within it. */
function percentile(buckets, share) {
  let rank = sum(buckets) * share;
  for (const [i, held] of buckets.entries()) {
    const high = 16 * 2 ** i, low = i ? high / 2 : 0;
    if (held && rank <= held) return low + ((high - low) * rank) / held;
    rank -= held;
  }
  return null;
}

export function record({ traffic, nodes }, time) {
  const reporters = nodes.filter((node) => node.reporting).map((node) => node.name).join();
  const before = previous;
  previous = { traffic, reporters, time };
  // The totals jump when a node comes, goes or restarts, and that is no traffic.
  if (before?.reporters !== reporters) return;
  const waits = KINDS.map((kind) => traffic[kind].buckets.map((n, i) => n - before.traffic[kind].buckets[i]));
  const moved = ["bytes_read", "bytes_written"].map((name) => traffic[name] - before.traffic[name]);
  if ([...waits.flat(), ...moved].some((change) => change < 0)) return;
  const seconds = (time - before.time) / 1000;
  samples.push({
    time,
    requests: waits.map((buckets) => sum(buckets) / seconds),
    throughput: moved.map((total) => total / seconds),
    latency: waits.map((buckets) => percentile(buckets, 0.99)),
  });
  while (time - samples[0].time > SPAN_MS) samples.shift();
}

function draw(id, title, series, format) {
  const latest = samples.at(-1);
  const span = latest ? Math.max(latest.time - samples[0].time, 10_000) : SPAN_MS;
  const top = 1.15 * Math.max(0, ...samples.flatMap((sample) => sample[id]));
  const x = (sample) => WIDTH - 1 - ((latest.time - sample.time) / span) * (WIDTH - 2);
  const y = (value) => HEIGHT - (value / (top || 1)) * (HEIGHT - TOP);
  const line = (i) =>
    samples.map((sample, at) => {
      const joined = (samples[at - 1]?.[id][i] ?? null) !== null;
      return sample[id][i] === null ? "" : `${joined ? "L" : "M"}${x(sample)},${y(sample[id][i])}h0`;
    });
  const now = (i) => ((latest?.[id][i] ?? null) === null ? "–" : format(latest[id][i]));
  byId(id).replaceChildren(
    el("h2", {}, title),
    el("dl", {}, series.map((kind, i) => figure(kind, now(i), kind))),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT + 16}`, role: "img", "aria-label": title },
      [TOP, (TOP + HEIGHT) / 2, HEIGHT].map((at) => svg("line", { x1: 0, x2: WIDTH, y1: at, y2: at })),
      svg("text", { y: TOP - 4 }, top ? format(top) : ""),
      svg("text", { y: HEIGHT + 13 }, `${Math.round(span / 1000)} s ago`),
      svg("text", { x: WIDTH, y: HEIGHT + 13, "text-anchor": "end" }, "now"),
      series.map((kind, i) => svg("path", { class: kind, d: line(i).join("") }))),
  );
}

export function drawCharts() {
  draw("requests", "Requests a second", KINDS, amount);
  draw("throughput", "Throughput", KINDS.slice(0, 2), rate);
  draw("latency", "Wait, 99th percentile", KINDS, micros);
}
