// Turns the cluster's running totals into rates and percentiles, and draws the last hour or two minutes.

import { amount, byId, el, figure, micros, rate, svg } from "./dom.js";

export const [HOUR, MOMENT] = [3600, 120];
/** The nodes keep their history in steps of this many seconds. */
const STEP = 20;
const [WIDTH, HEIGHT, TOP] = [400, 100, 14];
const KINDS = ["reads", "writes", "flushes"];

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

/** Adds or subtracts two counts of traffic. */
const combine = (a, b, sign) => ({
  ...Object.fromEntries(KINDS.map((kind) => [kind, { buckets: a[kind].buckets.map((n, i) => n + sign * b[kind].buckets[i]) }])),
  bytes_read: a.bytes_read + sign * b.bytes_read,
  bytes_written: a.bytes_written + sign * b.bytes_written,
});

const sample = (traffic, time, seconds) => ({
  time,
  requests: KINDS.map((kind) => sum(traffic[kind].buckets) / seconds),
  throughput: [traffic.bytes_read / seconds, traffic.bytes_written / seconds],
  latency: KINDS.map((kind) => percentile(traffic[kind].buckets, 0.99)),
});

export function keep(samples, newest, span) {
  samples.push(newest);
  while (newest.time - samples[0].time > span) samples.shift();
}

/** The traffic of the cluster, or of one node. */
export class Recorder {
  /** What this page has seen for itself, the same in steps, and the step that is being filled. */
  #recent = [];
  #hour = [];
  #step = null;
  #previous = null;
  #latest = null;

  /** The nodes' clocks may not agree with the browser's, so the newest step is taken to have just ended. */
  setHistory(history) {
    this.#hour = history.map(({ time, traffic }) => sample(traffic, Date.now() / 1000 - (history.at(-1).time - time), STEP));
    this.#step = null;
  }

  /** `sources` stands for the processes that the totals are of, and is empty if none answers. */
  record(traffic, sources) {
    const [before, time] = [this.#previous, Date.now() / 1000];
    this.#previous = { traffic, sources, time };
    this.#latest = null;
    // The totals jump when a node comes, goes or restarts, and that is no traffic.
    if (!sources || before?.sources !== sources) return;
    const [change, seconds] = [combine(traffic, before.traffic, -1), time - before.time];
    if ([...KINDS.flatMap((kind) => change[kind].buckets), change.bytes_read, change.bytes_written].some((n) => n < 0)) return;
    keep(this.#recent, (this.#latest = sample(change, time, seconds)), MOMENT);
    const step = this.#step;
    this.#step = step ? { change: combine(step.change, change, 1), seconds: step.seconds + seconds } : { change, seconds };
    if (this.#step.seconds < STEP) return;
    keep(this.#hour, sample(this.#step.change, time, this.#step.seconds), HOUR);
    this.#step = null;
  }

  draw(span) {
    const data = { samples: span === HOUR ? this.#hour : this.#recent, span, latest: this.#latest };
    draw(data, "requests", "Requests a second", KINDS, amount);
    draw(data, "throughput", "Throughput", KINDS.slice(0, 2), rate);
    draw(data, "latency", "Wait, 99th percentile", KINDS, micros);
  }
}

function draw({ samples, span, latest }, id, title, series, format) {
  const end = samples.at(-1)?.time;
  const top = 1.15 * Math.max(0, ...samples.flatMap((sample) => sample[id]));
  const x = (sample) => WIDTH - 1 - ((end - sample.time) / span) * (WIDTH - 2);
  const y = (value) => HEIGHT - (value / (top || 1)) * (HEIGHT - TOP);
  const line = (i) =>
    samples.map((sample, at) => {
      const joined = (samples[at - 1]?.[id][i] ?? null) !== null;
      return sample[id][i] === null ? "" : `${joined ? "L" : "M"}${x(sample)},${y(sample[id][i])}h0`;
    });
  const now = (i) => ((latest?.[id][i] ?? null) === null ? "–" : format(latest[id][i]));
  byId(id).replaceChildren(
    el("h2", {}, title),
    el("dl", {}, series.map((name, i) => figure(name, now(i), KINDS[i]))),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT + 16}`, role: "img", "aria-label": title },
      [TOP, (TOP + HEIGHT) / 2, HEIGHT].map((at) => svg("line", { x1: 0, x2: WIDTH, y1: at, y2: at })),
      svg("text", { y: TOP - 4 }, top ? format(top) : ""),
      svg("text", { y: HEIGHT + 13 }, `${span / 60} min ago`),
      svg("text", { x: WIDTH, y: HEIGHT + 13, "text-anchor": "end" }, "now"),
      series.map((_, i) => svg("path", { class: KINDS[i], d: line(i).join("") }))),
  );
}

export function drawDiskCharts(samples) {
  const data = { samples, span: MOMENT, latest: samples.at(-1) };
  draw(data, "requests", "Requests a second", KINDS.slice(0, 2), amount);
  draw(data, "throughput", "Throughput", KINDS.slice(0, 2), rate);
  draw(data, "latency", "Wait", ["mean", "longest"], micros);
}
