"""The guests that are recorded: each one's file system, virtual disk, memory and programs.

`prepare` runs on this machine and `start` and `work` in the guest, all as shell, in the root of the guest's
file system. Recording begins once `work` has run for a while, so that the page cache is in its usual state.
"""

from dataclasses import dataclass


@dataclass
class Guest:
    file_system: str
    work: str
    prepare: str = ""
    start: str = ""
    # virtio-blk has no FUA, so Linux follows such writes with a flush. The SCSI disk has it.
    # "loop" is no guest at all, but a loop device here. That is for programs that emulation slows so much
    # as to flatten their surges. Their page cache isn't bounded, and they have no FUA.
    bus: str = "blk"
    memory_mib: int = 512
    # Partitioning tools began at sector 63 until about 2010.
    first_sector: int = 2048
    mount_options: str = "defaults"


AS_POSTGRES = "setpriv --reuid postgres --regid postgres --clear-groups"


def postgres(file_system, scale, rate=None, **machine):
    """Checkpoints come as often as PostgreSQL allows, so that any 30 s of the recording hold a whole cycle."""
    settings = "-h '' -k /run -c checkpoint_timeout=30s"
    if machine.get("bus") == "loop":
        settings += " -c shared_buffers=512MB -c dynamic_shared_memory_type=sysv"
    return Guest(
        file_system,
        prepare=f"""
            install -d -o postgres pg && cd pg
            {AS_POSTGRES} initdb --no-sync data
            {AS_POSTGRES} pg_ctl -D data -o "-h '' -k $PWD -c fsync=off -c max_wal_size=256MB" -l log -w start
            {AS_POSTGRES} pgbench -h "$PWD" -i -q -s {scale} postgres
            {AS_POSTGRES} pg_ctl -D data -w stop""",
        start=f"""{AS_POSTGRES} pg_ctl -D pg/data -o "{settings}" -l pg/log -t 300 start""",
        work=f"{AS_POSTGRES} pgbench -h /run -n -M prepared -c 8 -T 3600 {f'-R {rate}' if rate else ''} postgres",
        **machine,
    )


PACKAGES = "tzdata manpages-dev libc6-dev linux-libc-dev perl-modules-5.36 vim-runtime git locales cmake-data libpython3.11-stdlib"


def install(file_system, pause, **machine):
    """dpkg unpacks real packages, with all its syncs, and purges them. Their own scripts are taken out."""
    dpkg = "dpkg --root=$PWD/root --log=$PWD/dpkg.log --force-depends"
    unpack = f"for deb in debs/*; do {dpkg} -i $deb; sleep {pause}; done"
    return Guest(
        file_system,
        prepare=f"""
            mkdir -p debs root/var/lib/dpkg && touch root/var/lib/dpkg/status && cd debs
            apt-get download -qq {PACKAGES}
            for deb in *.deb; do
                dpkg-deb -R "$deb" tree && rm -f tree/DEBIAN/{{pre,post}}{{inst,rm}}
                dpkg-deb -Zzstd -z3 -b tree "$deb" && rm -r tree
            done""",
        work=f"while :; do {unpack}; {dpkg} -P {PACKAGES}; done 2>/dev/null >/dev/null",
        mount_options="discard",
        **machine,
    )


def build(file_system, **machine):
    """OpenSSL, whose source cargo has fetched for Kelpie."""
    make = "TMPDIR=$PWD/tmp make -k -s -j2 -C openssl libcrypto.a"
    work = make
    if machine.get("bus") == "loop":
        # A build never syncs, and this machine may keep dirty pages for longer than Linux's usual 30 s.
        work = f"while sleep 30; do sync -f .; done & while :; do {make}; find openssl -name '*.o' -delete; done"
    return Guest(
        file_system,
        prepare="""
            # Configure notes the folder's name, so it must have the one that it will have in the guest.
            mount -t tmpfs run /run && mkdir /run/disk && mount --bind . /run/disk && cd /run/disk
            cp -a "$(ls -d ${CARGO_HOME:-~/.cargo}/registry/src/*/openssl-src-*/openssl | tail -1)" . && cd openssl
            perl Configure no-shared no-module no-legacy no-tests no-apps no-docs no-asm -O0 -g && make build_generated
            cd / && umount /run/disk""",
        work=f"mkdir tmp; {work}",
        **machine,
    )


def paced(per_second, statement):
    """Prints a line of Perl's making at random times."""
    return f"""perl -e '$| = 1; while (1) {{ select undef, undef, undef, -log(1 - rand) / {per_second}; {statement} }}'"""


