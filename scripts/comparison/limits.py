"""The best that a row could show on this machine, worked out from what its links, cores and drive can do.

It is a bound on any server that keeps three synced, checksummed copies on hosts chosen by hashing, encrypts what it
sends, and confirms each read with two other hosts. The server's own logic is free, so no real one can reach it.
"""

import functools
import json
import math
import os
import socket
import statistics
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import devices, machine
from .clusters import REPAIR_AFTER_SECONDS, Drive, host_disks
from .hosts import GATEWAYS, NODES
from .machine import MIB, Json, Words, call
from .setups import COPIES, COPIES_SENT, Setup
from .six_hosts import seed_of, storm_flags
from .trial import HOST_PEAK_RATE

# Of the mix `4k`.
WRITE_SHARE, WRITES_PER_FLUSH = 0.7, 8
REMOTE_READ_SHARE = 1 - COPIES / NODES
# AES-256-GCM with VAES, and CRC32C of data that isn't in a cache, on one core of an AMD EPYC.
CIPHER_SECONDS_PER_BYTE = 78e-6 / MIB
CHECKSUM_SECONDS_PER_BYTE = 0.3e-6 / 4096


@dataclass(frozen=True)
class Costs:
    """In seconds. Sockets' figures are those of both ends together, with nobody to wake."""

    message: float
    socket_byte: float
    sync: float
    read: float
    # CPU time, which only tmpfs takes, since a drive fetches the bytes itself.
    stored_byte: float


def median_seconds(step: Callable[[], object], times: int = 500) -> float:
    def timed() -> float:
        began = time.perf_counter()
        step()
        return time.perf_counter() - began

    return statistics.median(timed() for _ in range(times))


def socket_seconds(size: int) -> float:
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sender:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with server.accept()[0] as receiver:
            data = bytearray(size)
            return median_seconds(lambda: receiver.recv_into(data, sender.send(data), socket.MSG_WAITALL))


def sync_seconds(folder: Path, size: int = 4096) -> float:
    """To overwrite so much and sync it."""
    with tempfile.TemporaryFile(dir=folder) as file:
        data = os.urandom(size)

        def save() -> None:
            os.pwrite(file.fileno(), data, 0)
            os.fdatasync(file.fileno())

        return median_seconds(save)


@functools.cache
def drive_speed(folder: Path, mix: str, kib: int, depth: int) -> tuple[float, float]:
    """As `Drive.measure`."""
    drive = Drive(folder / "fio", Namespace(solo_mib=512), Setup())
    try:
        drive.start(0, has_scaled_caches=False)
        return drive.measure(mix, kib, depth, seconds=1)
    finally:
        drive.stop(folder)


@functools.cache
def costs_in(folder: Path) -> Costs:
    is_drive, message, large = machine.drive_of(folder) is not None, socket_seconds(100), 60 << 10
    return Costs(
        message=message,
        socket_byte=max(0, socket_seconds(large) - message) / large,
        sync=sync_seconds(folder),
        read=drive_speed(folder, "read", 4, 1)[1] / 1000 if is_drive else 0,
        stored_byte=0 if is_drive else sync_seconds(folder, MIB) / MIB,
    )


@functools.cache
def costs_on_devices(tmpfs: Path) -> Costs:
    with devices.in_memory(tmpfs / "limit", devices.SIZES_GIB["log"]) as folder:
        return costs_in(folder)


class Machine:
    """What one run of one row has to work with."""

    def __init__(self, options: Namespace, setup: Setup, seed: int) -> None:
        self.options, self.setup, self.seed, self.folder = options, setup, seed, options.work[setup.is_in_memory]
        self.costs = costs_on_devices(self.folder) if setup.devices else costs_in(self.folder)
        self.cores, self.link = len(os.sched_getaffinity(0)), setup.link

    def byte_seconds(self, write_share: float) -> float:
        """The CPU time of all hosts for one of a guest's bytes."""
        costs = self.costs
        hop = costs.socket_byte + 2 * CIPHER_SECONDS_PER_BYTE
        write = COPIES_SENT * hop + COPIES * (CHECKSUM_SECONDS_PER_BYTE + costs.stored_byte)
        read = REMOTE_READ_SHARE * hop + costs.stored_byte
        return costs.socket_byte + CHECKSUM_SECONDS_PER_BYTE + write_share * write + (1 - write_share) * read

    def fair_queue(self, seeds: list[int], speed: float, flags: Words = ()) -> Json:
        """The waits of hosts with these seeds, if only their links or a shared drive held them up, or else the cores.

        Each host is given the whole of that drive, as if no two ever surged at once.
        """
        rate = self.setup.link_takes or self.cores / self.byte_seconds(1)
        if self.setup.quartered:
            cap = self.setup.caps.write_bps if self.setup.caps else math.inf
            rate = min(rate, min(cap, MIB * drive_speed(self.folder, "seq-write", 1024, 16)[0]) / COPIES)
        speed *= self.options.rate / HOST_PEAK_RATE
        with tempfile.TemporaryDirectory() as folder:
            bench, paths = [self.options.bench, "bench"], [f"{folder}/{seed}" for seed in seeds]
            for seed, path in zip(seeds, paths, strict=True):
                call(*bench, "host", "--ideal", round(rate), "--seed", seed, "--speed", speed, *flags, "--out", path)
            phase: Json = json.loads(call(*bench, "merge", *paths, "--json"))["before"]
        return phase

    def recorded_cpu_us(self) -> float:
        """At this rate next to nothing can be batched, so each request pays for its own messages."""
        load = json.loads(call(self.options.bench, "bench", "host", "--describe", "--json"))
        ios = load["ios_per_second"]
        # The server has half of a guest's request and of its reply. A write or a confirmation calls two other hosts.
        messages = 1 + load["flushes_per_second"] / ios + 4 + 2 * (1 - load["write_share"]) * REMOTE_READ_SHARE
        size = 1e6 * load["mb_per_second"] / ios
        return float(1e6 * (messages * self.costs.message + size * self.byte_seconds(load["write_share_of_bytes"])))


