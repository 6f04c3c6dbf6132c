"""Block devices in memory that stand in for each host's drives, and caps on what a device does."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from . import machine
from .machine import BLKIO, MIB, Failure, call

# They take memory only for what is written.
SIZES_GIB = {"log": 32, "drive": 256}
JOURNAL_MIB = 64
# From Linux's ext4.h.
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


@dataclass(frozen=True)
class Caps:
    """For each second. Zero is no cap."""

    write_bps: int
    read_bps: int
    write_iops: int = 0
    read_iops: int = 0


MODEST_NVME = Caps(write_bps=1000 * MIB, read_bps=2000 * MIB, write_iops=60_000, read_iops=300_000)
# Six hosts' guests at a quarter of their load write 85 MiB/s, in three copies and a log, so their surges exceed it.
BUSY_DRIVE = Caps(write_bps=600 * MIB, read_bps=250 * MIB)


@contextlib.contextmanager
def in_memory(folder: Path, gib: int) -> Iterator[Path]:
    """Makes `folder`, which must be on tmpfs, the root of a journalled ext4 on a loop device of its own.

    The image has no name, the mount is in this process's namespace, and the device detaches with its last user. So
    nothing is left even after SIGKILL.
    """
    if not machine.has_private_namespaces():
        raise Failure("loop devices take root")
    image = folder.with_suffix(".image")
    folder.mkdir()
    # Tables that were left for later would be written in the middle of the load.
    eager = "lazy_itable_init=0,lazy_journal_init=0"
    try:
        call("mkfs.ext4", "-q", "-m0", "-T", "largefile4", "-J", f"size={JOURNAL_MIB}", "-E", eager, image, f"{gib}G")
        call("mount", "--no-mtab", "-o", "loop,noatime", image, folder)
    finally:
        image.unlink(missing_ok=True)
    try:
        yield folder
    finally:
        # A killed node's files stay open until the kernel has finished its I/O.
        call("umount", "--no-mtab", "--lazy", folder)


def kill(folder: Path) -> None:
    """Has every later write and sync fail, on a device that `in_memory` made."""
    assert folder.is_mount(), "this would stop a file system that isn't the row's own"
    root = os.open(folder, os.O_RDONLY)
    try:
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(root)


def can_cap() -> bool:
    return os.access(BLKIO / "blkio.throttle.write_bps_device", os.W_OK)


@contextlib.contextmanager
def capping(pids: Iterable[int], folders: Iterable[Path], caps: Caps) -> Iterator[None]:
    """Caps what these processes do, together, on the device of each folder. They must end before the block does."""
    if not can_cap():
        raise Failure("capping a drive takes root, and the blkio controller of cgroup v1")
    group = BLKIO / f"kelpie-compare-{os.getpid()}"
    with machine.finally_running("rmdir", group):
        group.mkdir()
        for device in set(map(machine.whole_device_of, folders)):
            for name, cap in vars(caps).items():
                (group / f"blkio.throttle.{name}_device").write_text(f"{device} {cap}")
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        yield
