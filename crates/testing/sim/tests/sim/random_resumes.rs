//! Power cuts under writes, one after another, with other hosts away each time and an operator who resumes.
//!
//! Every word that the operator gives is true, so no saved write may be lost, and all must end well.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node::Node;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout, Server};
use kelpie_sim_env::DriveImage;

use crate::rig::*;

const DISKS: [&str; 3] = ["a", "b", "c"];
const PLACES: usize = 6;
const STEPS: usize = 25;

/// What happens besides power cuts, crashes and partitions.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Extra {
    Nothing,
    /// Hosts join and drain, and absent ones are removed and later started with `--rejoin`.
    Members,
    /// Two hosts are rolled back with no sign, so nobody resumes.
    Rollbacks,
    /// Any two hosts are rolled back with no sign, and the power fails as soon as health is `ok` again.
    RepairedRollbacks,
    /// The cluster has been restored, and two hosts start on their folders of the undone history. Nobody resumes.
    Strays,
}

impl Extra {
    fn allows_resume(self) -> bool {
        !matches!(self, Self::Rollbacks | Self::Strays)
    }
}

/// The numbers that each place may hold: the last that was saved or read, and those sent since with no answer.
#[derive(Clone)]
struct Expected([Vec<u64>; PLACES]);

impl Expected {
    fn offset(place: usize) -> u64 {
        place as u64 * SLOT / 2
    }

    async fn read(&mut self, guest: &Guest, place: usize) -> Option<()> {
        let bytes = guest.read(Self::offset(place), BLOCK).await.ok()?;
        let (number, allowed) = (u64::from_le_bytes(bytes.as_chunks().0[0]), &mut self.0[place]);
        assert!(
            bytes == block(number) && allowed.contains(&number),
            "wrong answer: {number}, not {allowed:?}"
        );
        *allowed = vec![number];
        Some(())
    }

    async fn read_all(&mut self, guest: &Guest) -> Option<()> {
        for place in 0..PLACES {
            self.read(guest, place).await?;
        }
        Some(())
    }

    async fn write(&mut self, guest: &Guest, place: usize, number: u64, blocks: usize) -> Option<()> {
        self.0[place].push(number);
        guest.write(Self::offset(place), block(number).repeat(blocks)).await.ok()?;
        self.0[place] = vec![number];
        Some(())
    }
}

struct Run {
    cluster: Rc<Cluster>,
    extra: Extra,
    resume: ClusterCommand,
    is_over: Cell<bool>,
    sent: Cell<u64>,
    saved: Cell<u64>,
    created: RefCell<Vec<String>>,
    /// The two hosts that may be lost, each with its backups.
    victims: RefCell<Vec<(usize, Vec<DriveImage>)>>,
}

impl Run {
    fn any_node(&self) -> usize {
        self.cluster.random().below(self.cluster.size() as u64) as usize
    }

    fn off(&self) -> Vec<usize> {
        self.cluster.nodes().filter(|&node| self.cluster.machine(node).process().is_none()).collect()
    }

    async fn pause(&self, longest_millis: &[u64]) {
        let random = self.cluster.random();
        let longest = Duration::from_millis(*random.pick(longest_millis));
        self.cluster.sleep(random.duration(&(Duration::ZERO..=longest))).await;
    }

    /// Uses the disk through one node after another.
    async fn guest(&self, disk: &str, expected: &mut Expected) {
        let random = self.cluster.random();
        while !self.is_over.get() {
            self.pause(&[300, 300, 300, 10_000]).await;
            let Some(server) = self.cluster.try_server(self.any_node()) else { continue };
            let session = async {
                let guest = server.open(disk).await.ok()?;
                expected.read_all(&guest).await?;
                while !self.is_over.get() && !random.chance(0.01) {
                    self.sent.update(|it| it + 1);
                    let blocks = if random.chance(0.05) { 128 } else { 1 };
                    expected
                        .write(&guest, random.below(PLACES as u64) as usize, self.sent.get(), blocks)
                        .await?;
                    self.saved.update(|it| it + 1);
                    self.pause(&[1, 50, 1000]).await;
                }
                Some(())
            };
            kelpie_env::race(server.call(|_| std::future::pending()), session).await;
        }
    }

    async fn create_disks(&self) {
        while !self.is_over.get() {
            self.pause(&[20_000]).await;
            let name = format!("new{}", self.cluster.world.elapsed().as_nanos());
            let Some(server) = self.cluster.try_server(self.any_node()) else { continue };
            let create = async move |node: Rc<Node>| {
                let ticket = node.ticket(&name).await.ok()?;
                node.execute(&name, DiskCommand::Create { size: SIZE }, ticket).await.ok().map(|()| name)
            };
            let created = server.call(create).await.flatten();
            self.created.borrow_mut().extend(created);
        }
    }

    /// Doesn't wait, so that the next fault may interrupt the command.
    fn begin(&self, command: ClusterCommand) {
        if let Some(server) = self.cluster.try_server(self.any_node()) {
            self.cluster.rt().spawn(async move {
                let outcome = server.administer(command.clone()).await;
                tracing::warn!("operator: {command:?} at n{} gave {outcome:?}", server.index);
            });
        }
    }

