//! A toy store that uses all the freedom the promises give it, and can be given one flaw.
//!
//! Its changes take effect block by block at random moments, and its
//! gateways die with requests in flight. The checker must pass every honest history, and catch each flaw.

use fastrand::Rng;

use super::*;
use crate::sector::BLOCK;

type Disk = [Value; SECTORS as usize];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    OnlyAFlushSaves,
    ReadsLag,
    LostWritesReturn,
    TearsBlocks,
    SnapshotsAreCopiedSlowly,
}

struct Flight {
    request: Request,
    /// The next sector to deal with.
    cursor: u32,
}

struct Model {
    story: Story,
    rng: Rng,
    flaw: Option<Flaw>,
    now: Micros,
    session: Id,
    visible: Disk,
    saved: Disk,
    /// As it was a while ago.
    earlier: Disk,
    lost: Option<Disk>,
    flights: Vec<Flight>,
    /// When it was issued, and the sectors copied so far.
    snapshot: Option<(Micros, Vec<Value>)>,
}

impl Model {
    fn history(seed: u64, flaw: Option<Flaw>) -> Story {
        let mut story = Story::new();
        let session = story.attach("n0", 0);
        let empty = [Value::Zero; SECTORS as usize];
        let mut model = Model {
            story,
            rng: Rng::with_seed(seed),
            flaw,
            now: 0,
            session,
            visible: empty,
            saved: empty,
            earlier: empty,
            lost: None,
            flights: Vec::new(),
            snapshot: None,
        };
        let depth = model.rng.usize(1..8);
        for _ in 0..1500 {
            model.now += 1;
            match model.rng.u32(0..100) {
                0..35 if model.flights.len() < depth => model.issue(),
                0..90 => model.advance(),
                90..96 => model.advance_snapshot(),
                96 => model.earlier = model.visible,
                97 if flaw == Some(Flaw::LostWritesReturn) => {
                    model.visible = model.lost.take().unwrap_or(model.visible);
                }
                _ => model.crash(),
            }
        }
        model.crash();
        model.story
    }

    fn issue(&mut self) {
        let first = self.rng.u32(0..SECTORS);
        let mut op = match self.rng.u32(0..10) {
            0 => Op::FLUSH,
            1 => op(Kind::Trim, first, self.rng.u32(1..=SECTORS - first)),
            2..6 => op(Kind::Write, first, self.rng.u32(1..=SECTORS - first)),
            _ => Op::read(first, self.rng.u32(1..=SECTORS - first)),
        };
        op.fua = op.changes_data() && self.rng.u32(0..8) == 0;
        let span = Span { start: self.now, end: self.now };
        let request = Request { id: self.story.id(), session: self.session, op, span, reply: done() };
        self.flights.push(Flight { request, cursor: op.first });
    }

    /// Takes one request a step further: one more block, or its answer.
    fn advance(&mut self) {
        let Some(chosen) = self.rng.choice(0..self.flights.len()) else { return };
        let Flight { request, cursor } = &mut self.flights[chosen];
        let (op, end) = (request.op, request.op.first + request.op.count);
        if *cursor == end {
            if op.kind == Kind::Flush {
                self.saved = self.visible;
            }
            request.span.end = self.now;
            return self.story.events.push(Event::Request(self.flights.swap_remove(chosen).request));
        }
        let unit = if self.flaw == Some(Flaw::TearsBlocks) && op.changes_data() { BLOCK / 2 } else { BLOCK };
        let stop = (*cursor + 1).next_multiple_of(unit).min(end);
        let range = std::mem::replace(cursor, stop) as usize..stop as usize;
        match (op.kind, &mut request.reply) {
            (Kind::Read, Reply::Done(runs)) => {
                let disk = if self.flaw == Some(Flaw::ReadsLag) { &self.earlier } else { &self.visible };
                runs.extend(disk[range].iter().map(|value| (1, *value)));
            }
            (Kind::Write, _) => self.visible[range].fill(Value::Data(request.id)),
            _ => self.visible[range].fill(Value::Zero),
        }
        if op.fua || self.flaw != Some(Flaw::OnlyAFlushSaves) {
            self.saved = self.visible;
        }
    }

    fn advance_snapshot(&mut self) {
        match self.snapshot.take() {
            None => self.snapshot = Some((self.now, Vec::new())),
            Some((start, mut copy)) if copy.len() < self.visible.len() => {
                let slowly = self.flaw == Some(Flaw::SnapshotsAreCopiedSlowly);
                let end = if slowly { copy.len() + BLOCK as usize } else { self.visible.len() };
                copy.extend(&self.visible[copy.len()..end]);
                self.snapshot = Some((start, copy));
            }
            Some((start, copy)) => {
                let (id, span) = (self.story.id(), Span { start, end: self.now });
                let snapshot =
                    Snapshot { id, name: String::new(), volume: self.story.volume, sectors: SECTORS, span };
                self.story.events.push(Event::Snapshot(snapshot));
                self.story.read_snapshot(id, self.now, copy.into_iter().map(|value| (1, value)).collect());
            }
        }
    }

    fn crash(&mut self) {
        // A write that was never answered may be lost, and one with this flaw comes back later.
        let mut lost = self.visible;
        for Flight { mut request, .. } in self.flights.drain(..) {
            if request.op.kind == Kind::Write {
                lost[request.op.first as usize..][..request.op.count as usize].fill(Value::Data(request.id));
            }
            (request.span.end, request.reply) = (self.now, Reply::Unanswered);
            self.story.events.push(Event::Request(request));
        }
        self.story.events.push(Event::Detach(Detach {
            session: self.session,
            at: self.now,
            ending: Ending::ByServer,
        }));
        (self.lost, self.visible) = (Some(lost), self.saved);
        self.now += 1;
        let (target, node) = (Target::Volume(self.story.volume), ["n0", "n1"][self.rng.usize(..2)]);
        let span = Span { start: self.now, end: self.now };
        self.session = self.story.try_attach(target, node, span, Admission::Granted);
    }
}

#[test]
fn an_honest_store_is_never_accused() {
    for seed in 0..1000 {
        let report = crate::check::check(&Model::history(seed, None).events, 0);
        assert!(report.passed(), "seed {seed}: {report}");
    }
}

#[test]
fn each_flaw_is_caught_by_its_own_rule() {
    for (flaw, rule) in [
        (Flaw::OnlyAFlushSaves, Rule::Saved),
        (Flaw::ReadsLag, Rule::Saved),
        (Flaw::LostWritesReturn, Rule::Settled),
        (Flaw::TearsBlocks, Rule::Atomic),
        (Flaw::SnapshotsAreCopiedSlowly, Rule::SnapshotPoint),
    ] {
        let caught =
            (0..40).filter(|seed| Model::history(*seed, Some(flaw)).broken().contains(&rule)).count();
        assert!(caught >= 10, "{flaw:?} was caught in only {caught} histories");
    }
}
