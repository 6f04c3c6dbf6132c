"""The experiments. Each takes a `Trial` and returns its figures by name; `table.py` gives their units."""

import contextlib
import json
import os
import shlex
import signal
import statistics
import subprocess
import threading
import time

from .clusters import NODES, REPAIR_AFTER_SECONDS, Failure, Floor, call, wait_until

SLOT_BYTES = 4 << 20
HOST_PEAK_RATE = 3300
REPAIR_PATIENCE_SECONDS = 600


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def longest_wait(phase):
    return max(phase[kind]["max_ms"] for kind in ("durable_write", "read", "write", "flush"))


class Trial:
    """One row on one running cluster."""

    def __init__(self, cluster, name, folder, options, seed):
        self.cluster, self.name, self.folder, self.options, self.seed = cluster, name, folder, options, seed
        self.peak_load = ["--mix", "mixed", "--rate", options.rate]
        self.node_mib = 0

    def seconds(self, in_full):
        return max(1, in_full * self.options.scale)

    def load(self, uris, flags, seconds, warm_up, file="report"):
        pids = ",".join(map(str, self.cluster.all_pids()))
        return self.bench([*uris, *flags, "--prefilled", "--pids", pids], seconds, warm_up, file)

    @contextlib.contextmanager
    def bench(self, words, seconds, warm_up, file="report"):
        """Runs the load beside the block, then fills in the report that it yielded."""
        path, report, nodes = self.folder / f"{file}.json", {}, self.cluster.node_pids()
        argv = [self.options.kelpie, "bench", *words, "--out", path,
                "--duration", f"{round(seconds * 1000)}ms", "--warm-up", f"{round(warm_up * 1000)}ms"]
        with open(path.with_suffix(".txt"), "w") as text:
            self.process = bench = subprocess.Popen(map(str, argv), stdout=text, stderr=subprocess.PIPE, text=True)
        try:
            yield report
            complaint = bench.communicate()[1]
        finally:
            bench.kill()
            bench.wait()
        if bench.returncode:
            raise Failure(complaint.strip())
        report.update(json.loads(path.read_text()))
        sizes = [process["rss_peak_bytes"] / 2**20 for process in report["processes"] if process["pid"] in nodes]
        self.node_mib = max(self.node_mib, *sizes)

    def closed_loop(self, uris, mix, depth, seconds, warm_up):
        flags = ["--mix", mix, "--depth", depth]
        with self.load(uris, flags, self.seconds(seconds), self.seconds(warm_up)) as report:
            pass
        return report["before"]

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
    def marked_host_load(self, before, after):
        """As `marked_load`. Making the disks takes an unknown time, so the benchmark says when the mark has come."""
        reached, marks = self.folder / "mark", []
        reached.unlink(missing_ok=True)
        words = ["host", *self.cluster.host_flags(), "--seed", self.seed, "--span", f"{self.options.span_mib}M",
                 "--speed", self.options.rate / HOST_PEAK_RATE,
                 "--at", f"{round(before * 1000)}ms", "--run", f"touch {shlex.quote(str(reached))}"]
        # The long warm-up lets the write-back of the filling drain.
        with self.bench(words, before + after, self.seconds(15)) as report:
            while not reached.exists():
                if self.process.poll() is not None:
                    raise Failure(self.process.stderr.read().strip())
                time.sleep(0.005)
            yield report, lambda label: marks.append({"unix": time.time(), "label": label})
        self.plot(report, marks, before + after)

    def plot(self, report, marks, seconds):
        report["marks"] = [mark for mark in marks if mark["unix"] < report["started_unix"] + seconds]
        path = self.folder / "report.json"
        path.write_text(json.dumps(report))
        call(self.options.kelpie, "bench", "merge", path, "--plot", self.folder / "plot.svg", "--title", self.name)


class Fault:
    """The middle of a fault row, for a function that harms hosts."""

    def __init__(self, cluster, pids, note, seconds):
        self.cluster, self.pids, self.note = cluster, pids, note
        self.began = time.time()
        self.end = self.began + seconds

    def signal(self, number, label, node=NODES - 1):
        os.kill(self.pids[node], number)
        self.note(label)

    def seconds_to_three_copies(self, lost, harming):
        """From the first harm to the last return to health with `lost` hosts out; zero if health never left."""
        healthy_since = self.began
        while time.time() < self.began + REPAIR_PATIENCE_SECONDS:
            whole, out = self.cluster.health()
            if not whole or out < lost:
                healthy_since = None
            elif healthy_since is None:
                healthy_since = time.time()
                self.note("three copies")
            if healthy_since is not None and time.time() > self.end and not harming.is_alive():
                return healthy_since - self.began
            time.sleep(self.cluster.poll_seconds)
        raise Failure(f"not back to three copies after {REPAIR_PATIENCE_SECONDS} s")


