# shellcheck shell=sh
# Makes the test guest a host: a cluster of three nodes, of which n0 has devices. It is sourced from the guest's disk,
# which is mounted at /host and has the programs.

for top in usr lib64; do ln -s "/host/$top" "/$top"; done
ln -s /host/lib/x86_64-linux-gnu /lib/x86_64-linux-gnu
mkdir -p /etc /run/kelpie /run/kelpie-devices /dev/shm /host/nodes
printf 'root:x:0:0::/:\nkelpie:x:100:100::/:\n' >/etc/passwd
chmod 755 /
chown 100:100 /host/nodes /run/kelpie
ip link set lo up
modprobe nbd max_part=0
export PATH=/usr/bin:/bin KELPIE_API=127.0.0.1:341 KELPIE_SECRET_FILE=/host/nodes/secret
(umask 077 && kelpie secret >$KELPIE_SECRET_FILE && chown 100 $KELPIE_SECRET_FILE)

# Programs that busybox has too are given by their paths.
# The test sets NODE_RIGHTS and SERVICE_RIGHTS to those of the package's units.
start_node() {
    n=$1
    shift
    [ "$n" != 0 ] || set -- --device-service /run/kelpie-devices/service.sock "$@"
    XDG_STATE_HOME=/host/nodes /usr/bin/setpriv --reuid 100 --regid 100 --clear-groups --no-new-privs \
        --bounding-set "$NODE_RIGHTS" --inh-caps "$NODE_RIGHTS" --ambient-caps "$NODE_RIGHTS" \
        sh -c 'umask 007; exec "$@"' - kelpie node --name "n$n" --host "n$n" --data "/host/nodes/n$n" \
        --anchor "/host/nodes/n$n.anchor" --run-dir "/run/kelpie/n$n" --nbd "unix:/run/kelpie/n$n.sock" \
        --listen "127.0.0.1:3$((4 + n))0" --api "127.0.0.1:3$((4 + n))1" --join 127.0.0.1:340,127.0.0.1:350 \
        --secret-file $KELPIE_SECRET_FILE --cache-size 16M --gateway-threads 1 --repair-after 1h "$@" \
        >>"/host/n$n.log" 2>&1 &
    echo $! >"/run/n$n.pid"
}

start_service() {
    /usr/bin/setpriv --regid 100 --clear-groups --no-new-privs --bounding-set "$SERVICE_RIGHTS" \
        kelpie device-service >>/host/service.log 2>&1 &
    echo $! >/run/service.pid
}

# Takes a half of the CSI driver. A test may put programs in /run/first, to stand in for the real ones.
start_plugin() {
    mkdir -p /run/first
    KELPIE_TOKEN=$(cat "/run/$1.token") PATH=/run/first:$PATH kelpie csi "$1" --endpoint "unix:///run/$1.sock" \
        >>"/host/$1.log" 2>&1 &
    echo $! >"/run/$1.pid"
}

# Takes a signal, and n0 or the like.
signal() { kill "-$1" "$(cat "/run/$2.pid")"; }

end() {
    signal "$1" "$2"
    wait "$(cat "/run/$2.pid")" || true
}

# Gives the service time to hear that a disk's connection has died, and to hold new requests back. It never fails, so
# that the data is what a test judges.
await_barrier() {
    device=$(readlink "/dev/kelpie/$1")
    for _ in $(seq 20); do
        for writer in $(pidof echo); do
            readlink "/proc/$writer/fd/1" | grep -q "/${device##*/}/" &&
                grep -qs freeze_queue "/proc/$writer/wchan" && return
        done
        sleep 0.5
    done
}

hold_open() {
    { sleep 9999 & } 7<"$1"
    echo $! >/run/user.pid
}

# Writes the whole device in a random order, many blocks at once, and reads it back. Each round has its own bytes.
overwrite() {
    fio --eta=never --name=round --filename="$1" --direct=1 --ioengine=libaio --iodepth=32 --rw=randwrite --bs=16k \
        --verify=pattern --verify_pattern="\"round $2\"%o" --verify_state_save=0 --output=/host/fio.log
}

# Until /run/enough is made. /run/rounds then says how many there were, or that one failed.
keep_overwriting() {
    round=0
    until [ -e /run/enough ]; do
        round=$((round + 1))
        overwrite "$1" $round || { round=failed && break; }
    done
    echo $round >/run/rounds
}
