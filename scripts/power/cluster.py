"""Real nodes on drives whose power can be cut, and the operator who looks after them."""

import collections
import json
import os
import shutil
import subprocess
import time

from .drives import Drive, until

BEGAN = time.monotonic()
# Generous, since it is there to end a trial that is stuck, and not to time anything.
RECOVERY_SECONDS = 180
FULL_SET = 5


class Broken(Exception):
    """A promise was broken."""


def say(text):
    print(f"{time.monotonic() - BEGAN:7.1f}  {text}", flush=True)


class Node:
    def __init__(self, cluster, number, make_drive, stores):
        self.cluster, self.name, self.port = cluster, f"n{number}", 7400 + 10 * number
        self.stores = [make_drive(cluster.folder / f"{self.name}-{store}") for store in range(stores)]
        self.drives = [make_drive(cluster.folder / self.name), *self.stores]
        # The node must make these folders, and sync their names, by itself.
        self.data, self.store_folders = self.drives[0].path / "var/data", [store.path / "objects" for store in self.stores]
        self.run_dir, self.log_file = cluster.folder / f"{self.name}.run", cluster.folder / f"{self.name}.log"
        self.is_founder, self.process = number == 0, None

    def start(self):
        address = lambda port: f"127.0.0.1:{port}"
        command = [self.cluster.kelpie, "node", "--name", self.name, "--host", self.name, "--cache-size", "4M"]
        command += ["--data", self.data, "--run-dir", self.run_dir, "--secret-file", self.cluster.secret]
        # On the data's drive, so that its power is cut too.
        command += ["--anchor", self.data.with_name("anchor")] * self.cluster.has_anchors
        command += ["--listen", address(self.port), "--api", address(self.port + 1), "--nbd", address(self.port + 2)]
        command += ["--join", ",".join(address(node.port) for node in self.cluster.nodes)]
        command += ["--bootstrap"] * self.is_founder + [word for folder in self.store_folders for word in ("--drive", folder)]
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.cluster.environment)

    def log(self):
        return self.log_file.read_text(errors="replace")


class Cluster:
    def __init__(self, stack, folder, options, hosts, engine, stores=0, kind=Drive):
        self.folder, self.kelpie, self.unreadable = folder, options.kelpie, options.unreadable
        self.secret, self.cuts, self.losses = folder / "secret", 0, collections.Counter()
        # With so little memory, a store writes its maps out and reads them again.
        self.environment = dict(os.environ, KELPIE_IO_ENGINE=engine, KELPIE_STORE_MEMORY="64K", KELPIE_POLLING="off", NO_COLOR="1")
        self.secret.touch(mode=0o600)
        self.secret.write_bytes(subprocess.run([self.kelpie, "secret"], capture_output=True, check=True).stdout)
        self.has_anchors = b"--anchor" in subprocess.check_output([self.kelpie, "node", "--help"])
        make_drive = lambda path: kind(stack, options.powerfs, path)
        self.nodes = [Node(self, number, make_drive, stores) for number in range(hosts)]
        stack.callback(self.power_off, self.nodes)

    def start(self, nodes=None):
        for node in nodes or self.nodes:
            node.start()

    def found(self):
        self.start()
        self.await_health()
        self.nodes[0].is_founder = False

    def run(self, *words, node=None, timeout=RECOVERY_SECONDS):
        api = f"127.0.0.1:{(node or self.nodes[0]).port + 1}"
        command = [self.kelpie, *map(str, words), "--api", api, "--secret-file", self.secret]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 3, "", "no answer in time")

    def must(self, *words):
        if (outcome := self.run(*words)).returncode != 0:
            raise Broken(f"`kelpie {' '.join(map(str, words))}` exited {outcome.returncode}: {outcome.stdout}{outcome.stderr}")
        return outcome.stdout

    def status(self, node=None):
        outcome = self.run("status", "--json", node=node, timeout=15)
        return json.loads(outcome.stdout) if outcome.returncode == 0 else {}

    def follow_advice(self):
        """Fewer than five voters wait for an operator after a power cut. Five must go on without one."""
        for node in self.nodes:
            status = self.status(node)
            if "kelpie cluster confirm-voter" in str(status.get("problems")) and len(status["voters"]) < FULL_SET:
                self.run("cluster", "confirm-voter", node=node, timeout=30)
                return

    def await_condition(self, what, test):
        def is_met():
            self.check_running()
            return test() or self.follow_advice()

        if not until(is_met, RECOVERY_SECONDS):
            raise Broken(f"waited in vain for {what}: {self.status().get('problems')}")

    def await_health(self):
        is_ok = lambda status: status.get("health") == "ok" and len(status["nodes"]) == len(self.nodes)
        self.await_condition("health to be ok", lambda: is_ok(self.status()))

    def check_running(self):
        for node in self.nodes:
            if "older than its anchor" in node.log():
                raise Broken(f"{node.name} took a power cut for a rollback")
            if node.process.poll() is not None:
                raise Broken(f"{node.name} exited by itself: {node.log()[-1000:]}")

    def power_off(self, nodes):
        """No drive answers or changes from the first moment, and the nodes die before any of them hears of an error."""
        drives = [drive for node in nodes for drive in node.drives]
        processes = [node.process for node in nodes if node.process]
        for drive in drives:
            drive.tell("hold")
        for process in processes:
            process.kill()
        for drive in drives:
            drive.tell("die")
        for process in processes:
            process.wait()
        return drives

    def kill(self, nodes):
        """Only the processes die. So the next ones see unsynced writes, which a later cut takes away."""
        self.check_running()
        for drive in self.power_off(nodes):
            drive.tell("resume")

    def cut(self, nodes, keep, grain=512):
        self.check_running()
        self.cuts += 1
        for drive in self.power_off(nodes):
            self.losses.update(drive.cut(keep, grain, self.unreadable))
        for node in nodes:
            shutil.rmtree(node.run_dir, ignore_errors=True)

    def summary(self):
        lost = self.losses
        return f"{self.cuts} cuts lost {lost['pages']} pages, {lost['lengths']} lengths and {lost['names']} names, and tore {lost['torn']} pages"
