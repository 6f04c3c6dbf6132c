//! Nothing here is ever restored, so no host or drive may be refused.

use std::time::Duration;

use kelpie_node_api::DriveState;

use super::*;

const SPARE: &str = "/drives/spare";

fn is_off(cluster: &Cluster, node: usize) -> bool {
    cluster.machine(node).process().is_none()
}

/// Starts an operator's command, and doesn't wait for it, so that the next fault may interrupt it.
fn begin_command(cluster: &Cluster, node: usize, command: ClusterCommand) {
    if let Some(server) = cluster.try_server(node) {
        cluster.rt().spawn(async move { drop(server.administer(command).await) });
    }
}

async fn confirm_if_advised(cluster: &Cluster) {
    for server in Vec::from_iter(cluster.nodes().filter_map(|node| cluster.try_server(node))) {
        if server.is_confirmation_advised().await {
            return drop(server.administer(ClusterCommand::ConfirmVoter).await);
        }
    }
}

async fn strike(cluster: &Cluster, stays_off: &mut Vec<usize>) {
    let random = cluster.random();
    let node = random.below(cluster.size() as u64) as usize;
    let start_most = |stays_off: &[usize], share| {
        let due = cluster.nodes().filter(|it| is_off(cluster, *it) && !stays_off.contains(it));
        Vec::from_iter(due.filter(|_| random.chance(share))).into_iter().for_each(|it| cluster.start(it));
    };
    match random.below(14) {
        0..=3 => {
            cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
            start_most(stays_off, *random.pick(&[0.7, 1.0, 1.0]));
        }
        4 | 5 => start_most(stays_off, 1.0),
        6 if stays_off.len() < 2 => {
            cluster.machine(node).power_cut();
            stays_off.push(node);
            cluster.sleep(secs(40)).await;
        }
        6 => cluster.start(stays_off.remove(0)),
        7 => cluster.machine(node).set_isolated(true),
        8 => cluster.nodes().for_each(|it| cluster.machine(it).set_isolated(false)),
        9 if cluster.size() < 10 => {
            let newcomer = cluster.add(cluster.size());
            cluster.start(newcomer);
        }
        10 | 11 if cluster.nodes().any(|it| cluster.try_server(it).is_some()) => {
            if cluster.machine(node).mounted(SPARE).is_none() {
                drop(cluster.machine(node).mount_new(SPARE));
            }
            let (path, action) = if random.chance(0.5) {
                (SPARE, DriveAction::Add)
            } else {
                (DRIVE, DriveAction::Drain { on: random.chance(0.7) })
            };
            let _ = cluster.rt().timeout(secs(5), cluster.change_drive(node, path, action)).await;
        }
        12 => drop(cluster.rt().timeout(secs(10), confirm_if_advised(cluster)).await),
        _ => begin_command(
            cluster,
            node,
            ClusterCommand::ScrubRate { rate: Some(1 << 20 | random.below(999)) },
        ),
    }
}

fn weather(seed: u64) {
    let hosts = [3, 4, 5, 5, 6, 8][seed as usize % 6];
    let layout = Layout { drives: 1, repair_after: secs(15), ..Layout::of(hosts) };
    Cluster::simulate(seed, layout, async |cluster| {
        begin(&cluster).await;
        let (random, mut stays_off) = (cluster.random(), Vec::new());
        let slowest = Duration::from_millis(*random.pick(&[1, 20, 100]));
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(secs(0)..=slowest));
        for _ in 0..30 {
            strike(&cluster, &mut stays_off).await;
            let longest = Duration::from_millis(*random.pick(&[50, 500, 1500, 4000, 12_000]));
            cluster.sleep(random.duration(&(Duration::ZERO..=longest))).await;
        }
        cluster.nodes().for_each(|node| cluster.machine(node).set_isolated(false));
        Vec::from_iter(cluster.nodes().filter(|&it| is_off(&cluster, it)))
            .into_iter()
            .for_each(|it| cluster.start(it));
        for _ in 0..3 {
            cluster.sleep(secs(15)).await;
            confirm_if_advised(&cluster).await;
        }
        for node in cluster.nodes() {
            assert!(
                cluster.try_server(node).is_some(),
                "seed {seed}: {:?}",
                cluster.member(node).exit_reason()
            );
        }
        let status = cluster.until_healthy(RECOVERY).await;
        assert_eq!(status.nodes.len(), cluster.size(), "seed {seed}");
        for drive in status.nodes.iter().flat_map(|node| &node.drives) {
            assert!(drive.cause.is_none() && drive.state != DriveState::Missing, "seed {seed}: {drive:?}");
        }
        expect_day(&cluster, MONDAY).await;
    });
}

#[test]
fn power_cuts_among_absent_and_new_hosts_and_drives_lock_nothing_out() {
    (0..6).for_each(weather);
}
