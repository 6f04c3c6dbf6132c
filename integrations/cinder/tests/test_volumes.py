"""The driver against a running cluster, which `$KELPIE` reaches. `cinder.rs`, a test of real clusters, runs these."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from types import SimpleNamespace
from unittest import mock

from kelpie_cinder.api import Api, Error, Refused, Retry
from kelpie_cinder.volumes import LABEL, Limits, Volumes

MIB = 1 << 20
ADDRESS = os.environ["KELPIE_API"]
# A test may share its machine with hundreds of others.
TIMEOUT = 150
OUTCOME_UNKNOWN = 3


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def kelpie(line):
    while True:
        try:
            return json.loads(run(os.environ["KELPIE"], *line.split(), "--json"))
        except subprocess.CalledProcessError as failure:
            if failure.returncode != OUTCOME_UNKNOWN:
                raise


def new_id():
    return str(uuid.uuid4())


def setUpModule():
    global AUTHORITY, TOKENS
    AUTHORITY = tempfile.NamedTemporaryFile("w")
    print(run(os.environ["KELPIE"], "certificate"), file=AUTHORITY, flush=True)
    TOKENS = [kelpie(f"token create t{new_id()} --role {role}")["token"] for role in ["disk-manager", "mapper"]]


def connect(addresses=(ADDRESS,), kind=Api, timeout=TIMEOUT):
    return Volumes(kind(addresses, AUTHORITY.name, timeout), *TOKENS)


def load_driver():
    """The class that Cinder calls, over stand-ins for Cinder."""
    cinder = mock.MagicMock()
    cinder.driver.BaseVD = object
    with mock.patch.dict(sys.modules, dict.fromkeys(["cinder", "cinder.volume", "oslo_config"], cinder)):
        from kelpie_cinder.driver import Driver
    driver = Driver.__new__(Driver)
    driver.configuration, driver._volumes = mock.MagicMock(), connect()
    return driver


class LosingAnswers(Api):
    """Every command is carried out, and the first answer to each is lost."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.last = None

    def call(self, token, method, target, body=None):
        answer = super().call(token, method, target, body)
        if body and self.last != body["command"]:
            self.last = body["command"]
            raise Retry("lost")
        return answer


class Killed(BaseException):
    pass


