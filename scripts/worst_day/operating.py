"""The operator's part: watching the cluster's status, and doing what the runbook says."""

import json
import subprocess
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor

from comparison.machine import Json, sleep_until

from .timetable import time_of

POLL_SECONDS = 2
COMMAND_SECONDS_MAX = 60
# From the fault. A destroyed host should be repaired by then, and the hosts that will return from a power cut be up.
REMOVE_AFTER, RESUME_AFTER = 40, 15
RESUME_PAUSE = 10
SHOWN_MAX = 600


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

    def watch(self) -> None:
        last = None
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
