//! Giving an old folder's record back what the anchor's has.

use kelpie_types::Lineage;

use crate::acceptor::Acceptor;
use crate::folder::Record;
use crate::ledger::Ledger;

/// Neither epoch leads to the other.
#[derive(Debug, PartialEq, Eq)]
pub struct Diverged;

fn leads_to(earlier: &Ledger, later: &Ledger) -> bool {
    let is_before = earlier.cluster.matches(later.cluster)
        && earlier.number < later.number
        && later.lineage(earlier.id()) == Lineage::Ancestor;
    // A cluster that has never had three hosts has no data, and its founder may have made epochs of its own.
    match (earlier.is_established, later.is_established) {
        (false, true) => true,
        (true, false) => false,
        _ => earlier.number == 0 || is_before,
    }
}

fn merge_votes(one: &Acceptor, other: &Acceptor) -> Acceptor {
    let accepted = one.accepted.iter().chain(&other.accepted).max_by_key(|it| it.ballot).cloned();
    Acceptor { promised: one.promised.max(other.promised), accepted }
}

fn add_missing<T: PartialEq>(own: &mut Vec<T>, mut first: Vec<T>) {
    own.retain(|it| !first.contains(it));
    first.append(own);
    *own = first;
}

/// Takes the later epoch, and within one epoch the higher promise and proposal. Changes nothing if it fails.
pub fn merge(own: &mut Record, anchors: Record) -> Result<(), Diverged> {
    assert_eq!(own.node, anchors.node, "records are filed by id");
    if own.ledger.stamp() == anchors.ledger.stamp() {
        own.acceptor = merge_votes(&own.acceptor, &anchors.acceptor);
    } else if leads_to(&own.ledger, &anchors.ledger) {
        (own.ledger, own.acceptor, own.abandoned_for) = (anchors.ledger, anchors.acceptor, None);
    } else if anchors.ledger.is_established && !leads_to(&anchors.ledger, &own.ledger) {
        return Err(Diverged);
    }
    add_missing(&mut own.invitations, anchors.invitations);
    add_missing(&mut own.given_up_in, anchors.given_up_in);
    let present = own.ledger.eras.current();
    own.invitations.retain(|&era| era != present);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use kelpie_epoch::State;
    use kelpie_types::{EraId, NodeId};

    use super::*;
    use crate::acceptor::{Ballot, Proposal};
    use crate::draft::Draft;
    use crate::ledger::Delta;

    fn record(ledger: &Ledger, promised: u64, accepted: Option<u64>) -> Record {
        let (ballot, delta) =
            (|round| Ballot { round, nonce: 1 }, Rc::new(Draft::new(ledger).finish(|_| false)));
        let accepted = accepted.map(|round| Proposal { ballot: ballot(round), delta });
        let (acceptor, ledger) = (Acceptor { promised: ballot(promised), accepted }, Rc::new(ledger.clone()));
        Record {
            node: NodeId(0),
            ledger,
            acceptor,
            abandoned_for: None,
            invitations: vec![],
            given_up_in: vec![],
        }
    }

    fn merged(mut own: Record, anchors: Record) -> Result<(u64, u64, Option<u64>), Diverged> {
        merge(&mut own, anchors)?;
        Ok((own.ledger.number, own.acceptor.promised.round, own.acceptor.accepted.map(|it| it.ballot.round)))
    }

    #[test]
    fn the_later_epoch_wins_with_its_own_votes_and_within_one_the_higher_votes_do() {
        let first = Ledger::sample(5, 1);
        let second = first.with(State::Down, [4]);
        assert_eq!(merged(record(&first, 9, Some(9)), record(&second, 2, None)), Ok((2, 2, None)));
        assert_eq!(merged(record(&second, 2, None), record(&first, 9, Some(9))), Ok((2, 2, None)));
        assert_eq!(merged(record(&first, 7, Some(2)), record(&first, 5, Some(4))), Ok((1, 7, Some(4))));
        assert_eq!(merged(record(&first, 5, Some(4)), record(&first, 7, None)), Ok((1, 7, Some(4))));
    }

    #[test]
    fn epochs_of_two_histories_are_not_merged() {
        let first = Ledger::sample(5, 1);
        let era = |id| {
            first.apply(&Delta { era: Some(EraId::drawn_from(id)), ..Draft::new(&first).finish(|_| false) })
        };
        let undone = first.with(State::Down, [4]);
        for (one, other) in [
            (era(1), era(2)),
            (era(1).with(State::Down, [3]), undone.clone()),
            (undone, first.with(State::Down, [3])),
        ] {
            assert_eq!(merged(record(&one, 0, None), record(&other, 0, None)), Err(Diverged));
            assert_eq!(merged(record(&other, 0, None), record(&one, 0, None)), Err(Diverged));
        }
        assert_eq!(merged(record(&first, 3, None), record(&era(1), 0, None)), Ok((2, 0, None)));
    }
}
