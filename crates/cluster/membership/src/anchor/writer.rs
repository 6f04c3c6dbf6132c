//! Keeping the anchor up with the folder.
//!
//! One task does all of its writing, and always after the folder's. Only votes wait for that task, so a drive that hangs
//! or fills holds up no guest's write.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{AnchorPlace, Env, FileError, Folder, Instant, Marker, Rt, Signal, birthmark, race};

use super::files::{Mark, OpenFiles};
use super::stamp::Stamp;
use super::{BIRTHMARK, Judgement};
use crate::node::Node;

/// After this a start goes on without its first save, and a stop without its last.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A save that has taken this long makes the node's health less than ok.
const SAVE_OVERDUE: Duration = Duration::from_secs(10);

pub struct Anchor {
    rt: Rt,
    data: Rc<dyn Folder>,
    pub(super) place: Option<AnchorPlace>,
    pub is_unanchored: bool,
    /// As the folder has it.
    stamp: Cell<Stamp>,
    /// The newest that is durable.
    mark: Cell<Option<Mark>>,
    floor: Cell<u64>,
    /// The serial of the newest record that is durable here.
    copied: Cell<u64>,
    /// The file that hasn't got that one.
    next_copy: Cell<usize>,
    /// Until it is started.
    unjudged: Cell<Option<Box<dyn Marker>>>,
    is_stamp_due: Cell<bool>,
    saving_since: Cell<Option<Instant>>,
    failure: RefCell<Option<FileError>>,
    changed: Signal,
}

impl Anchor {
    /// It writes nothing until it is [started](Self::start).
    pub fn new(
        env: &Env,
        Judgement { stamp, mark, next_copy, is_unanchored, unjudged, .. }: Judgement,
    ) -> Rc<Self> {
        Rc::new(Self {
            rt: env.rt.clone(),
            data: env.folder.clone(),
            place: env.anchor.clone(),
            is_unanchored,
            stamp: stamp.into(),
            mark: mark.into(),
            floor: mark.map_or(0, |it| it.floor).into(),
            copied: Cell::new(0),
            next_copy: next_copy.into(),
            unjudged: Cell::new(Some(unjudged)),
            is_stamp_due: Cell::new(false),
            saving_since: Cell::new(None),
            failure: RefCell::new(None),
            changed: Signal::default(),
        })
    }

    /// Stamps the folder, whose record must have been saved, and has the anchor follow it from now on. Only the first
    /// call does anything.
    pub async fn start(self: &Rc<Self>, node: &Rc<Node>) -> Result<(), FileError> {
        let Some(unjudged) = self.unjudged.take() else { return Ok(()) };
        unjudged.store(&[]);
        // With no place the stamp stays, as under a release without anchors, for an anchor that can be used again.
        let Some(place) = self.place.clone() else { return Ok(()) };
        self.draw_stamp().await?;
        self.rt.spawn(self.clone().follow(node.clone(), place));
        self.until_saved(node, START_TIMEOUT).await;
        Ok(())
    }

    /// So no snapshot of the running node passes for the folder that it leaves.
    pub async fn stop(&self, node: &Node) {
        if self.place.is_some() {
            self.is_stamp_due.set(true);
            self.changed.notify();
            self.until_saved(node, STOP_TIMEOUT).await;
        }
    }

    pub fn floor(&self) -> u64 {
        self.floor.get()
    }

    pub fn set_floor(&self, frames: u64) {
        if self.floor.replace(frames) != frames {
            self.changed.notify();
        }
    }

    /// Waits until it has the record with this serial, or a later one.
    pub async fn until_copied(&self, serial: u64) {
        self.changed.until(|| (self.place.is_none() || self.copied.get() >= serial).then_some(())).await;
    }

    /// Where it is and what ails it, if it has long been behind the folder.
    pub fn trouble(&self) -> Option<(String, String)> {
        self.saving_since.get().filter(|&since| self.rt.now() - since >= SAVE_OVERDUE)?;
        let cause = self
            .failure
            .borrow()
            .as_ref()
            .map_or("its drive doesn't answer".into(), |error| error.to_string());
        Some((self.place.as_ref()?.folder.location(), cause))
    }

