//! The owner of a VM with several disks, who takes their snapshots in groups, and judges them. `trash` has another.

mod guest;
mod trash;

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use guest::{Guest, read_number};
use kelpie_env::race;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, GroupMember, Labels, Refusal, SnapshotGroup};

use super::commands::{Commands, Outcome, STUCK};
use super::stage::{Phase, Stage};

/// The guest writes the first so many. The last disk is never opened.
const WRITTEN: usize = 2;
const DISKS: [&str; WRITTEN + 1] = ["group-a", "group-b", "group-idle"];
const SIZE: u64 = 8 << 20;
const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };
const GROUPS_KEPT: usize = 2;
/// A run with fewer proves too little.
const GROUPS_MIN: u64 = 3;

struct Owner {
    stage: Rc<Stage>,
    disks: [Commands; DISKS.len()],
    /// The names of the snapshots that every disk has, oldest first.
    groups: Vec<String>,
    /// Commands that are over, and must do nothing if they turn up again.
    spent: Vec<SnapshotGroup>,
}

/// Returns once the run is closing, and leaves no disk.
pub async fn run(stage: &Rc<Stage>) {
    futures::join!(take_groups(stage), trash::run(stage));
}

async fn take_groups(stage: &Rc<Stage>) {
    let disks = DISKS.map(|name| Commands::new(stage, name));
    let (mut owner, guest) =
        (Owner { stage: stage.clone(), disks, groups: vec![], spent: vec![] }, Guest::default());
    owner.on_each_disk(DiskCommand::Create { size: SIZE }).await;
    let snapshots = async {
        let (rt, mut last_made) = (stage.cluster.rt(), stage.cluster.rt().now());
        while stage.phase.get() != Phase::Closing || stage.work.borrow().groups < GROUPS_MIN {
            if rt.timeout(STUCK, owner.take_group(&guest)).await.expect("stuck: a group of snapshots") {
                last_made = rt.now();
            }
            assert!(rt.now() - last_made < STUCK, "stuck: no group of snapshots is ever made");
            stage.dally(4 * stage.plan.deed_gap).await;
        }
    };
    race(snapshots, guest.run(stage, &DISKS.map(String::from)[..WRITTEN])).await;
    owner.expect_only_known_groups().await;
    let deleting = owner.on_each_disk(DELETE);
    stage.cluster.rt().timeout(STUCK, deleting).await.expect("stuck: deleting a group's disks");
}

/// Carries out a command that nothing stands in the way of for long.
async fn insist(disk: &Commands, command: DiskCommand) {
    let deletes = matches!(command, DiskCommand::Delete { .. } | DiskCommand::Trash { .. });
    loop {
        match disk.run(command.clone()).await {
            Outcome::Done => return,
            Outcome::RefusedOnRepeat(Refusal::NoSuchDisk) if deletes => return,
            Outcome::Unavailable => {}
            // Its guest may have only just left, or a copy of the command was refused for that.
            Outcome::Refused(Refusal::InUse { .. } | Refusal::MayBeInUse { .. } | Refusal::Superseded)
            | Outcome::RefusedOnRepeat(
                Refusal::InUse { .. } | Refusal::MayBeInUse { .. } | Refusal::Superseded,
            ) if deletes => {}
            refused => panic!("wrong answer: {command:?} gave {refused:?}"),
        }
    }
}

impl Owner {
    async fn on_each_disk(&self, command: DiskCommand) {
        for disk in &self.disks {
            insist(disk, command.clone()).await;
        }
    }

    async fn with_tickets(&self, name: &str) -> SnapshotGroup {
        let mut snapshots = Vec::new();
        for (disk, commands) in DISKS.iter().zip(&self.disks) {
            snapshots.push(GroupMember {
                disk: (*disk).into(),
                snapshot: name.into(),
                ticket: commands.ticket().await,
            });
        }
        snapshots.rotate_left(self.stage.random().below(DISKS.len() as u64) as usize);
        SnapshotGroup { snapshots, labels: Labels::from([("group".into(), name.into())]) }
    }

    /// Starts an attempt, which goes on even if nobody waits for it.
    async fn attempt(&self, group: &SnapshotGroup) -> Option<Result<(), Error>> {
        let (stage, server, group) = (&self.stage, self.stage.cluster.any_server().await, group.clone());
        let index = server.index;
        tracing::info!("{group:?} through n{index}");
        let attempt = server.process.clone().spawn(async move {
            server.call(async move |node: Rc<Node>| node.create_snapshots(group).await).await
        });
        stage.announce_command(index);
        let outcome =
            stage.cluster.rt().timeout(self.disks[0].patience(), attempt).await.ok().flatten().flatten();
        tracing::info!("the group gave {outcome:?}");
        outcome
    }

