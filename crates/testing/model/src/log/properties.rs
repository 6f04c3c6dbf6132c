//! What must always hold of the log, and the situations that a scenario can be required to reach.

use stateright::Property;

use super::Log;
use super::scenarios::{Scenario, Sight};
use super::state::{COPIES, Generation, NODES, Node, POSITIONS, Phase, Record, Seat, Side, State, Writer};
use super::takeover::{Answers, Hearing};

pub fn of(scenario: &Scenario) -> Vec<Property<Log>> {
    let mut properties = vec![
        Property::always("writers agree on every committed position", |_, state: &State| !state.forked),
        Property::always("a committed record follows what its author put it after", |_, state: &State| {
            state.history.windows(2).all(|pair| pair[1] == Record::HOLE || pair[1].follows(pair[0]))
        }),
        Property::always(
            "every further takeover recovers just what it should",
            |log: &Log, state: &State| {
                !log.auditing(state) || log.audit(state, 0, &mut [None; NODES], &Writer::default())
            },
        ),
    ];
    properties.extend(scenario.reaches.iter().map(|&sight| sometimes(sight)));
    properties
}

impl Log {
    /// Tries a takeover with every choice of answers from `node` on. Its generation is the highest, so
    /// whenever it may go on, those that answered would also let it commit START.
    fn audit(&self, state: &State, node: usize, answers: &mut Answers, heard: &Writer) -> bool {
        let Some(keeper) = state.nodes.get(node) else {
            let end = self.prefix_end(heard, &state.history);
            let listed = |node: usize| state.nodes[node].folder.records;
            let shortest =
                self.scenario.lacks_room.then(|| self.possibly_committed_end(state, heard, answers, listed));
            let shorter = [self.shortened_end(state, Generation::MAX, heard), shortest.flatten()];
            let mut ends = shorter.into_iter().flatten().chain([end]);
            let hearing = Hearing { roster: heard.roster, answers };
            return ends.all(|end| recovers_history(state, heard, end))
                || self.case(state, hearing).is_none();
        };
        answers[node] = None;
        if !self.audit(state, node + 1, answers, heard) {
            return false;
        }
        answers[node] = Some(Seat::NONE);
        if keeper.removed && !self.audit(state, node + 1, answers, heard) {
            return false;
        }
        let mut heard = *heard;
        heard.merge(&keeper.folder);
        answers[node] = Some(keeper.seat());
        !self.is_asked(keeper) || self.audit(state, node + 1, answers, &heard)
    }
}

fn recovers_history(state: &State, heard: &Writer, end: u8) -> bool {
    let (mark, end) = (usize::from(heard.mark), usize::from(end));
    let mut log = state.history;
    log[mark + 1..].fill(Record::HOLE);
    log[mark + 1..=end].copy_from_slice(&heard.log[mark + 1..=end]);
    (0..POSITIONS).all(|at| [Record::HOLE, log[at].accepted_under(0)].contains(&state.history[at]))
        && log[..=end].windows(2).all(|pair| pair[1].follows(pair[0]))
}

