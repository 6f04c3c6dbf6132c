//! What a cloud's scheduler does with a lane's disk: reserves it for a VM, migrates the VM, and replaces it
//! when it fails or goes quiet. Replaced VMs are left running. In between it tries what a reservation forbids.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope};

use fastrand::Rng;
use serde_json::Value as Json;

use super::command::Verdict;
use super::lane::Lane;
use super::session::Session;
use super::vm::{Role, Vm};
use super::workload::Workload;
use super::{Moment, Recorder, Whereabouts, sleep_ms};
use crate::history::{Command, Event, Id, Key, Micros, NEVER, Part, PartEnd, SECOND, Span, Target, Volume};
use crate::kelpie::Endpoint;

/// How long a replaced VM keeps trying: long enough for its node, or its successor's, to be restarted.
const AFTERLIFE: Micros = 20 * SECOND;

struct Scheduler<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    lane: &'env Lane,
    recorder: &'env Arc<Recorder>,
    workload: &'env Mutex<Workload>,
    rng: Rng,
    /// Those whose parts may still be in force.
    entitled: Vec<Arc<Vm>>,
    /// Those that may still be on.
    started: Vec<Arc<Vm>>,
}

pub fn run(lane: &Lane, mut rng: Rng) {
    let recorder = &lane.recorder;
    let workload =
        &Mutex::new(Workload::new(rng.fork(), recorder.first_sectors(), recorder.load.large_share));
    thread::scope(|scope| {
        let (entitled, started) = Default::default();
        let mut scheduler = Scheduler { scope, lane, recorder, workload, rng, entitled, started };
        while !recorder.stopping() {
            let Some(volume) = lane.volume(&mut scheduler.rng) else { continue };
            scheduler.serve(&volume);
            if scheduler.rng.bool() && !recorder.stopping() {
                lane.reshape(&mut scheduler.rng);
            }
        }
        scheduler.started.iter().for_each(|vm| vm.until.store(0, Relaxed));
    });
}

/// Without an export the VM is refused, which the checker reports.
fn export_in(output: &str) -> String {
    let printed: Json = serde_json::from_str(output).unwrap_or_default();
    printed["export"].as_str().unwrap_or_default().to_owned()
}

impl Scheduler<'_, '_> {
    /// Runs one VM after another on the disk, and leaves it with no reservation.
    fn serve(&mut self, volume: &Volume) {
        let mut force = false;
        while !self.recorder.out_of_time() {
            if let Some(vm) = self.reserve(volume, force)
                && self.tend(volume, vm)
            {
                return;
            }
            force = true;
        }
    }

    fn reserve(&mut self, volume: &Volume, force: bool) -> Option<Arc<Vm>> {
        let wants_vhost = self.rng.u32(0..100) < self.recorder.load.vhost_share;
        let node = self.recorder.pick_gateway_for(&mut self.rng, None, wants_vhost);
        let (id, socket, flag) = self.new_part(&node, wants_vhost);
        let waits = self.lane.index.is_multiple_of(2);
        let line = format!(
            "disk attach {} --node {} --owner vm{id} --outage {}{}{flag}",
            volume.name,
            node.name,
            if waits { "wait" } else { "fail" },
            if force { " --force" } else { "" }
        );
        let (verdict, Command { span, .. }, output) = self.command(&line, &node);
        self.note_end(&verdict, span, |_| true);
        let Verdict::Done(_) = verdict else { return None };
        let part = Part { id, source: None, volume: volume.id, node: node.name.clone(), waits, span };
        Some(self.start(Vm::new(part, node, export_in(&output), socket, Role::Running)))
    }

    /// Its id, its socket if it can have one, and the flag that asks for that.
    fn new_part(&self, node: &Endpoint, over_vhost: bool) -> (Id, Option<PathBuf>, String) {
        let id = self.recorder.journal.new_id();
        let socket =
            node.socket_dir.as_ref().filter(|_| over_vhost).map(|folder| folder.join(format!("part{id}")));
        let flag = socket.as_ref().map(|path| format!(" --vhost {}", path.display()));
        (id, socket, flag.unwrap_or_default())
    }

