//! Reading this node's copies for `kelpie check`: each of them once, and gently while there are guests.
//!
//! A check asks disk by disk, so it asks about an image's copies again for every clone. The holder therefore
//! remembers what each run has read. Forgetting costs only a second reading.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::{Finding, Presence};
use kelpie_env::{Signal, Task};
use kelpie_store::{OnDamage, ReadError, VerifyCursor};
use kelpie_types::{NodeId, ObjectId};
use tokio::sync::Semaphore;

use crate::Holder;
use crate::messages::{Reading, Verified, Verify};

/// How many steps run side by side on a node without guests.
const STEPS_AT_ONCE: u32 = 8;
/// Beside guests one runs at a time, and each drive is busy with them for one part of the time in this many.
/// A busy drive makes its steps longer, and so the pauses too.
const SHARE: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_millis(250);
/// A call is answered after this long, with as much as has been read.
const CALL_TIME: Duration = Duration::from_secs(1);
/// At least this many copies are remembered, and at most twice as many.
const REMEMBERED: usize = 128 << 10;
/// They are forgotten when no check has called for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// A run, and a copy.
type Key = (u64, ObjectId);

/// How far a run has got with a copy.
#[derive(Clone, Copy)]
enum Progress {
    At {
        cursor: VerifyCursor,
        has_found_damage: bool,
        /// What had been found in the copy when the reading began.
        finding: Option<Finding>,
    },
    /// Damage that was found may not be marked, or may have been mended by now.
    Done { has_found_damage: bool },
    /// Its drive may only be out of service for a moment, so this isn't remembered.
    Absent,
}

/// What has been used most recently, in two generations.
#[derive(Default)]
struct Remembered {
    newer: BTreeMap<Key, Progress>,
    older: BTreeMap<Key, Progress>,
}

impl Remembered {
    fn take(&mut self, key: Key) -> Option<Progress> {
        self.newer.remove(&key).or_else(|| self.older.remove(&key))
    }

    fn put(&mut self, key: Key, progress: Progress) {
        if self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, progress);
    }
}

pub(crate) struct Verifier {
    remembered: Rc<RefCell<Remembered>>,
    forgetting: Cell<Option<Task>>,
    /// The copies that some call is taking a step in.
    claimed: RefCell<BTreeSet<Key>>,
    stepped: Signal,
    permits: Semaphore,
    pub bytes_read: Cell<u64>,
}

impl Default for Verifier {
    fn default() -> Self {
        Self {
            remembered: Rc::default(),
            forgetting: Cell::default(),
            claimed: RefCell::default(),
            stepped: Signal::default(),
            permits: Semaphore::new(STEPS_AT_ONCE as usize),
            bytes_read: Cell::new(0),
        }
    }
}

impl Holder {
    pub(crate) async fn verify(self: Rc<Self>, _: NodeId, Verify { objects, reading }: Verify) -> Verified {
        let (rt, mut verified) = (self.peers.rt(), Verified::default());
        let (expiry, remembered) = (rt.sleep(REMEMBERED_FOR), self.verifier.remembered.clone());
        self.verifier.forgetting.set(Some(rt.task(async move {
            expiry.await;
            remembered.take();
        })));

        let end = rt.now() + CALL_TIME;
        while let Some(&object) = objects.get(verified.copies.len()).filter(|_| rt.now() < end) {
            match self.advance(object, reading, &mut verified.bytes_read).await {
                None | Some(Progress::At { .. }) => {}
                Some(Progress::Absent) => verified.copies.push(match self.store.look_up(object) {
                    // Its drive has come back since, so it hasn't been read.
                    Presence::Held(_) => Presence::Unknown,
                    other => other,
                }),
                Some(Progress::Done { has_found_damage }) => {
                    let mut presence = self.store.look_up(object);
                    if let Presence::Held(copy) = &mut presence {
                        copy.damaged |= has_found_damage;
                    }
                    verified.copies.push(presence);
                }
            }
        }
        self.store.save_seen_damage().await;
        verified
    }

