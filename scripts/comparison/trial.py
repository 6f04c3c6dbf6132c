"""One row on one running cluster: its disks, its runs of `kelpie bench`, and what they cost."""

import contextlib
import json
import shlex
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from . import machine
from .clusters import Cluster, Kelpie, Null, Replicated
from .hosts import NODES
from .machine import Counters, Failure, Json, Process, Words, call, sleep_until, wait_until

DISKS = 20
NAMES = [f"disk{index}" for index in range(DISKS)]
HOST_PEAK_RATE = 3300
# For filling disks, and for a server that has fallen behind to catch up.
SLACK_SECONDS = 300
# An NBD request's header and its reply's.
NBD_OVERHEAD = 44
# For hosts to connect to their disks and decode their recordings, once they have been told when to start.
CONNECT_SECONDS = 3
# The last count is made this long before a load ends, while its relays are still there.
LAST_COUNT_SECONDS = 0.3

# Labels this moment in the plot.
Note = Callable[[str], None]


def duration(seconds: float) -> str:
    return f"{round(seconds * 1000)}ms"


def cpu_per_io(earlier: Counters, later: Counters, phase: Json) -> Json:
    """In microseconds: of all the servers' processes, and of the relays among them."""
    used = machine.growth(earlier, later)
    ios = max(1, phase["ios"] * used["unix"] / phase["seconds"])
    return {"cpu": 1e6 * (used["cpu"] + used["relay_cpu"]) / ios, "relay_cpu": 1e6 * used["relay_cpu"] / ios or None}


@dataclass(frozen=True)
class Guests:
    """One host's recorded guests."""

    # Of their report, and the start of their disks' names.
    name: str
    gateway: int
    seed: int
    span_mib: int
    seconds: float
    mark: float | None = None
    age: int = 0
    speed: float = 1
    flags: Words = ()