Limit = Callable[[Machine], Json]


def six_hosts(at: Machine, flags: Words = ()) -> Json:
    """A write waits for its turn in the ideal queue, and then as long as a lone one does."""
    write, read = lone_write(at)["median"], lone_read(at)["median"]
    figures: Json = {"cpu": at.recorded_cpu_us(), "drive_bytes_before": None if at.setup.tmpfs else COPIES}
    for side, hosts in ("before", NODES), ("after", NODES - 1):
        phase = at.fair_queue([seed_of(host, at.seed) for host in range(hosts)], at.setup.speed, flags)
        queued = {name: phase["durable_write"][f"{name}_ms"] for name in ("p99", "p999", "max")}
        queued |= {"median": phase["durable_write"]["p50_ms"], "calm_p99": phase["calm_durable_write"]["p99_ms"]}
        figures |= {f"{name}_{side}": write + wait for name, wait in queued.items()}
        figures |= {f"{name}_{side}": read for name in ("read_median", "calm_read_p99")}
    # Every second disk is a clone. What those and the snapshots come to hold depends on the server.
    lost_bytes = COPIES * MIB * sum(host_disks(at.options, at.setup.span_mib(at.options)).values()) / 2
    return figures | {"repair": REPAIR_AFTER_SECONDS + (at.setup.seconds_to_copy(lost_bytes, NODES - 1) or 0)}


def storms(at: Machine) -> Json:
    """The storms' bytes aren't in the limit for CPU, so there is none."""
    return six_hosts(at, storm_flags(at.setup)) | {"cpu": None}


def fast_host(speed: int) -> Limit:
    def limit(at: Machine) -> Json:
        waits = at.fair_queue([at.seed], speed)["durable_write"]
        return {"p99": waits["p99_ms"], "p999": waits["p999_ms"], "kept_up": 100}

    return limit


def spread(at: Machine) -> Json:
    """At 4 KiB no link or drive has a queue, so every request could wait only what a lone one does."""
    write, read, flushes = lone_write(at)["median"], lone_read(at)["median"], WRITE_SHARE / WRITES_PER_FLUSH
    # Hardly any copy is on the gateway's own host, but its log can be.
    calls = 2 + (1 - WRITE_SHARE)
    cpu = 1e6 * ((1 + flushes + 2 * calls) * at.costs.message + 4096 * at.byte_seconds(WRITE_SHARE))
    lost_bytes = COPIES * GATEWAYS * at.options.scattered_blocks * 4096 / at.options.nodes
    copying = at.setup.seconds_to_copy(lost_bytes, at.options.nodes - 1) or 0
    figures = {"cpu": cpu, "cpu_less_rest": cpu, "repair": REPAIR_AFTER_SECONDS + copying}
    for side in "before", "after":
        figures |= {f"{name}_{side}": write for name in ("median", "p99", "p999", "calm_p99")}
        figures |= {f"{name}_{side}": read for name in ("read_median", "read_p99", "calm_read_p99")}
    return figures | {"drive_bytes_before": COPIES, "calls_before": calls}


def saturated(mix: str, kib: int, depth: int, write_share: float, disks: int = 1) -> Limit:
    """Of disks on one gateway. All that is in flight on a disk may share each message."""

    def limit(at: Machine) -> Json:
        size, costs = kib << 10, at.costs
        bounds = {
            "by_cores": at.cores / (size * at.byte_seconds(write_share) + (1 + 2 * COPIES) * costs.message / depth),
            # One thread must empty a disk's socket, or fill it.
            "by_socket": disks / (size * costs.socket_byte / 2 + costs.message / depth),
        }
        if at.link:
            each_way = write_share * COPIES_SENT, (1 - write_share) * REMOTE_READ_SHARE
            bounds["by_link"] = at.link / (size * max(each_way))
        if machine.drive_of(at.folder):
            shares = {mix: COPIES * write_share} | {"read": 1 - write_share}
            seconds = sum(share / drive_speed(at.folder, kind, kib, 128)[0] for kind, share in shares.items() if share)
            bounds["by_drive"] = 1 / seconds
        rate = min(bounds.values())
        return bounds | {"rate": rate, "mib": rate * size / MIB}

    return limit


def lone_write(at: Machine) -> Json:
    """To the gateway, to a keeper, to its drive and all the way back; and then the flush, to the gateway and back."""
    return {"median": 1000 * (6 * at.costs.message + 4096 * at.byte_seconds(1) + at.costs.sync)}


def lone_read(at: Machine) -> Json:
    return {"median": 1000 * (4 * at.costs.message + 4096 * at.byte_seconds(0) + at.costs.read)}


def misaligned(kib: int) -> Limit:
    """Writes in order can be merged, so a stream of them need not move or read one block more."""
    return lambda at: {"ratio": 1, "read_growth": 1, "mib": saturated("seq-write", kib, 32, 1)(at)["mib"]}


def neighbour(at: Machine) -> Json:
    return {"p99_growth": 1}


def cost(at: Machine) -> Json:
    return {"drive": COPIES, "network": COPIES_SENT, "cpu": at.recorded_cpu_us()}
