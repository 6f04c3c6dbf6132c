"""Runs this machine's programs on a disk of their own, in an emulated guest or natively, and logs each request."""

import os
import struct
import subprocess

DISK_BYTES = 4 << 30
SETTLE_SECONDS = 35
MODULES = "virtio_pci virtio_blk virtio_scsi sd_mod 9pnet_virtio 9p crc32c_generic ext4 xfs"
PATH = "/usr/lib/postgresql/15/bin:/usr/sbin:/usr/bin:/sbin:/bin"

INIT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
depmod
modprobe -a {MODULES}
mount -t 9p -o trans=virtio,version=9p2000.L,cache=loose,msize=512000,ro host /host
mount -t devtmpfs dev /host/dev
mount -t proc proc /host/proc
mount -t sysfs sys /host/sys
mkdir /host/dev/shm
for folder in run tmp dev/shm; do mount -t tmpfs tmp /host/$folder; done
mkdir /host/run/out /host/run/disk
cp /bin/busybox /host/run/
mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000 out /host/run/out
chroot /host /bin/bash /run/out/guest.sh
poweroff -f
"""


def shell(script, folder):
    """Its mounts are private. Another program's new namespace could otherwise keep one alive, and unwritten."""
    quiet = {"stdout": subprocess.DEVNULL, "stdin": subprocess.DEVNULL}
    argv = ["unshare", "--mount", "bash", "-ec", script]
    subprocess.run(argv, cwd=folder, env=os.environ | {"PATH": PATH}, check=True, **quiet)


def build_kernel(folder):
    """Debian's generic kernel, since the cloud one has no 9p, and an initrd that mounts this machine's root."""
    (folder / "root").mkdir(parents=True)
    (folder / "root/init").write_text(INIT)
    shell(
        f"""
        kernel=$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ {{ print $2 }}')
        version=${{kernel#linux-image-}}
        apt-get download -qq $kernel busybox-static
        for package in *.deb; do dpkg-deb --extract $package packages; done
        mkdir -p root/{{bin,host,lib/modules/$version}}
        cp $(find packages -type f -path '*/bin/busybox') root/bin/
        depmod -b packages $version
        modprobe -d packages -S $version --show-depends -a {MODULES} | awk '/^insmod/ {{ print $2 }}' | sort -u |
            xargs cp -t root/lib/modules/$version
        chmod +x root/init
        (cd root && find . | bin/busybox cpio -o -H newc) >initrd
        cp packages/boot/vmlinuz-* vmlinuz
        rm -r packages *.deb""",
        folder,
    )


def prepare_disk(guest, folder):
    """One partition, formatted and filled here, because under emulation that would take many minutes."""
    with open(folder / "disk", "wb") as disk:
        disk.truncate(DISK_BYTES + 512 * guest.first_sector)
        disk.seek(446)
        disk.write(struct.pack("<4xB3xII48x2s", 0x83, guest.first_sector, DISK_BYTES // 512, b"\x55\xaa"))
    mkfs = {"ext4": "mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0", "xfs": "mkfs.xfs -q"}
    shell(
        f"""
        loop=$(losetup --find --show --offset {512 * guest.first_sector} disk)
        trap 'umount mounted; losetup --detach $loop' EXIT
        {mkfs[guest.file_system]} $loop
        mkdir mounted && mount $loop mounted
        (cd mounted; {guest.prepare or ':'}
        )""",
        folder,
    )


def work_and_trace(guest, partition, seconds, device_filter="0"):
    """Shell that is given /run/disk, /run/out and /run/tracing, and leaves the log in /run/out/requests."""
    return f"""
        mount -o {guest.mount_options} {partition} /run/disk
        cd /run/disk
        {guest.start}
        (set +e; {guest.work}) &
        cd /run/tracing
        echo mono >trace_clock
        echo "{device_filter}" >events/block/block_rq_issue/filter
        echo {8_000 if guest.bus == "loop" else 48_000} >buffer_size_kb
        sleep {SETTLE_SECONDS}
        echo 1 >events/block/block_rq_issue/enable
        sleep {seconds}
        echo 0 >tracing_on
        kill -0 $!
        dd if=trace of=/run/out/partial obs=256k status=none
        mv /run/out/partial /run/out/requests
        """


def record_emulated(guest, kernel, folder, seconds):
    partition = {"blk": "/dev/vda1", "scsi": "/dev/sda1"}[guest.bus]
    (folder / "out/guest.sh").write_text(
        f"""set -e
        export PATH={PATH}:/run HOME=/run LANG=C.UTF-8
        ln -s /proc/self/fd /dev/fd
        until [ -e {partition} ]; do sleep 1; done
        mkdir /run/tracing && mount -t tracefs trace /run/tracing
        {work_and_trace(guest, partition, seconds)}"""
    )
    device = {
        "blk": "-device virtio-blk-pci,drive=disk",
        "scsi": "-device virtio-scsi-pci -device scsi-hd,drive=disk,dpofua=on",
    }[guest.bus]
    shell(
        f"""timeout {seconds + 600} qemu-system-x86_64 -accel tcg -cpu Nehalem -machine q35 \
            -m {guest.memory_mib} -nodefaults -display none -no-reboot -serial file:console \
            -kernel {kernel}/vmlinuz -initrd {kernel}/initrd \
            -append 'console=ttyS0 quiet no_timer_check mitigations=off panic=-1' \
            -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
            -virtfs local,path=out,mount_tag=out,security_model=none \
            -drive if=none,id=disk,file=disk,format=raw,discard=unmap {device}""",
        folder,
    )


def record_native(guest, folder, seconds):
    """On a loop device of this kernel, in namespaces that take the programs with them when they end."""
    (folder / "out/guest.sh").write_text(
        f"""set -e
        mount -t tmpfs run /run
        mkdir /run/disk /run/out /run/tracing
        mount --bind out /run/out
        mount --bind "$2" /run/tracing
        {work_and_trace(guest, "$1", seconds, "dev == $(($(stat -c '%Hr << 20 | %Lr' $1)))")}"""
    )
    shell(
        f"""
        mount -t tracefs trace /sys/kernel/tracing
        loop=$(losetup --find --show --offset {512 * guest.first_sector} disk)
        instance=/sys/kernel/tracing/instances/kelpie-$$
        trap 'losetup --detach $loop; rmdir $instance' EXIT
        mkdir $instance
        unshare --mount --ipc --pid --fork --mount-proc bash out/guest.sh $loop $instance >console 2>&1 || :""",
        folder,
    )


def record(guest, kernel, folder, seconds):
    """Returns the path of the kernel's log of requests."""
    (folder / "out").mkdir(parents=True)
    prepare_disk(guest, folder)
    if guest.bus == "loop":
        record_native(guest, folder, seconds)
    else:
        record_emulated(guest, kernel, folder, seconds)
    (folder / "disk").unlink()
    if not (folder / "out/requests").exists():
        raise RuntimeError(f"{folder.name} recorded nothing:\n{(folder / 'console').read_text(errors='replace')}")
    return folder / "out/requests"
