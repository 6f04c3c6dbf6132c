//! What an operator does to single drives of a node, rightly or by mistake.

use std::fs;
use std::path::PathBuf;

use super::nemesis::Nemesis;
use super::{cluster, drive};
use crate::error::{Result, at};
use crate::history::FaultKind;

/// A drive, and its node.
type Bay = (usize, PathBuf);

impl Nemesis<'_> {
    pub(super) fn change_drives(&mut self) -> Result<()> {
        // With one drive there is nowhere to drain to. The trial then fails for lack of evidence.
        if self.cluster.trial.options.drives < 2 {
            return Ok(());
        }
        self.drain_drives()?;
        self.settle()?;
        if self.stuck {
            return Ok(());
        }
        let bays = self.bays_of_holders(2);
        self.recorder.tally("drives lost");
        if self.rng.bool() { self.pull_drives(&bays) } else { self.swap_drives(&bays) }
    }

    /// A drain is no loss, so it is done on every node at once, and meets a crash of them all half the time.
    fn drain_drives(&mut self) -> Result<()> {
        let all = self.members.clone();
        let bays = self.bays_of_holders(all.len());
        self.fault(FaultKind::Drain, &all, |this| {
            this.command("drain --no-wait", &bays)?;
            if this.rng.bool() {
                this.kill(&all, 0..=500)?;
            }
            this.command("drain", &bays)?;
            this.command("remove", &bays)?;
            this.recorder.tally("drives drained");
            this.replace_drives(&bays)
        })
    }

    /// The nodes keep running.
    fn pull_drives(&mut self, bays: &[Bay]) -> Result<()> {
        let nodes: Vec<_> = bays.iter().map(|(node, _)| *node).collect();
        self.fault(FaultKind::Empty, &nodes, |this| {
            this.command("remove --force", bays)?;
            this.hold(0..=5000)?;
            // Otherwise they come back out of date.
            if this.rng.bool() { this.replace_drives(bays) } else { this.command("add", bays) }
        })
    }

    /// Each of two nodes starts with a drive of the other's.
    fn swap_drives(&mut self, bays: &[Bay]) -> Result<()> {
        let [(first, left), (second, right)] = bays else { unreachable!("two were chosen") };
        let dead = [vec![*first, *second], self.gateways()].concat();
        self.fault(FaultKind::Empty, &dead, |this| {
            this.crash(&dead)?;
            let aside = left.with_extension("aside");
            for (from, to) in [(left, &aside), (right, left), (&aside, right)] {
                drive::replace(from, to)?;
            }
            fs::remove_dir_all(&aside).map_err(at(&aside))?;
            this.start(&dead)
        })
    }

    fn replace_drives(&mut self, bays: &[Bay]) -> Result<()> {
        bays.iter().try_for_each(|(_, folder)| drive::empty(folder))?;
        self.command("add", bays)
    }

    /// One drive of each of `count` nodes, starting with the holders of a busy object.
    fn bays_of_holders(&mut self, count: usize) -> Vec<Bay> {
        let holders = self.locate("holders");
        let nodes = self.victims(count, holders).into_iter();
        nodes.filter_map(|node| Some((node, self.rng.choice(self.cluster.drives[node].stores())?))).collect()
    }

    fn command(&mut self, verb: &str, bays: &[Bay]) -> Result<()> {
        bays.iter().try_for_each(|(node, folder)| {
            self.insist(&format!("drive {verb} {} {}", cluster::name(*node), folder.display()))
        })
    }
}
