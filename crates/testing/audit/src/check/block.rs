//! The story of one 4 KiB block of one volume: which writes could explain a value, and until when.

use std::collections::HashMap;

use super::horizon::{Horizon, Witness};
use super::index::Index;
use crate::history::{Id, Kind, Micros, NEVER, Reply, Request};
use crate::sector::{BLOCK, Value};

/// A block's sectors, where they are known.
pub type Sectors = [Option<Value>; BLOCK as usize];

/// A successful read, or a write with any outcome, cut down to this block.
pub struct Touch<'a> {
    pub request: &'a Request,
    pub sectors: Sectors,
}

/// Something that may have put a value in the block: a write, or with none the volume's first contents.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub write: Option<&'a Touch<'a>>,
    pub start: Micros,
    /// It took effect by this time, if it ever did.
    pub known: Micros,
}

impl Source<'_> {
    fn writes(&self, sector: usize) -> bool {
        self.write.is_some_and(|write| write.sectors[sector].is_some())
    }
}

pub struct Block<'a> {
    /// In order of start.
    touches: &'a [Touch<'a>],
    base: Sectors,
    data: HashMap<Id, Source<'a>>,
    /// Zeros don't say who wrote them, so any of these may be their source.
    zeros: Vec<Source<'a>>,
}

impl<'a> Block<'a> {
    pub fn new(index: &Index, touches: &'a [Touch<'a>], base: Sectors) -> Block<'a> {
        let mut block = Block { touches, base, data: HashMap::new(), zeros: Vec::new() };
        for touch in touches.iter().filter(|touch| touch.request.op.changes_data()) {
            let request = touch.request;
            let answered = if matches!(request.reply, Reply::Unanswered) { NEVER } else { request.span.end };
            let session = &index.sessions[&request.session];
            let known = answered.min(session.concluded).min(session.deserted);
            let source = Source { write: Some(touch), start: request.span.start, known };
            if request.op.kind == Kind::Write {
                block.data.insert(request.id, source);
            } else {
                block.zeros.push(source);
            }
        }
        for read in touches.iter().filter(|touch| touch.request.op.kind == Kind::Read) {
            for value in read.sectors {
                if let Some(Value::Data(id)) = value
                    && let Some(source) = block.data.get_mut(&id)
                {
                    source.known = source.known.min(read.request.span.end);
                }
            }
        }
        block
    }

    /// All that could have put `value` in `sector` by `time`, latest first.
    pub fn sources(&self, sector: usize, value: Value, time: Micros) -> impl Iterator<Item = Source<'a>> {
        let writes = match value {
            Value::Zero => &self.zeros[..self.zeros.partition_point(|zero| zero.start <= time)],
            Value::Data(id) => self.data.get(&id).map_or(&[][..], std::slice::from_ref),
            Value::Misplaced(_) | Value::Garbage => &[],
        };
        let base = (self.base[sector] == Some(value)).then_some(Source { write: None, start: 0, known: 0 });
        writes
            .iter()
            .rev()
            .copied()
            .filter(move |write| write.start <= time && write.writes(sector))
            .chain(base)
    }

    /// Whether `sector` has the same story as the one before it, so that judging it would add nothing.
    pub fn repeats(&self, sector: usize) -> bool {
        let alike = |sectors: &Sectors| sectors[sector] == sectors[sector - 1];
        sector > 0 && alike(&self.base) && self.touches.iter().all(|touch| alike(&touch.sectors))
    }

    pub fn horizon(&self, sector: usize) -> Horizon<'a> {
        let mut witnesses = Vec::new();
        for touch in self.touches.iter().filter(|touch| touch.request.succeeded()) {
            let (request, Some(value)) = (touch.request, touch.sectors[sector]) else { continue };
            // An impossible read is reported once, and not held against the reads that follow.
            if request.op.changes_data() || self.sources(sector, value, request.span.end).next().is_some() {
                // Every answered write is saved, and so is whatever a read has shown.
                witnesses.push(Witness { request, value, binds: request.span.end });
            }
        }
        Horizon::new(&witnesses)
    }

    /// A sector of `seen` whose write is missing from another sector that the same write covered.
    pub fn torn(&self, seen: &Sectors, time: Micros) -> Option<usize> {
        let values = || seen.iter().enumerate().filter_map(|(sector, value)| Some((sector, (*value)?)));
        let (_, first) = values().next()?;
        let possible = |(sector, value)| self.sources(sector, value, time).next().is_some();
        if values().all(|(_, value)| value == first) || !values().all(possible) {
            return None;
        }
        // Where a write is hidden, it must be by a later write, and one that leaves this sector alone.
        let whole = |sector: usize, value: Value, write: Source| {
            values().filter(|(other, theirs)| *theirs != value && write.writes(*other)).all(
                |(other, theirs)| {
                    let mut covers = self.sources(other, theirs, time);
                    covers.any(|cover| {
                        cover.write.is_some() && cover.known >= write.start && !cover.writes(sector)
                    })
                },
            )
        };
        let torn = |&(sector, value): &(usize, Value)| {
            !self.sources(sector, value, time).any(|write| whole(sector, value, write))
        };
        values().find(torn).map(|(sector, _)| sector)
    }
}
