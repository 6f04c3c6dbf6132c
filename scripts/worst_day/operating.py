"""The operator's part: watching the cluster's status, and doing what the manual says."""

import json
import subprocess
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor

from comparison.machine import Counters, Json, growth, sleep_until

from .summary import spread
from .timetable import INTERVAL, time_of

POLL_SECONDS = 2
COMMAND_SECONDS_MAX = 60
# From the fault. A destroyed host should be repaired by then, and the hosts that will return from a power cut be up.
REMOVE_AFTER, RESUME_AFTER = 40, 15
RESUME_PAUSE = 10
SHOWN_MAX = 600


def traffic(status: Json) -> dict[str, Counters]:
    found = {}
    for node in status["nodes"]:
        if node.get("reporting"):
            kinds = node["traffic"]["reads"], node["traffic"]["writes"]
            ios, micros = sum(sum(kind["buckets"]) for kind in kinds), sum(kind["total_micros"] for kind in kinds)
            found[node["name"]] = {"ios": ios, "waited": micros / 1000, "errors": node["traffic"]["errors"]}
    return found


class Operator:
    def __init__(self, options: Namespace) -> None:
        self.options, self.start = options, options.start
        self.end = self.start + options.acts[-1].end + options.linger
        self.status: Json = {"nodes": [], "problems": []}

    def say(self, text: str) -> None:
        print(f"{time.time() - self.start:6.1f} {text}", flush=True)

    def command(self, *words: str) -> tuple[int, str, str]:
        argv = [self.options.kelpie, *words, "--api", self.options.api]
        try:
            done = subprocess.run(argv, capture_output=True, text=True, timeout=COMMAND_SECONDS_MAX)
        except subprocess.TimeoutExpired:
            return 124, "", "no answer"
        return done.returncode, done.stdout, done.stderr

    def order(self, *words: str) -> None:
        began = time.time()
        status, output, errors = self.command(*words)
        said = " ".join((output + errors).split())[:SHOWN_MAX]
        self.say(f"`{' '.join(words)}` exits {status} after {time.time() - began:.1f} s: {said}")

    def tell_traffic(self, earlier: Json, seconds: float) -> None:
        """So that a run which isn't holding its rate can be seen, and ended."""
        before, after = traffic(earlier), traffic(self.status)
        # A node's counts begin again when it restarts.
        kept = [name for name in before.keys() & after.keys() if after[name]["ios"] >= before[name]["ios"]]
        changes = [growth(before[name], after[name]) for name in kept]
        ios, waited, errors = (sum(change[name] for change in changes) for name in ("ios", "waited", "errors"))
        means = spread(change["waited"] / change["ios"] for change in changes if change["ios"])
        self.say(
            f"{len(changes)} nodes serve {ios / seconds:,.0f} a second, with {errors:.0f} errors; "
            f"mean wait {waited / max(1, ios):.1f} ms, and nodes' (half; 90%; last) {means}"
        )

    def watch(self) -> None:
        last, told, told_at = None, self.status, time.time()
        while (began := time.time()) < self.end:
            _, output, errors = self.command("status", "--json")
            silent: Json = {"health": "silent", "epoch": 0, "nodes": [], "problems": [errors.strip()]}
            self.status = status = json.loads(output) if '"health"' in output else silent
            states = [node["state"] for node in status["nodes"]]
            counts = {state: states.count(state) for state in sorted(set(states))}
            problems = " | ".join(problem[:SHOWN_MAX] for problem in status["problems"][:6])
            line = f"{status['health']} epoch {status['epoch']} {counts} {problems}"
            if line != last:
                self.say(f"({time.time() - began:.1f} s) {line}")
            last = line
            if (seconds := time.time() - told_at) >= INTERVAL:
                self.tell_traffic(told, seconds)
                told, told_at = status, told_at + seconds
            sleep_until(began + POLL_SECONDS)

    def act(self) -> None:
        if (destroyed := time_of(self.options.acts, "destroy")) is not None and self.options.destroyed:
            sleep_until(self.start + destroyed + REMOVE_AFTER)
            self.order("member", "remove", "--yes", *self.options.destroyed)
        if (cut := time_of(self.options.acts, "power")) is not None:
            sleep_until(self.start + cut + RESUME_AFTER)
            while time.time() < self.end:
                if any("cluster resume" in problem for problem in self.status["problems"]):
                    # With two hosts missing some disks have no margin, and every disk is to be served.
                    self.order("cluster", "resume", "--yes")
                    time.sleep(RESUME_PAUSE)
                time.sleep(1)

    def run(self) -> bool:
        with ThreadPoolExecutor(1) as pool:
            acting = pool.submit(self.act)
            self.watch()
            acting.result()
        return bool(self.status["health"] == "ok")
