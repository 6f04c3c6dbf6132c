"""Running commands without ever hanging, and the kernel's own counts of what a server costs."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# A report, a status, or a row's figures by name.
Json = dict[str, Any]
Counters = dict[str, float]
Process = subprocess.Popen[str]
# Of a command line. Each is made a string.
Words = Sequence[object]

MIB = 1 << 20
BLKIO = Path("/sys/fs/cgroup/blkio")
CPU = Path("/sys/fs/cgroup/cpu")
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
FIRST_NETWORK = os.readlink("/proc/self/ns/net")
# Goes before a command that is to die with the thread that starts it.
TETHER = ["setpriv", "--pdeathsig", "KILL"]
# A thread that lasts as long as this process does.
PARENT = ThreadPoolExecutor(1)


class Failure(Exception):
    """A row can't be counted."""


def start_lasting(argv: Words, **how: Any) -> subprocess.Popen[Any]:
    """A server in a group of its own, which the kernel kills if this process dies."""
    words = [*TETHER, *map(str, argv)]
    return PARENT.submit(lambda: subprocess.Popen(words, start_new_session=True, **how)).result()


@contextlib.contextmanager
def finally_running(*argv: object) -> Iterator[None]:
    """Runs a command that cleans up once the block has ended, or this process has, even by SIGKILL.

    It is tried for half a minute, since killed processes take a while to go.
    """
    script = 'cat; for _ in $(seq 300); do "$@" 2>/dev/null && exit; sleep 0.1; done; "$@"'
    words = ["sh", "-c", script, "sh", *map(str, argv)]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True):
        yield


@contextlib.contextmanager
def running(argv: Words, **streams: Any) -> Iterator[Process]:
    """A process in a group of its own, so that whatever it starts ends with it if the block is left early."""
    process = subprocess.Popen(
        [str(word) for word in argv], stdin=subprocess.DEVNULL, text=True, start_new_session=True, **streams
    )
    try:
        yield process
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def call(*argv: object, env: Mapping[str, str] | None = None, seconds: float = 120) -> str:
    name = " ".join(map(str, [Path(str(argv[0])).name, *argv[1:8]]))
    with running(argv, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            output, complaint = process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            raise Failure(f"`{name} ...` took over {seconds} s") from None
    if process.returncode:
        raise Failure(f"{complaint.strip()} (`{name} ...`)")
    return output


def wait_until(condition: Callable[[], object], what: str, seconds: float = 180, pause: float = 0.2) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"waited {seconds} s for {what}")
        time.sleep(pause)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


def enter_private_namespaces() -> bool:
    """From now on, the network and new mounts are only this process's and its children's, and end with them.

    It takes root, and must come before any thread is started.
    """
    if ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWNS):
        return False
    call("mount", "--make-rslave", "/")
    call("ip", "link", "set", "lo", "up")
    return True


def has_private_namespaces() -> bool:
    return os.readlink("/proc/self/ns/net") != FIRST_NETWORK


def started_as(*words: str) -> list[int]:
    """The processes whose command lines begin so."""
    prefix, found = "\0".join(words).encode(), []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes().startswith(prefix):
                found.append(int(pid))
    return found


def proc_field(pid: int, file: str, name: str) -> int:
    lines = Path(f"/proc/{pid}/{file}").read_text().splitlines()
    return next((int(line.split()[1]) for line in lines if line.startswith(f"{name}:")), 0)


def cpu_seconds(pid: int) -> float:
    """Of all its threads, user and system."""
    from_third = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(from_third[11]) + int(from_third[12])) / os.sysconf("SC_CLK_TCK")


def machine_cpu_seconds() -> float:
    user, nice, system, _idle, _iowait, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def confine(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        # It may have ended, or be one of io_uring's that the kernel won't move.
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread), cores)


def peak_memory_mib(pid: int) -> float:
    return proc_field(pid, "status", "VmHWM") / 1024


def forget_peak_memory(pid: int) -> None:
    Path(f"/proc/{pid}/clear_refs").write_text("5")