    /// Whether it ended with the disk free. Otherwise the VM is to be replaced by force.
    fn tend(&mut self, volume: &Volume, mut vm: Arc<Vm>) -> bool {
        let journal = &self.recorder.journal;
        // Some VMs are left to sit a fault out.
        let is_left = self.rng.u32(0..4) < if vm.part.waits { 3 } else { 1 };
        let patience = if is_left { 45 * SECOND } else { self.rng.u64(SECOND..5 * SECOND) };
        loop {
            let whereabouts = Whereabouts { disk: volume.name.clone(), gateway: vm.node.name.clone() };
            self.recorder.guests.lock().unwrap().insert(self.lane.index, whereabouts);
            self.recorder.doze(self.rng.u64(200..1500));
            let quiet_for = journal.now().saturating_sub(vm.last_served.load(Relaxed));
            if self.recorder.stopping() {
                return self.detach(volume, &vm);
            } else if vm.failed.load(Relaxed) || quiet_for > patience {
                self.recorder.tally("VMs replaced after a fault");
                return self.rng.bool() && self.detach(volume, &vm);
            } else if quiet_for > SECOND / 2 {
                self.recorder.tally("intrusions while a VM's node was quiet");
                self.intrude(volume, &vm);
                continue;
            }
            match self.rng.u32(0..12) {
                0 => return false,
                1 => return self.detach(volume, &vm),
                2..6 => match self.migrate(volume, vm) {
                    Some(survivor) => vm = survivor,
                    None => return false,
                },
                6..9 => self.intrude(volume, &vm),
                _ => {}
            }
        }
    }

    /// Finishes a live migration, or abandons it at some step. Returns the VM that is left with the only part.
    fn migrate(&mut self, volume: &Volume, source: Arc<Vm>) -> Option<Arc<Vm>> {
        let wants_vhost = source.socket.is_some();
        let node = self.recorder.pick_gateway_for(&mut self.rng, Some(&source.node.name), wants_vhost);
        let (id, socket, flag) = self.new_part(&node, wants_vhost);
        // Earlier sources at that node are still on, and must not pass for the new VM.
        let line = format!("disk migrate {} --to {} --managed{flag}", volume.name, node.name);
        let (verdict, Command { span, .. }, output) = self.command(&line, &node);
        match verdict {
            Verdict::Done(_) => {}
            Verdict::Refused => return Some(source),
            Verdict::Unknown => return None,
        }
        let part =
            Part { id, source: Some(source.part.id), node: node.name.clone(), span, ..source.part.clone() };
        let target = self.start(Vm::new(part, node, export_in(&output), socket, Role::Incoming));

        let steps = self.rng.u32(0..8);
        if steps > 0 {
            self.step(&source, &target);
        }
        if steps > 1 {
            *source.role.lock().unwrap() = Role::Draining;
            let deadline = self.recorder.journal.now() + 5 * SECOND;
            while source.role() != Role::Drained && self.recorder.journal.now() < deadline {
                sleep_ms(5);
            }
        }
        let finishes = steps > 2 && source.role() == Role::Drained && !source.failed.load(Relaxed);
        let (survivor, leaver) = if finishes { (target, source) } else { (source, target) };
        *survivor.role.lock().unwrap() = Role::Running;
        self.step(&survivor, &leaver);
        self.recorder.tally(if finishes { "migrations finished" } else { "migrations abandoned" });
        if finishes && survivor.has_written.load(Relaxed) && self.rng.bool() {
            self.recorder.tally("sources resumed after their destinations had written");
            *leaver.role.lock().unwrap() = Role::Running;
            self.step(&survivor, &leaver);
            if self.rng.u32(0..4) == 0 {
                // Calling it off now must not bring the source back.
                self.detach(volume, &survivor);
                self.step(&leaver, &leaver);
                return None;
            }
        }
        self.detach(volume, &leaver).then_some(survivor)
    }