class Disks(unittest.TestCase):
    def io(self, volume, command):
        run("qemu-io", "-f", "raw", kelpie(f"disk url volume-{volume}")["url"], "-c", command)

    def names(self, volume):
        return [disk["name"] for disk in kelpie(f"disk list --label {LABEL}={volume}")]

    def test_a_volumes_life_although_answers_are_lost_and_all_is_repeated(self):
        volumes = connect(kind=LosingAnswers)
        volumes.check_tokens()
        volume, snapshot, past, present = (new_id() for _ in range(4))

        def twice(operation, *arguments):
            operation(*arguments)
            operation(*arguments)

        twice(volumes.create, volume, MIB)
        self.io(volume, "write -P 1 0 64k")
        volumes.create_snapshot(volume, snapshot)
        self.io(volume, "write -P 2 0 64k")
        volumes.create_snapshot(volume, snapshot)
        twice(volumes.create, past, 2 * MIB, volume, snapshot)
        twice(volumes.create, present, MIB, volume)
        twice(volumes.revert, volume, snapshot)
        self.io(volume, "read -P 1 0 64k")
        twice(volumes.extend, volume, 3 * MIB)
        twice(volumes.limit, volume, Limits(iops=500))
        shown = kelpie(f"disk show volume-{volume}")
        self.assertEqual((shown["size"], shown["limits"]["iops"]), (3 * MIB, 500))

        twice(volumes.delete_snapshot, volume, snapshot)
        twice(volumes.delete, volume)
        volumes.create(present, MIB, volume)
        self.io(past, "read -P 1 0 64k")
        self.io(past, "read -P 0 1M 1M")
        self.io(present, "read -P 2 0 64k")
        self.assertEqual(self.names(volume), [])
        with self.assertRaises(Refused):
            volumes.extend(volume, 4 * MIB)

    def test_a_volume_in_the_trash_has_gone_until_it_is_undeleted(self):
        volumes, volume = Volumes(LosingAnswers([ADDRESS], AUTHORITY.name, TIMEOUT), *TOKENS, trash_days=7), new_id()
        volumes.create(volume, MIB)
        self.io(volume, "write -P 1 0 64k")
        volumes.delete(volume)
        volumes.delete(volume)
        with self.assertRaises(Refused):
            volumes.extend(volume, 2 * MIB)
        kelpie(f"disk undelete volume-{volume}")
        volumes.extend(volume, 2 * MIB)
        self.io(volume, "read -P 1 0 64k")

    def test_a_volume_goes_by_its_label_and_no_other_disk_is_harmed(self):
        volumes, volume = connect(), new_id()
        volumes.create(volume, MIB)
        kelpie(f"disk rename volume-{volume} renamed")
        kelpie(f"disk create volume-{volume} --size 1M")
        volumes.extend(volume, 2 * MIB)
        self.assertEqual(
            [kelpie(f"disk show {name}")["size"] for name in ["renamed", f"volume-{volume}"]], [2 * MIB, MIB]
        )

        kelpie(f"disk create twin --size 1M --label {LABEL}={volume}")
        with self.assertRaisesRegex(Error, "--remove"):
            volumes.delete(volume)
        kelpie(f"disk label twin --remove {LABEL}")

        kelpie("snapshot create renamed@operators")
        volumes.delete(volume)
        [left] = self.names(volume)
        self.assertEqual([it["name"] for it in kelpie(f"snapshot list {left}")], ["operators"])
        with self.assertRaises(Error):
            connect(timeout=0).delete(volume)
        kelpie(f"disk show volume-{volume}")

    def test_a_repeat_never_takes_a_clone_of_another_disk_for_its_volume(self):
        volumes, source, other, clone = connect(), new_id(), new_id(), new_id()
        volumes.create(source, MIB)
        volumes.create(other, MIB)

        class SwappingNames(Api):
            def call(self, token, method, target, body=None):
                if not body:
                    return super().call(token, method, target)
                kelpie(f"disk rename volume-{source} moved-{source}")
                kelpie(f"disk rename volume-{other} volume-{source}")
                self.persist(lambda: Api.call(self, token, method, target, body))
                raise Killed

        with self.assertRaises(Killed):
            connect(kind=SwappingNames).create(clone, MIB, source)
        with self.assertRaisesRegex(Error, "another disk"):
            volumes.create(clone, MIB, source)
        volumes.delete(clone)
        volumes.create(clone, MIB, source)
        self.assertEqual(kelpie(f"disk show volume-{clone}")["parent"]["disk"], f"moved-{source}")

    def test_cinder_is_never_told_that_it_may_skip_zeros(self):
        """Bug 4365. It would, when it reimages a used volume."""
        driver = load_driver()
        with mock.patch.object(Volumes, "restore_devices"):
            driver._update_volume_stats()
        self.assertFalse(driver._stats.get("sparse_copy_volume"))

    def test_an_attached_volume_says_which_server_has_it(self):
        """Bug 4368."""
        driver, name = load_driver(), new_id()
        driver._volumes.create(name, MIB)

        def used_by(*servers):
            attachments = [SimpleNamespace(instance_uuid=it) for it in servers]
            return SimpleNamespace(name=name, name_id=name, volume_type_id=None, volume_attachment=attachments)

        def server():
            return kelpie(f"disk show volume-{name}")["labels"].get("cinder/server")

        driver.ensure_export(None, used_by("first"))
        self.assertEqual(server(), "first")
        for servers, expected in [([None, "second"], "second"), ([], name)]:
            with mock.patch.object(Volumes, "attach"):
                driver.initialize_connection(used_by(*servers), {"host": "n0"})
            self.assertEqual(server(), expected)

    def test_another_owners_reservation_is_neither_ended_nor_deleted(self):
        volumes, volume = connect(), new_id()
        volumes.create(volume, MIB)
        kelpie(f"disk attach volume-{volume} --node n1 --owner other")
        volumes.detach(volume, "n1")
        volumes.detach(volume, None)
        with self.assertRaises(Refused):
            volumes.delete(volume)
        self.assertEqual(kelpie(f"disk show volume-{volume}")["reservation"]["owner"], "other")

    def test_a_dead_node_is_passed_over_and_no_failure_is_taken_for_absence(self):
        volume = new_id()
        with socket.create_server(("127.0.0.1", 0)) as closed:
            dead = f"127.0.0.1:{closed.getsockname()[1]}"
        connect([dead, ADDRESS]).create(volume, MIB)
        wrong_token = Volumes(Api([ADDRESS], AUTHORITY.name), "wrong", "wrong")
        for volumes in [connect([dead], timeout=0), wrong_token]:
            for operation in [volumes.delete, lambda it, volumes=volumes: volumes.delete_snapshot(it, new_id())]:
                with self.assertRaises(Error) as raised:
                    operation(volume)
                self.assertNotIsInstance(raised.exception, Refused)
        self.assertEqual(len(self.names(volume)), 1)
        with self.assertRaisesRegex(Error, "role disk-manager"):
            Volumes(Api([ADDRESS], AUTHORITY.name), *reversed(TOKENS)).check_tokens()

    def test_a_volume_is_taken_from_a_host_that_is_down(self):
        volumes, volume = connect(), new_id()
        volumes.create(volume, MIB)
        kelpie(f"disk attach volume-{volume} --node n4 --owner device:cinder")
        pid = int(os.environ["PID_OF_N4"])
        os.kill(pid, signal.SIGSTOP)
        try:
            while any(node["name"] == "n4" and node["state"] == "up" for node in volumes.get("/v1/status")["nodes"]):
                time.sleep(0.2)
            volumes.detach(volume, "n4")
        finally:
            os.kill(pid, signal.SIGCONT)
        volumes.delete(volume)


