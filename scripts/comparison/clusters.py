"""The systems under test. Kelpie and Ceph are clusters with three copies; the others are yardsticks.

`start` makes no disks: a row asks for those that it needs, or has `kelpie bench host` make its own with `host_flags`.
"""

import contextlib
import functools
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import urllib.request
from abc import ABC, abstractmethod
from argparse import Namespace
from pathlib import Path
from typing import Any

from . import devices, machine, reserving
from .hosts import NETWORK, NODES, SWITCH_ADDRESS, Crowded, Loopback, Switched
from .machine import MIB, Counters, Failure, Json, Words, call, is_free, wait_until
from .setups import Setup

# Both systems are told to give up on a silent host this soon, so that repair happens while we watch.
REPAIR_AFTER_SECONDS = 8
# Nodes count the waits of requests that take this long apart. It is the goal for the p99.
SLOW_REQUEST_MS = 10
# A full host has 200 MB of memory for each TB.
MEMORY_PER_BYTE = 200e6 / 1e12
CEPH_SCRIPT = Path(__file__).resolve().parent.parent / "ceph"


def host_disks(options: Namespace, span_mib: int) -> dict[str, int]:
    """The recorded host's names, and sizes in MiB."""
    listing = call(options.bench, "bench", "host", "--list", "--span", f"{span_mib}M")
    return {name: int(size) // MIB for name, size in map(str.split, listing.splitlines())}


def has_command(binary: Path, *words: str) -> bool:
    return subprocess.run([binary, *words, "--help"], capture_output=True, check=False).returncode == 0


def scaled_cache_bytes(data_mib: float) -> int:
    """A node's memory, if it has as much for each byte of its three copies as a full host has."""
    return round(3 * data_mib * MIB / NODES * MEMORY_PER_BYTE)


def scrape(api: str) -> dict[str, float]:
    """A Kelpie node's metrics, by their names with any labels."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = direct.open(f"http://{api}/metrics", timeout=10).read().decode().splitlines()
    return {
        name.removeprefix("kelpie_"): float(value)
        for name, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    }


class Cluster(ABC):
    """What is true of a system unless it says otherwise."""

    def __init__(self, folder: Path, options: Namespace, setup: Setup) -> None:
        self.folder, self.options, self.setup = folder, options, setup
        self.hosts = Switched(setup.gbit) if setup.gbit else Crowded() if setup.is_large else Loopback()
        self.size: int = options.nodes if setup.is_large else NODES
        self.filled: set[str] = set()

    @abstractmethod
    def start(self, data_mib: float, has_scaled_caches: bool) -> None: ...

    @abstractmethod
    def stop(self, keep_logs_in: Path) -> None: ...

    @abstractmethod
    def node_pids(self) -> list[int]: ...

    def close(self, keep_logs_in: Path) -> None:
        try:
            self.stop(keep_logs_in)
        finally:
            self.hosts.close()

    def create(self, name: str, mib: int) -> None:
        raise NotImplementedError

    def uri(self, name: str, gateway: int = 0) -> str:
        raise NotImplementedError

    def host_flags(self, gateway: int, span_mib: int) -> Words:
        raise NotImplementedError

    def all_pids(self) -> list[int]:
        return self.node_pids()

    def relay_pids(self) -> list[int]:
        return []

    def counters(self) -> Counters:
        """A relay ends with its guest, so relays' CPU time can be counted only between two moments of one load."""
        counted = machine.counters(self.all_pids(), self.folder, self.hosts.sent())
        relay_cpu = 0.0
        for pid in self.relay_pids():
            with contextlib.suppress(OSError):
                relay_cpu += machine.cpu_seconds(pid)
        return counted | {"relay_cpu": relay_cpu}

    def is_settled(self) -> bool:
        return True

    def settle(self) -> None:
        """Waits for repair and write-back, so that no row pays for the one before."""
        wait_until(self.is_settled, "the cluster to settle")


class Replicated(Cluster):
    """A system with snapshots, and with hosts to lose."""

    poll_seconds: float

    @abstractmethod
    def snapshot(self, snapshot: str) -> None: ...

    @abstractmethod
    def clone(self, snapshot: str, name: str) -> None: ...

    @abstractmethod
    def health(self) -> tuple[bool, int]:
        """Whether everything has three copies, and how many nodes have been given up on."""

    @abstractmethod
    def blames_drive(self, index: int) -> bool: ...

    def cap_drives(self) -> None:
        """Comes once the disks have been filled, which would otherwise take minutes."""
        assert not self.setup.caps, "the plan gives capped rows only to Kelpies"

    def is_settled(self) -> bool:
        return self.health() == (True, 0)


class Kelpie(Replicated):
    """Any release. Those up to fa0616ac serve disks by their bare names, and the first had no reservations."""

    def __init__(self, binary: Path, *common: Any) -> None:
        super().__init__(*common)
        self.binary, self.env = binary, dict(os.environ)
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.cache_mib = 1024 if self.setup.large_cache else self.options.cache_mib
        # Each look calls every node.
        self.poll_seconds = 1 if self.setup.is_large else 0.25
        self.run_dir = self.options.work[True] / "run"
        # What a host has on its system drive.
        self.state_dir = self.options.work[False] / "state"
        self.env["XDG_STATE_HOME"] = str(self.state_dir)
        self.node_help = call(binary, "node", "--help")
        # Undone once the nodes have ended.
        self.mounts, self.caps = contextlib.ExitStack(), contextlib.ExitStack()
        self.is_capped = False
        # A guest's own requests must not cross a capped link, or count as the cluster's traffic.
        self.has_unix_sockets = self.setup.gbit > 0 or self.setup.is_large
        self.gives_urls = has_command(binary, "disk", "url")
        self.has_reservations = has_command(binary, "disk", "attach")
        self.reserves = self.setup.vhost or (self.has_unix_sockets and self.has_reservations)
        # The gateway and URI of each disk that `uri` has reserved.
        self.reserved: dict[str, tuple[int, str]] = {}

    def endpoint(self, index: int, offset: int) -> str:
        return f"{self.hosts.address(index)}:{self.options.base_port + 3 * index + offset}"

    def api(self, index: int) -> str:
        return self.endpoint(index, 1)

    def sockets(self, index: int) -> Path:
        return self.folder / f"n{index}.sockets"

    def nbd(self, index: int) -> str:
        return f"unix:{self.sockets(index)}/all" if self.has_unix_sockets else self.endpoint(index, 2)

    def storage(self, index: int) -> dict[str, Path]:
        """A folder on each of the node's devices, by its role."""
        if not self.setup.devices:
            return {"drive": self.folder}
        return {role: self.folder / f"n{index}-{role}" for role in devices.SIZES_GIB}

    def cap_drives(self) -> None:
        # Devices of their own still show much without caps, and the figures say if they had none.
        if self.setup.caps and (self.setup.capped or devices.can_cap()):
            folders = [folder for index in self.nodes for folder in self.storage(index).values()]
            self.caps.enter_context(devices.capping(self.node_pids(), folders, self.setup.caps))
            self.is_capped = True

    def start(self, data_mib: float, has_scaled_caches: bool) -> None:
        # A killed node's sockets stay open until the kernel has finished its I/O.
        ports = range(self.options.base_port, self.options.base_port + 3 * self.size)
        wait_until(lambda: all(map(is_free, ports)), "the last cluster's ports", 30)
        if has_scaled_caches:
            # The store's memory is in proportion by itself, but for its floor. It has all of the share.
            self.env |= {"KELPIE_STORE_MEMORY": "64K", "KELPIE_BLOCK_CACHE": "64K"}
        elif self.setup.quartered:
            # The disk that makes most of the reads would fit the usual cache, as no real one does.
            self.env["KELPIE_BLOCK_CACHE"] = "8M"
        self.folder.mkdir()
        (self.folder / "secret").touch(mode=0o600)
        (self.folder / "secret").write_text(os.urandom(32).hex())
        for index in range(self.size):
            self.sockets(index).mkdir()
            if self.setup.devices:
                for role, folder in self.storage(index).items():
                    self.mounts.enter_context(devices.in_memory(folder, devices.SIZES_GIB[role]))
            self.start_node(index, *(["--bootstrap"] if index == 0 else []))
            # The first six join in order, so that they always get the same places.
            if index < NODES or index == self.size - 1:
                wait_until(self.has_all_started, f"n{index} to join", 90, pause=0.05)

    def start_node(self, index: int, *more: str) -> None:
        flags: dict[str, object] = {
            "--name": f"n{index}",
            "--host": f"n{index}",
            "--data": self.folder / f"n{index}",
            "--listen": self.endpoint(index, 0),
            "--nbd": self.nbd(index),
            "--join": ",".join(self.endpoint(seed, 0) for seed in range(3)),
            "--cache-size": f"{self.cache_mib}M",
            "--repair-after": f"{REPAIR_AFTER_SECONDS}s",
        }
        if self.setup.devices:
            flags |= {"--data": self.storage(index)["log"] / "data", "--drive": self.storage(index)["drive"]}
        newer = {
            "--socket-dir": self.sockets(index),
            "--run-dir": self.run_dir,
            "--anchor": self.state_dir / f"n{index}",
            "--slow-request": f"{SLOW_REQUEST_MS}ms",
        }
        flags |= {flag: value for flag, value in newer.items() if f"{flag} <" in self.node_help}
        words = [f"{flag}={value}" for flag, value in flags.items()]
        argv = [*self.hosts.enter(index), *self.program(index), "node", *words, *more]
        if index in self.nodes:
            self.nodes[index].wait()
        with open(self.folder / f"n{index}.log", "a") as log:
            self.nodes[index] = machine.start_lasting(argv, env=self.env, stdout=log, stderr=log)

    def has_all_started(self) -> bool:
        for index, node in self.nodes.items():
            if node.poll() is not None:
                raise Failure(f"n{index} ended: {(self.folder / f'n{index}.log').read_text()[-300:]}")
        with contextlib.suppress(Failure):
            status = json.loads(self.command("status", "--json", gateway=max(self.nodes)))
            return [node["state"] for node in status["nodes"]] == ["up"] * len(self.nodes)
        return False

    def stop(self, keep_logs_in: Path) -> None:
        # The data is about to be deleted, and nothing gentler ends a frozen node.
        for node in self.nodes.values():
            node.kill()
        with self.mounts, self.caps:
            for log in self.folder.glob("*.log"):
                shutil.copy(log, keep_logs_in)
            for node in self.nodes.values():
                node.wait()
        for folder in self.folder, self.run_dir, self.state_dir:
            shutil.rmtree(folder, ignore_errors=True)

    def program(self, gateway: int) -> list[str]:
        return [str(self.binary), "--api", self.api(gateway), "--secret-file", str(self.folder / "secret")]

    def command(self, *words: object, gateway: int = 0) -> str:
        return call(*self.program(gateway), *words)

    def create(self, name: str, mib: int) -> None:
        self.command("disk", "create", name, "--size", f"{mib}M")

    def snapshot(self, snapshot: str) -> None:
        self.command("snapshot", "create", snapshot)

    def clone(self, snapshot: str, name: str) -> None:
        self.command("disk", "clone", snapshot, name)

    def reservation(self, gateway: int) -> tuple[str, str, str]:
        return "vhost" if self.setup.vhost else "socket", f"n{gateway}", str(self.sockets(gateway))

    def host_flags(self, gateway: int, span_mib: int) -> Words:
        manage, pids = self.program(gateway), ["--pids", ",".join(map(str, self.all_pids()))]
        if self.reserves:
            manage = [sys.executable, "-IS", reserving.__file__, *self.reservation(gateway), *manage, "--"]
        pattern = [] if self.reserves or self.gives_urls else [self.url("{}", gateway)]
        return [*pattern, "--manage", shlex.join(manage), *pids]

    def url(self, name: str, gateway: int = 0) -> str:
        """Over NBD. A URL is good until another has had the disk."""
        if self.gives_urls:
            return self.command("disk", "url", name, gateway=gateway).strip()
        nbd = self.nbd(gateway)
        if self.has_unix_sockets:
            return f"nbd+unix:///{name}?socket={nbd.removeprefix('unix:')}"
        return f"nbd://{nbd}/{name}"

    def release(self, name: str) -> None:
        if name in self.reserved:
            self.command("disk", "detach", name, "--node", f"n{self.reserved.pop(name)[0]}", "--force")

    def uri(self, name: str, gateway: int = 0) -> str:
        if not self.reserves:
            return self.url(name, gateway)
        if name not in self.reserved or self.reserved[name][0] != gateway:
            kelpie = functools.partial(self.command, gateway=gateway)
            self.reserved[name] = gateway, reserving.reserve(kelpie, *self.reservation(gateway), name)
        return self.reserved[name][1]

    def node_pids(self) -> list[int]:
        return [node.pid for node in self.nodes.values()]

    def relay_pids(self) -> list[int]:
        return machine.started_as("kelpie-relay", f"{self.folder}/") if self.setup.vhost else []

    def status(self) -> Json:
        status: Json = json.loads(self.command("status", "--json"))
        return status

    def health(self) -> tuple[bool, int]:
        status = self.status()
        return status["health"] == "ok", sum(node["state"] == "out" for node in status["nodes"])

    def blames_drive(self, index: int) -> bool:
        status, name = self.status(), f"n{index}"
        return any(
            "drive" in text and re.search(rf"\b{name}\b", text) for text in status["problems"] + status["warnings"]
        )

    def metric(self, name: str) -> float:
        """The sum over all nodes."""
        return sum(scrape(self.api(index))[name] for index in self.nodes)

    def is_settled(self) -> bool:
        return super().is_settled() and self.metric("dirty_bytes") == 0


class Ceph(Replicated):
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

    def __init__(self, settings: Json, *common: Any) -> None:
        super().__init__(*common)
        self.settings = settings
        self.served: dict[str, str] = {}

    def start(self, data_mib: float, has_scaled_caches: bool) -> None:
        # Everything must fit on five OSDs once one is out.
        osd_mib = int(3.5 * data_mib / (NODES - 1)) + 1536
        if shutil.disk_usage(self.folder.parent).free < (NODES * osd_mib + 1024) * MIB:
            raise Failure(f"Ceph needs {NODES * osd_mib // 1024 + 1} GiB: make the disks smaller")
        env = dict(os.environ, CEPH_OSD_MIB=str(osd_mib), CEPH_PORT=str(self.options.base_port + 3 * NODES))
        if has_scaled_caches:
            env["CEPH_CACHE_BYTES"] = str(scaled_cache_bytes(data_mib))
        if self.setup.gbit:
            env |= {"CEPH_ADDRESS": SWITCH_ADDRESS, "CEPH_NETWORK": NETWORK}
            env |= {f"CEPH_ENTER_{index}": " ".join(self.hosts.enter(index)) for index in range(NODES)}
        call(CEPH_SCRIPT, "up", self.folder, NODES, env=env, seconds=600)
        self.command("config", "set", "mon", "mon_osd_down_out_interval", REPAIR_AFTER_SECONDS)
        for name, value in self.settings.items():
            self.command("config", "set", "global", name, value)

    def manage(self, *words: object) -> str:
        return call(CEPH_SCRIPT, "manage", self.folder, *words).strip()

    def create(self, name: str, mib: int) -> None:
        self.served[name] = self.manage("disk", "create", name, "--size", mib * MIB)

    def snapshot(self, snapshot: str) -> None:
        self.manage("snapshot", "create", snapshot)

    def clone(self, snapshot: str, name: str) -> None:
        self.served[name] = self.manage("disk", "clone", snapshot, name)

    def host_flags(self, gateway: int, span_mib: int) -> Words:
        script, folder = shlex.quote(str(CEPH_SCRIPT)), shlex.quote(str(self.folder))
        return ["--manage", f"{script} manage {folder}", "--pids-from", f"{script} pids {folder} | cut -d' ' -f2"]

    def stop(self, keep_logs_in: Path) -> None:
        if (self.folder / "log").exists():
            with contextlib.suppress(OSError):
                shutil.copytree(self.folder / "log", keep_logs_in, dirs_exist_ok=True)
            call(CEPH_SCRIPT, "down", self.folder)

    def command(self, *words: object) -> str:
        return call("ceph", "--conf", self.folder / "ceph.conf", *words)

    def uri(self, name: str, gateway: int = 0) -> str:
        """Each disk has a qemu-nbd of its own, and no OSD is a gateway."""
        return self.served[name]

    def daemons(self) -> dict[str, int]:
        return {name: int(pid) for name, pid in map(str.split, call(CEPH_SCRIPT, "pids", self.folder).splitlines())}

    def node_pids(self) -> list[int]:
        daemons = self.daemons()
        return [daemons[f"osd.{index}"] for index in range(NODES)]

    def all_pids(self) -> list[int]:
        """With the monitor, the manager and each qemu-nbd, which does what a Kelpie gateway does."""
        return list(self.daemons().values())

    def health(self) -> tuple[bool, int]:
        status = json.loads(self.command("status", "--format", "json"))
        states = [set(group["state_name"].split("+")) for group in status["pgmap"]["pgs_by_state"]]
        whole = all("active" in state and not state & {"degraded", "undersized", "stale"} for state in states)
        osds = status["osdmap"]
        return whole and osds["num_up_osds"] == osds["num_in_osds"], NODES - osds["num_in_osds"]

    def blames_drive(self, index: int) -> bool:
        return f"osd.{index}" in self.command("health", "detail")


class Floor(Cluster):
    """nbdkit with one copy in plain files, synced on every write. It has no snapshots, and no host to lose."""

    server: subprocess.Popen[bytes] | None = None

    def plugin(self) -> list[str]:
        return ["--filter=fua", "file", f"dir={self.folder}", "fuamode=force"]

    def start(self, data_mib: float, has_scaled_caches: bool) -> None:
        port = self.options.base_port
        wait_until(lambda: is_free(port), "the last cluster's ports", 30)
        self.folder.mkdir()
        listen = ["--foreground", "--exit-with-parent", "--ipaddr", "127.0.0.1", "--port", str(port)]
        self.server = subprocess.Popen(["nbdkit", *listen, *self.plugin()], stderr=subprocess.DEVNULL)
        wait_until(lambda: not is_free(port), "nbdkit to listen", 30)

    def create(self, name: str, mib: int) -> None:
        with open(self.folder / name, "wb") as file:
            file.truncate(mib * MIB)

    def host_flags(self, gateway: int, span_mib: int) -> Words:
        for name, mib in host_disks(self.options, span_mib).items():
            self.create(name, mib)
        return [self.uri("{}"), "--pids", *self.node_pids()]

    def stop(self, keep_logs_in: Path) -> None:
        if self.server:
            self.server.kill()
            self.server.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def uri(self, name: str, gateway: int = 0) -> str:
        return f"nbd://127.0.0.1:{self.options.base_port}/{name}"

    def node_pids(self) -> list[int]:
        return [self.server.pid] if self.server else []


class Null(Floor):
    """nbdkit keeping nothing, which shows what the benchmark and the machine add to every wait."""

    def plugin(self) -> list[str]:
        return ["null", "1G"]

    def host_flags(self, gateway: int, span_mib: int) -> Words:
        return [*super().host_flags(gateway, span_mib), "--null-server"]


class Drive(Cluster):
    """fio on one full file, with direct I/O and no syncs: the most that the drive allows, for one copy."""

    def start(self, data_mib: float, has_scaled_caches: bool) -> None:
        self.folder.mkdir()
        self.fio("--rw=write", "--bs=1m", "--iodepth=8", "--end_fsync=1")

    def fio(self, *flags: object) -> Json:
        output = call(
            "fio",
            "--name=drive",
            f"--filename={self.folder / 'file'}",
            f"--size={self.options.solo_mib}m",
            "--direct=1",
            "--ioengine=libaio",
            "--randrepeat=0",
            "--output-format=json",
            *flags,
        )
        job: Json = json.loads(output[output.index("{") :])["jobs"][0]
        return job

    def measure(self, mix: str, kib: int, depth: int, seconds: float) -> tuple[float, float]:
        """I/Os a second, and the median wait in ms."""
        pattern = {"read": "randread", "write": "randwrite", "seq-write": "write"}[mix]
        job = self.fio(
            f"--rw={pattern}", f"--bs={kib}k", f"--iodepth={depth}", "--time_based", f"--runtime={seconds:.0f}"
        )
        side = job["read" if mix == "read" else "write"]
        return side["iops"], side["clat_ns"]["percentile"]["50.000000"] / 1e6

    def node_pids(self) -> list[int]:
        return []

    def stop(self, keep_logs_in: Path) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
