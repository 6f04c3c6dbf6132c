//! Drives that fill, and stay full. Guests write until they are refused, perhaps during a drain or a repair.
//!
//! Their disks must then still be opened, read and deleted, and that must be enough to bring health back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, Refusal, Volume};
use kelpie_sim_env::{Drive, Random};

use super::{Fault, Nemesis};
use crate::Cluster;
use crate::judge::NEVER;
use crate::swarm::RECOVERY;
use crate::swarm::commands::{Commands, Outcome};

const MIB: u64 = 1 << 20;
/// A guest stops here if it has never been refused, as when other hosts have room.
const WRITTEN_MAX: u64 = 8 * MIB;
/// It writes this much of each slot. Some seeds have messages too small for a whole object.
const PER_SLOT: u64 = 256 << 10;
const SLOT: u64 = 4 * MIB;
/// Long enough for a refused write to fail.
const WRITING_MAX: Duration = Duration::from_secs(35);
const RETRY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
pub struct Filling {
    /// Of the nodes, besides one. All their drives fill.
    share: f64,
    /// What each of those has free at first.
    room: u64,
    /// One runs out of memory for its writes before its keepers run out of room. Several needn't.
    guests: u64,
    write_size: u64,
    /// What strikes as they fill.
    fault: Option<Fault>,
    /// The first guest's gateway is killed and started again while they are full.
    restarts_gateway: bool,
}

impl Filling {
    /// Drawn apart, so that it leaves the rest of a seed's plan as it is.
    pub fn draw(seed: u64) -> Self {
        let random = Random::new(seed.rotate_left(40) ^ 11);
        Self {
            share: *random.pick(&[0.0, 0.4, 1.0, 1.0]),
            room: *random.pick(&[0, MIB, 8 * MIB]),
            guests: *random.pick(&[1, 4, 8]),
            write_size: *random.pick(&[16 << 10, 256 << 10]),
            fault: *random.pick(&[None, None, Some(Fault::Drain), Some(Fault::Destroy)]),
            restarts_gateway: random.chance(0.5),
        }
    }

    fn offset(&self, number: u64) -> u64 {
        let written = number * self.write_size;
        written / PER_SLOT * SLOT + written % PER_SLOT
    }

    fn piece(&self, number: u64) -> Vec<u8> {
        (number + 1).to_le_bytes().repeat(self.write_size as usize / 8)
    }
}

impl Nemesis {
    /// Begins and ends with the cluster healthy.
    pub(super) async fn fill_up(&mut self, filling: Filling) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        tracing::info!("{filling:?}");
        let mut disks = Vec::new();
        for name in (0..filling.guests).map(|number| format!("hog{number}")) {
            let create = DiskCommand::Create { size: WRITTEN_MAX / PER_SLOT * SLOT };
            if carry_out(&Commands::new(&stage, &name), create).await {
                disks.push(name);
            }
        }

        stage.calm_since.set(NEVER);
        stage.full_until.set(NEVER);
        stage.count_fault();
        self.disturbed.note(&cluster, Fault::FullDrives, 0);
        let mut drives: Vec<Drive> = Vec::new();
        for index in self.victim_and_share(filling.share) {
            self.note_ailing(index);
            drives.extend(cluster.machine(index).drives());
        }
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space() + filling.room));
        if let Some(fault) = filling.fault {
            self.strike(fault).await;
        }
        let writes = join_all(disks.iter().map(|name| write_until_refused(&cluster, name, filling)));
        let outcomes = self.attending(writes).await;
        tracing::info!("gateways, and the writes that they saved: {outcomes:?}");
        let was_refused = outcomes.iter().any(|&(_, saved)| saved < WRITTEN_MAX / filling.write_size);
        stage.work.borrow_mut().fillings += u64::from(was_refused);
        if let Some(&(gateway, _)) = outcomes.first().filter(|_| filling.restarts_gateway) {
            cluster.machine(gateway).kill();
        }

        let ending = async {
            join_all(
                disks
                    .iter()
                    .zip(&outcomes)
                    .map(|(name, &(_, saved))| read_back(&cluster, name, filling, saved)),
            )
            .await;
            for name in &disks {
                carry_out(&Commands::new(&stage, name), DiskCommand::Delete { with_snapshots: false }).await;
            }
        };
        let ended = self.attending(cluster.rt().timeout(RECOVERY, ending)).await;
        ended.expect("stuck: a disk can't be read and deleted while drives are full");
        if filling.fault.is_none() && filling.room > MIB {
            self.until_healthy().await;
        }
        self.undo();
        self.until_healthy().await;
    }

    /// Among three hosts, one that was destroyed can't come back without the operator.
    async fn attending<T>(&mut self, work: impl Future<Output = T>) -> T {
        kelpie_env::race(Box::pin(work), self.attend()).await
    }
}

/// Says whether it was done. Some seeds allow very few disks.
async fn carry_out(commands: &Commands, command: DiskCommand) -> bool {
    loop {
        match commands.run(command.clone()).await {
            Outcome::Done => return true,
            Outcome::RefusedOnRepeat(Refusal::NoSuchDisk)
                if matches!(command, DiskCommand::Delete { .. }) =>
            {
                return true;
            }
            Outcome::Unavailable => {}
            Outcome::Refused(refusal) | Outcome::RefusedOnRepeat(refusal) => match refusal {
                Refusal::TooManyDisks { .. } => return false,
                // Its client may not have been missed yet.
                Refusal::InUse { .. } | Refusal::MayBeInUse { .. } | Refusal::Superseded => {}
                _ => panic!("wrong answer: {command:?} gave {refusal:?}"),
            },
        }
    }
}

/// Gives the gateway, and how many writes were saved.
async fn write_until_refused(cluster: &Cluster, name: &str, filling: Filling) -> (usize, u64) {
    let (server, rt, saved) = (cluster.any_server().await, cluster.rt(), Rc::new(Cell::new(0)));
    let (name, count) = (name.to_owned(), saved.clone());
    let writes = server.call(async move |node: Rc<Node>| {
        let disk = node.open_by_name(&name).await.ok()?;
        while count.get() < WRITTEN_MAX / filling.write_size {
            let piece = filling.piece(count.get()).into();
            disk.write(filling.offset(count.get()), piece).await.ok()?;
            count.update(|count| count + 1);
        }
        Some(())
    });
    let _ = rt.timeout(WRITING_MAX, writes).await;
    (server.index, saved.get())
}

async fn read_back(cluster: &Cluster, name: &str, filling: Filling, saved: u64) {
    while cluster
        .any_server()
        .await
        .call(|node| try_read_back(node, name.into(), filling, saved))
        .await
        .flatten()
        .is_none()
    {
        cluster.sleep(RETRY).await;
    }
}

async fn try_read_back(node: Rc<Node>, name: String, filling: Filling, saved: u64) -> Option<()> {
    let disk = match node.open_by_name(&name).await {
        Err(Error::Refused(refusal)) if !matches!(refusal, Refusal::InUse { .. }) => {
            panic!("wrong answer: opening {name} gave {refusal:?}")
        }
        opened => opened.ok()?,
    };
    let (size, at_once) = (filling.write_size, PER_SLOT / filling.write_size);
    for first in (0..saved).step_by(at_once as usize) {
        let length = at_once.min(saved - first) * size;
        let bytes = disk.read(filling.offset(first), length as usize).await.ok()?.concat();
        for (number, piece) in (first..).zip(bytes.chunks(size as usize)) {
            assert!(piece == filling.piece(number), "wrong answer: {name}, write {number}");
        }
    }
    Some(())
}