    async fn start(&self, node: usize) {
        if self.cluster.member(node).exit_reason().is_some()
            && !matches!(self.extra, Extra::Nothing | Extra::Strays)
        {
            let rejoin = self.cluster.try_prepare_to_rejoin(node);
            drop(self.cluster.rt().timeout(secs(10), rejoin).await);
        }
        self.cluster.start(node);
    }

    async fn start_all_but(&self, away: &[usize]) {
        for node in self.off().into_iter().filter(|node| !away.contains(node)) {
            self.start(node).await;
        }
    }

    async fn follow_advice(&self) {
        let follow = async |server: Server| {
            if self.extra != Extra::Strays && server.is_history_disputed().await {
                let outcome = server.administer(ClusterCommand::ConfirmHistory).await;
                tracing::warn!("operator: confirm-history at n{} gave {outcome:?}", server.index);
            } else if server.is_confirmation_advised().await {
                let outcome = server.administer(ClusterCommand::ConfirmVoter).await;
                tracing::warn!("operator: confirm-voter at n{} gave {outcome:?}", server.index);
            }
        };
        let servers = self.cluster.nodes().filter_map(|node| self.cluster.try_server(node));
        drop(self.cluster.rt().timeout(secs(15), join_all(servers.map(follow))).await);
    }

    /// At several nodes, so that both sides of a partition get the word.
    fn resume(&self) {
        if self.extra.allows_resume() {
            (0..4).for_each(|_| self.begin(self.resume.clone()));
        }
    }

    fn change_members(&self) {
        let (cluster, random, off) = (&self.cluster, self.cluster.random(), self.off());
        let victim = self.victims.borrow().iter().map(|it| it.0).find(|node| off.contains(node));
        if let Some(node) = victim {
            self.begin(ClusterCommand::Remove { nodes: vec![cluster.member(node).name.clone()], yes: false });
        } else if cluster.size() < 10 && random.chance(0.5) {
            cluster.start(cluster.add(cluster.size()));
        } else {
            let node = cluster.member(random.pick(&self.victims.borrow()).0).name.clone();
            self.begin(ClusterCommand::Drain { node, on: random.chance(0.6) });
        }
    }

    fn lose_a_folder(&self) {
        let (random, victims) = (self.cluster.random(), self.victims.borrow());
        let (node, backups) = random.pick(&victims);
        let machine = self.cluster.machine(*node);
        tracing::warn!("fault: n{node} loses its folder");
        machine.power_cut();
        machine.drive().restore(random.pick(backups));
    }

    async fn cut_power(&self) {
        let (cluster, random) = (&self.cluster, self.cluster.random());
        let away = Vec::from_iter((0..random.below(4)).map(|_| self.any_node()));
        tracing::warn!("fault: a power cut, after which {away:?} stay away");
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        self.start_all_but(&away).await;
        self.pause(&[500, 3000]).await;
        self.resume();
    }

    async fn roll_back_and_repair(&self) {
        self.mend().await;
        for _ in 0..3 {
            self.lose_a_folder();
        }
        self.mend().await;
        self.cut_power().await;
    }

    async fn strike(&self) {
        let (cluster, random) = (&self.cluster, self.cluster.random());
        match (random.below(13), self.extra) {
            (0..=3, _) => self.cut_power().await,
            (4, _) => self.start_all_but(&[]).await,
            (5, _) => {
                let (one, other): (Vec<_>, Vec<_>) = cluster.nodes().partition(|_| random.chance(0.5));
                tracing::warn!("fault: {one:?} are cut off");
                cluster.world.heal();
                for (&a, &b) in one.iter().flat_map(|a| other.iter().map(move |b| (a, b))) {
                    cluster.world.cut(&cluster.machine(a), &cluster.machine(b));
                }
            }
            (6 | 7, _) => cluster.world.heal(),
            (8, _) => {
                for node in cluster.nodes().filter(|_| random.chance(0.4)) {
                    if random.chance(0.7) {
                        cluster.machine(node).power_cut();
                    }
                    self.start(node).await;
                }
            }
            (10.., Extra::Members) => self.change_members(),
            (10 | 11, Extra::Rollbacks | Extra::Strays) => self.lose_a_folder(),
            (10 | 11, Extra::RepairedRollbacks) => self.roll_back_and_repair().await,
            _ => {
                self.follow_advice().await;
                self.resume();
            }
        }
    }

    /// Starts every host, and does as the status says until health is `ok`.
    async fn mend(&self) {
        tracing::warn!("fault: no more");
        self.cluster.world.heal();
        let operator = async {
            loop {
                self.start_all_but(&[]).await;
                self.cluster.sleep(secs(20)).await;
                self.follow_advice().await;
            }
        };
        let health = async {
            // Health lags a fault.
            self.cluster.sleep(secs(5)).await;
            while self.cluster.until_healthy(3 * RECOVERY).await.nodes.len() < self.cluster.size()
                || !self.off().is_empty()
            {
                self.cluster.sleep(secs(1)).await;
            }
        };
        let ending = self.cluster.rt().timeout(5 * RECOVERY, kelpie_env::race(operator, health)).await;
        let reasons = Vec::from_iter(self.cluster.nodes().map(|it| self.cluster.member(it).exit_reason()));
        assert!(ending.is_ok(), "a host is locked out: {reasons:?}");
    }

