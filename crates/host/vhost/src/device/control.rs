//! QEMU's messages, and what they do to the device.
//!
//! The `vhost` crate's decoder can't attach a descriptor to a reply, or give up its socket for notices. So only its numbers are used.

use std::io;
use std::os::fd::OwnedFd;

use bytes::Buf;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::net::{SendFlags, send};
use vhost::vhost_user::message::{
    BackendReq, FrontendReq, MAX_MSG_SIZE, VhostUserHeaderFlag, VhostUserProtocolFeatures as Protocol,
    VhostUserVirtioFeatures, VhostUserVringAddrFlags,
};
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use virtio_queue::QueueT;
use vm_memory::GuestAddress;

use super::Device;
use crate::config::{self, PROTOCOL_FEATURES, QUEUES_MAX};
use crate::memory::Region;
use crate::ring::Ring;
use crate::stamp::{Stale, Stamp};
use crate::stamp_page::Memento;
use crate::stamp_page::{self, StampPage};
use crate::wire::State;
use crate::{Fault, socket};

const PROTOCOL_VERSION: u32 = 1;
const HEADER_SIZE: usize = 12;
/// In the messages that give a ring a descriptor, the rest of the word has flags.
const RING_INDEX_MASK: u64 = 0xff;

struct Message<'a> {
    body: &'a [u8],
    files: Vec<OwnedFd>,
}

impl Message<'_> {
    const TOO_SHORT: Fault = Fault::Protocol("a message is too short");

    fn u32(&mut self) -> Result<u32, Fault> {
        self.body.try_get_u32_ne().map_err(|_| Self::TOO_SHORT)
    }

    fn u64(&mut self) -> Result<u64, Fault> {
        self.body.try_get_u64_ne().map_err(|_| Self::TOO_SHORT)
    }

    fn file(&mut self) -> Result<OwnedFd, Fault> {
        self.files.pop().ok_or(Fault::Protocol("a message lacks its descriptor"))
    }

    fn memory_table(mut self) -> Result<Vec<(Region, std::fs::File)>, Fault> {
        let (count, _padding) = (self.u32()?, self.u32()?);
        if count as usize != self.files.len() {
            return Err(Fault::Protocol("a memory table needs a descriptor for each region"));
        }
        let files = std::mem::take(&mut self.files);
        let entry = |file: OwnedFd| {
            let (guest_address, size) = (self.u64()?, self.u64()?);
            let (host_address, file_offset) = (self.u64()?, self.u64()?);
            Ok((Region { guest_address, size, host_address, file_offset }, file.into()))
        };
        files.into_iter().map(entry).collect()
    }
}

fn unless_left(error: io::Error) -> Fault {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
        || error.raw_os_error() == Some(libc::ESRCH)
    {
        Fault::Left
    } else {
        error.into()
    }
}

fn word(value: u64) -> Vec<u8> {
    value.to_ne_bytes().into()
}

