//! Keepers whose cluster has gone back to a backup, and folders of the history that this undid. No epoch tells of it.

use kelpie_epoch::Feature;
use kelpie_sim_env::DriveImage;
use kelpie_types::{Era, EraId};

use super::*;
use crate::messages::{Dismiss, Install, Point};
use crate::roster::Roster;
use crate::{Replay, TakeoverError};

const PAUSE: Duration = Duration::from_secs(2);

impl Rig {
    fn back_up(&self) -> Vec<DriveImage> {
        self.world.run_for(PAUSE);
        self.nodes.iter().map(|node| node.machine.drive().copy()).collect()
    }

    fn reboot(&mut self, node: usize, folder: Option<&DriveImage>) {
        let machine = self.nodes[node].machine.clone();
        let life = Life(self.nodes[node].logs.life().0 + 100);
        machine.power_cut();
        folder.inspect(|folder| machine.drive().restore(folder));
        self.nodes[node] = self.boot(machine, NodeId(node as u64), life);
    }

    fn cut_power(&mut self, backups: Option<&[DriveImage]>) {
        self.nodes.iter().for_each(|node| node.machine.power_cut());
        (0..self.nodes.len()).for_each(|node| self.reboot(node, backups.map(|all| &all[node])));
    }

    /// A keeper's higher promise may fail a try or two. Also says whether it had to branch.
    fn try_take_over(&self, node: usize) -> Result<(Writer, Replay, bool), TakeoverError> {
        let logs = self.nodes[node].logs.clone();
        self.on(node, async move {
            let mut taken = logs.take_over(LOG, async || true).await;
            for _ in 0..2 {
                if taken.is_err() {
                    taken = logs.take_over(LOG, async || true).await;
                }
            }
            let (writer, mut replay) = taken?;
            let has_branched = replay.must_branch;
            if has_branched {
                writer.record_branch(Payload::default(), &mut replay).await.unwrap();
            }
            Ok((writer, replay, has_branched))
        })
    }

    fn take_over(&self, node: usize) -> Writer {
        self.try_take_over(node).unwrap().0
    }

    /// Commits the day's name as a checkpoint, this many times, and then as a record.
    fn save(&self, node: usize, writer: Writer, day: &'static str, checkpoints: usize) -> Writer {
        self.on(node, async move {
            for _ in 0..checkpoints {
                writer.checkpoint(writer.last(), day.into(), false).await.unwrap();
            }
            writer.commit(writer.append(Payload { head: day.into(), body: Bytes::new() })).await.unwrap();
            writer
        })
    }

    fn expect(&self, node: usize, day: &'static str) -> Writer {
        let (writer, replay, _) = self.try_take_over(node).expect("the log is stopped");
        let heads = replay.records.into_iter().map(|(_, payload)| payload.head);
        let heads: Vec<_> = heads.filter(|head| !head.is_empty()).collect();
        assert_eq!((replay.state, heads), (day.into(), vec![day.into()]));
        writer
    }
}

/// Monday's backup is restored, after a Tuesday with so many power cuts. Gives Wednesday's writer and Tuesday's folders.
fn undo_tuesday(nodes: u64, power_cuts: usize, is_drawn_away: bool) -> (Rig, Writer, Vec<DriveImage>) {
    let (mut rig, writer) = Rig::of(nodes, 0);
    let mut writer = rig.save(0, writer, "monday", 1);
    let monday = rig.back_up();
    for round in 0..12 {
        drop(writer);
        if round < power_cuts {
            rig.cut_power(None);
        }
        rig.world.run_for(PAUSE);
        writer = rig.save(0, rig.take_over(0), "tuesday", 5);
    }
    if is_drawn_away {
        writer.follow_this_node();
    }
    let tuesday = rig.back_up();
    rig.cut_power(Some(&monday));
    let writer = rig.save(0, rig.expect(0, "monday"), "wednesday", 1);
    rig.world.run_for(PAUSE);
    (rig, writer, tuesday)
}