def sent_on(interface: str, pid: int | str = "self") -> tuple[int, int]:
    """Bytes and packets, in that process's namespace."""
    lines = (line.replace(":", " ").split() for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines())
    fields = next(line for line in lines if line[0] == interface)
    return int(fields[9]), int(fields[10])


def drive_of(folder: Path) -> Path | None:
    """Its folder in sysfs, or None if it is on no drive."""
    device = os.stat(folder).st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    return path.resolve() if path.exists() else None


def whole_device_of(folder: Path) -> str:
    """Its major and minor numbers, as control groups take them."""
    drive = drive_of(folder)
    if not drive:
        raise Failure(f"{folder} is on no drive")
    return ((drive.parent if (drive / "partition").exists() else drive) / "dev").read_text().strip()


def space_mib(folder: Path) -> float:
    total = 0
    for path in Path(folder).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += 512 * path.stat().st_blocks
    return total / MIB


def counters(pids: list[int], folder: Path, traffic: tuple[int, int]) -> Counters:
    """`drive` is what these processes wrote. `device` adds the file system's journal, and everybody else's writes."""
    drive, (sent, packets) = drive_of(folder), traffic
    return {
        "cpu": sum(map(cpu_seconds, pids)),
        "machine_cpu": machine_cpu_seconds(),
        "drive": sum(proc_field(pid, "io", "write_bytes") for pid in pids),
        "device": 512 * int((drive / "stat").read_text().split()[6]) if drive else 0,
        "sent": sent,
        "packets": packets,
    }


def growth(earlier: Counters, later: Counters) -> Counters:
    return {name: later[name] - earlier[name] for name in earlier}


def await_quiet(count: Callable[[], Counters], quiet_seconds: int, seconds_max: int = 30) -> None:
    """Waits until `count()` shows next to nothing being written or sent: what a load left behind is its cost too."""
    deadline, last, quiet = time.monotonic() + seconds_max, count(), 0
    while quiet < quiet_seconds and time.monotonic() < deadline:
        time.sleep(1)
        now = count()
        change, last = growth(last, now), now
        quiet = quiet + 1 if change["drive"] + change["sent"] < 2 * MIB else 0


@contextlib.contextmanager
def drive_limiter(pid: int, folder: Path) -> Iterator[Callable[[int], None]]:
    """Yields a function that caps one process's reads, and its writes, at so many a second. It takes root."""
    if not drive_of(folder) or not (BLKIO / "blkio.throttle.write_iops_device").exists():
        raise Failure("slowing a drive takes a real one, and the blkio controller of cgroup v1")
    device = whole_device_of(folder)
    with control_group(BLKIO, pid) as group:

        def limit(operations: int) -> None:
            for kind in ("read", "write"):
                (group / f"blkio.throttle.{kind}_iops_device").write_text(f"{device} {operations}")

        try:
            yield limit
        finally:
            limit(0)


@contextlib.contextmanager
def cpu_limiter(pid: int) -> Iterator[Callable[[float, int], None]]:
    """Yields a function that gives one process so many cores' time in each period. It takes root."""
    if not (CPU / "cpu.cfs_quota_us").exists():
        raise Failure("limiting CPU takes the cpu controller of cgroup v1")
    with control_group(CPU, pid) as group:

        def limit(cores: float, period_us: int) -> None:
            (group / "cpu.cfs_period_us").write_text(str(period_us))
            (group / "cpu.cfs_quota_us").write_text(str(round(cores * period_us)))

        yield limit


@contextlib.contextmanager
def control_group(controller: Path, pid: int) -> Iterator[Path]:
    group = controller / f"kelpie-compare-{pid}"
    with finally_running("rmdir", group):
        group.mkdir()
        try:
            (group / "cgroup.procs").write_text(str(pid))
            yield group
        finally:
            with contextlib.suppress(OSError):
                (controller / "cgroup.procs").write_text(str(pid))