def even_load(trial, lost, before, after):
    return trial.marked_load(trial.cluster.uris(spared=max(1, lost)), trial.peak_load, before, after)


def bursty_load(trial, lost, before, after):
    flags = [*trial.peak_load, "--disk-skew", 2, "--burst", 512, "--seed", trial.seed]
    return trial.marked_load(trial.cluster.uris(spared=NODES - 1), flags, before, after)


def recorded_load(trial, lost, before, after):
    return trial.marked_host_load(before, after)


def suffer(fault, harm, lost):
    """Runs `harm` on its own thread, and returns the seconds until there are three copies again."""
    errors = []

    def do_harm():
        try:
            harm(fault)
        except (Failure, OSError) as error:
            errors.append(error)

    harming = threading.Thread(target=do_harm, daemon=True)
    harming.start()
    repair_seconds = fault.seconds_to_three_copies(lost, harming)
    if errors:
        raise Failure(errors[0])
    return repair_seconds


def fault_row(harm, before, after, lost=0, load=even_load):
    """`harm` runs from the mark on, and leaves `lost` hosts frozen. The floor is spared it."""

    def row(trial):
        cluster, pids = trial.cluster, trial.cluster.node_pids()
        # Failure detection takes as long in a short run as in a full one.
        seconds_after = max(trial.seconds(after), 2 * REPAIR_AFTER_SECONDS)
        figures = {}
        with load(trial, lost, trial.seconds(before), seconds_after) as (report, note):
            if not isinstance(cluster, Floor):
                figures["repair"] = suffer(Fault(cluster, pids, note, seconds_after), harm, lost)
        for pid in pids[NODES - lost :]:
            os.kill(pid, signal.SIGCONT)
        for side in ("before", "after"):
            phase = report[side]
            figures |= {
                f"rate_{side}": phase["ios_per_second"],
                f"p99_{side}": phase["durable_write"]["p99_ms"],
                f"p999_{side}": phase["durable_write"]["p999_ms"],
                f"longest_{side}": longest_wait(phase),
                f"worst_p99_{side}": phase["worst_disk"]["p99_ms"],
                f"read_p99_{side}": phase["read"]["p99_ms"],
                f"stalled_{side}": 100 * phase["share_of_disks_over_1s"],
            }
        growth = figures["p999_after"] / figures["p999_before"]
        figures["p99_growth"] = figures["p99_after"] / figures["p99_before"]
        return figures | {"growth": growth, "efficiency": report["before"]["ios_per_cpu_second"]}

    return row


def freeze(fault):
    fault.signal(signal.SIGSTOP, "a host freezes")


def slow_down(fault):
    fault.note("a host slows to a tenth")
    while time.time() < fault.end:
        os.kill(fault.pids[-1], signal.SIGSTOP)
        time.sleep(0.09)
        os.kill(fault.pids[-1], signal.SIGCONT)
        time.sleep(0.01)


def pause(fault):
    freeze(fault)
    time.sleep(5)
    fault.signal(signal.SIGCONT, "it wakes")


def restart(fault):
    fault.signal(signal.SIGKILL, "a host crashes")
    time.sleep(2)
    fault.cluster.restart(NODES - 1)
    fault.note("it restarts")


def freeze_two(fault):
    freeze(fault)
    wait_until(lambda: fault.cluster.health()[1] > 0, "the first host to be out", 120)
    fault.signal(signal.SIGSTOP, "it is out, and a second freezes", NODES - 2)


def read(trial):
    return {"median": trial.closed_loop([trial.cluster.solo], "read", 1, 8, 1)["read"]["p50_ms"]}


def write_flush(trial):
    return {"median": trial.closed_loop([trial.cluster.solo], "write-flush", 1, 8, 1)["durable_write"]["p50_ms"]}


def hot_disk(trial):
    phase = trial.closed_loop([trial.cluster.solo], "write-flush", 16, 10, 2)
    return {"rate": phase["durable_write"]["count"] / phase["seconds"]}


def saturate(mix):
    def row(trial):
        phase = trial.closed_loop(trial.cluster.uris(), mix, 16, 20, 5)
        return {"rate": phase["ios_per_second"], "efficiency": phase["ios_per_cpu_second"]}

    return row


def stream(mix):
    return lambda trial: {"rate": trial.closed_loop(trial.cluster.uris(), mix, 4, 12, 3)["mib_per_second"]}


def p99_growth(report):
    before, after = (report[side]["durable_write"]["p99_ms"] for side in ("before", "after"))
    return {"p99_before": before, "p99_after": after, "growth": after / before}