#[test]
fn two_later_folders_count_for_nothing_on_the_parent_branch_or_on_a_rival() {
    for (power_cuts, taker) in [0, 1, 3].into_iter().flat_map(|cuts| [(cuts, 0), (cuts, 4)]) {
        let (mut rig, _writer, tuesday) = undo_tuesday(5, power_cuts, false);
        rig.cut_power(None);
        [3, 4].into_iter().for_each(|node| rig.reboot(node, Some(&tuesday[node])));
        rig.expect(taker, "wednesday");
    }
}

#[test]
fn a_later_folder_is_emptied_before_it_is_seated_again() {
    for power_cuts in [0, 2] {
        let (mut rig, writer, tuesday) = undo_tuesday(5, power_cuts, false);
        [3, 4].into_iter().for_each(|node| rig.reboot(node, Some(&tuesday[node])));
        rig.world.run_for(5 * PAUSE);
        drop(writer);
        let writer = rig.expect(0, "wednesday");
        rig.world.run_for(5 * PAUSE);
        assert!(writer.is_settled());
        // They must now stand in for two others.
        [0, 1].into_iter().for_each(|node| rig.nodes[node].machine.kill());
        rig.expect(4, "wednesday");
    }
}

/// What twenty reads give, with one keeper dead and two on later folders.
fn marks_beside_later_folders(format: u32) -> Vec<Bytes> {
    let (mut rig, _writer, tuesday) = undo_tuesday(5, 0, false);
    let epoch = Epoch { format, ..Epoch::clone(&rig.views.borrow()) };
    rig.views.send_replace(View::new(epoch));
    rig.nodes[0].machine.kill();
    [3, 4].into_iter().for_each(|node| rig.reboot(node, Some(&tuesday[node])));
    let logs = rig.nodes[4].logs.clone();
    rig.on(4, async move {
        let mut marks = Vec::new();
        for _ in 0..20 {
            marks.extend(logs.read_mark(LOG).await.map(|mark| mark.state));
        }
        marks
    })
}

#[test]
fn a_later_folders_checkpoint_is_never_read_as_committed() {
    let marks = marks_beside_later_folders(Feature::WaryKeepers.format());
    assert!(!marks.is_empty() && marks.iter().all(|state| state == "wednesday"), "{marks:?}");
}

/// Bug 3890. The two keepers that are left might be of 0.3.0, and have run on through the others' restore.
#[test]
fn two_keepers_give_no_checkpoint_while_the_format_admits_older_ones() {
    let marks = marks_beside_later_folders(Feature::WaryKeepers.format() - 1);
    assert!(marks.is_empty(), "{marks:?}");
}

/// On Tuesday the log followed n0. One of its homes has a pointer of that time, and one other node a seat.
#[test]
fn an_undone_pointer_misleads_nobody_and_an_undone_keeper_retires() {
    for power_cuts in [0, 2] {
        let (mut rig, writer, tuesday) = undo_tuesday(30, power_cuts, true);
        let view = rig.views.borrow().clone();
        let (homes, near) = (view.keepers(LOG.partition()), view.keepers_near(NodeId(0)).unwrap());
        let home = homes.iter().find(|node| !near.contains(node)).unwrap().0 as usize;
        let stranger = near[1..].iter().find(|node| !homes.contains(node)).unwrap().0 as usize;
        [home, stranger].into_iter().for_each(|node| rig.reboot(node, Some(&tuesday[node])));

        let (keeper, logs) = (rig.nodes[stranger].keeper.clone(), rig.nodes[stranger].logs.clone());
        assert!(rig.on(stranger, async move { keeper.retire_if_left_out(&logs, LOG).await }));
        drop(writer);
        rig.cut_power(None);
        rig.reboot(stranger, Some(&tuesday[stranger]));
        let writer = rig.expect(stranger, "wednesday");
        rig.world.run_for(5 * PAUSE);
        assert!(writer.is_settled());
    }
}

