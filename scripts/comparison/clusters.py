"""The systems under test. Kelpie and Ceph are six nodes with three copies; the others are yardsticks.

`start` makes no disks: a row asks for those that it needs, or has `kelpie bench host` make its own with `host_flags`.
"""

import contextlib
import functools
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

from . import machine, reserving
from .machine import MIB, Failure, call, is_free, wait_until

NODES = 6
# Both systems are told to give up on a silent host this soon, so that repair happens while we watch.
REPAIR_AFTER_SECONDS = 8
HOST_IMAGES = 3
# A full host has 200 MB of memory for each TB.
MEMORY_PER_BYTE = 200e6 / 1e12
CEPH_SCRIPT = Path(__file__).resolve().parent.parent / "ceph"


def host_disks(options):
    """The recorded host's names, and sizes in MiB."""
    listing = call(options.kelpie, "bench", "host", "--list", "--span", f"{options.span_mib}M")
    return {name: int(size) // MIB for name, size in map(str.split, listing.splitlines())}


def gives_urls(binary: Path) -> bool:
    """Releases up to fa0616ac serve disks under their bare names instead."""
    return subprocess.run([binary, "disk", "url", "--help"], capture_output=True, check=False).returncode == 0


def scaled_cache_bytes(data_mib):
    """A node's memory, if it has as much for each byte of its three copies as a full host has."""
    return round(3 * data_mib * MIB / NODES * MEMORY_PER_BYTE)


def scrape(api):
    """A Kelpie node's metrics, by their names with any labels."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = direct.open(f"http://{api}/metrics", timeout=10).read().decode().splitlines()
    return {name.removeprefix("kelpie_"): float(value) for name, value in
            (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}


class Cluster:
    """What is true of a system unless it says otherwise."""

    has_hosts_to_lose = False

    def __init__(self, folder, options, setup):
        self.folder, self.options, self.setup = folder, options, setup
        self.filled = set()

    def all_pids(self):
        return self.node_pids()

    def counters(self):
        return machine.counters(self.all_pids(), self.folder)

    def settle(self):
        """Waits for repair and write-back, so that no row pays for the one before."""


class Kelpie(Cluster):
    has_hosts_to_lose = True
    poll_seconds = 0.25

    def __init__(self, binary, *common):
        super().__init__(*common)
        self.binary, self.nodes, self.env, self.restarted = binary, [], None, []
        self.cache_mib = 1024 if self.setup.large_cache else self.options.cache_mib
        self.gives_urls = gives_urls(binary)
        # Only a reservation has a vhost-user socket, except in releases that served bare names.
        self.reserves = self.setup.vhost and self.gives_urls
        # The gateway and URI of each disk that `uri` has reserved.
        self.reserved = {}

    def start(self, data_mib, has_scaled_caches):
        # A killed node's sockets stay open until the kernel has finished its I/O.
        ports = range(self.options.base_port, self.options.base_port + 3 * NODES)
        wait_until(lambda: all(map(is_free, ports)), "the last cluster's ports", 30)
        flags = ["--cache-size", f"{self.cache_mib}M", *(["--vhost"] if self.setup.vhost and not self.reserves else [])]
        # The store's memory is in proportion by itself, but for its floor. It has all of the share.
        scaled = {"KELPIE_STORE_MEMORY": "64K", "KELPIE_BLOCK_CACHE": "64K"} if has_scaled_caches else {}
        call(self.binary, "up", "--detach", "--dir", self.folder, "--nodes", NODES, *flags,
             "--base-port", self.options.base_port, "--repair-after", f"{REPAIR_AFTER_SECONDS}s", env=os.environ | scaled)
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.nodes = manifest["nodes"]
        self.env = dict(os.environ, KELPIE_API=self.nodes[0]["api"], KELPIE_SECRET_FILE=manifest["secret_file"])

    def create(self, name, mib):
        self.command("disk", "create", name, "--size", f"{mib}M")

    def snapshot(self, snapshot):
        self.command("snapshot", "create", snapshot)

    def clone(self, snapshot, name):
        self.command("disk", "clone", snapshot, name)

    def host_flags(self):
        manage = [str(self.binary), "--api", self.env["KELPIE_API"], "--secret-file", self.env["KELPIE_SECRET_FILE"]]
        flags = ["--pids", ",".join(map(str, self.all_pids()))]
        if self.reserves:
            wrapper = [sys.executable, reserving.__file__, *self.node_and_folder(0)]
            return ["--manage", shlex.join([*wrapper, *manage, "--"]), *flags]
        if self.gives_urls:
            return ["--manage", shlex.join(manage), *flags]
        if self.setup.vhost:
            for name in [*host_disks(self.options), *(f"bench-image-{image}" for image in range(HOST_IMAGES))]:
                self.uri(name)
        pattern = f"vhost-user:{self.socket('{}', 0)}" if self.setup.vhost else self.uri("{}")
        return [pattern, "--manage", shlex.join(manage), *flags]

    def stop(self, keep_logs_in):
        # The data is about to be deleted, and nothing gentler ends a frozen node.
        for node in self.nodes:
            with contextlib.suppress(OSError):
                if str(self.folder).encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                    os.kill(node["pid"], signal.SIGKILL)
        for process in self.restarted:
            process.wait()
        with contextlib.suppress(Failure):
            call(self.binary, "down", "--dir", self.folder, seconds=30)
        for log in self.folder.glob("*.log"):
            shutil.copy(log, keep_logs_in)
        shutil.rmtree(self.folder, ignore_errors=True)

    def command(self, *words):
        return call(self.binary, *words, env=self.env)

    def socket(self, name, gateway):
        return self.folder / f"{self.nodes[gateway]['name']}.vhost" / f"{name}.sock"

    def node_and_folder(self, gateway: int) -> tuple[str, str]:
        name = self.nodes[gateway]["name"]
        return name, str((self.folder / f"{name}.sockets").absolute())

    def url(self, name: str, gateway: int = 0) -> str:
        """Over NBD. A URL is good until another has had the disk."""
        node = self.nodes[gateway]
        if self.gives_urls:
            return self.command("disk", "url", name, "--api", node["api"]).strip()
        return f"nbd://{node['nbd']}/{name}"

    def release(self, name):
        if name in self.reserved:
            self.command("disk", "detach", name, "--node", self.nodes[self.reserved.pop(name)[0]]["name"], "--force")

    def uri(self, name, gateway=0):
        if self.reserves:
            if name not in self.reserved or self.reserved[name][0] != gateway:
                kelpie = functools.partial(self.command, "--api", self.nodes[gateway]["api"])
                self.reserved[name] = gateway, reserving.reserve(kelpie, *self.node_and_folder(gateway), name)
            return self.reserved[name][1]
        if not self.setup.vhost:
            return self.url(name, gateway)
        socket = self.socket(name, gateway)
        if not socket.exists():
            socket.touch()
            wait_until(socket.is_socket, "a vhost-user socket", 30, pause=0.002)
        return f"vhost-user:{socket}"

    def node_pids(self):
        return [node["pid"] for node in self.nodes]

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

    def blames_drive(self, index):
        status, name = self.status(), self.nodes[index]["name"]
        return any("drive" in text and re.search(rf"\b{name}\b", text) for text in status["problems"] + status["warnings"])

    def metric(self, name):
        """The sum over all nodes."""
        return sum(scrape(node["api"])[name] for node in self.nodes)

    def settle(self):
        wait_until(lambda: self.health() == (True, 0) and self.metric("dirty_bytes") == 0, "Kelpie to settle")


class Ceph(Cluster):
    has_hosts_to_lose = True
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

    def __init__(self, settings, *common):
        super().__init__(*common)
        self.settings, self.served = settings, {}

    def start(self, data_mib, has_scaled_caches):
        # Everything must fit on five OSDs once one is out.
        osd_mib = int(3.5 * data_mib / (NODES - 1)) + 1536
        if shutil.disk_usage(self.folder.parent).free < (NODES * osd_mib + 1024) * MIB:
            raise Failure(f"Ceph needs {NODES * osd_mib // 1024 + 1} GiB: give a smaller --span-mib or --disk-mib")
        env = dict(os.environ, CEPH_OSD_MIB=str(osd_mib), CEPH_PORT=str(self.options.base_port + 3 * NODES))
        if has_scaled_caches:
            env["CEPH_CACHE_BYTES"] = str(scaled_cache_bytes(data_mib))
        call(CEPH_SCRIPT, "up", self.folder, NODES, env=env, seconds=600)
        self.command("config", "set", "mon", "mon_osd_down_out_interval", REPAIR_AFTER_SECONDS)
        for name, value in self.settings.items():
            self.command("config", "set", "global", name, value)

    def manage(self, *words):
        return call(CEPH_SCRIPT, "manage", self.folder, *words).strip()

    def create(self, name, mib):
        self.served[name] = self.manage("disk", "create", name, "--size", mib * MIB)

    def snapshot(self, snapshot):
        self.manage("snapshot", "create", snapshot)

    def clone(self, snapshot, name):
        self.served[name] = self.manage("disk", "clone", snapshot, name)

    def host_flags(self):
        script, folder = shlex.quote(str(CEPH_SCRIPT)), shlex.quote(str(self.folder))
        return ["--manage", f"{script} manage {folder}", "--pids-from", f"{script} pids {folder} | cut -d' ' -f2"]

    def stop(self, keep_logs_in):
        if (self.folder / "log").exists():
            with contextlib.suppress(OSError):
                shutil.copytree(self.folder / "log", keep_logs_in, dirs_exist_ok=True)
            call(CEPH_SCRIPT, "down", self.folder)

    def command(self, *words):
        return call("ceph", "--conf", self.folder / "ceph.conf", *words)

    def uri(self, name, gateway=0):
        """Each disk has a qemu-nbd of its own, and no OSD is a gateway."""
        return self.served[name]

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

    def blames_drive(self, index):
        return f"osd.{index}" in self.command("health", "detail")

    def settle(self):
        wait_until(lambda: self.health() == (True, 0), "Ceph to settle")


class Floor(Cluster):
    """nbdkit with one copy in plain files, synced on every write. It has no clones or snapshots, and no host to lose."""

    server = None

    def plugin(self):
        return ["--filter=fua", "file", f"dir={self.folder}", "fuamode=force"]

    def start(self, data_mib, has_scaled_caches):
        port = self.options.base_port
        wait_until(lambda: is_free(port), "the last cluster's ports", 30)
        self.folder.mkdir()
        listen = ["--foreground", "--exit-with-parent", "--ipaddr", "127.0.0.1", "--port", str(port)]
        self.server = subprocess.Popen(["nbdkit", *listen, *self.plugin()], stderr=subprocess.DEVNULL)
        wait_until(lambda: not is_free(port), "nbdkit to listen", 30)

    def create(self, name, mib):
        with open(self.folder / name, "wb") as file:
            file.truncate(mib * MIB)

    def host_flags(self):
        for name, mib in host_disks(self.options).items():
            self.create(name, mib)
        return [self.uri("{}"), "--pids", self.server.pid]

    def stop(self, keep_logs_in):
        if self.server:
            self.server.kill()
            self.server.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def uri(self, name, gateway=0):
        return f"nbd://127.0.0.1:{self.options.base_port}/{name}"

    def node_pids(self):
        return [self.server.pid]


class Null(Floor):
    """nbdkit keeping nothing, which shows what the benchmark and the machine add to every wait."""

    def plugin(self):
        return ["null", "1G"]

    def host_flags(self):
        return [*super().host_flags(), "--null-server"]


class Drive(Cluster):
    """fio on one full file, with direct I/O and no syncs: the most that the drive allows, for one copy."""

    def start(self, data_mib, has_scaled_caches):
        self.folder.mkdir()
        self.fio("--rw=write", "--bs=1m", "--iodepth=8", "--end_fsync=1")

    def fio(self, *flags):
        output = call("fio", "--name=drive", f"--filename={self.folder / 'file'}", f"--size={self.options.solo_mib}m",
                      "--direct=1", "--ioengine=libaio", "--randrepeat=0", "--output-format=json", *flags)
        return json.loads(output[output.index("{") :])["jobs"][0]

    def measure(self, mix, kib, depth, seconds):
        """I/Os a second, and the median wait in ms."""
        pattern = {"read": "randread", "write": "randwrite", "seq-write": "write"}[mix]
        job = self.fio(f"--rw={pattern}", f"--bs={kib}k", f"--iodepth={depth}", "--time_based", f"--runtime={seconds:.0f}")
        side = job["read" if mix == "read" else "write"]
        return side["iops"], side["clat_ns"]["percentile"]["50.000000"] / 1e6

    def node_pids(self):
        return []

    def stop(self, keep_logs_in):
        shutil.rmtree(self.folder, ignore_errors=True)
