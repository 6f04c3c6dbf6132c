//! What QEMU's commands do to a session. Starting and stopping rings also decides when it has the disk.

use std::fs::File;
use std::pin::pin;

use kelpie_front::Exports;
use vhost::vhost_user::message::VhostUserVirtioFeatures;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use virtio_queue::QueueT;

use super::Session;
use crate::Hangup;
use crate::config::QUEUES_MAX;
use crate::control::{Command, RingCommand};
use crate::inflight::Records;
use crate::mark::random;
use crate::ring::Ring;

impl<E: Exports> Session<E> {
    /// Returns the answer for those commands that have one, and otherwise zero.
    pub(super) async fn obey(&mut self, command: Command) -> Result<u64, Hangup> {
        match command {
            Command::Greeting => {
                if let Some(silence) = self.silence.take() {
                    silence.withdraw(self.exports.clone(), self.target.clone());
                }
            }
            Command::Features(features) => {
                self.features = features;
                let is_logging = features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0;
                if !std::mem::replace(&mut self.memory.borrow_mut().logging, is_logging) {
                    self.renew_copying();
                } else if !is_logging {
                    self.cancel_copying();
                }
            }
            Command::MemoryTable(table) => self.memory.borrow_mut().set_table(table)?,
            Command::Log(log) => self.memory.borrow_mut().set_log(log),
            Command::Inflight(shape, mapping) => {
                let mark = self.records.insert(Records::new(shape, mapping)?).mark();
                self.keep_mark(mark);
            }
            Command::Notices(socket) => self.size.notify_on(socket),
            Command::GetSize => return self.tell_size().await,
            Command::MayRun => {
                self.note_question_of_status();
                let may_run = !self.is_awaiting_hand_over() && self.may_wake();
                if may_run {
                    self.cut_tether();
                }
                return Ok(may_run.into());
            }
            Command::NeedsTether { asks_for_status } => {
                return self.tie_if_awaiting_guest(asks_for_status).await.map(u64::from);
            }
            Command::ExtendTether(stream) => self.extend_tether(&stream)?,
            Command::Ring(index, command) => return self.obey_for_ring(index, command).await,
        }
        Ok(0)
    }

    /// QEMU asks when it starts and when it is sent a notice, but not when it reconnects.
    async fn tell_size(&mut self) -> Result<u64, Hangup> {
        self.history.note_question_of_size();
        let bytes = match self.size.known() {
            Some(bytes) => bytes,
            None => {
                let (exports, export) = (self.exports.clone(), self.target.export.clone());
                let mut describing = pin!(exports.describe(&export));
                self.serve_until(|_, cx| describing.as_mut().poll(cx)).await??.size
            }
        };
        Ok(self.size.tell(bytes))
    }

    async fn obey_for_ring(&mut self, index: usize, command: RingCommand) -> Result<u64, Hangup> {
        if index >= QUEUES_MAX.into() {
            return Err(Hangup::Protocol("there is no such ring"));
        }
        self.rings.resize_with(self.rings.len().max(index + 1), Ring::new);
        let ring = &mut self.rings[index];
        match command {
            RingCommand::Size(_) | RingCommand::Base(_) if ring.is_started() => {
                return Err(Hangup::Protocol("a running ring was changed"));
            }
            RingCommand::Size(size) => {
                let set = u16::try_from(size).ok().and_then(|size| ring.queue.try_set_size(size).ok());
                set.ok_or(Hangup::Protocol("a ring's size must be a power of two, up to 1024"))?;
            }
            RingCommand::Base(base) => ring.queue.set_next_avail(base as u16),
            // QEMU thinks that the ring runs here, and is beginning a migration. It would abort on a hang-up.
            RingCommand::Addresses { .. } if self.silence.is_some() && self.records.is_none() => {}
            RingCommand::Addresses { descriptors, available, used } => {
                let memory = self.memory.borrow();
                let aligned = ring.queue.try_set_desc_table_address(memory.translate(descriptors)?).is_ok()
                    && ring.queue.try_set_avail_ring_address(memory.translate(available)?).is_ok()
                    && ring.queue.try_set_used_ring_address(memory.translate(used)?).is_ok();
                aligned.then_some(()).ok_or(Hangup::Protocol("a ring is misaligned"))?;
            }
            RingCommand::Call(call) => ring.set_call(call)?,
            RingCommand::Enable(enabled) => ring.enabled = enabled,
            RingCommand::Kick(kick) => self.start_ring(index, kick)?,
            RingCommand::Stop => return self.stop_ring(index).await.map(u64::from),
        }
        Ok(0)
    }

    fn start_ring(&mut self, index: usize, kick: File) -> Result<(), Hangup> {
        let event_index = self.agreed(VIRTIO_RING_F_EVENT_IDX);
        let is_first = !self.rings.iter().any(Ring::is_started);
        let ring = &mut self.rings[index];
        ring.set_kick(kick)?;
        if ring.is_started() {
            return Ok(());
        }
        let record = self.records.as_ref().map(|all| all.of_queue(index, ring.queue.size()));
        ring.start(&self.memory.borrow(), event_index, record.transpose()?)?;
        if is_first {
            self.silence = None;
            self.begin_run();
        }
        self.note_started(index);
        Ok(())
    }

    async fn stop_ring(&mut self, index: usize) -> Result<u16, Hangup> {
        if !self.rings[index].is_idle() && self.memory.borrow().awaits_log() {
            return Err(Hangup::Protocol("a ring was stopped with requests that wait for the log"));
        }
        self.rings[index].enabled = false;
        self.serve_until_idle(index).await?;
        let needs_stamp = !self.is_undecided();
        let ring = &mut self.rings[index];
        if needs_stamp && ring.has_been_used(&self.memory.borrow()) {
            ring.stamp(&self.memory.borrow(), random() as u32);
        }
        self.stopped_rings = self.stopped_rings.wrapping_add(ring.digest(&self.memory.borrow(), index));
        let (was_started, used_ring, base) = (ring.is_started(), ring.queue.used_ring(), ring.stop());
        match (self.rings.iter().any(Ring::is_started), was_started) {
            (true, _) => {}
            (false, true) => self.end_run(used_ring).await,
            // QEMU has missed a restart. It frees its log all the same.
            (false, false) => drop(self.memory.borrow_mut().close_log(used_ring)),
        }
        Ok(base)
    }
}
