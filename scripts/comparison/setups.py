"""What a row's cluster runs on."""

from argparse import Namespace
from dataclasses import dataclass

from .devices import BUSY_DRIVE, MODEST_NVME, Caps
from .hosts import NODES

COPIES = 3
# One copy in six is on the gateway's own host.
COPIES_SENT = COPIES * (NODES - 1) / NODES


@dataclass(frozen=True)
class Setup:
    """Unless it says otherwise, all nodes share the machine's drive."""

    tmpfs: bool = False
    # Each node has a log device and a drive of its own, in memory.
    devices: bool = False
    # The load is cut to what one drive can carry.
    quartered: bool = False
    capped: bool = False
    vhost: bool = False
    large_cache: bool = False
    # Each host's link. With none, the nodes share loopback.
    gbit: int = 0
    # There are `--nodes` nodes, and not six.
    is_large: bool = False

    @property
    def is_in_memory(self) -> bool:
        return self.tmpfs or self.devices

    @property
    def speed(self) -> float:
        return 0.25 if self.quartered else 1

    @property
    def caps(self) -> Caps | None:
        return MODEST_NVME if self.devices else BUSY_DRIVE if self.capped else None

    @property
    def link(self) -> float:
        """In bytes a second, each way. Zero means no cap."""
        return self.gbit * 1e9 / 8

    @property
    def link_takes(self) -> float:
        """The bytes a second that guests must write to fill their gateway's link."""
        return self.link / COPIES_SENT

    def span_mib(self, options: Namespace) -> int:
        """The size of six hosts' recorded disks: as large as 128 GiB of memory, or 60 GB of a drive, has room for."""
        return int(options.small_span_mib * (4 if self.devices else 2 if self.quartered else 1))

    def seconds_to_copy(self, size: float, hosts: int) -> float | None:
        """For that many hosts to fetch so many bytes between them, at their links' and drives' caps."""
        rates = [hosts * self.link] if self.link else []
        if self.caps:
            rates.append(min(self.caps.read_bps, self.caps.write_bps) * (hosts if self.devices else 1))
        return size / min(rates) if rates else None
