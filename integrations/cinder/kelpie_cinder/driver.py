"""What Cinder calls. It only translates: the rules are in `volumes`, and in the nodes."""

import functools
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cinder import exception  # type: ignore[import-not-found]
from cinder.volume import configuration, driver, volume_types  # type: ignore[import-not-found]
from oslo_config import cfg  # type: ignore[import-not-found]

from .api import Api, Error, Refused
from .volumes import Limits, Volumes

LOG = logging.getLogger(__name__)
GIB = 1 << 30
QOS_KEYS = ("total_iops_sec", "total_bytes_sec")

OPTIONS = [
    cfg.ListOpt("kelpie_api", default=["127.0.0.1:341"], help="HOST:PORT of some nodes' APIs."),
    cfg.StrOpt("kelpie_ca_file", default="/etc/cinder/kelpie-ca.pem", help="What `kelpie certificate` prints."),
    cfg.StrOpt("kelpie_manager_token_file", default="/etc/cinder/kelpie-manager", help="A disk manager's token."),
    cfg.StrOpt("kelpie_mapper_token_file", default="/etc/cinder/kelpie-mapper", help="A mapper's token."),
    cfg.StrOpt("kelpie_outage", default="wait", choices=["wait", "fail"], help="What a request does in an outage."),
    cfg.IntOpt("kelpie_trash_days", default=0, min=0, max=36500, help="How long a deleted volume stays in the trash."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


def reported(method: Callable[..., Any]) -> Callable[..., Any]:
    """Only Cinder's own exceptions keep their words on the way to its API."""

    @functools.wraps(method)
    def translated(*arguments: Any, **options: Any) -> Any:
        try:
            return method(*arguments, **options)
        except Error as error:
            raise exception.VolumeBackendAPIException(data=str(error)) from error

    return translated


def limits_of(type_id: str | None) -> Limits | None:
    """Those that the volume's type leaves to its back end, if any. Nova enforces the others."""
    qos = type_id and volume_types.get_volume_type_qos_specs(type_id)["qos_specs"]
    if not qos or qos["consumer"] == "front-end":
        return None
    specs = qos["specs"]
    if any(key not in QOS_KEYS or not value.isdecimal() for key, value in specs.items()):
        if qos["consumer"] == "back-end":
            raise exception.InvalidQoSSpecs(reason=f"Kelpie takes only whole numbers for {' and '.join(QOS_KEYS)}")
        specs = {key: value for key, value in specs.items() if value.isdecimal()}
    return Limits(*(int(specs.get(key, 0)) or None for key in QOS_KEYS))


class Driver(driver.BaseVD):  # type: ignore[misc]
    VERSION = "0.4.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    @reported
    def do_setup(self, context: Any) -> None:
        settings = self.configuration
        files = (settings.kelpie_manager_token_file, settings.kelpie_mapper_token_file)
        manager, mapper = (Path(file).read_text(encoding="utf-8-sig").strip() for file in files)
        api = Api(settings.kelpie_api, settings.kelpie_ca_file)
        self._volumes = Volumes(api, manager, mapper, settings.kelpie_outage, settings.kelpie_trash_days)

    @reported
    def check_for_setup_error(self) -> None:
        self._volumes.check_tokens()

    @reported
    def _update_volume_stats(self) -> None:
        space = self._volumes.get("/v1/space?usage=skip")
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "kelpie",
            "vendor_name": "Kelpie",
            "driver_version": self.VERSION,
            "storage_protocol": "local",
            "total_capacity_gb": space["usable_bytes"] / GIB,
            "free_capacity_gb": space["free_bytes"] / GIB,
            "provisioned_capacity_gb": space["provisioned_bytes"] / GIB,
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            # Cinder would skip zeros even when it copies onto a used volume, as it does to reimage one.
            "sparse_copy_volume": False,
            "QoS_support": True,
            "multiattach": False,
            # Nova can't tell a guest that a local device has grown.
            "online_extend_support": False,
        }
        # This is the only call that Cinder makes regularly. One host's trouble mustn't keep back the figures.
        try:
            self._volumes.restore_devices()
        except Error as error:
            LOG.warning("Devices of restarted hosts will be restored later: %s", error)

    def _create(self, volume: Any, source: str | None = None, snapshot: str | None = None) -> None:
        limits = limits_of(volume.volume_type_id)
        self._volumes.create(volume.name_id, volume.size * GIB, source, snapshot)
        if limits:
            self._volumes.limit(volume.name_id, limits)

    def _note_server(self, volume: Any) -> None:
        # One of Cinder's own jobs has no server.
        server = next((it.instance_uuid for it in volume.volume_attachment if it.instance_uuid), volume.name_id)
        try:
            self._volumes.note_server(volume.name_id, server)
        except Refused as refusal:
            LOG.warning("Schedules can't tell which server has %s: %s", volume.name, refusal)

    @reported
    def create_volume(self, volume: Any) -> None:
        self._create(volume)

    @reported
    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        self._create(volume, src_vref.name_id)

    @reported
    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._create(volume, snapshot.volume.name_id, snapshot.id)

    @reported
    def delete_volume(self, volume: Any) -> None:
        try:
            self._volumes.delete(volume.name_id)
        except Refused as refusal:
            LOG.warning("%s was not deleted: %s", volume.name, refusal)
            raise exception.VolumeIsBusy(volume_name=volume.name) from refusal

    @reported
    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._volumes.extend(volume.name_id, new_size * GIB)

    @reported
    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        self._volumes.limit(volume.name_id, limits_of(new_type["id"]) or Limits())
        return True

    @reported
    def create_snapshot(self, snapshot: Any) -> None:
        self._volumes.create_snapshot(snapshot.volume.name_id, snapshot.id)

    @reported
    def delete_snapshot(self, snapshot: Any) -> None:
        self._volumes.delete_snapshot(snapshot.volume.name_id, snapshot.id)

    @reported
    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self._volumes.revert(volume.name_id, snapshot.id)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        # A rollback happens whole or not at all.
        return False

    @reported
    def initialize_connection(self, volume: Any, connector: dict[str, Any]) -> dict[str, Any]:
        # Cinder doesn't tell a driver when a type's limits are edited.
        if limits := limits_of(volume.volume_type_id):
            self._volumes.limit(volume.name_id, limits)
        self._note_server(volume)
        path = self._volumes.attach(volume.name_id, connector["host"])
        return {"driver_volume_type": "local", "data": {"device_path": path, "discard": True}}

    @reported
    def terminate_connection(self, volume: Any, connector: dict[str, Any] | None, **options: Any) -> bool:
        host = connector["host"] if connector else None
        # While Nova resizes a VM on its own host, two attachments share one device.
        if host and sum((it.connector or {}).get("host") == host for it in volume.volume_attachment) > 1:
            return True
        self._volumes.detach(volume.name_id, host)
        return False

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """Every node serves every disk."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """Reservations outlast restarts. Release 0.4.0 attached volumes without saying for which server."""
        try:
            self._note_server(volume)
        except Error as error:
            # Cinder would put a volume that works into the state `error`.
            LOG.warning("%s will be labelled with its server at the next start: %s", volume.name, error)

    def remove_export(self, context: Any, volume: Any) -> None:
        """There is none."""