def syslog(file_system, lines_per_second, **machine):
    return Guest(
        file_system,
        start="busybox syslogd -O $PWD/messages",
        work=paced(lines_per_second, 'print "request ", rand, " x" x rand 100, "\\n"') + " | logger",
        **machine,
    )


def redis(file_system, per_second, sync, **machine):
    return Guest(
        file_system,
        start=f"redis-server --daemonize yes --port 0 --unixsocket /run/redis --appendonly yes --appendfsync {sync}; sleep 5",
        work=paced(per_second, 'print "SET k", int rand 1e5, " ", "v" x (1 + rand 2000), "\\n"')
        + " | redis-cli -s /run/redis >/dev/null",
        **machine,
    )


def sqlite(file_system, per_second, **machine):
    return Guest(
        file_system,
        prepare="sqlite3 events.db 'create table events (key, body); create index by_key on events (key)'",
        work=paced(per_second, 'print "insert into events values (random(), randomblob(900));\\n"') + " | sqlite3 events.db",
        **machine,
    )


def backup(file_system, work, **machine):
    return Guest(
        file_system,
        prepare="""
            mkdir files && cp -a /usr/share /usr/include /usr/bin files
            mkdir dumps && for n in $(seq 16); do head -c 48M /dev/urandom >dumps/$n; done""",
        work=f"while :; do {work}; done",
        **machine,
    )


def receive_backup(file_system, limit, **machine):
    """This machine's larger libraries stand for files that arrive over a network."""
    copy = f"rsync -a --min-size=2M --prune-empty-dirs --bwlimit={limit} /usr/lib/x86_64-linux-gnu/*.so.* copy"
    return Guest(file_system, work=f"while :; do {copy}; rm -r copy; done", **machine)


# Stands in for a page cache that is smaller than the files.
EVICT = """find files -type f -print0 | /usr/bin/python3 -c 'import os, sys
for name in sys.stdin.buffer.read().split(b"\\0")[:-1]:
    with open(name) as file: os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)'"""

GUESTS = {
    "postgres-native-850-ext4": postgres("ext4", 20, 850, bus="loop"),
    "postgres-native-500-xfs": postgres("xfs", 20, 500, bus="loop"),
    "postgres-native-300-ext4": postgres("ext4", 20, 300, bus="loop"),
    "postgres-native-100-xfs": postgres("xfs", 10, 100, bus="loop"),
    "install-native-paused-ext4": install("ext4", pause=10, bus="loop"),
    "install-native-paused-xfs": install("xfs", pause=10, bus="loop"),
    "postgres-native-40-ext4-sector-63": postgres("ext4", 10, 40, bus="loop", first_sector=63),
    "postgres-native-10-xfs": postgres("xfs", 5, 10, bus="loop"),
    "backup-native-gzip-xfs": backup("xfs", f"tar c files | gzip >/dev/null; {EVICT}", bus="loop"),
    "backup-native-gzip-ext4": backup("ext4", f"tar c files | gzip >/dev/null; {EVICT}", bus="loop"),
    "postgres-40-ext4-sector-63": postgres("ext4", 10, 40, first_sector=63),
    "postgres-10-ext4": postgres("ext4", 5, 10, bus="scsi"),
    "build-ext4": build("ext4"),
    "build-native-ext4": build("ext4", bus="loop"),
    "build-native-xfs": build("xfs", bus="loop"),
    "backup-rsync-xfs": backup("xfs", "rsync -a --bwlimit=20M dumps/ copy; rm -r copy", bus="scsi"),
    "backup-rsync-ext4": backup("ext4", "rsync -a --bwlimit=8M dumps/ copy; rm -r copy"),
    "backup-receive-ext4": receive_backup("ext4", "20M"),
    "backup-receive-xfs": receive_backup("xfs", "8M", bus="scsi"),
    "syslog-ext4": syslog("ext4", 20),
    "syslog-xfs": syslog("xfs", 20, bus="scsi"),
    "syslog-ext4-sector-63": syslog("ext4", 2, first_sector=63),
    "redis-each-second-ext4": redis("ext4", 100, "everysec"),
    "redis-each-second-xfs": redis("xfs", 30, "everysec", bus="scsi"),
    "redis-always-xfs": redis("xfs", 8, "always"),
    "sqlite-ext4": sqlite("ext4", 1, bus="scsi"),
    "sqlite-ext4-sector-63": sqlite("ext4", 0.4, first_sector=63),
}
