//! With `--outage wait`, a guest on a host that is cut off comes through with no error.

use std::thread::sleep;
use std::time::Duration;

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::vm::Vm;
use super::{GATEWAY, files, plan};
use crate::harness::network::in_namespaces;

/// Just past the longest timeouts on the way: 25 to 30 s for a request, and 30 s for a silent NBD client.
const SECONDS_DEFAULT: u64 = 35;

fn outage_length() -> Duration {
    let seconds = std::env::var("KELPIE_TEST_OUTAGE_SECONDS").map(|seconds| seconds.parse().unwrap());
    Duration::from_secs(seconds.unwrap_or(SECONDS_DEFAULT))
}

/// Meanwhile the others give the host up, and repair its data.
fn waits_out_a_cut(front_end: FrontEnd, restarts_meanwhile: bool) {
    in_namespaces(|| {
        let (mut cluster, _sockets) = plan(&[("repair-after", "10s")]);
        cluster.bridge();
        let mut cluster = cluster.launch();
        files::create_disk(&cluster);
        let vm = Vm::boot(&front_end.attach(&cluster, GATEWAY, "--outage wait"));
        files::start_load(&vm);

        // Both ways: with no packet out, the others fall silent too.
        cluster.drop_packets(GATEWAY, "output", "");
        if restarts_meanwhile {
            cluster.kill(&[GATEWAY]);
            cluster.revive(&[GATEWAY]);
        }
        sleep(outage_length() / 2);
        let synced_in_the_cut = files::synced(&vm);
        sleep(outage_length() / 2);
        assert_eq!(files::synced(&vm), synced_in_the_cut, "the guest wasn't cut off");
        assert_eq!(cluster.via(1, "status")["nodes"][GATEWAY]["state"], "out");
        cluster.drop_no_packets(GATEWAY);
        files::finish(&cluster, vm);
        cluster.assert_heals(&[]);
    });
}

#[test]
fn ext4_over_nbd_waits_out_a_cut() {
    waits_out_a_cut(Nbd, false);
}

#[test]
fn ext4_over_vhost_waits_out_a_cut() {
    waits_out_a_cut(Vhost, false);
}

#[test]
fn ext4_over_nbd_waits_out_a_cut_in_which_its_node_restarts() {
    waits_out_a_cut(NbdSocket, true);
}

#[test]
fn ext4_over_vhost_waits_out_a_cut_in_which_its_node_restarts() {
    waits_out_a_cut(Vhost, true);
}