fn sometimes(sight: Sight) -> Property<Log> {
    match sight {
        Sight::Hole => {
            Property::sometimes("a keeper lacks a record before a committed one", |_, state: &State| {
                let has_hole = |records: &[Record]| records[1] == Record::HOLE && records[2] != Record::HOLE;
                state.history[2] != Record::HOLE
                    && state.nodes.iter().any(|node| node.folder.mark == 0 && has_hole(&node.folder.records))
            })
        }
        Sight::StartFromMark => Property::sometimes("a takeover starts from a mark", |_, state| {
            any_writer(state, |writer| writer.phase == Phase::CommittingStart && writer.mark > 0)
        }),
        Sight::WeakTakeoverServes => Property::sometimes("a weak takeover commits START", |_, state| {
            any_writer(state, |writer| writer.phase == Phase::Serving && state.is_provisional(writer.roster))
        }),
        Sight::HarmedKeeperSeated => Property::sometimes("a keeper that forgot sits again", |_, state| {
            any_writer(state, |writer| {
                let sits_again = |node: &Node| {
                    let seat = node.seat_in(writer.quorum, Side::Old);
                    seat != Seat::VACANT && (1..=seat.incarnation()).contains(&node.harmed_in)
                };
                writer.phase == Phase::Serving && state.nodes.iter().any(sits_again)
            })
        }),
        Sight::StaleWriterServes => Property::sometimes("two writers serve at once", |_, state: &State| {
            state.generations().filter(|&generation| state.writer(generation).phase == Phase::Serving).count()
                > 1
        }),
        Sight::RivalTakeovers => {
            Property::sometimes("two takeovers have both gone on", |_, state: &State| {
                state
                    .generations()
                    .filter(|&writer| state.writer(writer).phase == Phase::StoringRoster)
                    .count()
                    > 1
            })
        }
        Sight::MoveEnds => Property::sometimes("a move ends in its new set", |_, state| {
            any_writer(state, |writer| writer.ending)
        }),
        Sight::MoveBeforeStart => Property::sometimes("a move begins before START", |_, state| {
            any_writer(state, |writer| writer.phase < Phase::Serving && writer.tasks_done > 0)
        }),
        Sight::ProvisionalMove => Property::sometimes("a move begins in a provisional roster", |_, state| {
            any_writer(state, |writer| writer.tasks_done > 0 && state.is_provisional(writer.roster))
        }),
        Sight::WeakJointTakeover => Property::sometimes("a weak takeover inherits a move", |_, state| {
            any_writer(state, |writer| {
                writer.phase == Phase::StoringRoster
                    && state.is_provisional(writer.roster)
                    && state.is_joint(writer.roster)
            })
        }),
        Sight::ServesAfterTwoLosses => {
            Property::sometimes("a set with two vacant seats serves", |_, state| {
                any_writer(state, |writer| {
                    let is_vacant = |node: &&Node| node.seat_in(writer.quorum, Side::Old) == Seat::VACANT;
                    writer.phase == Phase::Serving && state.nodes.iter().filter(is_vacant).count() == 2
                })
            })
        }
        Sight::JointInherited => Property::sometimes("a takeover inherits a joint roster", |_, state| {
            any_writer(state, |writer| {
                writer.phase == Phase::CommittingStart && state.is_joint(writer.roster)
            })
        }),
        Sight::NoteOverHole => Property::sometimes("a note spans a hole", |_, state: &State| {
            let spans = |(&record, &note)| record == Record::HOLE && note != Record::HOLE;
            state.nodes.iter().any(|node| node.folder.records.iter().zip(&node.folder.notes).any(spans))
        }),
        Sight::NoteInherited => Property::sometimes("a takeover hears of a note", |_, state: &State| {
            let is_heard = |node: &Node| state.generations().any(|writer| node.view(writer).answer.is_some());
            state.nodes.iter().any(|node| node.folder.accepted() != node.folder.records && is_heard(node))
        }),
        Sight::QuorumOverruled => {
            Property::sometimes("an abandoned record on three keepers is left out", |_, state: &State| {
                state.abandoned.is_some_and(|(abandoner, committed)| {
                    let next = usize::from(committed) + 1;
                    let has_it = |node: &&Node| node.folder.records[next].author() == abandoner;
                    // No takeover could have missed it, if nothing was rolled back.
                    state.nodes.iter().filter(has_it).count() >= COPIES
                        && state.nodes.iter().all(|node| node.harmed_in == 0)
                        && any_writer(state, |writer| {
                            writer.phase == Phase::CommittingStart && writer.proposed == committed + 1
                        })
                })
            })
        }
        Sight::AbandonedCommitted => {
            Property::sometimes("another writer commits an abandoned record", |_, state: &State| {
                state.abandoned.is_some_and(|(abandoner, committed)| {
                    state.history[usize::from(committed) + 1].author() == abandoner
                })
            })
        }
        Sight::Evacuated => {
            Property::sometimes("a log serves from the new set of an evacuation", |_, state| {
                any_writer(state, |writer| {
                    writer.phase == Phase::Serving && state.is_evacuating(writer.quorum)
                })
            })
        }
        Sight::Retired => Property::sometimes("a keeper retires", |_, state: &State| {
            state
                .nodes
                .iter()
                .any(|node| node.tenures > 0 && node.harmed_in == 0 && node.seat() == Seat::NONE)
        }),
    }
}

fn any_writer(state: &State, test: impl Fn(&Writer) -> bool) -> bool {
    state.generations().any(|generation| test(state.writer(generation)))
}
