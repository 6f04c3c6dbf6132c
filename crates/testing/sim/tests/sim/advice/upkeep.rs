//! Advice on settings, drives, room and the network.

use std::time::Duration;

use kelpie_node_api::DriveAction;
use kelpie_sim_env::Filter;

use super::*;

pub fn resuming_recovery_and_scrubbing() {
    harmlessly(Layout { scrub_period: secs(60), ..Layout::of(5) }, async |cluster| {
        run(cluster, 0, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        run(cluster, 0, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        empty(cluster, &locate(cluster, "disk").await.1[..1]).await;
        told(cluster, 0, Advice::ResumeRecovery).await;
        run(cluster, 0, ClusterCommand::RecoveryRate { rate: None }).await;
        told(cluster, 0, Advice::ResumeScrubbing).await;
        run(cluster, 0, ClusterCommand::ScrubRate { rate: None }).await;
        expect_no_warning(cluster).await;
    });
}

pub fn replacing_a_drive() {
    for (hangs, is_replaced) in [(false, false), (false, true), (true, false), (true, true)] {
        harmlessly(Layout { drives: 2, ..quick_to_repair(5) }, async |cluster| {
            let (path, mut action) = ("/drives/0", DriveAction::Remove { force: false });
            let drive = cluster.machine(1).mounted(path).unwrap();
            if hangs {
                drive.freeze()
            } else {
                drive.die()
            }
            told(cluster, 0, Advice::ReplaceDrive { node: "n1", path }).await;
            if is_replaced {
                cluster.machine(1).mount_new(path);
                action = DriveAction::Add;
            }
            assert_eq!(cluster.change_drive(1, path, action).await, Some(Ok(())), "{hangs} {is_replaced}");
            expect_no_warning(cluster).await;
        });
    }
}

fn rereading_often() -> Layout {
    Layout { scrub_period: secs(20), ..Layout::of(5) }
}

pub fn replacing_a_data_drive() {
    harmlessly(rereading_often(), async |cluster| {
        cluster.machine(1).drive().blank_reads();
        told(cluster, 0, Advice::ReplaceDataDrive).await;
        cluster.machine(1).drive().mend_reads();
        empty(cluster, &[1]).await;
    });
}

pub fn replacing_a_log_device() {
    harmlessly(Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
        cluster.machine(1).drive().die();
        told(cluster, 0, Advice::ReplaceLogDevice).await;
        crate::log_devices::replace_device(cluster, 1);
    });
}

pub fn restarting_a_keeper_with_rot() {
    harmlessly(rereading_often(), async |cluster| {
        let drive = cluster.machine(1).drive();
        for name in drive.files().iter().filter(|name| name.starts_with("wal-")) {
            (0..30).for_each(|page| drive.break_sector(name, page * 4096));
        }
        told(cluster, 0, Advice::RestartAlone).await;
        cluster.start(1);
    });
}

pub fn making_room() {
    for deletes in [true, false] {
        harmlessly(Layout { drives: 1, ..Layout::of(3) }, async |cluster| {
            fill_mebibytes(cluster, &create(cluster, "bulk", 0).await, 64, 7).await;
            let drives = cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
            drives.for_each(|drive| drive.set_capacity(drive.used_space()));
            told(cluster, 0, Advice::MakeRoom).await;
            assert_eq!(status(cluster, 0).await.health, Health::Degraded);
            match deletes {
                true => execute(cluster, "bulk", DiskCommand::Delete { with_snapshots: false }).await,
                false => (3..8).for_each(|host| cluster.start(cluster.add(host))),
            }
        });
    }
}

pub fn making_room_for_logs() {
    harmlessly(Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
        let drive = cluster.machine(1).drive();
        drive.set_capacity(drive.used_space());
        told(cluster, 0, Advice::MakeRoomForLogs).await;
        drive.mend();
        expect_no_warning(cluster).await;
    });
}

pub fn adding_racks() {
    harmlessly(Layout { racks: 3, ..Layout::of(4) }, async |cluster| {
        told(cluster, 0, Advice::AddRacks).await;
        (4..6).for_each(|host| cluster.start(cluster.add(host)));
        expect_no_warning(cluster).await;
    });
}

pub fn setting_the_name() {
    harmlessly(Layout::of(5), async |cluster| {
        cluster.restart_as(1, "renamed".into(), 1);
        told(cluster, 0, Advice::SetName { node: "n1" }).await;
        cluster.restart_as(1, "n1".into(), 1);
        expect_no_warning(cluster).await;
    });
}

pub fn setting_the_host() {
    harmlessly(Layout::of(5), async |cluster| {
        cluster.start_with(1, |it| (it.host, it.host_is_default) = ("h2".into(), true));
        told(cluster, 0, Advice::SetHost { host: "h1" }).await;
        told(cluster, 0, Advice::ChooseHost { node: "n1", shared: "h2", own: "h1" }).await;
        cluster.start(1);
        expect_no_warning(cluster).await;

        // Bug 2575: two nodes have taken their addresses to one machine.
        for node in [1, 2] {
            cluster.start_with(node, |it| (it.host, it.host_is_default) = ("moved".into(), true));
            cluster.sleep(QUIET).await;
        }
        let advice = [("n2", "h1", "h2"), ("n1", "h2", "h1")]
            .map(|(node, shared, own)| Advice::ChooseHost { node, shared, own }.to_string());
        let status = status(cluster, 0).await;
        assert_eq!(status.health, Health::Degraded);
        assert!(advice.iter().any(|it| status.problems.concat().contains(it)), "{:?}", status.problems);
        cluster.restart_on_host(2, 1);
        cluster.start(1);
        expect_no_warning(cluster).await;
    });
}

pub fn installing_the_release() {
    harmlessly(Layout::of(5), async |cluster| {
        let newcomer = cluster.add(5);
        cluster.start_with(newcomer, |it| it.release.newest_format -= 1);
        told(cluster, 0, Advice::InstallRelease).await;
        cluster.start(newcomer);
    });
}

pub fn relieving_busy_hosts() {
    harmlessly(Layout::of(12), async |cluster| {
        let delay = |node, delay| cluster.machine(node).set_extra_latency(Duration::from_millis(delay));
        cluster.nodes().for_each(|node| delay(node, 150));
        let guest = cluster.server(0).open("disk").await.unwrap();
        let reading = async {
            loop {
                read_number(&guest, 0).await;
            }
        };
        let asking = async {
            cluster.sleep(secs(10)).await;
            delay(11, 1000);
            told(cluster, 0, Advice::CheckCpu).await;
        };
        kelpie_env::race(reading, asking).await;
        cluster.nodes().for_each(|node| delay(node, 0));
    });
}

pub fn mending_the_network() {
    harmlessly(Layout::of(5), async |cluster| {
        cluster.world.cut(&cluster.machine(0), &cluster.machine(1));
        told(cluster, 0, Advice::CheckLinks).await;
        cluster.world.heal();
        expect_no_warning(cluster).await;
        cluster.machine(1).set_isolated(true);
        told(cluster, 1, Advice::CheckUdp).await;
        cluster.machine(1).set_isolated(false);
        expect_no_warning(cluster).await;
        cluster.machine(1).set_filter(Some(Filter::AllCalls));
        told(cluster, 0, Advice::CheckFirewall).await;
        cluster.machine(1).set_filter(None);
    });
}
