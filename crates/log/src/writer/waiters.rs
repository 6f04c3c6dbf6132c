//! The tasks that wait for a position to commit. A deep queue has many, and each commit concerns only a few.

use std::collections::VecDeque;
use std::task::Waker;

use kelpie_types::Position;

/// In order of position. Nearly all join at the back.
#[derive(Default)]
pub(super) struct Waiters(VecDeque<(Position, Waker)>);

impl Waiters {
    pub fn add(&mut self, position: Position, waker: &Waker) {
        let index = self.0.partition_point(|&(other, _)| other <= position);
        // A task that is polled for other reasons, or gives up and tries again, comes back many times.
        let mut same_position = self.0.range(..index).rev().take_while(|&&(other, _)| other == position);
        if !same_position.any(|(_, known)| known.will_wake(waker)) {
            self.0.insert(index, (position, waker.clone()));
        }
    }

    pub fn wake_through(&mut self, committed: Position) {
        while let Some((_, waker)) = self.0.pop_front_if(|(position, _)| *position <= committed) {
            waker.wake();
        }
    }
}