class Devices(unittest.TestCase):
    """These run on n0's host, which has devices."""

    def test_a_volume_is_one_hosts_and_its_device_comes_back_after_a_reboot(self):
        volumes, volume = connect(kind=LosingAnswers), new_id()
        volumes.create(volume, MIB)
        path = volumes.attach(volume, "n0")
        with open(path, "r+b", buffering=0) as device:
            self.assertEqual(volumes.attach(volume, "n0"), path)
            device.write(b"saved")
            os.fsync(device)
            with self.assertRaisesRegex(Refused, "attached at n0"):
                volumes.attach(volume, "n1")
            with self.assertRaisesRegex(Refused, "in use"):
                volumes.detach(volume, "n0")

        # The volume is taken while its host is away, which leaves a dead device there.
        kelpie(f"disk detach volume-{volume} --node n0 --force")
        self.assertEqual(volumes.attach(volume, "n0"), path)
        volumes.detach(volume, None)
        volumes.detach(volume, "n0")
        volumes.restore_devices()
        self.assertFalse(os.path.exists(path))

        # A reboot leaves the reservation, and no device.
        kelpie(f"disk attach volume-{volume} --node n0 --owner device:cinder")
        connect().restore_devices()
        with open(path, "rb") as device:
            self.assertEqual(device.read(5), b"saved")
        volumes.detach(volume, "n0")
        volumes.delete(volume)

    def reboot(self, name):
        kelpie(f"disk unmap {name} --owner cinder")
        kelpie(f"disk attach {name} --node n0 --owner device:cinder")

    def test_a_path_that_nova_has_kept_never_leads_to_another_volume(self):
        volumes, first, second = connect(), new_id(), new_id()
        paths = []
        for volume in [first, second]:
            volumes.create(volume, MIB)
            paths.append(volumes.attach(volume, "n0"))
            with open(paths[-1], "r+b", buffering=0) as device:
                device.write(volume.encode())
                os.fsync(device)
            self.reboot(f"volume-{volume}")
        kelpie(f"disk rename volume-{first} moved")
        kelpie(f"disk rename volume-{second} volume-{first}")
        volumes.restore_devices()
        if os.path.exists(paths[0]):
            with open(paths[0], "rb") as device:
                self.assertEqual(device.read(len(first)).decode(), first)
        with self.assertRaisesRegex(Refused, f"disk rename moved volume-{first}"):
            volumes.attach(first, "n0")

        kelpie(f"disk rename volume-{first} volume-{second}")
        kelpie(f"disk rename moved volume-{first}")
        volumes.restore_devices()
        for volume, path in zip([first, second], paths, strict=True):
            with open(path, "rb") as device:
                self.assertEqual(device.read(len(volume)).decode(), volume)
            volumes.detach(volume, "n0")

    def test_a_volumes_twin_keeps_no_other_device_from_coming_back(self):
        volumes, (doubled, other) = connect(), sorted([new_id(), new_id()])
        for volume in [doubled, other]:
            volumes.create(volume, MIB)
            kelpie(f"disk attach volume-{volume} --node n0 --owner device:cinder")
        kelpie(f"disk create twin --size 1M --label {LABEL}={doubled}")
        volumes.restore_devices()
        self.assertTrue(os.path.exists(f"/dev/kelpie/volume-{other}"))
        kelpie(f"disk label twin --remove {LABEL}")
        volumes.restore_devices()
        self.assertTrue(os.path.exists(f"/dev/kelpie/volume-{doubled}"))
        for volume in [doubled, other]:
            volumes.detach(volume, "n0")


if __name__ == "__main__":
    # A line for each test, since a guest that is silent for long is taken to be stuck.
    unittest.main(verbosity=2)