    /// Reads one more step of a copy. If another call is doing so, it waits for that, and gives `None`.
    async fn advance(&self, object: ObjectId, reading: Reading, bytes_read: &mut u64) -> Option<Progress> {
        let (verifier, key) = (&self.verifier, (reading.run, object));
        if !verifier.claimed.borrow_mut().insert(key) {
            verifier.stepped.notified().await;
            return None;
        }
        let remembered = verifier.remembered.borrow_mut().take(key);
        let mut progress = remembered.unwrap_or(Progress::At {
            cursor: VerifyCursor::default(),
            has_found_damage: false,
            finding: self.store.finding(object),
        });
        if let Progress::At { cursor, has_found_damage, finding } = progress {
            let on_damage = if reading.repair { OnDamage::Mark } else { OnDamage::Report };
            progress = self.step(object, cursor, has_found_damage, finding, on_damage, bytes_read).await;
            if let Progress::Done { has_found_damage } = progress {
                self.note_outcome(object, has_found_damage, finding, on_damage);
            }
            verifier.stepped.notify();
        }
        verifier.claimed.borrow_mut().remove(&key);
        let is_needed_again = match progress {
            Progress::At { .. } => true,
            Progress::Done { .. } => reading.unshared != Some(object.disk),
            Progress::Absent => false,
        };
        if is_needed_again {
            verifier.remembered.borrow_mut().put(key, progress);
        }
        Some(progress)
    }

    fn note_outcome(
        &self,
        object: ObjectId,
        has_found_damage: bool,
        finding: Option<Finding>,
        on_damage: OnDamage,
    ) {
        if has_found_damage && on_damage == OnDamage::Report {
            self.store.note_damage(object);
        } else if let Some(finding) = finding
            && !has_found_damage
            && self.store.info(object).is_some_and(|copy| !copy.damaged)
        {
            self.store.note_sound(object, finding);
        }
    }

    async fn step(
        &self,
        object: ObjectId,
        from: VerifyCursor,
        had_found_damage: bool,
        finding: Option<Finding>,
        on_damage: OnDamage,
        bytes_read: &mut u64,
    ) -> Progress {
        let (rt, has_guests) = (self.peers.rt(), self.has_guests());
        let _permits = self.verifier.permits.acquire_many(if has_guests { STEPS_AT_ONCE } else { 1 }).await;
        let step_began = rt.now();
        let step = self.store.verify_step(object, from, on_damage).await;
        let has_found_damage = had_found_damage
            || (on_damage == OnDamage::Mark && self.store.info(object).is_some_and(|copy| copy.damaged));
        if has_guests {
            let (took, drives) = (rt.now() - step_began, self.store.count_serving().max(1) as u32);
            rt.sleep((took * SHARE / drives).saturating_sub(took).min(PAUSE_MAX)).await;
        }
        let step = match step {
            Ok(step) => step,
            // A map that can't be read may be read again, and unmarked, before its blocks have been.
            Err(ReadError::Damaged) => return Progress::Done { has_found_damage: true },
            Err(_) => return Progress::Absent,
        };
        *bytes_read += step.bytes_read;
        self.verifier.bytes_read.update(|total| total + step.bytes_read);
        match step.next {
            Some(cursor) if !step.has_unmarked_damage => Progress::At { cursor, has_found_damage, finding },
            _ => Progress::Done { has_found_damage: has_found_damage || step.has_unmarked_damage },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_asked_about_again_outlasts_a_host_s_other_copies() {
        let (mut remembered, done) = (Remembered::default(), Progress::Done { has_found_damage: false });
        let key = |run| (run as u64, ObjectId::default());
        remembered.put(key(0), done);
        for other in 1..=3 * REMEMBERED {
            remembered.put(key(other), done);
            if other % (REMEMBERED / 2) == 0 {
                let progress = remembered.take(key(0)).expect("it was used lately");
                remembered.put(key(0), progress);
            }
        }
        assert!(remembered.newer.len() + remembered.older.len() <= 2 * REMEMBERED);
        assert!(remembered.take(key(1)).is_none());
    }
}