    /// Says whether it was made.
    async fn take_group(&mut self, guest: &Guest) -> bool {
        let stage = self.stage.clone();
        if self.groups.len() > GROUPS_KEPT {
            let snapshot = self.groups.remove(0);
            self.on_each_disk(DiskCommand::DeleteSnapshot { snapshot }).await;
        }
        if !self.spent.is_empty() && stage.random().chance(0.3) {
            self.attempt(stage.random().pick(&self.spent)).await;
        }
        let name = (0..).map(|number| format!("g{number}")).find(|it| !self.groups.contains(it));
        let name = name.expect("numbers don't run out");
        let (mut tries, first) = (vec![self.with_tickets(&name).await], guest.answered.get());
        let (mut is_in_doubt, mut was_seen) = (false, false);
        let outcome = loop {
            guest.stir();
            stage.dally(Duration::from_millis(8)).await;
            match self.attempt(tries.last().expect("there is a first")).await {
                Some(Ok(())) => break Ok(()),
                Some(Err(Error::Refused(refusal))) => break Err(refusal),
                _ => is_in_doubt = true,
            }
            if stage.random().chance(0.5) {
                self.look_for(&name, &mut was_seen).await;
            }
            if stage.random().chance(0.5) {
                tries.push(self.with_tickets(&name).await);
            }
        };
        let numbers = first..=guest.answered.get() + 1;
        // Only a command with other tickets may have been carried out, if this one is refused.
        let may_have_been_made = is_in_doubt && tries.len() > 1;
        let is_made = match &outcome {
            Ok(()) => true,
            Err(Refusal::NameTaken) if may_have_been_made => true,
            Err(Refusal::Interrupted | Refusal::Superseded) => {
                may_have_been_made && self.look_for(&name, &mut was_seen).await
            }
            Err(refusal) => panic!("wrong answer: the group {name} gave {refusal:?}"),
        };
        assert!(is_made || !was_seen, "wrong answer: the group {name} was listed, and gave {outcome:?}");
        self.spent.extend(tries);
        if is_made {
            self.judge_instant(&name, numbers).await;
            self.groups.push(name);
            stage.work.borrow_mut().groups += 1;
        } else {
            stage.work.borrow_mut().failed_groups += 1;
        }
        self.expect_only_known_groups().await;
        is_made
    }

    async fn listing(disk: &Commands) -> Vec<String> {
        let listing = disk.query(async |node: Rc<Node>, name| node.snapshots(&name).await).await;
        let snapshots = listing.expect("wrong answer: a group's disk is gone");
        assert!(snapshots.iter().all(|it| it.labels["group"] == it.name), "wrong answer: {snapshots:?}");
        snapshots.into_iter().map(|it| it.name).collect()
    }

    /// Once one disk has shown it, all must.
    async fn look_for(&self, name: &String, was_seen: &mut bool) -> bool {
        let first = self.stage.random().below(DISKS.len() as u64) as usize;
        for disk in self.disks.iter().cycle().skip(first).take(DISKS.len()) {
            let is_there = Self::listing(disk).await.contains(name);
            assert!(is_there || !*was_seen, "wrong answer: only some disks have {name}");
            *was_seen = is_there;
        }
        *was_seen
    }

    async fn expect_only_known_groups(&self) {
        for (name, disk) in DISKS.iter().zip(&self.disks) {
            assert_eq!(Self::listing(disk).await, self.groups, "wrong answer: the snapshots of {name}");
        }
    }

    /// Together they must have exactly the writes up to one of the `numbers`.
    async fn judge_instant(&self, name: &str, numbers: RangeInclusive<u64>) {
        let mut found = Vec::new();
        for disk in &self.disks[..WRITTEN] {
            let read = |node: Rc<Node>, disk| {
                let export = format!("{disk}@{name}");
                async move { read_number(&node, &export).await }
            };
            found.push(disk.query(read).await.expect("wrong answer: a snapshot of a group is gone"));
        }
        let last = *found.iter().max().expect("some disks are written");
        let last_to = |disk: u64| (1..=last).rfind(|number| number % WRITTEN as u64 == disk).unwrap_or(0);
        assert!(
            found.iter().copied().eq((0..WRITTEN as u64).map(last_to)),
            "wrong answer: {name} has {found:?}"
        );
        assert!(numbers.contains(&last), "wrong answer: {name} ends with {last}, not within {numbers:?}");
    }
}
