//! Advice on data that is damaged, lost or unreadable.

use kelpie_node_api::DriveAction;
use kelpie_peers::Kind;

use super::*;

const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };

pub fn seeing_to_a_lost_block() {
    for way in ["overwrite", "delete", "dismiss"] {
        with_disk(0, Layout::of(5), async |cluster| {
            locate(cluster, "disk").await.1.into_iter().for_each(|node| rot_block(cluster, node, 1));
            check(cluster, CheckOptions::REPAIR).await;
            told(cluster, 0, Advice::CheckDamage).await;
            told(cluster, 0, Advice::SeeToLostData).await;
            let findings = check(cluster, CheckOptions::PLAIN).await.findings;
            assert!(
                matches!(&findings[..], [it] if it.ends_with("has lost 4096 bytes at 0")),
                "{findings:?}"
            );
            match way {
                "overwrite" => {
                    open(cluster, "disk").await.zero(0, BLOCK as u64).await.unwrap();
                    expect_ok_with(cluster, &[&[0; BLOCK], &image(1)[BLOCK..]].concat()).await;
                }
                "delete" => {
                    execute(cluster, "disk", DELETE).await;
                    cluster.until_empty(RECOVERY).await;
                }
                _ => {
                    run(cluster, 0, ClusterCommand::DismissLoss).await;
                    cluster.until_healthy(RECOVERY).await;
                    write_block(&open(cluster, "disk").await, 0, 1).await;
                    expect_ok_with(cluster, &image(1)).await;
                }
            }
        });
    }
}

/// Bug 2601.
pub fn seeing_to_hosts_that_went_out_with_the_last_copies() {
    for (are_gone, dismisses) in [(false, false), (true, false), (false, true), (true, true)] {
        with_disk(0, quick_to_repair(10), async |cluster| {
            let holders = locate(cluster, "disk").await.1;
            let via = (0..10).find(|it| !holders.contains(it)).unwrap();
            run(cluster, via, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            for &node in &holders {
                cluster.machine(node).kill();
                cluster.sleep(secs(30)).await;
            }
            run(cluster, via, ClusterCommand::RecoveryRate { rate: None }).await;
            let mut names = Vec::from_iter(holders.iter().map(|node| format!("n{node}")));
            names.sort();
            let nodes = &names.join(" ");
            told(cluster, via, Advice::BringBackLastCopies { nodes }).await;
            let names_bytes = async || {
                check(cluster, CheckOptions::PLAIN).await.findings.concat().contains("the disk has lost")
            };
            if dismisses {
                run(cluster, via, ClusterCommand::DismissLoss).await;
                cluster.until_healthy(RECOVERY).await;
            }
            assert!(!names_bytes().await);
            told(cluster, via, Advice::BringBackLastCopies { nodes }).await;
            if are_gone {
                assert_ne!(stakes(cluster, via, nodes).await.last_copies, []);
                run(cluster, via, ClusterCommand::Remove { nodes: names, yes: true }).await;
                told(cluster, via, Advice::SeeToLostData).await;
                assert!(names_bytes().await);
            } else {
                start(cluster, &holders).await;
                expect_ok_with(cluster, &image(1)).await;
            }
        });
    }
}

pub fn repairing_damage() {
    harmlessly(Layout::of(5), async |cluster| {
        // Or a round of scrubbing could mend it first.
        run(cluster, 0, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        cluster.sleep(QUIET).await;
        rot_block(cluster, locate(cluster, "disk").await.1[0], 1);
        check(cluster, CheckOptions::PLAIN).await;
        told(cluster, 0, Advice::RepairDamage).await;
        assert_eq!(check(cluster, CheckOptions::REPAIR).await.repaired, 1);
        run(cluster, 0, ClusterCommand::ScrubRate { rate: None }).await;
    });
}

pub fn checking_an_unsurveyed_disk() {
    harmlessly(Layout::of(5), async |cluster| {
        write_block(&open(cluster, "disk").await, 0, 1).await;
        cut_power(cluster);
        cluster.world.delay_calls_to(Some((Kind::Merge as u8, secs(200))));
        start(cluster, &[0, 1, 2, 3, 4]).await;
        told(cluster, 0, Advice::CheckUnsurveyed).await;
        let report = check(cluster, CheckOptions::PLAIN).await;
        assert!(report.lost == 0 && report.findings[0].contains("can't be written back"), "{report:?}");
        cluster.world.delay_calls_to(None);
    });
}

#[cfg(feature = "sabotage")]
pub fn running_the_writers_release() {
    use kelpie_env::sabotage::{self, Rule};

    harmlessly(Layout::of(5), async |cluster| {
        write_block(&open(cluster, "disk").await, 0, 1).await;
        sabotage::set(&[Rule::MisreadDiskLogs]);
        start(cluster, &[0, 1, 2, 3, 4]).await;
        told(cluster, 0, Advice::RunWritersRelease { is_disk: true }).await;
        sabotage::set(&[]);
        start(cluster, &[0, 1, 2, 3, 4]).await;
    });
}

/// Bug 2421.
pub fn deleting_a_disk_whose_list_of_snapshots_is_gone() {
    with_disk(0, Layout { drives: 1, ..Layout::of(3) }, async |cluster| {
        for nth in 0..300 {
            snapshot(cluster, "disk", &format!("s{nth}")).await;
        }
        cluster.sleep(4 * QUIET).await;
        for machine in cluster.nodes().map(|node| cluster.machine(node)) {
            machine.kill();
            machine.mount_new("/drives/0");
        }
        start(cluster, &[0, 1, 2]).await;
        told(cluster, 0, Advice::SeeToLostData).await;
        let report = check(cluster, CheckOptions::PLAIN).await;
        assert!(
            report.lost == 1 && report.findings[0].contains("`kelpie cluster accept-loss`"),
            "{report:?}"
        );
        assert!(stakes(cluster, 0, "").await.risks_data());
        run(cluster, 0, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        told(cluster, 0, Advice::DeleteRuinedDisk).await;
        execute(cluster, "disk", DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

pub fn giving_up_a_drive() {
    for is_gone in [false, true] {
        harmlessly(Layout { drives: 1, ..Layout::of(7) }, async |cluster| {
            let (homes, path) = (locate(cluster, "disk").await.1, "/drives/0");
            let via = cluster.nodes().find(|it| !homes.contains(it)).unwrap();
            let (machine, node) = (cluster.machine(homes[2]), &cluster.member(homes[2]).name);
            machine.mounted(path).unwrap().die();
            machine.mount_new("/drives/1");
            assert_eq!(cluster.change_drive(homes[2], "/drives/1", DriveAction::Add).await, Some(Ok(())));
            homes[..2].iter().for_each(|&it| cluster.destroy(it));
            cluster.sleep(secs(30)).await;
            let lost = homes[..2].iter().map(|&it| cluster.member(it).name.clone()).collect();
            run(cluster, via, ClusterCommand::AcceptLoss { lost }).await;
            told(cluster, via, Advice::GiveUpDrive { node, path }).await;
            if is_gone {
                let removal = DriveAction::Remove { force: true };
                assert_eq!(cluster.change_drive(homes[2], path, removal).await, Some(Ok(())));
                told(cluster, via, Advice::SeeToLostData).await;
                save(cluster, via, 1).await;
            } else {
                machine.mounted(path).unwrap().mend();
                assert_eq!(cluster.change_drive(homes[2], path, DriveAction::Add).await, Some(Ok(())));
            }
        });
    }
}
