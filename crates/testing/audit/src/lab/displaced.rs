//! Losses that are aimed at data while it is away from its usual nodes: a log that is moving to its gateway's
//! keepers, and staged writes whose third copy is on a stand-in.

use std::sync::{Arc, mpsc};
use std::thread;

use rustix::process::Signal;

use super::cluster::{self, MACHINES};
use super::nemesis::{Nemesis, located};
use crate::error::Result;
use crate::history::{FaultKind, Micros, SECOND};
use crate::record::Whereabouts;

/// A log starts to follow its gateway 3 s after the takeover, and a move takes some milliseconds.
const MOVE_DUE: std::ops::Range<Micros> = 27 * SECOND / 10..38 * SECOND / 10;
const KEEPERS: usize = 5;
/// Each asks where the log is, over and over. One alone would often miss the whole move.
const WATCHERS: usize = 3;
const MOST_TRIES: usize = 6;

impl Nemesis<'_> {
    /// The gateway is struck as its disk's log moves, and two of the log's old or new keepers lose data.
    pub(super) fn moving(&mut self) -> Result<()> {
        for _ in 0..MOST_TRIES {
            let Some(guest) = self.await_arrival()? else { continue };
            let arrived = self.recorder.journal.now();
            let Some(gateway) = (0..MACHINES).find(|node| cluster::name(*node) == guest.gateway) else {
                continue;
            };
            let before =
                located(&self.recorder, &self.cluster.trial.endpoint(gateway), &guest.disk, 0, "log_keepers");
            if before.len() != KEEPERS {
                continue;
            }
            let mut losers = self.victims(2, before.clone());
            if self.rng.bool() && !losers.contains(&gateway) {
                losers[0] = gateway;
            }
            let rolls_back = self.rng.bool();
            if rolls_back {
                self.back_up(&losers)?;
            }
            let early = (arrived + MOVE_DUE.start).saturating_sub(self.recorder.journal.now()) / 1000;
            self.hold(early..=early)?;
            if self.await_move(&guest, gateway, &before, arrived + MOVE_DUE.end) {
                return self.interrupt_move(gateway, &losers, rolls_back);
            }
            if rolls_back {
                losers.iter().try_for_each(|node| self.cluster.drives[*node].forget_backup())?;
            }
        }
        Ok(())
    }

    /// One holder freezes, so that writes are staged on a stand-in. Then two nodes that have those writes are lost.
    pub(super) fn stand_ins(&mut self) -> Result<()> {
        let holders = self.locate("holders");
        let frozen = self.victims(1, holders.clone());
        // Until the holder is marked down, and afterwards.
        let frozen_ms = if self.rng.u32(0..3) > 0 { 100..=1500 } else { 1500..=6000 };
        self.fault(FaultKind::Pause, &frozen, |this| {
            this.cluster.signal(&frozen, Signal::STOP);
            this.hold(frozen_ms)?;
            let mut victims = this.victims(3, holders);
            victims.retain(|node| !frozen.contains(node));
            victims.truncate(2);
            // With the gateways goes the copy in their memory.
            let mut bystanders = this.gateways();
            bystanders.retain(|node| !frozen.contains(node));
            this.destroy(&victims, &bystanders, 0..=4000)?;
            this.hold(0..=4000)?;
            this.cluster.signal(&frozen, Signal::CONT);
            Ok(())
        })
    }

    /// The next guest to come to another gateway, or to begin on another disk.
    fn await_arrival(&mut self) -> Result<Option<Whereabouts>> {
        let known = self.recorder.guests();
        let until = self.recorder.journal.now() + 8 * SECOND;
        while self.recorder.journal.now() < until {
            if let Some(guest) = self.recorder.guests().into_iter().find(|guest| !known.contains(guest)) {
                return Ok(Some(guest));
            }
            self.hold(10..=10)?;
        }
        Ok(None)
    }

    /// Whether the log's keepers were seen to change. During a move `disk locate` lists both sets.
    fn await_move(&self, guest: &Whereabouts, gateway: usize, before: &[usize], until: Micros) -> bool {
        let (sender, receiver) = mpsc::channel();
        for _ in 0..WATCHERS {
            let (recorder, asked) = (Arc::clone(&self.recorder), self.cluster.trial.endpoint(gateway));
            let (sender, disk, before) = (sender.clone(), guest.disk.clone(), before.to_vec());
            // Not joined, since the fault must not wait for the slowest of them.
            thread::spawn(move || {
                while recorder.journal.now() < until {
                    let keepers = located(&recorder, &asked, &disk, 0, "log_keepers");
                    if !keepers.is_empty() && keepers != before {
                        // It fails only if another watcher was first.
                        let _ = sender.send(keepers.len());
                        return;
                    }
                }
            });
        }
        drop(sender);
        let Ok(count) = receiver.recv() else { return false };
        let recorder = &self.recorder;
        recorder.tally("faults on cue");
        recorder.tally(if count > KEEPERS { "faults during a move" } else { "faults just after a move" });
        true
    }

    fn interrupt_move(&mut self, gateway: usize, losers: &[usize], rolls_back: bool) -> Result<()> {
        // With every node down, nobody is left who remembers where the log was going.
        let mut dead = if self.rng.u32(0..3) == 0 { self.members.clone() } else { losers.to_vec() };
        if !dead.contains(&gateway) {
            dead.insert(0, gateway);
        }
        if !rolls_back {
            return self.destroy(losers, &dead, 0..=6000);
        }
        let late = if self.rng.bool() { self.victims(2, dead.clone()) } else { Vec::new() };
        self.fault(FaultKind::Older, &dead, |this| {
            this.crash(&dead)?;
            losers.iter().try_for_each(|node| this.restore(*node, true))?;
            this.start(&this.others(&late))?;
            this.hold(0..=8000)?;
            this.start(&late)
        })
    }
}
