//! Faults whose order is the point: each is timed to meet the cluster's answer to the last, or
//! something that a guest or an operator is just doing.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustix::process::Signal;

use super::cluster;
use super::nemesis::Nemesis;
use super::scenario::Scenario;
use crate::error::Result;
use crate::history::{Event, FaultKind, IncidentKind, SECOND};
use crate::kelpie::COMMAND_TIMEOUT;
use crate::record::Moment;

impl Nemesis<'_> {
    pub(super) fn medley(&mut self) -> Result<()> {
        let choices = Scenario::ORDERS.into_iter().chain([Scenario::Shuffle; 3]).collect::<Vec<_>>();
        let scenario = self.rng.choice(choices).expect("there are scenarios");
        self.round(scenario)
    }

    /// Kills `node`, and then up to `heirs` more, each while it is taking a disk over.
    pub(super) fn succession(&mut self, node: usize, heirs: usize) -> Result<()> {
        self.fault(FaultKind::Kill, &[node], |this| {
            this.crash(&[node])?;
            let heir = if heirs > 0 { this.cue(Moment::Takeover, 5, &[]) } else { None };
            match heir {
                Some(heir) => {
                    // Most of a takeover is a wait of about two seconds, with work at either end.
                    let delay = if this.rng.bool() { 0..=30 } else { 1500..=2600 };
                    this.hold(delay)?;
                    this.succession(heir, heirs - 1)?;
                }
                None => this.hold(1000..=5000)?,
            }
            this.start(&[node])
        })
    }

    /// The first gateway wakes, and may be given its disk back, just as the second falls asleep.
    pub(super) fn boomerang(&mut self) -> Result<()> {
        let mut sleeper = self.victims(1, self.gateways());
        for _ in 0..3 {
            let mut heir = None;
            self.fault(FaultKind::Pause, &sleeper, |this| {
                this.cluster.signal(&sleeper, Signal::STOP);
                heir = this.cue(Moment::Takeover, 4, &sleeper);
                this.hold(2000..=4500)?;
                this.cluster.signal(&sleeper, Signal::CONT);
                Ok(())
            })?;
            sleeper = self.victims(1, heir.map_or_else(|| self.gateways(), |heir| vec![heir]));
        }
        Ok(())
    }

    pub(super) fn rebound(&mut self) -> Result<()> {
        let node = self.victims(1, self.gateways());
        (0..4).try_for_each(|_| {
            self.kill(&node, 0..=100)?;
            self.hold(200..=2500)
        })
    }

    pub(super) fn ambush(&mut self) -> Result<()> {
        for _ in 0..4 {
            let Some(asked) = self.cue(Moment::Command, 5, &[]) else { continue };
            let victims = match self.rng.u32(0..4) {
                0 | 1 => vec![asked],
                2 => self.victims(2, self.gateways()),
                _ => self.members.clone(),
            };
            // Most commands take a few milliseconds, once their process has started. Transfers take longer.
            let delay = if self.rng.u32(0..4) > 0 { 2..=25 } else { 25..=300 };
            self.hold(delay)?;
            if self.rng.u32(0..3) > 0 {
                self.kill(&victims, 0..=1500)
            } else {
                self.pause(&victims, 500..=5000)
            }?;
            self.hold(1000..=2000)?;
        }
        Ok(())
    }

    pub(super) fn awakening(&mut self) -> Result<()> {
        let Some(gateway) = self.cue(Moment::Waking, 13, &[]) else { return Ok(()) };
        let (gateway, rest) = ([gateway], self.others(&[gateway]));
        let lasting = |this: &mut Self| this.hold(3000..=7000);
        match self.rng.u32(0..4) {
            0 => self.isolate(&gateway, lasting),
            1 => self.fault(FaultKind::OneWay, &gateway, |this| this.cut(&rest, &gateway, false, lasting)),
            2 => self.pause(&gateway, 3000..=7000),
            // Its keepers forget whatever they knew only in memory.
            _ => self.kill(&rest, 0..=300),
        }
    }

    /// Only two nodes ever lose data, so this stays within the budget.
    pub(super) fn relapse(&mut self) -> Result<()> {
        let role = if self.rng.bool() { "holders" } else { "log_keepers" };
        let located = self.locate(role);
        let pair = self.victims(2, located);
        for &node in pair.iter().cycle().take(4) {
            self.destroy(&[node], &[], 0..=300)?;
            self.hold(300..=3500)?;
        }
        Ok(())
    }

    /// A request whose clock starts late, as at the back of a deep queue, can't hide in a pause this long.
    pub(super) fn eclipse(&mut self) -> Result<()> {
        let spared = self.victims(2, self.gateways());
        self.pause(&self.others(&spared), 36_000..=38_000)
    }

    /// Guests that flood see the stall for themselves. In the shortest, a queue hardly looks stuck.
    pub(super) fn desertion(&mut self) -> Result<()> {
        for _ in 0..4 {
            let gateways = self.victims(2, self.gateways());
            let victims =
                if self.rng.u32(0..4) > 0 { self.others(&gateways) } else { gateways[..1].to_vec() };
            let length = self.rng.choice([200..=600, 200..=600, 600..=2000, 2000..=5000]);
            self.pause(&victims, length.expect("there are lengths"))?;
            self.hold(1000..=2000)?;
        }
        Ok(())
    }

    pub(super) fn tide(&mut self) -> Result<()> {
        let mut side = self.victims(2, self.gateways());
        // The first lasts until repair has begun, at the default --repair-after.
        let lengths: [RangeInclusive<u64>; 3] = [9000..=12_000, 1000..=5000, 3000..=11_000];
        for length in lengths {
            self.isolate(&side, |this| this.hold(length))?;
            self.hold(200..=3000)?;
            side = self.victims(2, side[..1].to_vec());
        }
        Ok(())
    }

    pub(super) fn detour(&mut self) -> Result<()> {
        let ends = self.victims(3, self.gateways());
        let (near, far) = ends.split_at(1);
        self.fault(FaultKind::Bridge, &ends, |this| {
            this.cut(near, far, true, |this| {
                this.hold(5000..=6000)?;
                this.count_warnings(near[0]);
                for node in this.victims(this.members.len(), Vec::new()) {
                    this.kill(&[node], 0..=500)?;
                    this.hold(1000..=2500)?;
                }
                this.count_warnings(near[0]);
                Ok(())
            })
        })
    }

    /// Too briefly for anyone to give them up, so requests have to be hedged round them.
    pub(super) fn limp(&mut self) -> Result<()> {
        let role = if self.rng.bool() { "holders" } else { "log_keepers" };
        let located = self.locate(role);
        let pair = self.victims(2, located);
        self.fault(FaultKind::Pause, &pair, |this| {
            (0..40).try_for_each(|_| {
                let stalled = &pair[this.rng.usize(..pair.len())..];
                this.cluster.signal(stalled, Signal::STOP);
                this.hold(5..=150)?;
                this.cluster.signal(stalled, Signal::CONT);
                this.hold(5..=100)
            })
        })?;
        // Whoever was passed over must not be needed now.
        let others = self.victims(2, self.others(&pair));
        self.kill(&others, 500..=3000)
    }

    pub(super) fn drain(&mut self) -> Result<()> {
        let keepers = self.locate("log_keepers");
        let leaver = self.victims(1, keepers);
        let line = format!("member drain {}", cluster::name(leaver[0]));
        self.fault(FaultKind::Drain, &leaver, |this| {
            this.insist(&format!("{line} --no-wait"))?;
            this.hold(0..=1500)?;
            let preferred = if this.rng.bool() { leaver.clone() } else { this.gateways() };
            let victims = this.victims(2, preferred);
            this.kill(&victims, 0..=4000)?;
            this.hold(500..=4000)?;
            this.insist(&format!("{line} --cancel"))
        })
    }

    /// The member, other than those in `but`, that the next such moment concerns.
    pub(super) fn cue(&mut self, moment: Moment, seconds: u64, but: &[usize]) -> Option<usize> {
        let name = self.recorder.cues.wait_for(moment, Duration::from_secs(seconds))?;
        let node = self.others(but).into_iter().find(|node| cluster::name(*node) == name)?;
        self.recorder.tally("faults on cue");
        Some(node)
    }

    /// `status` warns of each link that is being gone round.
    fn count_warnings(&self, node: usize) {
        let status = self.recorder.kelpie.query(&self.cluster.trial.endpoint(node), "status");
        let warnings = status.unwrap_or_default()["warnings"].as_array().map_or(0, Vec::len);
        self.recorder.journal.log(Event::Tally("warnings of broken links".into(), warnings as u64));
    }

    /// Repeats a command until it is done, which it must be once the cluster has had time to recover.
    pub(super) fn insist(&mut self, line: &str) -> Result<()> {
        let recorder = self.recorder.clone();
        let deadline = recorder.journal.now() + recorder.load.settle * SECOND;
        loop {
            let outcome =
                recorder.kelpie.run(&recorder.kelpie.pick(&mut self.rng, None), line, COMMAND_TIMEOUT);
            if outcome.exit == Some(0) {
                return Ok(());
            } else if recorder.journal.now() > deadline {
                recorder
                    .journal
                    .incident(IncidentKind::NeverHealthy, format!("`{line}`: {}", outcome.stderr));
                return Ok(());
            }
            self.hold(500..=500)?;
        }
    }
}
