//! A guest that sends a node far more than it can take, preferably just as the disk stalls. It either
//! deserts that queue and connects again, or stays for its answers while it tries to open more connections.

use std::sync::Arc;
use std::thread;

use fastrand::Rng;

use super::deserter::Deserter;
use super::lane::Lane;
use super::session::Session;
use super::urls::Url;
use super::{Recorder, Whereabouts, sleep_ms};
use crate::history::{Event, Kind, Micros, Op, SECOND, Target, Volume};
use crate::sector::{BLOCK, MIB};

/// The sizes of a queue's requests, in sectors, and the most of each.
const SHAPES: [(u32, u32); 6] =
    [(BLOCK, 5000), (BLOCK, 5000), (128, 400), (MIB, 32), (4 * MIB, 8), (32 * MIB, 3)];
/// Few enough that a node takes them all at once, and so may run them ahead of the deserted queue.
const RIVAL_REQUESTS: usize = 200;

/// For how long it tries to connect again. No request of the deserted queue may take as long.
const RECONNECTING_MAX: Micros = 40 * SECOND;

struct Flood<'a> {
    recorder: &'a Arc<Recorder>,
    url: Url,
    volume: Volume,
}

pub fn run(lane: &Lane, mut rng: Rng) {
    let (recorder, rng) = (&lane.recorder, &mut rng);
    while !recorder.stopping() {
        let Some(volume) = lane.volume(rng) else { continue };
        let node = recorder.pick_gateway(rng, None);
        let whereabouts = Whereabouts { disk: volume.name.clone(), gateway: node.name.clone() };
        recorder.guests.lock().unwrap().insert(lane.index, whereabouts);
        let target = Target::Volume(volume.id);
        let Some((first, url)) = Session::open(recorder, node, target, &volume.name, rng) else {
            sleep_ms(100);
            continue;
        };
        let flood = Flood { recorder, url, volume };
        let last = if rng.u32(0..4) > 0 { flood.desert(first, rng) } else { Some(flood.crowd(first, rng)) };
        if let Some(session) = last {
            // Time for whatever is left to land.
            sleep_ms(rng.u64(100..500));
            session.read_all(flood.volume.sectors);
        }
    }
}

impl Flood<'_> {
    /// Returns the connection that took the deserter's place.
    fn desert(&self, first: Arc<Session>, rng: &mut Rng) -> Option<Arc<Session>> {
        first.close();
        let deserter = Deserter::open(self.recorder, &self.url, rng)?;
        let stalled = deserter.await_stall(self.volume.sectors - 1, rng);
        let sent = deserter.desert(&self.queue(rng));
        self.tally(if stalled { "desertions in a stall" } else { "desertions at other times" });
        sleep_ms(if rng.u32(0..4) > 0 { 0 } else { rng.u64(1..1500) });

        // It is refused until the node has come to the end of the queue, and a paused node doesn't greet.
        let until = self.recorder.journal.now() + RECONNECTING_MAX;
        let goes_on = |_: &u32| self.recorder.journal.now() < until && !self.recorder.stopping();
        let heir = (0..).take_while(goes_on).find_map(|nth| {
            sleep_ms(if nth > 0 { 100 } else { 0 });
            self.connect(rng)
        })?;
        let read_share = rng.choice([0, 0, 50, 100]).expect("there are some");
        for _ in 0..RIVAL_REQUESTS {
            let op = sent[rng.usize(..sent.len())];
            let first = op.first + rng.u32(..op.count / BLOCK) * BLOCK;
            let kind = if rng.u32(0..100) < read_share { Kind::Read } else { Kind::Write };
            heir.submit(Op { kind, fua: kind == Kind::Write && rng.bool(), first, count: BLOCK });
        }
        self.finish(&heir);
        Some(heir)
    }

    /// A client that is slow to be served must not be taken for a deserter, have its writes reordered, or be joined.
    fn crowd(&self, first: Arc<Session>, rng: &mut Rng) -> Arc<Session> {
        let stalled = self.await_stall(&first, rng);
        let queue: Vec<_> = (0..rng.u32(2..=4)).flat_map(|_| self.queue(rng)).collect();
        thread::scope(|scope| {
            scope.spawn(|| {
                queue.into_iter().for_each(|op| first.submit(op));
                self.finish(&first);
            });
            self.url.try_again(self.recorder, rng);
        });
        self.tally(if stalled { "live floods in a stall" } else { "live floods at other times" });
        first
    }

    /// Writes a block now and then until one has to wait, or for a few seconds. Says which it was.
    fn await_stall(&self, session: &Session, rng: &mut Rng) -> bool {
        let until = self.recorder.journal.now() + rng.u64(0..4 * SECOND);
        while self.recorder.journal.now() < until && !self.recorder.stopping() {
            match session.waiting() {
                Some(waited) if waited > SECOND / 20 => return true,
                Some(_) => {}
                None => {
                    let first = self.volume.sectors - BLOCK;
                    session.submit(Op { kind: Kind::Write, fua: true, first, count: BLOCK });
                }
            }
            sleep_ms(10);
        }
        false
    }

    /// Every queue starts near the start of the disk, so that they overlap.
    fn queue(&self, rng: &mut Rng) -> Vec<Op> {
        let (size, most) = rng.choice(SHAPES).expect("there are shapes");
        let count = size.min(self.volume.sectors);
        let (mixed, start) = (rng.bool(), rng.u32(0..2 * MIB) / count);
        let places = start..start + rng.u32(most.div_ceil(3)..=most);
        let request = |place| {
            let kind = match rng.u32(0..20) {
                0 if mixed => Kind::Trim,
                1 if mixed => Kind::WriteZeroes,
                2 if mixed => Kind::Read,
                _ => Kind::Write,
            };
            Op { kind, fua: false, first: place % (self.volume.sectors / count) * count, count }
        };
        places.map(request).collect()
    }

    /// Waits for every answer, and then for a flush. Gives up only after longer than any request may wait.
    fn finish(&self, session: &Session) {
        let wait = || {
            while !session.has_room(1) && !session.closed() {
                if session.waiting() > Some(40 * SECOND) {
                    session.close();
                }
            }
        };
        wait();
        session.submit(Op::FLUSH);
        wait();
    }

    fn connect(&self, rng: &mut Rng) -> Option<Arc<Session>> {
        Session::reopen(self.recorder, &self.url, rng)
    }

    fn tally(&self, what: &str) {
        self.recorder.journal.log(Event::Tally(what.into(), 1));
    }
}
