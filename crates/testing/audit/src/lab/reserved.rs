//! Faults that are aimed at reserved disks.

use super::cluster;
use super::nemesis::Nemesis;
use super::network;
use crate::error::Result;
use crate::history::FaultKind;
use crate::record::Moment;

impl Nemesis<'_> {
    pub(super) fn reservations(&mut self) -> Result<()> {
        for _ in 0..3 {
            let Some(node) = self.cue(Moment::Reservation, 5, &[]) else { continue };
            let delay = if self.rng.bool() { 2..=25 } else { 25..=500 };
            self.hold(delay)?;
            match self.rng.u32(0..8) {
                0 | 1 => self.kill(&[node], 0..=300),
                2 | 3 => self.kill(&[node], 3000..=7000),
                4 => self.pause(&[node], 2000..=7000),
                5 => self.isolate(&[node], |this| this.hold(2000..=7000)),
                6 => self.kill(&self.members.clone(), 0..=1000),
                _ => self.stop(),
            }?;
            self.hold(1000..=3000)?;
        }
        Ok(())
    }

    /// Some holds end while the node still has the old connection, and some after it has given that up.
    pub(super) fn stragglers(&mut self) -> Result<()> {
        let connections = self.recorder.impatient_connections();
        let ports_at = |node: usize| -> Vec<u16> {
            let there = connections.iter().filter(|(name, _)| *name == cluster::name(node));
            there.map(|(_, port)| *port).collect()
        };
        let nodes: Vec<_> = self.members.iter().copied().filter(|node| !ports_at(*node).is_empty()).collect();
        if nodes.is_empty() {
            return Ok(());
        }
        self.fault(FaultKind::Withhold, &nodes, |this| {
            nodes.iter().try_for_each(|node| network::withhold(*node, &ports_at(*node)))?;
            let length = if this.rng.u32(0..3) > 0 { 1000..=4000 } else { 32_000..=35_000 };
            this.hold(length)?;
            nodes.iter().try_for_each(|node| network::withhold(*node, &[]))?;
            // The client's kernel has been backing off, and sends them again in its own time.
            this.hold(1000..=3000)
        })
    }
}