    async fn load_and_strike(&self, steps: usize, expectations: &mut [Expected]) {
        let faults = async {
            for _ in 0..steps {
                for (node, backups) in &mut *self.victims.borrow_mut() {
                    backups.extend(
                        (self.extra != Extra::Strays).then(|| self.cluster.machine(*node).drive().copy()),
                    );
                }
                self.pause(&[100, 1500, 5000, 12_000, 30_000]).await;
                self.strike().await;
            }
            self.is_over.set(true);
            if self.extra == Extra::Strays {
                self.victims.borrow().iter().for_each(|victim| self.cluster.destroy(victim.0));
            }
            self.mend().await;
        };
        self.is_over.set(false);
        let guests = DISKS.into_iter().zip(expectations).map(|(disk, expected)| self.guest(disk, expected));
        futures::join!(join_all(guests), self.create_disks(), faults);
    }

    async fn read_back(&self, expectations: &mut [Expected]) -> Option<()> {
        for (disk, expected) in DISKS.into_iter().zip(expectations) {
            expected.read_all(&self.cluster.any_server().await.open(disk).await.ok()?).await?;
        }
        Some(())
    }

    /// Goes through a history, of which the victims keep folders, and undoes it. One host may be late for that.
    async fn undo_a_history(&mut self, expectations: &mut [Expected]) {
        let cluster = self.cluster.clone();
        self.extra = Extra::Nothing;
        self.load_and_strike(3, expectations).await;
        self.read_back(expectations).await.expect("unreadable");
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        let backups = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive().copy()));
        let created = self.created.take();
        self.start_all_but(&[self.any_node()]).await;
        self.load_and_strike(STEPS / 2, &mut expectations.to_vec()).await;

        (self.extra, self.created) = (Extra::Strays, created.into());
        tracing::warn!("fault: all are restored");
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.machine(node).drive().restore(&backups[node]));
        self.start_all_but(&[self.any_node()]).await;
        while self.read_back(expectations).await.is_none() {
            self.mend().await;
        }
    }
}

/// Gives the number of saved writes.
fn run(seed: u64, extra: Extra) -> u64 {
    let with_margin = extra.allows_resume().then(|| run_with(seed, extra, ClusterCommand::Resume));
    run_with(seed, extra, ClusterCommand::ResumeWithoutMargin).min(with_margin.unwrap_or(u64::MAX))
}

fn run_with(seed: u64, extra: Extra, resume: ClusterCommand) -> u64 {
    let layout = Layout {
        trust_drives: seed % 2 == 1 && extra.allows_resume() && extra != Extra::RepairedRollbacks,
        repair_after: secs(if seed.is_multiple_of(3) { 600 } else { 15 }),
        ..Layout::of([5, 6, 7, 9, 5][seed as usize % 5])
    };
    Cluster::simulate(seed, layout, async |cluster| {
        for disk in DISKS {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        let slowest = Duration::from_millis(*cluster.random().pick(&[1, 20, 100]));
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(secs(0)..=slowest));
        let first = cluster.random().below(cluster.size() as u64 - 1) as usize;
        let victims = RefCell::new(vec![(first, Vec::new()), (first + 1, Vec::new())]);
        let (is_over, sent, saved, created) = Default::default();
        let mut run = Run { cluster: cluster.clone(), extra, resume, is_over, sent, saved, created, victims };
        let mut expectations = DISKS.map(|_| Expected([(); PLACES].map(|()| vec![0])));
        if extra == Extra::Strays {
            run.undo_a_history(&mut expectations).await;
        }
        run.load_and_strike(STEPS, &mut expectations).await;

        run.read_back(&mut expectations).await.expect("unreadable");
        for disk in run.created.take() {
            assert_eq!(read_number(&open(&cluster, &disk).await, 0).await, 0);
        }
        run.saved.get()
    })
}

#[test]
fn repeated_resumes_with_other_hosts_away_lose_no_write() {
    assert!((0..2).all(|seed| run(seed, Extra::Nothing) > 0));
}

#[test]
fn removed_hosts_that_rejoin_among_resumes_cost_no_write() {
    assert!(run(1001, Extra::Members) > 0);
}

#[test]
fn two_rollbacks_among_power_cuts_cost_no_write() {
    assert!(run(3000, Extra::Rollbacks) > 0);
}

#[test]
fn a_resume_may_follow_rollbacks_once_health_has_been_ok() {
    assert!(run(4100, Extra::RepairedRollbacks) > 0);
}

#[test]
fn two_strays_among_power_cuts_cost_no_write() {
    assert!(run(5100, Extra::Strays) > 0);
}
