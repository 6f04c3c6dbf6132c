"""Where a cluster's nodes run: all together on loopback, or each on a host with its own cores and a capped link."""

import os
import subprocess
from pathlib import Path

from . import machine
from .machine import Failure, call

NODES = 6
# Of a large cluster: the first so many nodes have guests.
GATEWAYS = 4
# RFC 2544 sets these addresses aside for benchmarks. They exist only in namespaces that this file makes.
NETWORK, SWITCH_ADDRESS = "198.18.0.0/24", "198.18.0.254"
MTU = 9000
# Four of the largest packets that the kernel makes, or 0.2 ms at 10 Gbit/s. With less, the shaper falls short.
BURST = "256k"
# What each of a switch port's queues holds, as time on the link.
QUEUE_SECONDS = 0.02


def share_of(cores: list[int], host: int, hosts: int) -> list[int]:
    """With fewer cores than hosts, some share one."""
    each = max(1, len(cores) // hosts)
    return [cores[place % len(cores)] for place in range(host * each, (host + 1) * each)]


class Loopback:
    """Every node has all the cores, and the network costs only CPU time."""

    def __init__(self) -> None:
        self.cores = sorted(os.sched_getaffinity(0))

    def address(self, host: int) -> str:
        return "127.0.0.1"

    def cores_of(self, host: int) -> list[int]:
        return self.cores

    def enter(self, host: int) -> list[str]:
        """Goes before a command that is to run on that host."""
        return ["taskset", "--cpu-list", ",".join(map(str, self.cores_of(host)))]

    def sent_by(self, host: int) -> int:
        """Bytes, on its own link, if it has one."""
        return 0

    def sent(self) -> tuple[int, int]:
        """Bytes and packets, of all hosts."""
        return machine.sent_on("lo")

    def close(self) -> None:
        pass


class Crowded(Loopback):
    """The gateways have half of the cores, each its own. In a fleet, other hosts' work wouldn't hold them up."""

    def cores_of(self, host: int) -> list[int]:
        half = len(self.cores) // 2
        return share_of(self.cores[:half] or self.cores, host, GATEWAYS) if host < GATEWAYS else self.cores[half:]


class Switched(Loopback):
    """Each host is a network namespace with a sixth of the cores. The switch is in this process's own namespace.

    Both ends of a link have three queues, served in strict priority. A host's are Linux's default, `pfifo_fast`, which
    goes by `SO_PRIORITY`. That doesn't cross a wire, so the switch goes by DSCP, as a real one can be told to.
    """

    def __init__(self, gbit: int) -> None:
        if not machine.has_private_namespaces():
            raise Failure("capped links take root")
        super().__init__()
        self.anchors: list[subprocess.Popen[bytes]] = []
        call(*f"ip link add switch mtu {MTU} up type bridge".split())
        try:
            call(*f"ip address add {SWITCH_ADDRESS}/24 dev switch".split())
            for host in range(NODES):
                self.plug_in(host, gbit)
        except BaseException:
            self.close()
            raise

    def plug_in(self, host: int, gbit: int) -> None:
        # It keeps the namespace for as long as this process keeps the pipe, however this process ends.
        anchor = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE, start_new_session=True)
        self.anchors.append(anchor)
        namespace = Path(f"/proc/{anchor.pid}/ns/net")
        machine.wait_until(lambda: not namespace.samefile("/proc/self/ns/net"), "a namespace", 30, pause=0.002)

        port, shaper = f"port{host}", f"ceil {gbit}gbit burst {BURST} cburst {BURST} quantum 65536"
        at_switch = [
            f"ip link add {port} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {anchor.pid}",
            f"ip link set {port} master switch up",
            f"tc qdisc add dev {port} root handle 1: htb default 11",
            f"tc class add dev {port} parent 1: classid 1:1 htb rate {gbit}gbit {shaper}",
        ]
        for band in range(3):
            at_switch += [
                f"tc class add dev {port} parent 1:1 classid 1:1{band} htb rate 1mbit {shaper} prio {band}",
                f"tc qdisc add dev {port} parent 1:1{band} bfifo limit {round(QUEUE_SECONDS * gbit * 1e9 / 8)}",
            ]
        # DSCP 32 and over go first, and 8 to 15 last.
        for field, band in ("0x80 0x80", 0), ("0x20 0xe0", 2):
            at_switch += [f"tc filter add dev {port} parent 1: protocol ip u32 match ip tos {field} flowid 1:1{band}"]
        at_host = [
            f"ip address add {self.address(host)}/24 dev eth0",
            "ip link set lo up",
            "ip link set eth0 up",
            f"tc qdisc add dev eth0 root handle 1: tbf rate {gbit}gbit burst {BURST} latency {QUEUE_SECONDS}s",
            "tc qdisc add dev eth0 parent 1:1 pfifo_fast",
        ]
        for command in at_switch:
            call(*command.split())
        for command in at_host:
            call(*self.enter(host), *command.split())

    def set_forwarding(self, is_on: bool) -> None:
        """A switch that doesn't forward leaves the links up, so that hosts notice only by their silence."""
        for host in range(NODES):
            call("ip", "link", "set", f"port{host}", *(["master", "switch"] if is_on else ["nomaster"]))

    def address(self, host: int) -> str:
        return f"198.18.0.{host + 1}"

    def cores_of(self, host: int) -> list[int]:
        return share_of(self.cores, host, NODES)

    def enter(self, host: int) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.anchors[host].pid}/ns/net", *super().enter(host)]

    def sent_by(self, host: int) -> int:
        return machine.sent_on("eth0", self.anchors[host].pid)[0]

    def sent(self) -> tuple[int, int]:
        ports = [machine.sent_on(f"port{host}") for host in range(NODES)]
        return sum(sent for sent, _ in ports), sum(packets for _, packets in ports)

    def close(self) -> None:
        # By name, since a namespace lingers while its sockets close, and the next cluster needs the names at once.
        for link in ["switch", *(f"port{host}" for host in range(len(self.anchors)))]:
            subprocess.run(["ip", "link", "delete", link], capture_output=True, check=False)
        while self.anchors:
            self.anchors.pop().communicate()