/// A drill's branch descends from the real one, so it would pass for the newer.
#[test]
fn a_drills_folders_lose_to_three_trusted_keepers_and_otherwise_stop_the_log() {
    let (mut drill, writer) = Rig::new(0);
    let _writer = drill.save(0, writer, "monday", 1);
    drill.back_up();
    drill.cut_power(None);
    let _writer = drill.save(0, drill.take_over(0), "drill", 9);
    let folders = drill.back_up();
    for is_power_cut in [false, true] {
        // The same seed gives the same cluster.
        let (mut rig, writer) = Rig::new(0);
        let writer = rig.save(0, writer, "monday", 1);
        drop(rig.save(0, writer, "tuesday", 1));
        rig.world.run_for(PAUSE);
        if is_power_cut {
            rig.cut_power(None);
        }
        [3, 4].into_iter().for_each(|node| rig.reboot(node, Some(&folders[node])));
        if is_power_cut {
            assert_eq!(rig.try_take_over(4).err(), Some(TakeoverError::Unavailable));
            [3, 4].into_iter().for_each(|node| rig.reboot(node, Some(&DriveImage::default())));
        }
        rig.expect(4, "tuesday");
    }
}

#[test]
fn takeovers_that_the_power_interrupts_lose_nothing_and_the_last_still_asks_for_a_branch() {
    for seed in 0..8 {
        let (mut rig, writer) = Rig::new(seed);
        let _writer = rig.save(0, writer, "monday", 1);
        for cut in 0..40 {
            rig.cut_power(None);
            // The seats store each step at different times.
            for (index, node) in rig.nodes.iter().enumerate() {
                let latency = Duration::from_millis(1 + (index as u64 * 3 + cut + seed) % 7);
                node.machine.drive().set_latency(latency..=latency);
            }
            let (taker, lasts) = ((cut % 5) as usize, Duration::from_millis((cut * 7 + seed) % 45));
            let logs = rig.nodes[taker].logs.clone();
            rig.on(taker, async move {
                logs.rt().timeout(lasts, logs.take_over(LOG, async || true)).await.is_ok()
            });
        }
        rig.world.run_for(PAUSE);
        let (writer, _, has_branched) = rig.try_take_over(0).expect("the log is stopped");
        assert!(has_branched);
        drop(writer);
        rig.world.run_for(PAUSE);
        assert!(!rig.try_take_over(1).unwrap().2, "the branch is recorded");
        rig.world.run_for(PAUSE);
        rig.expect(2, "monday");
    }
}

#[test]
fn two_reboots_begin_no_branch() {
    let (mut rig, writer) = Rig::new(0);
    let _writer = rig.save(0, writer, "monday", 1);
    [0, 1].into_iter().for_each(|node| rig.reboot(node, None));
    assert!(!rig.try_take_over(0).unwrap().2);
}

/// Bug 3521. Node 0 runs on, while the others go back to Monday, when the log was on its homes.
#[test]
fn a_writer_that_never_stopped_points_no_restored_home_away_from_its_log() {
    let (mut rig, writer) = Rig::of(30, 0);
    let epoch = Epoch { format: Feature::WaryKeepers.format(), ..Epoch::clone(&rig.views.borrow()) };
    let view = View::new(epoch);
    rig.views.send_replace(view.clone());
    let writer = rig.save(0, writer, "monday", 1);
    let monday = rig.back_up();
    writer.follow_this_node();
    rig.world.run_for(PAUSE);
    let _writer = rig.save(0, writer, "tuesday", 1);

    let (homes, near) = (view.keepers(LOG.partition()), view.keepers_near(NodeId(0)).unwrap());
    let was_left = |node: NodeId| homes.contains(&node) && !near.contains(&node);
    let (first, rest): (Vec<_>, Vec<_>) = (0..30).partition(|&node| was_left(NodeId(node as u64)));
    rig.nodes[1..].iter().for_each(|node| node.machine.power_cut());
    first.iter().for_each(|&node| rig.reboot(node, Some(&monday[node])));
    rig.world.run_for(2 * PAUSE);
    rest.iter().for_each(|&node| rig.reboot(node, Some(&monday[node])));
    rig.expect(first[0], "monday");
}