def neighbour(trial):
    """The quiet disk and the noisy one share a gateway."""
    quiet, seconds = ["--mix", "4k", "--rate", 300], trial.seconds(8)
    with trial.marked_load(trial.cluster.uris()[:1], quiet, seconds, seconds) as (report, note):
        note("a neighbour saturates")
        with trial.load([trial.cluster.solo], ["--mix", "mixed", "--depth", 64], seconds, 0, "noisy"):
            pass
    return p99_growth(report)


def snapshots(trial):
    cluster = trial.cluster

    def timed_ms(*words):
        began = time.monotonic()
        cluster.command(*words)
        return 1000 * (time.monotonic() - began)

    with trial.marked_load(cluster.uris(), trial.peak_load, trial.seconds(8), 5) as (report, note):
        note("a snapshot of each disk in turn")
        snapshot_ms = [timed_ms("snapshot", "create", f"{name}@s") for name in cluster.names]
        note("done")
    with trial.load(cluster.uris(), trial.peak_load, 4, 0, "cloning"):
        time.sleep(1)
        clone_ms = [timed_ms("disk", "clone", f"{name}@s", f"{name}-clone") for name in cluster.names]
    for name in cluster.names:
        cluster.command("disk", "delete", f"{name}-clone")
        cluster.command("snapshot", "delete", f"{name}@s")
    return p99_growth(report) | {
        "snapshot": statistics.median(snapshot_ms),
        "snapshot_max": max(snapshot_ms),
        "clone": statistics.median(clone_ms),
        "clone_max": max(clone_ms),
    }


def first_writes(trial):
    """One 4 KiB write into each full slot of a disk that was just snapshotted, and of a clone."""
    cluster, slots = trial.cluster, trial.options.disk_mib * 2**20 // SLOT_BYTES

    def at_rest():
        def unchanging():
            used = cluster.metric("used_bytes")
            time.sleep(2)
            return cluster.metric("used_bytes") == used

        cluster.settle()
        wait_until(unchanging, "the space in use to stop changing", 120)
        return time.monotonic(), cluster.metric("peer_sent_bytes_total"), cluster.metric("used_bytes")

    def change(since):
        now = at_rest()
        return now, [later - earlier for earlier, later in zip(since, now)]

    cluster.command("disk", "create", "image", "--size", slots * SLOT_BYTES)
    call(trial.options.kelpie, "bench", cluster.uri("image"), "--prefill", "--duration", "0s", "--warm-up", "0s")
    cluster.command("snapshot", "create", "image@s")
    cluster.command("disk", "clone", "image@s", "copy")
    # Idle nodes talk too, and that is taken off.
    last, (idle_seconds, idle_sent, _) = change(at_rest())
    writes = [word for slot in range(slots) for word in ("-c", f"write {slot * SLOT_BYTES} 4k")]
    figures = {}
    for kind, disk in ("snapshot", "image"), ("clone", "copy"):
        call("qemu-io", "--format", "raw", *writes, cluster.uri(disk))
        last, (seconds, sent, used) = change(last)
        figures[f"{kind}_sent"] = (sent - idle_sent * seconds / idle_seconds) / slots / 1024
        figures[f"{kind}_space"] = used / slots / 1024
    cluster.command("disk", "delete", "copy")
    cluster.command("disk", "delete", "image", "--with-snapshots")
    return figures


# In the order of running. Reads come first, while every cache is cold, and faults last.
FOR_ALL = {
    "read": read,
    "seq-read": stream("seq-read"),
    "write-flush": write_flush,
    "4k": saturate("4k"),
    "mixed": saturate("mixed"),
    "seq-write": stream("seq-write"),
    "freeze": fault_row(freeze, 30, 30, lost=1),
    "bursts": fault_row(freeze, 30, 30, lost=1, load=bursty_load),
}
FOR_KELPIE = {
    "hot-disk": hot_disk,
    "neighbour": neighbour,
    "first-writes": first_writes,
    "snapshots": snapshots,
    "slow": fault_row(slow_down, 10, 15),
    "pause": fault_row(pause, 10, 15),
    "restart": fault_row(restart, 10, 15),
    "second-failure": fault_row(freeze_two, 10, 30, lost=2),
}
# It makes its own disks, on a cluster of its own.
HOST = "host"
ROWS = {HOST: fault_row(freeze, 30, 30, lost=1, load=recorded_load)} | FOR_ALL | FOR_KELPIE


def applies(row, system):
    if system in ("floor", "ceph-quick"):
        return row in (HOST, "freeze", "bursts")
    return system != "ceph" or row not in FOR_KELPIE
