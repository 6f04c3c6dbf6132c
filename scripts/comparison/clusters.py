"""The systems under test. All but the floor are six nodes with three copies, and all serve the same disks over NBD.

`start` makes no disks. `add_disks` makes those that most rows share, and `host_flags` has `kelpie bench host` make its own.
"""

import contextlib
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NODES = 6
DISKS = 20
# Both systems are told to give up on a silent host this soon, so that repair happens while we watch.
REPAIR_AFTER_SECONDS = 8
# The most that the recorded host holds by the end of its row: its disks, and again in their snapshots.
HOST_DATA_MIB = 11 * 1024
CEPH_SCRIPT = Path(__file__).resolve().parent.parent / "ceph"


class Failure(Exception):
    """A row can't be counted."""


def call(*argv, env=None):
    argv = [str(word) for word in argv]
    done = subprocess.run(argv, env=env, text=True, capture_output=True, stdin=subprocess.DEVNULL)
    if done.returncode:
        raise Failure(f"`{' '.join(argv[:4])} ...` failed: {done.stderr.strip()}")
    return done.stdout


def wait_until(condition, what, seconds=600):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"waited {seconds} s for {what}")
        time.sleep(0.5)


def is_free(port):
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


class Kelpie:
    poll_seconds = 0.25

    def __init__(self, binary, folder, options):
        self.binary, self.folder, self.options = binary, folder, options
        self.nodes, self.env, self.restarted = [], None, []

    def start(self, for_host):
        # A killed node's sockets stay open until the kernel has finished its I/O.
        ports = range(self.options.base_port, self.options.base_port + 3 * NODES)
        wait_until(lambda: all(map(is_free, ports)), "the last cluster's ports", 30)
        cache = ["--cache-size", f"{self.options.cache_mib}M"]
        call(self.binary, "up", "--detach", "--dir", self.folder, "--nodes", NODES, *cache,
             "--base-port", self.options.base_port, "--repair-after", f"{REPAIR_AFTER_SECONDS}s")
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.nodes = manifest["nodes"]
        self.env = dict(os.environ, KELPIE_API=self.nodes[0]["api"], KELPIE_SECRET_FILE=manifest["secret_file"])

    def add_disks(self):
        self.names = [f"disk{index}" for index in range(DISKS)]
        for name in self.names:
            self.command("disk", "create", name, "--size", f"{self.options.disk_mib}M")
        self.command("disk", "create", "solo", "--size", f"{self.options.solo_mib}M")
        self.solo = self.uri("solo")

    def host_flags(self):
        secret = self.env["KELPIE_SECRET_FILE"]
        manage = shlex.join([str(self.binary), "--api", self.env["KELPIE_API"], "--secret-file", secret])
        return [self.uri("{}"), "--manage", manage, "--pids", ",".join(map(str, self.all_pids()))]

    def stop(self, keep_logs_in):
        # The data is about to be deleted, and nothing gentler ends a frozen node.
        for node in self.nodes:
            with contextlib.suppress(OSError):
                if str(self.folder).encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                    os.kill(node["pid"], signal.SIGKILL)
        for process in self.restarted:
            process.wait()
        with contextlib.suppress(Failure):
            call(self.binary, "down", "--dir", self.folder)
        for node in self.nodes:
            shutil.copy(node["log"], keep_logs_in / f"{node['name']}.log")
        shutil.rmtree(self.folder, ignore_errors=True)

    def command(self, *words):
        return call(self.binary, *words, env=self.env)

    def uri(self, name, gateway=0):
        return f"nbd://{self.nodes[gateway]['nbd']}/{name}"

    def uris(self, spared=1):
        """The last `spared` nodes serve no guest, since a host's own guests die with it."""
        return [self.uri(name, index % (NODES - spared)) for index, name in enumerate(self.names)]

    def node_pids(self):
        return [node["pid"] for node in self.nodes]

    def all_pids(self):
        return self.node_pids()

    def restart(self, index):
        node = self.nodes[index]
        with open(node["log"], "a") as log:
            process = subprocess.Popen(node["argv"], executable=self.binary, stdout=log, stderr=log)
        self.restarted.append(process)
        node["pid"] = process.pid

    def status(self):
        return json.loads(self.command("status", "--json"))

    def health(self):
        """Whether everything has three copies, and how many nodes have been given up on."""
        status = self.status()
        return status["health"] == "ok", sum(node["state"] == "out" for node in status["nodes"])

    def metric(self, name):
        """The sum over all nodes."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = (direct.open(f"http://{node['api']}/metrics", timeout=10).read() for node in self.nodes)
        lines = (line.split() for page in pages for line in page.decode().splitlines())
        values = [float(line[1]) for line in lines if line[:1] == [f"kelpie_{name}"]]
        if len(values) != NODES:
            raise Failure(f"not every node reports kelpie_{name}")
        return sum(values)

    def settle(self):
        """Waits for repair and write-back, so that no row pays for the one before."""
        wait_until(lambda: self.health() == (True, 0) and self.metric("dirty_bytes") == 0, "Kelpie to settle")


class Ceph:
    # Each look costs a Python start-up.
    poll_seconds = 1

    # Ceph's defaults take over 20 s to mark a silent OSD down. These take about 3.
    QUICK_DETECTION = {
        "osd_heartbeat_interval": 1,
        "osd_heartbeat_grace": 2,
        "osd_mon_report_interval": 1,
        "mon_osd_adjust_heartbeat_grace": "false",
        "paxos_propose_interval": 0.1,
    }

    def __init__(self, folder, options, settings=None):
        self.folder, self.options, self.settings = folder, options, settings or {}

    def start(self, for_host):
        data_mib = DISKS * self.options.disk_mib + self.options.solo_mib
        if for_host:
            data_mib = min(HOST_DATA_MIB, 2 * 70 * self.options.span_mib)
        # Everything must fit on five OSDs once one is out.
        osd_mib = int(3.5 * data_mib / (NODES - 1)) + 2048
        env = dict(os.environ, CEPH_OSD_MIB=str(osd_mib), CEPH_PORT=str(self.options.base_port + 3 * NODES))
        call(CEPH_SCRIPT, "up", self.folder, NODES, env=env)
        self.command("config", "set", "mon", "mon_osd_down_out_interval", REPAIR_AFTER_SECONDS)
        for name, value in self.settings.items():
            self.command("config", "set", "global", name, value)

    def host_flags(self):
        script, folder = shlex.quote(str(CEPH_SCRIPT)), shlex.quote(str(self.folder))
        return ["--manage", f"{script} manage {folder}", "--pids-from", f"{script} pids {folder} | cut -d' ' -f2"]

    def add_disks(self):
        def serve(name, mib):
            return call(CEPH_SCRIPT, "disk", self.folder, name, f"{mib}M").strip()

        self.solo = serve("solo", self.options.solo_mib)
        with ThreadPoolExecutor(5) as pool:
            self.disks = list(pool.map(lambda index: serve(f"disk{index}", self.options.disk_mib), range(DISKS)))

    def stop(self, keep_logs_in):
        if self.folder.exists():
            shutil.copytree(self.folder / "log", keep_logs_in, dirs_exist_ok=True)
            call(CEPH_SCRIPT, "down", self.folder)

    def command(self, *words):
        return call("ceph", "--conf", self.folder / "ceph.conf", *words)

    def uris(self, spared=1):
        """No OSD is a gateway, so all are spared."""
        return self.disks

    def daemons(self):
        return {name: int(pid) for name, pid in map(str.split, call(CEPH_SCRIPT, "pids", self.folder).splitlines())}

    def node_pids(self):
        daemons = self.daemons()
        return [daemons[f"osd.{index}"] for index in range(NODES)]

    def all_pids(self):
        """With the monitor, the manager and each qemu-nbd, which does what a Kelpie gateway does."""
        return list(self.daemons().values())

    def health(self):
        status = json.loads(self.command("status", "--format", "json"))
        states = [set(group["state_name"].split("+")) for group in status["pgmap"]["pgs_by_state"]]
        whole = all("active" in state and not state & {"degraded", "undersized", "stale"} for state in states)
        osds = status["osdmap"]
        return whole and osds["num_up_osds"] == osds["num_in_osds"], NODES - osds["num_in_osds"]

    def settle(self):
        wait_until(lambda: self.health() == (True, 0), "Ceph to settle")


class Floor:
    """nbdkit with one copy in plain files, synced on every write. It has no clones or snapshots, and no host to lose."""

    def __init__(self, folder, options):
        self.folder, self.options, self.server = folder, options, None

    def start(self, for_host):
        port = self.options.base_port
        wait_until(lambda: is_free(port), "the last cluster's ports", 30)
        self.folder.mkdir()
        listen = ["--foreground", "--exit-with-parent", "--ipaddr", "127.0.0.1", "--port", str(port)]
        self.server = subprocess.Popen(["nbdkit", *listen, "--filter=fua", "file", f"dir={self.folder}", "fuamode=force"])
        wait_until(lambda: not is_free(port), "nbdkit to listen", 30)

    def create(self, name, size):
        with open(self.folder / name, "wb") as file:
            file.truncate(size)
        return self.uri(name)

    def add_disks(self):
        self.solo = self.create("solo", self.options.solo_mib << 20)
        self.disks = [self.create(f"disk{index}", self.options.disk_mib << 20) for index in range(DISKS)]

    def host_flags(self):
        for line in call(self.options.kelpie, "bench", "host", "--list").splitlines():
            name, size = line.split()
            self.create(name, int(size))
        return [self.uri("{}"), "--pids", self.server.pid]

    def stop(self, keep_logs_in):
        if self.server:
            self.server.kill()
            self.server.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def uri(self, name):
        return f"nbd://127.0.0.1:{self.options.base_port}/{name}"

    def uris(self, spared=1):
        return self.disks

    def node_pids(self):
        return [self.server.pid]

    all_pids = node_pids

    def settle(self):
        """Every write was synced, so nothing is left to do."""
