"""Cinder's operations, as commands on Kelpie's disks. Each may be killed and repeated.

A volume's disk is the one whose label has the volume's UUID. People may change its name, but it is mapped only under
its first, since Nova keeps a device's path.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode

from .api import Api, Error, Refused, Retry

LOG = logging.getLogger(__name__)

LABEL = "cinder/volume"
# The id of the disk that a clone was meant to be of.
SOURCE_LABEL = "cinder/source-disk"
# Every volume has the one OWNER, so Kelpie's schedules go by this to take a server's volumes together.
SERVER_LABEL = "cinder/server"
# It marks a disk in the trash, and what is left of a deleted disk whose snapshots were kept.
DELETED_LABEL = "kelpie/deleted"
OWNER = "cinder"

Json = dict[str, Any]


@dataclass(frozen=True)
class Limits:
    iops: int | None = None
    bytes_per_second: int | None = None


def disk_name(volume: str) -> str:
    return f"volume-{volume}"


def snapshot_name(snapshot: str) -> str:
    return f"snapshot-{snapshot}"


class Volumes:
    def __init__(
        self, api: Api, manager_token: str, mapper_token: str, outage: str = "wait", trash_days: int = 0
    ) -> None:
        self._api = api
        self._manager_token = manager_token
        self._mapper_token = mapper_token
        self._outage = outage
        self._trash = {"trash": {"seconds": trash_days * 24 * 3600, "snapshots": "keep"}} if trash_days else None
        # For each node, the start after which its devices were last seen to.
        self._lives: dict[str, str] = {}

    def get(self, target: str, token: str | None = None) -> Any:
        return self._api.persist(lambda: self._api.call(token or self._manager_token, "GET", target))

    def check_tokens(self) -> None:
        for token, wanted in [(self._manager_token, "disk-manager"), (self._mapper_token, "mapper")]:
            if (role := self.get("/v1/node", token)["role"]) not in (wanted, "administrator"):
                raise Error(f"a token with the role {wanted} is needed, and that one's is {role}")
        # A token with a prefix is refused this. Its listings would leave volumes out, which would then seem to be gone.
        self.get("/v1/node/counters")

    def create(self, volume: str, size: int, source: str | None = None, snapshot: str | None = None) -> None:
        """`source` is a volume, which is cloned as it is now, or else as of its `snapshot`."""
        # First, since its source may have been deleted by the time of a repeat.
        if not self._api.persist(lambda: self._find(volume)):
            parent = self._api.persist(lambda: self._existing(source)) if source else None
            origin = parent and parent["name"] + (f"@{snapshot_name(snapshot)}" if snapshot else "")
            labels = {LABEL: volume, SOURCE_LABEL: str(parent["id"])} if parent else {LABEL: volume}
            provision = {"provision": {"from": origin, "size": size, "labels": labels}}
            self._change(volume, lambda disk: None if disk else provision)
        # The source went by its name, which may just have been given to another disk. A repeat must see that too.
        made = self._api.persist(lambda: self._existing(volume))
        if made["parent"] and str(made["parent"]["id"]) != made["labels"].get(SOURCE_LABEL):
            raise Error(f"{made['name']} is a clone of another disk than its source; delete the volume, and try again")

    def delete(self, volume: str) -> None:
        # Snapshots that Cinder didn't make aren't its to delete.
        self._change(volume, lambda disk: disk and (self._trash or "delete_keeping_snapshots"))

    def extend(self, volume: str, size: int) -> None:
        self._command(volume, {"resize": {"size": size}})

    def limit(self, volume: str, limits: Limits) -> None:
        caps = {"iops": limits.iops, "bytes_per_second": limits.bytes_per_second, "burst_seconds": 1}
        self._command(volume, {"set_limits": {"limits": caps}})

    def create_snapshot(self, volume: str, snapshot: str) -> None:
        # Its name has a UUID, so only an earlier attempt can have taken it.
        self._command(volume, {"create_snapshot": {"snapshot": snapshot_name(snapshot)}}, done_if="name_taken")

    def delete_snapshot(self, volume: str, snapshot: str) -> None:
        command = {"delete_snapshot": {"snapshot": snapshot_name(snapshot)}}
        self._change(volume, lambda disk: disk and command, done_if="no_such_snapshot")

    def revert(self, volume: str, snapshot: str) -> None:
        self._command(volume, {"rollback": {"snapshot": snapshot_name(snapshot)}})

    def note_server(self, volume: str, server: str) -> None:
        command = {"label": {"labels": {SERVER_LABEL: server}}}
        self._change(volume, lambda disk: disk and disk["labels"].get(SERVER_LABEL) != server and command)

    def attach(self, volume: str, node: str) -> str:
        """Returns the path of a device on that node's host. It is refused while another host has the volume."""
        disk = self._api.persist(lambda: self._existing(volume))
        if others := set(disk["reserved_at"]) - {node}:
            why = "A device is one host's at a time, so its VM can move only by a cold migration"
            raise Refused("reserved", f"{disk['name']} is attached at {others.pop()}. {why}")
        if not disk["reserved_at"]:
            # A host that was down when the volume was taken from it still has its dead device, under the same name.
            self._unmap(volume, node)
        mapped = self._change(volume, lambda disk: self._map_command(self._require(volume, disk), node), "device")
        return str(mapped["device"])

    def detach(self, volume: str, node: str | None) -> None:
        """Without a node, from any. It is refused while the device is open, unless its host is marked down."""
        disk = self._api.persist(lambda: self._find(volume))
        for host in [node] if node else disk["reserved_at"] if disk else []:
            self._detach_from(volume, host)

    def restore_devices(self) -> None:
        """Maps again the volumes of each node that has started since the last call.

        A reboot removes a host's devices, and Nova then starts its VMs without asking Cinder.
        """
        for node in self.get("/v1/status")["nodes"]:
            name, life = node["name"], node["life"]
            if node["reporting"] and self._lives.get(name) != life and self._restore_devices_at(name):
                self._lives[name] = life

    def _restore_devices_at(self, node: str) -> bool:
        def if_reserved(disk: Json | None) -> Json | None:
            return self._map_command(disk, node) if disk and node in disk["reserved_at"] else None

        is_whole = True
        for disk in self._api.persist(lambda: self._list(label=LABEL, node=node)):
            try:
                self._change(disk["labels"][LABEL], if_reserved, "device")
            except Refused as refusal:
                LOG.warning("%s has no device at %s: %s", disk["name"], node, refusal)
                # Somebody else's reservation is no fault. A service that has yet to start is.
                is_whole &= refusal.reason == "reserved"
        return is_whole

    def _detach_from(self, volume: str, node: str) -> None:
        def if_ours(disk: Json | None) -> Json | None:
            if not disk or node not in disk["reserved_at"]:
                return None
            reservation = self._api.call(self._manager_token, "GET", self._path(disk["name"]))["reservation"]
            is_ours = reservation and reservation["owner"] == f"device:{OWNER}"
            return {"detach_if_down": {"node": node}} if is_ours else None

        try:
            self._change(volume, if_ours, "reservation")
        except Refused as refusal:
            if refusal.reason != "node_is_up":
                raise
            self._unmap(volume, node)

    def _map_command(self, disk: Json, node: str) -> Json:
        # A device's path is its disk's name. Any other name could be another volume's, in a path that Nova has kept.
        if disk["name"] != (name := disk_name(disk["labels"][LABEL])):
            raise Refused("renamed", f"a device needs its first name; run `kelpie disk rename {disk['name']} {name}`")
        return {"map": {"node": node, "owner": OWNER, "outage": self._outage}}

    def _unmap(self, volume: str, node: str) -> None:
        self._change(volume, lambda disk: disk and {"unmap": {"node": node, "owner": OWNER}}, "device")

    def _command(self, volume: str, command: Json, done_if: str | None = None) -> None:
        self._change(volume, lambda disk: self._require(volume, disk) and command, done_if=done_if)

    def _change(
        self, volume: str, choose: Callable[[Json | None], Any], kind: str = "commands", done_if: str | None = None
    ) -> Any:
        """Sends the command that `choose` gives for the volume's disk, if it gives any.

        The disk is looked at after the ticket is taken. So a rename in between, or a change to the same thing,
        supersedes the attempt.
        """
        name = disk_name(volume)
        token = self._mapper_token if kind == "device" else self._manager_token

        def attempt() -> Any:
            nonlocal name
            ticket = self._api.call(token, "POST", f"{self._path(name)}/ticket")
            disk = self._find(volume)
            if disk and disk["id"] != ticket["disk"]:
                name = disk["name"]
                raise Retry("the disk has been renamed")
            if not disk and ticket["disk"] is not None:
                raise Retry(f"the disk {name} lacks the label {LABEL}={volume}, so it isn't that volume's")
            if not (command := choose(disk)):
                return None
            return self._api.call(token, "POST", f"{self._path(name)}/{kind}", {"command": command, "ticket": ticket})

        try:
            return self._api.persist(attempt)
        except Refused as refusal:
            if refusal.reason != done_if:
                raise
            return None

    @staticmethod
    def _path(name: str) -> str:
        return f"/v1/disks/{quote(name, safe='')}"

    def _list(self, **wanted: str) -> list[Json]:
        disks = self._api.call(self._manager_token, "GET", f"/v1/disks?usage=skip&{urlencode(wanted)}")
        return [disk for disk in disks if DELETED_LABEL not in disk["labels"]]

    def _find(self, volume: str) -> Json | None:
        disks = self._list(label=f"{LABEL}={volume}")
        # A backup keeps a disk's labels, so restoring one beside its disk makes a twin.
        if len(disks) > 1:
            names = " and ".join(disk["name"] for disk in disks)
            raise Refused("twins", f"{names} are labelled as one volume; run `kelpie disk label COPY --remove {LABEL}`")
        return disks[0] if disks else None

    def _existing(self, volume: str) -> Json:
        return self._require(volume, self._find(volume))

    @staticmethod
    def _require(volume: str, disk: Json | None) -> Json:
        if not disk:
            raise Refused("no_such_disk", f"no disk has the label {LABEL}={volume}")
        return disk
