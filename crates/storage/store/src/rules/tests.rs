//! Retain against its definition, and on the longest histories.

use std::sync::mpsc;
use std::time::Duration;

use kelpie_types::BlockMask;

use super::*;

fn entry(position: u64, kind: Kind) -> Entry {
    let (position, floor) = (Position(position), Position(position - 1));
    Entry { index: 0, position, floor, kind, page: 0, checksum: 0, local_checksum: 0 }
}

fn pin(version: u64, index: u16) -> Pin {
    Pin { version: Position(version), blocks: BlockMask::of_range(index..index + 1) }
}

/// What is left of one index's entries, with each judged afresh.
fn by_definition(retain: &Retain, before: &[Entry], version: Position) -> Vec<Entry> {
    let sees = |entry: &Entry, later: &[Entry]| {
        let next = later.iter().find(|next| next.kind != Kind::Discarded);
        retain.pins.iter().any(|pin| {
            pin.version >= entry.position
                && next.is_none_or(|next| pin.version < next.position)
                && pin.blocks.contains(entry.index)
        })
    };
    let mut kept = Vec::<Entry>::new();
    for (at, &(mut entry)) in before.iter().enumerate() {
        let is_judged = retain.after < entry.position && entry.position <= retain.as_of;
        if is_judged && !sees(&entry, &before[at + 1..]) {
            entry = entry.emptied(Kind::Discarded);
        }
        let may_fold = |last: &mut Entry| {
            last.kind == Kind::Discarded && entry.position <= version && !sees(last, &before[at..])
        };
        if let Some(folded) = kept.pop_if(may_fold) {
            entry.floor = folded.floor;
        }
        kept.push(entry);
    }
    kept
}

#[test]
fn retain_does_as_defined_for_every_short_history() {
    const LAST: u32 = 5;
    let digits = |number: u64| (0..LAST).map(move |at| (u64::from(at) + 1, number / 3u64.pow(at) % 3));
    // Each position has no entry, data or a discarded one; and no pin, one of this block or one of another.
    for (entries, pins) in (0..3u64.pow(LAST)).flat_map(|a| (0..3u64.pow(LAST)).map(move |b| (a, b))) {
        let present = |number| digits(number).filter(|&(_, digit)| digit < 2);
        let kinds = [Kind::Data, Kind::Discarded];
        let before = Vec::from_iter(present(entries).map(|(at, digit)| entry(at, kinds[digit as usize])));
        let pins = Vec::from_iter(present(pins).map(|(at, digit)| pin(at, digit as u16)));
        for [after, as_of, version] in [[0, 5, 5], [2, 5, 5], [1, 3, 5], [0, 5, 3], [0, 0, 4]] {
            let retain = Retain::new(Position(after), Position(as_of), &pins);
            let (mut found, mut expected) = (Difference::default(), Difference::default());
            retain.apply_to_leaf(&before, Position(version), &mut found);
            expected.add(&before, &by_definition(&retain, &before, Position(version)));
            assert_eq!((found.edits, found.outdated), (expected.edits, expected.outdated), "{pins:?}");
        }
    }
}

/// In one pass this takes a fraction of a second. A search from each entry, of the later entries or of the pins,
/// takes over 10¹¹ steps.
#[test]
fn retain_passes_once_over_a_run_of_discarded_entries() {
    const LAST: u64 = 1 << 20;
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        let before = Vec::from_iter((1..=LAST).map(|position| entry(position, Kind::Discarded)));
        let pins = Vec::from_iter((1..LAST).step_by(4).map(|version| pin(version, 1)).chain([pin(LAST, 0)]));
        let (retain, mut difference) =
            (Retain::new(Position::ZERO, Position(LAST), &pins), Difference::default());
        retain.apply_to_leaf(&before, Position(LAST), &mut difference);
        sender.send(difference.edits.len())
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(0));
}
