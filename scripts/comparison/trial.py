"""One row on one running cluster: its disks, its runs of `kelpie bench`, and what they cost."""

import contextlib
import json
import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import machine
from .clusters import NODES, Null
from .machine import Failure, call, sleep_until, wait_until

DISKS = 20
NAMES = [f"disk{index}" for index in range(DISKS)]
HOST_PEAK_RATE = 3300
# For filling disks, and for a server that has fallen behind to catch up.
SLACK_SECONDS = 300
# An NBD request's header and its reply's.
NBD_OVERHEAD = 44


def duration(seconds):
    return f"{round(seconds * 1000)}ms"


class Trial:
    def __init__(self, cluster, name, folder, options, seed):
        self.cluster, self.name, self.folder, self.options, self.seed = cluster, name, folder, options, seed
        self.peak_load = ["--mix", "mixed", "--rate", options.rate]
        # Set by `host_load`, when the disks were full and the load had yet to begin.
        self.counted_when_ready = None

    def seconds(self, in_full):
        return max(1, in_full * self.options.scale)

    def disks(self, names, mib, gateways=1):
        """The URIs of full disks, which the cluster keeps for later rows. They are dealt to the first so many nodes."""
        cluster = self.cluster
        new = [name for name in names if name not in cluster.filled]
        with ThreadPoolExecutor(5) as pool:
            list(pool.map(lambda name: cluster.create(name, mib), new))
        uris = {name: cluster.uri(name, index % gateways) for index, name in enumerate(names)}
        if new:
            call(self.options.kelpie, "bench", *(uris[name] for name in new), "--prefill", "--duration=0s", "--warm-up=0s",
                 seconds=SLACK_SECONDS)
            cluster.filled.update(new)
            self.drain()
        return list(uris.values())

    def solo(self):
        return self.disks(["solo"], self.options.solo_mib)

    def many(self, spared=1):
        """The last `spared` nodes serve no guest, since a host's own guests die with it."""
        return self.disks(NAMES, self.options.disk_mib, NODES - spared)

    def drain(self, quiet_seconds=1):
        """Waits for write-back and whatever follows it, and returns the counters."""
        self.cluster.settle()
        machine.await_quiet(self.cluster.counters, quiet_seconds)
        return self.cluster.counters()

    def cost_since(self, counted, report):
        """Of the whole of a load that began when the cluster was drained, until it is again."""
        used, totals = machine.growth(counted, self.drain(quiet_seconds=2)), report["totals"]
        written = totals["bytes_written"]
        guests = 0 if self.cluster.setup.vhost else written + totals["bytes_read"] + NBD_OVERHEAD * totals["ios"]
        return {
            "drive": used["drive"] / written if used["device"] else None,
            "device": used["device"] / written or None,
            "network": max(0, used["sent"] - guests) / written,
            "packets": used["packets"] / totals["ios"],
            "efficiency": totals["ios"] / used["cpu"],
        }

    @contextlib.contextmanager
    def started(self, words, file):
        """`kelpie bench`, which is killed if it is still running at the block's end."""
        path = self.folder / file
        with open(path.with_suffix(".txt"), "w") as text, open(path.with_suffix(".err"), "w") as errors:
            argv = [self.options.kelpie, "bench", *words, "--out", path.with_suffix(".json")]
            with machine.running(argv, stdout=text, stderr=errors) as process:
                yield process

    def complaint(self, file):
        return Failure((self.folder / f"{file}.err").read_text().strip()[-300:] or "the benchmark died")

    def finish(self, process, seconds, file):
        try:
            process.wait(seconds + SLACK_SECONDS)
        except subprocess.TimeoutExpired:
            raise Failure("the benchmark did not end") from None
        is_void_by_design = isinstance(self.cluster, Null) and "keeps nothing" in str(self.complaint(file))
        if process.returncode and not is_void_by_design:
            raise self.complaint(file)
        return json.loads((self.folder / f"{file}.json").read_text())

    def batch(self, uris, flags):
        with self.started([*uris, *flags], "batch") as process:
            return self.finish(process, 0, "batch")

    @contextlib.contextmanager
    def load(self, uris, flags, seconds, warm_up, file="report"):
        """Runs the load beside the block, then fills in the report that it yielded."""
        pids, report = ",".join(map(str, self.cluster.all_pids())), {}
        times = ["--duration", duration(seconds), "--warm-up", duration(warm_up)]
        with self.started([*uris, *flags, "--prefilled", "--pids", pids, *times], file) as process:
            yield report
            report.update(self.finish(process, seconds + warm_up, file))

    def closed_loop(self, uris, mix, depth, seconds, warm_up, *flags, file="report"):
        flags = ["--mix", mix, "--depth", depth, *flags]
        with self.load(uris, flags, self.seconds(seconds), self.seconds(warm_up), file) as report:
            pass
        return report

    @contextlib.contextmanager
    def marked_load(self, uris, flags, before, after):
        """Enters the block at the mark, handing it the report to be and a function that labels the plot."""
        warm_up = self.seconds(5)
        start = time.time() + 2 + warm_up
        marks = []
        flags = [*flags, "--start-at", start, "--mark-at", start + before]
        with self.load(uris, flags, before + after, warm_up) as report:
            sleep_until(start + before)
            yield report, lambda label: marks.append({"unix": time.time(), "label": label})
        self.plot(report, marks, before + after)

    @contextlib.contextmanager
    def host_load(self, seconds, mark=None, flags=(), age=0):
        """Yields the recorded host's process at its `mark`, or else as the load begins, on a drained cluster.

        Making the disks takes an unknown time, so the benchmark says when it has come to each step.
        """
        ready, go, marked = (self.folder / name for name in ("ready", "go", "mark"))
        for path in (ready, go, marked):
            path.unlink(missing_ok=True)
        handshake = f"touch {shlex.quote(str(ready))}; until [ -e {shlex.quote(str(go))} ]; do sleep 0.05; done"
        words = ["host", *self.cluster.host_flags(), *flags, "--seed", self.seed, "--span", f"{self.options.span_mib}M",
                 "--speed", self.options.rate / HOST_PEAK_RATE, "--when-ready", handshake,
                 "--duration", duration(seconds), "--warm-up", duration(self.seconds(5))]
        if age:
            words += ["--age", age]
        if mark is not None:
            words += ["--at", duration(mark), "--run", f"touch {shlex.quote(str(marked))}"]
        with self.started(words, "report") as process:

            def await_step(path, seconds):
                wait_until(lambda: path.exists() or process.poll() is not None, f"the step '{path.name}'", seconds, 0.005)
                if not path.exists():
                    raise self.complaint("report")

            await_step(ready, (2 + 2 * age) * SLACK_SECONDS)
            self.counted_when_ready = self.drain()
            go.touch()
            if mark is not None:
                await_step(marked, mark + SLACK_SECONDS)
            yield process

    @contextlib.contextmanager
    def marked_host_load(self, before, after, age=0):
        """As `marked_load`."""
        report, marks = {}, []
        with self.host_load(before + after, before, age=age) as process:
            yield report, lambda label: marks.append({"unix": time.time(), "label": label})
            report.update(self.finish(process, after, "report"))
        self.plot(report, marks, before + after)

    def plot(self, report, marks, seconds):
        report["marks"] = [mark for mark in marks if mark["unix"] < report["started_unix"] + seconds]
        path = self.folder / "report.json"
        path.write_text(json.dumps(report))
        if not report["void"]:
            call(self.options.kelpie, "bench", "merge", path, "--plot", self.folder / "plot.svg", "--title", self.name)