    async fn until_saved(&self, node: &Node, limit: Duration) {
        let is_saved = || self.saving_since.get().is_none() && !self.is_due(node);
        let ended = self.changed.until(|| (is_saved() || self.failure.borrow().is_some()).then_some(()));
        let _ = self.rt.timeout(limit, ended).await;
    }

    fn is_mark_due(&self) -> bool {
        let (stamp, floor) = (self.stamp.get(), self.floor.get());
        stamp.is_drawn() && self.mark.get().is_none_or(|it| (it.stamp, it.floor) != (stamp.value, floor))
    }

    fn is_due(&self, node: &Node) -> bool {
        self.is_mark_due() || self.is_stamp_due.get() || self.copied.get() < node.saver.last_saved().0
    }

    async fn follow(self: Rc<Self>, node: Rc<Node>, place: AnchorPlace) {
        loop {
            self.saving_since.set(self.saving_since.get().or(Some(self.rt.now())));
            let Err(error) = self.follow_until_failure(&node, &place).await;
            if self.failure.replace(Some(error.clone())).is_none() {
                tracing::warn!(%error, place = place.folder.location(), "can't save the anchor");
            }
            self.changed.notify();
            self.rt.sleep(RETRY_INTERVAL).await;
        }
    }

    async fn follow_until_failure(
        &self,
        node: &Node,
        place: &AnchorPlace,
    ) -> Result<std::convert::Infallible, FileError> {
        let folder = &*place.folder;
        let files = OpenFiles::open(&self.rt, folder, self.stamp.get().name, node.identity.node).await?;
        let mut is_first = true;
        loop {
            self.save(node, &files).await?;
            if std::mem::take(&mut is_first) {
                let expects_anchor = place.is_separate && self.mark.get().is_some();
                self.set_stamp(Stamp { expects_anchor, ..self.stamp.get() }).await?;
                if let Err(error) = birthmark::renew(folder, BIRTHMARK).await {
                    tracing::debug!(%error, "can't note the anchor's origin");
                }
            }
            self.saving_since.take();
            self.failure.take();
            self.changed.notify();
            let is_due = || self.is_due(node).then_some(());
            race(self.changed.until(is_due), node.saver.until_saved_after(self.copied.get())).await;
            self.saving_since.set(Some(self.rt.now()));
        }
    }

    async fn save(&self, node: &Node, files: &OpenFiles) -> Result<(), FileError> {
        self.save_mark(files).await?;
        let (serial, bytes) = node.saver.last_saved();
        if self.copied.get() < serial {
            files.save_record(self.next_copy.get(), &bytes).await?;
            self.next_copy.update(|copy| 1 - copy);
            self.copied.set(serial);
            self.changed.notify();
        }
        // Only now is it known which stamp the anchor has, for the new one to name.
        if self.is_stamp_due.take() {
            self.draw_stamp().await?;
            self.save_mark(files).await?;
        }
        Ok(())
    }

    /// A new stamp goes to both files, so that damage to one brings back only an earlier floor.
    async fn save_mark(&self, files: &OpenFiles) -> Result<(), FileError> {
        let stamp = self.stamp.get().value;
        let is_new_stamp = self.mark.get().is_none_or(|it| it.stamp != stamp);
        for _ in 0..usize::from(self.is_mark_due()) * (1 + usize::from(is_new_stamp)) {
            let serial = self.mark.get().map_or(0, |it| it.serial + 1);
            let mark = Mark { serial, stamp, floor: self.floor.get() };
            files.save_mark(mark).await?;
            self.mark.set(Some(mark));
        }
        Ok(())
    }

    async fn draw_stamp(&self) -> Result<(), FileError> {
        self.set_stamp(self.stamp.get().next(&self.rt, self.mark.get().map(|it| it.stamp))).await
    }

    /// A node must start on a full drive, so the folder may keep the stamp that it has, or stay without one.
    async fn set_stamp(&self, stamp: Stamp) -> Result<(), FileError> {
        if stamp != self.stamp.get() {
            match stamp.put(&*self.data).await {
                Err(FileError::Full) => tracing::warn!("the data folder has no room even for a new stamp"),
                outcome => outcome.map(|()| self.stamp.set(stamp))?,
            }
        }
        Ok(())
    }
}
