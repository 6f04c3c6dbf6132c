"""One machine's part: its guests' load, the faults that befall it, and a record of both."""

import json
import lzma
import math
import os
import re
import subprocess
import tempfile
import time
from argparse import Namespace
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from comparison.machine import Counters, Json, sleep_until

from . import sampling
from .sampling import FINE_STEPS
from .timetable import ABSENT_SECONDS, FOR_GOOD, INTERVAL, Act, time_of
from .waits import Waits, bucketed, packed

FLEET = Path(__file__).resolve().parent.parent / "fleet"
# Within a disk, as in the comparison's row `spread`.
SKEW = 0.7
# A guest that is this far behind stops asking for more. What it would have asked for is counted.
BACKLOG = "2s"
# Longer than a return from the power cut should take. The guests of a host that stays away wait so long.
PATIENCE = "150s"
# For a load that is begun again to open its disks.
OPENING_SECONDS = 20
TICKS_PER_SECOND = 10
KINDS = ("durable_write", "read")


class Host:
    def __init__(self, options: Namespace) -> None:
        self.options, self.folder, self.start = options, options.dir, options.start
        self.acts: list[Act] = options.acts
        self.seconds = self.acts[-1].end
        self.name = (self.folder / "settings").read_text().split()[0]
        self.rows = range(self.seconds // INTERVAL)
        # From when its nodes are gone for good.
        self.lost_at = time_of(self.acts, options.fault) if options.fault in FOR_GOOD else None

    def nodes(self) -> dict[str, tuple[int, int]]:
        """Each one's first port, and its present pid."""
        lines = (self.folder / "nodes").read_text().splitlines()
        return {name: (int(port), int(pid)) for name, port, pid in map(str.split, lines)}

    def fleet(self, step: str) -> None:
        subprocess.run([FLEET, step, self.folder], check=True)

    def suffer(self) -> None:
        for act in self.acts:
            sleep_until(self.start + act.begin)
            is_mine = act.name == self.options.fault
            if act.name == "power":
                self.fleet("stop" if is_mine or self.lost_at is not None else "power-cut")
            elif is_mine and not self.options.external:
                self.fleet("freeze")
                if act.name != "destroy":
                    time.sleep(ABSENT_SECONDS)
                    self.fleet("thaw")

    def bench(self, port: int, begin: int) -> Json:
        """One run of the load, from so many seconds after the start."""
        rates = [(act.begin - begin, act.multiple * self.options.rate) for act in self.acts if act.end > begin]
        uris = [uri for uri in (self.folder / "uris").read_text().split() if f":{port + 2}/" in uri]
        with tempfile.TemporaryDirectory() as scratch:
            report = Path(scratch, "report.json")
            words = [*uris, "--prefilled", "--scatter", self.options.blocks, "--skew", SKEW, "--threads=1"]
            words += ["--rate", rates[0][1], *(f"--rate-from={at}s={rate}" for at, rate in rates[1:])]
            words += ["--start-at", self.start + begin, "--warm-up=0s", f"--duration={self.seconds - begin}s"]
            words += [f"--interval={INTERVAL}s", "--reconnect", "--backlog", BACKLOG, "--patience", PATIENCE]
            argv = [self.options.kelpie, "bench", *map(str, words), "--out", report]
            done = subprocess.run(argv, capture_output=True, text=True)
            found: Json = json.loads(report.read_text()) if report.exists() else {"void": done.stderr.strip()[-500:]}
        return found | {"begin": begin, "ended": round(time.time() - self.start, 1)}

    def load(self, port: int) -> list[Json]:
        """One run lasts through every act, so that it knows what each block must hold. Only a failure ends it early."""
        runs, begin = [], 0
        while begin < (self.seconds if self.lost_at is None else self.lost_at):
            runs.append(self.bench(port, begin))
            if not runs[-1]["void"]:
                break
            print(f"{self.name}:{port} after {runs[-1]['ended']} s: {runs[-1]['void']}", flush=True)
            begin = max(begin + INTERVAL, INTERVAL * math.ceil((runs[-1]["ended"] + OPENING_SECONDS) / INTERVAL))
            sleep_until(self.start + begin - OPENING_SECONDS)
        return runs

    def round_trips(self, peer: str) -> list[tuple[int, float]]:
        """Each with its row, in microseconds."""
        sleep_until(self.start)
        text = subprocess.run(["ping", "-nDi0.1", f"-w{self.seconds}", peer], capture_output=True, text=True).stdout
        found = re.findall(r"^\[([\d.]+)\].* time=([\d.]+)", text, re.M)
        return [(int((float(at) - self.start) // INTERVAL), 1000 * float(wait)) for at, wait in found]

    def read_node(self, name: str) -> Counters:
        # The list is being written while the nodes start.
        if name not in (nodes := self.nodes()):
            raise ProcessLookupError(name)
        return sampling.of_node(nodes[name][1], f"127.0.0.1:{nodes[name][0] + 1}")

    def guests(self, runs: list[Json]) -> Json:
        """What one node's guests saw, by the second, and how many requests they dropped in each interval."""
        seen: Json = {name: [0] * self.seconds for name in ("ios", "longest_ms")} | {"dropped": [0] * len(self.rows)}
        for run in runs:
            for tick, counted in enumerate(run.get("timeline", []), run["begin"] * TICKS_PER_SECOND):
                second = min(tick // TICKS_PER_SECOND, self.seconds - 1)
                seen["ios"][second] += counted["ios"]
                seen["longest_ms"][second] = max(seen["longest_ms"][second], counted["wait_max_us"] // 1000)
            for row, interval in enumerate(run.get("intervals", []), run["begin"] // INTERVAL):
                seen["dropped"][row] += interval["dropped"]
        kept = ("begin", "ended", "void", "disks", "attach_seconds")
        brief = [{key: run.get(key) for key in kept} | {"lag_p99_ms": run.get("lag", {}).get("p99_ms")} for run in runs]
        return seen | {"runs": brief}

    def waits(self, runs: list[Json], kind: str) -> list[list[int]]:
        by_row: dict[int, Waits] = defaultdict(Counter)
        for run in runs:
            for row, interval in enumerate(run.get("intervals", []), run["begin"] // INTERVAL):
                by_row[row] += bucketed(interval[kind]["histogram_us"])
        return [packed(by_row[row]) for row in self.rows]

    def run(self) -> bool:
        """Says whether the load ran to its end with no failure."""
        nodes, follow = self.nodes(), partial(sampling.follow, self.start, self.seconds)
        with ThreadPoolExecutor(2 * len(nodes) + len(self.options.peer) + 2) as pool:
            loads = {name: pool.submit(self.load, port) for name, (port, _) in nodes.items()}
            samples = {name: pool.submit(follow, partial(self.read_node, name), FINE_STEPS) for name in nodes}
            of_machine = pool.submit(follow, partial(sampling.of_machine, self.folder), 1)
            pings = [pool.submit(self.round_trips, peer) for peer in self.options.peer]
            self.suffer()
        runs = [run for load in loads.values() for run in load.result()]
        trips = [trip for ping in pings for trip in ping.result()]
        logs = "".join((self.folder / f"{name}.log").read_text(errors="replace") for name in nodes)
        record = {
            "name": self.name,
            "start": self.start,
            "acts": [asdict(act) for act in self.acts],
            "rate": self.options.rate,
            "fault": self.options.fault,
            "cores": len(os.sched_getaffinity(0)),
            "processor": re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1],
            "machine": of_machine.result(),
            "nodes": {name: samples[name].result() for name in nodes},
            "guests": {name: self.guests(loads[name].result()) for name in nodes},
            "round_trip": [packed(bucketed((wait, 1) for at, wait in trips if at == row)) for row in self.rows],
            "epochs": re.findall(r"^.*agreed on an epoch.*$", logs, re.M),
        } | {kind: self.waits(runs, kind) for kind in KINDS}
        self.options.out.mkdir(parents=True, exist_ok=True)
        packed_record = lzma.compress(json.dumps(record, separators=(",", ":")).encode())
        (self.options.out / f"{self.name}.json.xz").write_bytes(packed_record)
        return self.lost_at is not None or not any(run["void"] for run in runs)