class Trial:
    def __init__(self, cluster: Cluster, name: str, folder: Path, options: Namespace, seed: int) -> None:
        self.cluster, self.name, self.folder, self.options, self.seed = cluster, name, folder, options, seed
        self.peak_load = ["--mix", "mixed", "--rate", options.rate]
        # Set by `recorded`, when the disks were full and the load had yet to begin.
        self.counted_when_ready: Counters = {}

    @property
    def replicated(self) -> Replicated:
        assert isinstance(self.cluster, Replicated), "the plan gives this row to no yardstick"
        return self.cluster

    @property
    def kelpie(self) -> Kelpie:
        assert isinstance(self.cluster, Kelpie), "the plan gives this row only to Kelpies"
        return self.cluster

    def seconds(self, in_full: float) -> float:
        return max(1, in_full * self.options.scale)

    def disks(self, names: list[str], mib: int, gateways: int = 1) -> list[str]:
        """The URIs of full disks, which the cluster keeps for later rows. They are dealt to the first so many nodes."""
        cluster = self.cluster
        new = [name for name in names if name not in cluster.filled]
        with ThreadPoolExecutor(5) as pool:
            list(pool.map(lambda name: cluster.create(name, mib), new))
        uris = {name: cluster.uri(name, index % gateways) for index, name in enumerate(names)}
        if new:
            call(
                self.options.bench,
                "bench",
                *(uris[name] for name in new),
                "--prefill",
                "--duration=0s",
                "--warm-up=0s",
                seconds=SLACK_SECONDS,
            )
            cluster.filled.update(new)
            self.drain()
        return list(uris.values())

    def solo(self) -> list[str]:
        return self.disks(["solo"], self.options.solo_mib)

    def many(self, spared: int = 1) -> list[str]:
        """The last `spared` nodes serve no guest, since a host's own guests die with it."""
        return self.disks(NAMES, self.options.disk_mib, NODES - spared)

    def drain(self, quiet_seconds: int = 1) -> Counters:
        """Waits for write-back and whatever follows it, and returns the counters."""
        self.cluster.settle()
        machine.await_quiet(self.cluster.counters, quiet_seconds)
        return self.cluster.counters()

    def cost_since(self, counted: Counters, report: Json) -> Json:
        """Of the whole of a load that began when the cluster was drained, until it is again."""
        used, totals = machine.growth(counted, self.drain(quiet_seconds=2)), report["totals"]
        written = totals["bytes_written"]
        are_on_loopback = not (self.cluster.setup.vhost or self.cluster.setup.gbit)
        guests = written + totals["bytes_read"] + NBD_OVERHEAD * totals["ios"] if are_on_loopback else 0
        return {
            "drive": used["drive"] / written if used["device"] else None,
            "device": used["device"] / written or None,
            "network": max(0, used["sent"] - guests) / written,
            "packets": used["packets"] / totals["ios"],
            "efficiency": totals["ios"] / used["cpu"],
        }

    @contextlib.contextmanager
    def started(self, words: Words, file: str, host: int = 0) -> Iterator[Process]:
        """`kelpie bench`, which is killed if it is still running at the block's end."""
        path = self.folder / file
        with open(path.with_suffix(".txt"), "w") as text, open(path.with_suffix(".err"), "w") as errors:
            argv = [
                *machine.TETHER,
                *self.cluster.hosts.enter(host),
                self.options.bench,
                "bench",
                *words,
                "--out",
                path.with_suffix(".json"),
            ]
            with machine.running(argv, stdout=text, stderr=errors) as process:
                yield process

    def complaint(self, file: str) -> Failure:
        return Failure((self.folder / f"{file}.err").read_text().strip()[-300:] or "the benchmark died")

    def finish(self, process: Process, seconds: float, file: str) -> Json:
        try:
            process.wait(seconds + SLACK_SECONDS)
        except subprocess.TimeoutExpired:
            raise Failure("the benchmark did not end") from None
        is_void_by_design = isinstance(self.cluster, Null) and "keeps nothing" in str(self.complaint(file))
        if process.returncode and not is_void_by_design:
            raise self.complaint(file)
        report: Json = json.loads((self.folder / f"{file}.json").read_text())
        return report

    def merge(self, files: list[str]) -> Json:
        with self.started(["merge", *(self.folder / f"{file}.json" for file in files)], "report") as process:
            return self.finish(process, 0, "report")

    def batch(self, uris: list[str], flags: Words) -> Json:
        with self.started([*uris, *flags], "batch") as process:
            return self.finish(process, 0, "batch")

    @contextlib.contextmanager
    def load(
        self, uris: list[str], flags: Words, seconds: float, warm_up: float, file: str = "report"
    ) -> Iterator[Json]:
        """Runs the load beside the block, then fills in the report that it yielded."""
        pids = ",".join(map(str, self.cluster.all_pids()))
        report: Json = {}
        times = ["--duration", duration(seconds), "--warm-up", duration(warm_up)]
        contents = [] if "--prefill" in flags else ["--prefilled"]
        with self.started([*uris, *flags, *contents, "--pids", pids, *times], file) as process:
            yield report
            report.update(self.finish(process, seconds + warm_up, file))

    def closed_loop(
        self,
        uris: list[str],
        mix: str,
        depth: int,
        seconds: float,
        warm_up: float,
        *flags: object,
        file: str = "report",
    ) -> Json:
        flags = ("--mix", mix, "--depth", depth, *flags)
        with self.load(uris, flags, self.seconds(seconds), self.seconds(warm_up), file) as report:
            pass
        return report

    @contextlib.contextmanager
    def marked_load(
        self,
        uris: list[str],
        flags: Words,
        before: float,
        after: float,
        prelude: Callable[[float], None] = lambda mark: None,
    ) -> Iterator[tuple[Json, Note]]:
        """Enters the block at the mark, handing it the report to be and a function that labels the plot.

        `prelude` has the time until then, and is told when that is.
        """
        warm_up = self.seconds(5)
        start = time.time() + 2 + warm_up
        marks: list[Json] = []
        flags = [*flags, "--start-at", start, "--mark-at", start + before]
        with self.load(uris, flags, before + after, warm_up) as report:
            prelude(start + before)
            sleep_until(start + before)
            yield report, lambda label: marks.append({"unix": time.time(), "label": label})
        self.plot(report, marks, before + after)

    @contextlib.contextmanager
    def recorded(self, hosts: list[Guests], warm_up: float) -> Iterator[tuple[list[Process], float]]:
        """Yields each host's process, and the time at which all will begin measuring, on a drained cluster.

        Making the disks takes an unknown time, so each says when it is ready, and then waits to be told that time.
        """
        start_file = self.folder / "start"
        start_file.unlink(missing_ok=True)
        await_start = "until [ -s {0} ]; do sleep 0.05; done; cat {0}".format(shlex.quote(str(start_file)))

        def words(guests: Guests) -> Words:
            ready = self.folder / f"{guests.name}.ready"
            ready.unlink(missing_ok=True)
            flags = {
                "--name": guests.name,
                "--seed": guests.seed,
                "--span": f"{guests.span_mib}M",
                "--age": guests.age,
                "--speed": guests.speed * self.options.rate / HOST_PEAK_RATE,
                "--when-ready": shlex.join(["touch", str(ready)]),
                "--start-from": await_start,
                "--duration": duration(guests.seconds),
                "--warm-up": duration(warm_up),
            }
            if guests.mark is not None:
                flags |= {"--at": duration(guests.mark), "--run": "true"}
            own = self.cluster.host_flags(guests.gateway, guests.span_mib)
            return ["host", *own, *guests.flags, *(f"{flag}={value}" for flag, value in flags.items())]

        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(self.started(words(host), host.name, host.gateway)) for host in hosts]

            def are_ready() -> bool:
                for process, guests in zip(processes, hosts, strict=True):
                    if process.poll() is not None:
                        raise self.complaint(guests.name)
                return all((self.folder / f"{guests.name}.ready").exists() for guests in hosts)

            wait_until(are_ready, "the disks", (2 + 2 * hosts[0].age) * SLACK_SECONDS, 0.05)
            self.counted_when_ready = self.drain()
            start = time.time() + CONNECT_SECONDS + warm_up
            start_file.write_text(str(start))
            yield processes, start

    @contextlib.contextmanager
    def counting(self, moments: list[float]) -> Iterator[list[Counters]]:
        """Yields a list that has the counters of these Unix times once the block has ended. The last ends the load."""
        counted: list[Counters] = []
        is_abandoned = threading.Event()

        def count() -> None:
            for moment in [*moments[:-1], moments[-1] - LAST_COUNT_SECONDS]:
                if not is_abandoned.wait(moment - time.time()):
                    counted.append({"unix": time.time()} | self.cluster.counters())

        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(count)
            try:
                yield counted
                job.result()
            finally:
                is_abandoned.set()

    def one_host(self, seconds: float) -> Guests:
        return Guests("bench", 0, self.seed, self.options.span_mib, seconds)

    @contextlib.contextmanager
    def host_load(self, guests: Guests) -> Iterator[tuple[Json, float]]:
        """As `load`, for one host's recorded guests. It also yields the time at which measuring begins."""
        report: Json = {}
        with self.recorded([guests], self.seconds(5)) as ([process], start):
            with self.counting([start, start + (guests.mark or guests.seconds)]) as counted:
                yield report, start
                report.update(self.finish(process, guests.seconds, guests.name))
        report["cpu"] = cpu_per_io(counted[0], counted[1], report["before"])

    @contextlib.contextmanager
    def marked_host_load(self, before: float, after: float, age: int = 0) -> Iterator[tuple[Json, Note]]:
        """As `marked_load`."""
        marks: list[Json] = []
        with self.host_load(replace(self.one_host(before + after), mark=before, age=age)) as (report, start):
            sleep_until(start + before)
            yield report, lambda label: marks.append({"unix": time.time(), "label": label})
        self.plot(report, marks, before + after)

    def plot(self, report: Json, marks: list[Json], seconds: float) -> None:
        report["marks"] = [mark for mark in marks if mark["unix"] < report["started_unix"] + seconds]
        path = self.folder / "report.json"
        path.write_text(json.dumps(report))
        if not report["void"]:
            call(self.options.bench, "bench", "merge", path, "--plot", self.folder / "plot.svg", "--title", self.name)