impl Device<'_> {
    /// Reads one message, and answers it.
    pub(super) fn obey(&mut self) -> Result<(), Fault> {
        let (mut header, mut space, mut files) = ([0; HEADER_SIZE], [0; MAX_MSG_SIZE], Vec::new());
        socket::receive(self.qemu, &mut header, &mut files).map_err(unless_left)?;
        let [code, flags, size] = [0, 1, 2].map(|field| u32::from_ne_bytes(header.as_chunks().0[field]));
        let body = space.get_mut(..size as usize).ok_or(Fault::Protocol("a message is too long"))?;
        socket::receive(self.qemu, body, &mut files).map_err(unless_left)?;
        let request = FrontendReq::try_from(code).map_err(|_| Fault::Protocol("a message is unknown"))?;

        let wants_reply = flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0;
        let reply = self.carry_out(request, Message { body, files })?;
        let Some(body) = reply.or_else(|| wants_reply.then(|| word(0))) else { return Ok(()) };
        let header = [code, PROTOCOL_VERSION | VhostUserHeaderFlag::REPLY.bits(), body.len() as u32];
        // The tether. QEMU keeps the last descriptors that it was sent, so it holds both ends of its connection, and
        // sees no hang-up even if every other holder is killed. Some front ends that can't migrate would take offence.
        let may_migrate = self.protocol_features & Protocol::LOG_SHMFD.bits() != 0;
        // It is sent only once, since Linux limits how many descriptors a user may leave unread.
        let is_due = request == FrontendReq::GET_CONFIG
            && may_migrate
            && !std::mem::replace(&mut self.is_tethered, true);
        let tether: &[_] = if is_due { &[self.qemu] } else { &[] };
        let reply = [header.map(u32::to_ne_bytes).as_flattened(), &body].concat();
        socket::send(self.qemu, &reply, tether).map_err(unless_left)
    }

    /// Returns the reply, if the message has one of its own.
    fn carry_out(&mut self, request: FrontendReq, mut message: Message) -> Result<Option<Vec<u8>>, Fault> {
        use FrontendReq::*;
        match request {
            GET_FEATURES => return Ok(Some(word(config::features(self.read_only, self.may_be_saved)))),
            GET_PROTOCOL_FEATURES => return Ok(Some(word(PROTOCOL_FEATURES.bits()))),
            GET_QUEUE_NUM => return Ok(Some(word(QUEUES_MAX.into()))),
            GET_CONFIG => return self.read_config(message).map(Some),
            // No field of the config space is writable. The guest is behind that message, so it is no fault of QEMU's.
            SET_OWNER | RESET_OWNER | SET_VRING_ERR | SET_CONFIG => {}
            SET_FEATURES => {
                self.features = message.u64()?;
                self.memory.logging = self.features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0;
            }
            SET_PROTOCOL_FEATURES => self.protocol_features = message.u64()?,
            SET_BACKEND_REQ_FD => self.notices = Some(message.file()?),
            SET_MEM_TABLE => {
                let table = self.mappings.shared(message.memory_table()?).map_err(unless_left)?;
                if table.is_empty() {
                    return Err(Fault::NotShared);
                }
                self.stamp_page = StampPage::find(&table, self.socket_key);
                if self.is_pc && self.stamp_page.is_none() {
                    return Err(Fault::NoStampPage);
                }
                self.memory.set_table(table)?;
            }
            SET_LOG_BASE => {
                let (size, offset) = (message.u64()?, message.u64()?);
                self.memory.set_log(message.file()?.into(), offset, size)?;
                return Ok(Some([word(size), word(offset)].concat()));
            }
            SET_VRING_CALL => self.ring(message.u64()? & RING_INDEX_MASK)?.set_call(message.files.pop()),
            SET_VRING_KICK => {
                let index = message.u64()? & RING_INDEX_MASK;
                let can_be_enabled = self.features & VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits() != 0;
                self.ring(index)?.enabled |= !can_be_enabled;
                self.start_ring(index as usize, message.file()?)?;
            }
            SET_VRING_ADDR => self.place_ring(message)?,
            SET_VRING_NUM => {
                let (ring, size) = (self.stopped_ring(message.u32()?)?, u16::try_from(message.u32()?));
                let set = size.ok().and_then(|size| ring.queue.try_set_size(size).ok());
                set.ok_or(Fault::Protocol("a ring's size must be a power of two, up to 1024"))?;
            }
            SET_VRING_BASE => self.stopped_ring(message.u32()?)?.queue.set_next_avail(message.u32()? as u16),
            SET_VRING_ENABLE => {
                let index = message.u32()?;
                self.ring(index.into())?.enabled = message.u32()? != 0;
                self.note_kick(index as usize);
            }
            GET_VRING_BASE => {
                let index = message.u32()?;
                let base = self.stop_ring(index as usize)?;
                return Ok(Some([index, base.into()].map(u32::to_ne_bytes).concat()));
            }
            _ => return Err(Fault::Protocol("a message is about a feature that wasn't offered")),
        }
        Ok(None)
    }

    fn ring(&mut self, index: u64) -> Result<&mut Ring, Fault> {
        if index >= QUEUES_MAX.into() {
            return Err(Fault::Protocol("there is no such ring"));
        }
        self.rings.resize_with(self.rings.len().max(index as usize + 1), Ring::new);
        Ok(&mut self.rings[index as usize])
    }

    fn stopped_ring(&mut self, index: u32) -> Result<&mut Ring, Fault> {
        let ring = self.ring(index.into())?;
        if ring.is_started() { Err(Fault::Protocol("a running ring was changed")) } else { Ok(ring) }
    }

    /// QEMU asks as it makes the device, and whenever it is told that the disk has grown.
    fn read_config(&mut self, mut message: Message) -> Result<Vec<u8>, Fault> {
        let range @ [offset, size, _flags] = [message.u32()?, message.u32()?, message.u32()?];
        if size as usize != message.body.len() {
            return Err(Fault::Protocol("a question about the config space has the wrong length"));
        }
        self.serve_until(|device| {
            device.disk.is_some() || device.is_overdue || device.state != State::Serving
        })?;
        // QEMU 7.2 tells its guest only of a size that is new to itself. So it is first given the one that the guest has.
        let disk_size = self.size_believed.take().unwrap_or(self.disk.ok_or(Fault::NoDisk)?.size);
        self.size_told = Some(disk_size);
        self.announce_size();
        Ok([range.map(u32::to_ne_bytes).as_flattened(), &config::part(disk_size, offset, size)].concat())
    }

    /// QEMU ignores the notice while the device is stopped, so each start repeats it.
    pub(super) fn announce_size(&self) {
        let known = self.size_believed.or(self.size_told);
        let has_grown = self.disk.zip(known).is_some_and(|(disk, known)| disk.size != known);
        if let Some(notices) = self.notices.as_ref().filter(|_| has_grown && self.is_running()) {
            let notice = [BackendReq::CONFIG_CHANGE_MSG.into(), PROTOCOL_VERSION, 0].map(u32::to_ne_bytes);
            // If there is no room for it, QEMU has the same notice unread.
            let _ = send(notices, notice.as_flattened(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }

    fn place_ring(&mut self, mut message: Message) -> Result<(), Fault> {
        let (index, flags) = (message.u32()?, message.u32()?);
        let mut address = || self.memory.translate(message.u64()?);
        let (descriptors, used, available) = (address()?, address()?, address()?);
        let is_logged = flags & VhostUserVringAddrFlags::VHOST_VRING_F_LOG.bits() != 0;
        let ring = self.ring(index.into())?;
        ring.log_address = Some(GuestAddress(message.u64()?)).filter(|_| is_logged);
        let is_aligned = ring.queue.try_set_desc_table_address(descriptors).is_ok()
            && ring.queue.try_set_avail_ring_address(available).is_ok()
            && ring.queue.try_set_used_ring_address(used).is_ok();
        is_aligned.then_some(()).ok_or(Fault::Protocol("a ring is misaligned"))
    }

    fn set_kick(&mut self, index: usize, kick: Option<OwnedFd>) -> Result<(), Fault> {
        if let Some(old) = self.ring(index as u64)?.kick.take() {
            epoll::delete(&self.events, old)?;
        }
        if let Some(kick) = &kick {
            epoll::add(
                &self.events,
                kick,
                EventData::new_u64(index as u64),
                EventFlags::IN | EventFlags::ET,
            )?;
        }
        self.rings[index].kick = kick;
        Ok(())
    }

    fn start_ring(&mut self, index: usize, kick: OwnedFd) -> Result<(), Fault> {
        self.set_kick(index, Some(kick))?;
        self.note_kick(index);
        let (is_first, ring) = (!self.is_running(), &mut self.rings[index]);
        if ring.is_started() {
            return Ok(());
        }
        ring.start(&self.memory, self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0)?;
        let is_restarted_alone = std::mem::take(&mut ring.awaits_stamp);
        let stamp = if is_restarted_alone { None } else { ring.take_stamp(&self.memory) };
        // A ring's stamp is that of this very device, whatever its path was.
        let other_disk = if stamp.is_none() { self.take_other_disk() } else { None };
        let memento = if other_disk.is_none() { self.take_memento() } else { None };
        self.is_pc |= memento.is_some() || other_disk.is_some();
        let stamp = stamp.or(other_disk.map(Stamp::fitting_nothing)).or(memento.map(|it| it.stamp));
        if let Some(Memento { size, .. }) = memento {
            self.size_believed = size.filter(|_| size < self.size_told);
        }
        // A destination's first link was opened while its source was still writing.
        let is_first_ever = !std::mem::replace(&mut self.has_started, true);
        if is_first {
            self.announce_size();
        }
        let was_idle = self.state == State::Idle;
        match self.state {
            State::Serving | State::Idle => self.state = State::Serving,
            _ => return Ok(()),
        }
        match self.lineage.note_start(stamp, memento.and_then(|it| it.writer_in_doubt)) {
            Ok(needs_check) if needs_check || is_first_ever || was_idle => {}
            Ok(_) if self.link.as_ref().is_some_and(|link| link.writer != self.lineage.writer()) => {}
            Ok(_) => return Ok(()),
            Err(Stale) => self.state = State::Stale,
        }
        self.close_link()
    }

    pub(super) fn take_memento(&self) -> Option<Memento> {
        // This isn't logged: no copy of the guest is complete before the next stop.
        self.stamp_page.as_ref()?.take(self.disk.as_ref()?)
    }

    fn take_other_disk(&self) -> Option<u64> {
        self.stamp_page.as_ref()?.take_other_disk(self.disk.as_ref()?)
    }

    fn put_memento(&self, stamp: Stamp) {
        if let Some((page, disk)) = self.stamp_page.as_ref().filter(|_| self.is_pc).zip(self.disk) {
            let (writer_in_doubt, size) =
                (self.lineage.writer_in_doubt(), self.size_believed.or(self.size_told));
            page.put(&disk, Memento { stamp, writer_in_doubt, size });
            self.memory.mark_written(stamp_page::ADDRESS, stamp_page::SIZE);
        }
    }

    /// Every request that was taken is answered first, so the index tells all that another QEMU needs to know.
    fn stop_ring(&mut self, index: usize) -> Result<u16, Fault> {
        let was_enabled = std::mem::take(&mut self.ring(index as u64)?.enabled);
        self.serve_until(|device| device.rings[index].is_idle())?;
        self.set_kick(index, None)?;
        let base = self.rings[index].stop();
        self.rings[index].enabled = was_enabled;
        if !self.is_running() {
            let stamp = self.lineage.note_stop();
            // The unused ones too, since any of them may be the first to start.
            let is_in_use =
                self.rings.iter().any(|ring| ring.awaits_stamp && ring.has_been_used(&self.memory));
            for ring in &mut self.rings {
                if std::mem::take(&mut ring.awaits_stamp) && is_in_use {
                    ring.stamp(&self.memory, stamp);
                }
            }
            self.has_been_used |= is_in_use || self.lineage.has_arrived();
            if self.has_been_used {
                self.put_memento(stamp);
            }
            self.memory.close_log();
            if self.memory.logging && self.state == State::Serving {
                self.state = State::Idle;
                self.close_link()?;
            }
        }
        Ok(base)
    }
}