/// Bug 3521. Three keepers go back to Monday, and get a message of Tuesday's writer. Nothing on its side can stop that,
/// if it runs 0.3.0 or was paused as it sent it.
fn restored_logs_outlast(send: impl AsyncFn(&Logs, NodeId, Roster) + 'static) {
    let (mut rig, writer) = Rig::of(6, 0);
    let _writer = rig.save(0, writer, "monday", 1);
    let monday = rig.back_up();
    rig.cut_power(None);
    let _writer = rig.save(0, rig.take_over(0), "tuesday", 1);
    let logs = rig.nodes[0].logs.clone();
    let mut roster = rig.on(0, async move { logs.poll(LOG, Purpose::Look).await.roster }).unwrap();
    let targets: Vec<_> = roster.nodes().into_iter().filter(|node| node.0 != 0).take(3).collect();
    let (first, rest): (Vec<_>, Vec<_>) = (0..6).partition(|&node| targets.contains(&NodeId(node as u64)));
    roster.seats.retain(|seat| !targets.contains(&seat.node));
    roster.stamp.serial += 1;

    rig.nodes[1..].iter().for_each(|node| node.machine.power_cut());
    first.iter().for_each(|&node| rig.reboot(node, Some(&monday[node])));
    let logs = rig.nodes[0].logs.clone();
    rig.on(0, async move {
        for node in targets {
            send(&logs, node, roster.clone()).await;
        }
    });
    rig.world.run_for(PAUSE);
    rest.iter().for_each(|&node| rig.reboot(node, Some(&monday[node])));
    rig.expect(1, "monday");
}

#[test]
fn a_late_install_erases_no_restored_log() {
    restored_logs_outlast(async |logs, node, roster| {
        let (stamp, branch) = (roster.stamp, roster.ancestry.branch());
        let install = Install { log: LOG, stamp, branch, is_creation: false, optional_move: None };
        _ = logs.call_synced(node, install, PAUSE).await;
    });
}

#[test]
fn a_late_pointer_erases_no_restored_log() {
    restored_logs_outlast(async |logs, node, roster| {
        _ = logs.call_synced(node, Point { log: LOG, roster }, PAUSE).await;
    });
}

#[test]
fn a_late_retirement_erases_no_restored_log() {
    restored_logs_outlast(async |logs, node, roster| {
        logs.dismiss(&[node], Dismiss::Retire(LOG, roster)).await
    });
}

#[test]
fn a_late_deletion_erases_no_restored_log() {
    restored_logs_outlast(async |logs, node, _| logs.dismiss(&[node], Dismiss::Destroy(LOG)).await);
}

/// Bug 3522. The restored voters have listed a holder. The log's other keepers are yet to start, or to be marked down.
#[test]
fn the_checkpoint_of_a_keeper_that_never_stopped_is_not_read_in_a_later_era() {
    let (mut rig, writer) = Rig::of(6, 0);
    let writer = rig.save(0, writer, "monday", 1);
    let monday = rig.back_up();
    let _writer = rig.save(0, writer, "tuesday", 1);
    rig.world.run_for(PAUSE);
    let mut epoch = Epoch::clone(&rig.views.borrow());
    let keepers = rig.views.borrow().keepers(LOG.partition());
    let survivor = keepers[0].0 as usize;
    let holder = (0..6).find(|&node| !keepers.contains(&NodeId(node as u64))).unwrap();
    (0..6).filter(|&node| node != survivor).for_each(|node| rig.nodes[node].machine.power_cut());
    epoch.eras.begin(Era { id: EraId(7), follows: epoch.number, survivors: None });
    epoch.number += 1;
    rig.views.send_replace(View::new(epoch));
    rig.reboot(holder, Some(&monday[holder]));
    let logs = rig.nodes[holder].logs.clone();
    let mark = rig.on(holder, async move { logs.read_mark(LOG).await.map(|mark| mark.state) });
    assert!(mark.is_err(), "an undone checkpoint passes for committed: {mark:?}");
}