    /// Lets a moment of a migration go by, in which a fault may strike either end.
    fn step(&mut self, one: &Vm, other: &Vm) {
        let struck = if self.rng.bool() { one } else { other };
        self.recorder.cues.give(Moment::Reservation, &struck.node.name);
        sleep_ms(self.rng.u64(0..800));
    }

    /// Whether the VM's part has ended. The VM is either switched off first, or left to try its luck.
    fn detach(&mut self, volume: &Volume, vm: &Arc<Vm>) -> bool {
        let line = format!("disk detach {} --node {}", volume.name, vm.node.name);
        // A node that is gone for good can't say that its VM has left, so that takes force however calm things are.
        let is_member = self.recorder.kelpie.members().iter().any(|node| node.name == vm.node.name);
        let is_gentle = self.rng.bool() && is_member;
        if is_gentle {
            self.switch_off(vm);
        }
        let lines = is_gentle.then(|| line.clone()).into_iter().chain([format!("{line} --force")]);
        for line in lines {
            let (verdict, Command { span, .. }, _) = self.command(&line, &vm.node);
            self.note_end(&verdict, span, |other| other.part.id == vm.part.id);
            if let Verdict::Done(_) = verdict {
                return true;
            }
        }
        false
    }

    /// Tries something that `vm`'s reservation forbids.
    fn intrude(&mut self, volume: &Volume, vm: &Vm) {
        let (recorder, rng) = (self.recorder, &mut self.rng);
        let node = recorder.pick_gateway(rng, Some(&vm.node.name));
        let line = match rng.u32(0..8) {
            0 | 1 => self.lane.destructive_line(volume, rng),
            2 => format!("disk export {} /dev/null", volume.name),
            3 => format!("disk attach {} --node {} --owner stranger", volume.name, node.name),
            4 => return recorder.try_bare_name(&vm.node, &volume.name),
            choice => {
                let target = Target::Volume(volume.id);
                let session = if choice == 5 {
                    Session::open_export(recorder, &node, target, Key::Part(vm.part.id), &vm.export, rng)
                } else {
                    let node = if choice == 6 { node } else { vm.node.clone() };
                    Session::open(recorder, node, target, &volume.name, rng).map(|it| it.0)
                };
                return session.iter().for_each(|session| session.close());
            }
        };
        recorder.command_despite_part(&line, vm.part.id, rng);
    }

    fn command(&mut self, line: &str, concerned: &Endpoint) -> (Verdict, Command, String) {
        self.recorder.cues.give(Moment::Reservation, &concerned.name);
        self.recorder.command_with_output(line, &mut self.rng)
    }

    /// Records what a command has done to the parts that it was to end.
    fn note_end(&mut self, verdict: &Verdict, span: Span, is_ended: impl Fn(&Vm) -> bool) {
        let done = match verdict {
            Verdict::Done(_) => true,
            Verdict::Unknown => false,
            Verdict::Refused => return,
        };
        for vm in self.entitled.iter().filter(|vm| is_ended(vm)) {
            self.recorder.journal.log(Event::PartEnd(PartEnd { part: vm.part.id, span, done }));
            vm.until.fetch_min(if done { span.end + AFTERLIFE } else { NEVER }, Relaxed);
        }
        self.entitled.retain(|vm| !(done && is_ended(vm)));
    }

    fn start(&mut self, vm: Vm) -> Arc<Vm> {
        self.recorder.journal.log(Event::Part(vm.part.clone()));
        let vm = Arc::new(vm);
        let (running, lane, workload, rng) = (vm.clone(), self.lane, self.workload, self.rng.fork());
        self.scope.spawn(move || running.run(lane, workload, rng));
        self.started.retain(|vm| !vm.off.load(Relaxed));
        self.started.push(vm.clone());
        self.entitled.push(vm.clone());
        vm
    }

    fn switch_off(&self, vm: &Vm) {
        vm.until.store(0, Relaxed);
        while !vm.off.load(Relaxed) {
            sleep_ms(5);
        }
    }
}
