//! Clusters whose nodes are short of CPU, which the simulator charges for only here.

use std::time::Duration;

use kelpie_env::race;
use kelpie_node_api::NodeState;
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::CpuCosts;

use crate::rig::*;

/// Runs `work`, and meanwhile expects the status to blame no host, since all are running.
async fn without_blame<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let watch = async {
        loop {
            cluster.sleep(secs(2)).await;
            let Some(server) = cluster.try_server(0) else { continue };
            let status = server.status().await.unwrap();
            let is_advice = |it: &String| it.contains("member remove") || it.contains("accept-loss");
            assert!(!status.problems.iter().any(is_advice), "bad advice: {:?}", status.problems);
            let are_all_up = status.nodes.iter().all(|node| node.state == NodeState::Up);
            assert!(are_all_up, "a healthy node is marked down: {:?}", status.problems);
        }
    };
    race(work, watch).await
}

#[test]
fn a_starved_node_is_not_blamed_for_its_drive() {
    for drives in [0, 2] {
        Cluster::simulate(0, Layout { drives, ..Layout::of(5) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            // These keep its run queue a second long, so that any write of a few steps is overdue.
            let (process, rt) = (cluster.machine(4).process().unwrap(), cluster.rt());
            cluster.machine(4).set_cpu_costs(CpuCosts { poll: secs(1) / 100, message: Duration::ZERO });
            for _ in 0..100 {
                process.rt().spawn(std::future::poll_fn(|context| {
                    context.waker().wake_by_ref();
                    std::task::Poll::Pending
                }));
            }
            let load = async {
                for number in 1.. {
                    write_slots(&guest, 20, number).await;
                    cluster.sleep(secs(1)).await;
                }
            };
            let _ = rt.timeout(secs(60), without_blame(&cluster, load)).await;
        });
    }
}
