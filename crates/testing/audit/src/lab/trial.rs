//! One scenario with one seed, from an empty cluster to the verdict. This runs inside the namespaces.

use std::fs;
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::batch::Options;
use super::cluster::{self, Cluster, MACHINES};
use super::mode::Mode;
use super::nemesis::Nemesis;
use super::network;
use super::scenario::Scenario;
use crate::check::{Report, check};
use crate::error::{Error, Result, at};
use crate::history::{self, Event, IncidentKind, Journal, SECOND};
use crate::kelpie::{Endpoint, Kelpie};
use crate::record::Recorder;

#[derive(Serialize, Deserialize)]
pub struct Trial {
    pub scenario: Scenario,
    pub mode: Mode,
    pub seed: u64,
    pub folder: PathBuf,
    pub options: Options,
}

impl Trial {
    pub fn name(&self) -> String {
        format!("{}-{}-{}", self.scenario.name(), self.mode.name(), self.seed)
    }

    pub fn hosts(&self) -> usize {
        match self.scenario {
            Scenario::ThreeHosts | Scenario::Resizing | Scenario::OldVoter => 3,
            Scenario::FourHosts => 4,
            Scenario::LongAgo if self.seed.is_multiple_of(2) => 4,
            _ => self.options.hosts.into(),
        }
    }

    /// Every other node has several drives, so that each trial has both kinds.
    pub fn stores(&self, node: usize) -> usize {
        if self.scenario == Scenario::SickDrives {
            return self.options.drives.max(2);
        }
        let several = self.scenario == Scenario::Drives || (self.seed + node as u64).is_multiple_of(2);
        if several { self.options.drives } else { 0 }
    }

    pub fn secret_file(&self) -> PathBuf {
        self.folder.join("secret")
    }

    pub fn drives(&self) -> PathBuf {
        let own = format!("drives-{}", self.folder.file_name().unwrap_or_default().display());
        self.options.data.as_ref().unwrap_or(&self.folder).join(own)
    }

    pub fn endpoint(&self, node: usize) -> Endpoint {
        let (name, ip) = (cluster::name(node), network::address(node));
        // The trial has a /run of its own, and a socket's path must be short.
        let socket_dir = (self.mode != Mode::Plain).then(|| format!("/run/vhost-{name}").into());
        Endpoint { name, api: format!("{ip}:7401"), nbd: format!("{ip}:7402"), socket_dir }
    }

    pub fn run(&self) -> Result<Report> {
        let path = self.folder.join("history");
        let journal = Journal::create(&path)?;
        let epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        eprintln!("the history's clock starts at Unix time {:.3}", epoch.as_secs_f64());
        journal.log(Event::FaultsAreKnown);
        let hosts = self.hosts();
        if hosts < 5 {
            journal.log(Event::FewHosts(hosts));
        }
        for name in self.scenario.evidence().iter().chain(self.mode.evidence()) {
            journal.log(Event::Needed((*name).into()));
        }
        let kelpie = Kelpie {
            // An upgrade begins by installing the new package everywhere, so the command is new before any node is.
            binary: self.options.next.as_ref().unwrap_or(&self.options.kelpie).clone(),
            secret_file: self.secret_file(),
            members: (0..hosts).map(|node| self.endpoint(node)).collect::<Vec<_>>().into(),
        };
        let recorder = Recorder::new(journal, kelpie, self.options.load.clone());
        let cluster = Cluster::found(self, recorder.clone())?;
        if !recorder.await_health(|| ()) {
            return Err(Error::NeverServed);
        }

        let mut nemesis = Nemesis::new(cluster, recorder.clone(), self.seed);
        recorder.record(self.seed, || self.torment(&mut nemesis))?;
        nemesis.watch()?;
        if !nemesis.stuck && recorder.await_health(|| ()) {
            recorder.verify(!nemesis.rotten.is_empty());
        }
        nemesis.watch()?;
        for (ring, direct) in nemesis.members.iter().map(|node| nemesis.cluster.engine(*node)) {
            let engine = if ring { "nodes on io_uring" } else { "nodes on threads" };
            recorder.journal.log(Event::Tally(engine.into(), 1));
            recorder.journal.log(Event::Tally("nodes with direct I/O".into(), direct.into()));
        }
        nemesis.cluster.kill(&nemesis.members);

        let logs = (0..MACHINES).map(|node| nemesis.cluster.log(node)).collect::<String>();
        let followed =
            logs.lines().filter(|line| line.contains("moved a log") && line.contains("follows=\"n"));
        recorder.journal.log(Event::Tally("logs that followed a gateway".into(), followed.count() as u64));

        let secret = fs::read_to_string(self.secret_file()).map_err(at(&self.secret_file()))?;
        for node in (0..MACHINES).filter(|node| nemesis.cluster.log(*node).contains(secret.trim())) {
            recorder.journal.incident(IncidentKind::SecretLogged, cluster::name(node));
        }
        recorder.journal.flush()?;
        Ok(check(&history::load(&path)?, self.options.least_requests))
    }

    fn torment(&self, nemesis: &mut Nemesis) -> Result<()> {
        let until = nemesis.recorder.journal.now() + self.options.duration * SECOND;
        // Time for there to be something to lose.
        nemesis.hold(4000..=6000)?;
        loop {
            nemesis.round(self.scenario)?;
            nemesis.rounds += 1;
            // Half the time the next fault finds the cluster still recovering from this one.
            if nemesis.rng.bool() {
                nemesis.settle()?;
            }
            nemesis.hold(500..=2500)?;
            if nemesis.stuck || nemesis.recorder.journal.now() > until {
                return nemesis.settle();
            }
        }
    }
}
