//! A vhost-user-blk device as QEMU and its guest see it, served by a relay that outlives its node.

mod control;
mod queue;

use std::io;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use fastrand::Rng;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

use super::{Answer, invalid};
use crate::history::{Admission, Event, Id, Journal, Op, RingStop, Shelving};
use crate::sector::Pattern;
use control::{Control, Message, pair};
use queue::{AVAILABLE, Dialect, ENTRIES, Queue, REGION_BYTES, SLOTS, USED};

/// Flush, several queues, discard and write-zeroes, if the device offers them.
const BLOCK_FEATURES: u64 = 1 << 9 | 1 << 12 | 1 << 13 | 1 << 14;
const INDIRECT_DESCRIPTORS: u64 = 1 << 28;
const EVENT_INDEX: u64 = 1 << 29;
/// Virtio 1.0, and vhost-user's protocol features.
const TRANSPORT_FEATURES: u64 = 1 << 32 | 1 << 30;
const LOG_ALL: u64 = 1 << 26;
/// Several queues, a shared log of dirty pages, notices, and the configuration space.
const PROTOCOL_FEATURES: u64 = 1 | 1 << 1 | 1 << 5 | 1 << 9;
/// A bit for each page of guest memory.
const DIRTY_LOG_BYTES: u64 = 2 << 20;

/// A node that is paused or dead shouldn't hold up the search for another.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
const STOP_TIMEOUT: Duration = Duration::from_secs(40);
/// No request of a history has this id.
const FIRST_USE: Id = 0;

pub struct Device {
    control: Control,
    features: u64,
    queues: Vec<Mutex<Queue>>,
    call: OwnedFd,
    pattern: Pattern,
}

impl Device {
    /// Uses the disk once, since only that tells whether we have it. `depth` is the most requests that will be in flight.
    pub fn attach(socket: &Path, depth: usize, pattern: Pattern, rng: &mut Rng) -> Result<Device, Admission> {
        let device = Device::plug(socket, depth, pattern, rng).map_err(|_| Admission::Unreachable)?;
        let first_use = device.start().and_then(|()| {
            device.submit(FIRST_USE, Op::read(0, 1))?;
            device.next(Some(ATTACH_TIMEOUT))
        });
        let refusal = match first_use {
            Ok(Answer { error: 0, .. }) => return Ok(device),
            Ok(Answer { error, .. }) => Admission::Refused(format!("status {error}")),
            Err(_) => Admission::Unknown,
        };
        device.unplug();
        Err(refusal)
    }

    fn plug(socket: &Path, depth: usize, pattern: Pattern, rng: &mut Rng) -> io::Result<Device> {
        let (control, offered) = greet(socket)?;
        let dialect = Dialect {
            indirect: offered & INDIRECT_DESCRIPTORS != 0 && rng.bool(),
            event_index: offered & EVENT_INDEX != 0 && rng.bool(),
        };
        let features = offered & (BLOCK_FEATURES | TRANSPORT_FEATURES)
            | if dialect.indirect { INDIRECT_DESCRIPTORS } else { 0 }
            | if dialect.event_index { EVENT_INDEX } else { 0 };
        let count = rng.u64(1..=4).max(depth.div_ceil(SLOTS.into()) as u64);
        if control.ask_number(Message::GetQueueNum)? < count {
            return Err(invalid("too few queues"));
        }
        // A migration's destination must take notices. None is read, and closing the socket drops what they carry.
        let (_notices, theirs) = UnixStream::pair()?;
        control.tell(Message::SetBackendReqFd, &[], &[theirs.as_fd()])?;
        // From offset 0, 12 bytes, with no flags.
        control.ask(Message::GetConfig, &[pair(0, 12), 0, 0])?;
        let queues = (0..count).map(|index| Queue::new((index + 1) << 32, dialect).map(Mutex::new));
        Ok(Device {
            control,
            features,
            queues: queues.collect::<io::Result<_>>()?,
            call: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            pattern,
        })
    }

    fn start(&self) -> io::Result<()> {
        let control = &self.control;
        let queues: Vec<_> = self.queues.iter().map(|queue| queue.lock().unwrap()).collect();
        control.tell(Message::SetFeatures, &[self.features], &[])?;
        let regions = queues.iter().flat_map(|queue| [queue.base, REGION_BYTES, queue.host_address(), 0]);
        let table: Vec<_> = std::iter::once(queues.len() as u64).chain(regions).collect();
        let files: Vec<_> = queues.iter().map(|queue| queue.file.as_fd()).collect();
        control.tell(Message::SetMemTable, &table, &files)?;
        for (index, queue) in (0..).zip(&queues) {
            let start = queue.host_address();
            let rings = [index.into(), start, start + USED, start + AVAILABLE, 0];
            control.tell(Message::SetVringNum, &[pair(index, ENTRIES.into())], &[])?;
            control.tell(Message::SetVringBase, &[pair(index, 0)], &[])?;
            control.tell(Message::SetVringAddr, &rings, &[])?;
            control.tell(Message::SetVringCall, &[index.into()], &[self.call.as_fd()])?;
            control.tell(Message::SetVringKick, &[index.into()], &[queue.kick.as_fd()])?;
            control.tell(Message::SetVringEnable, &[pair(index, 1)], &[])?;
            queue.notify();
        }
        Ok(())
    }

    /// The source's part in a live migration: the rings stop while dirty pages are being logged.
    /// Records how long each took, and the requests left in it.
    pub fn stop_for_migration(&self, journal: &Journal, session: Id) -> io::Result<()> {
        let control = &self.control;
        let log = queue::sealed_memory("dirty pages", DIRTY_LOG_BYTES)?;
        control.tell(Message::SetLogBase, &[DIRTY_LOG_BYTES, 0], &[log.as_fd()])?;
        control.reply(Message::SetLogBase)?;
        control.tell(Message::SetFeatures, &[self.features | LOG_ALL], &[])?;
        // QEMU waits for as long as it takes, and saving may take as long as any request.
        control.0.set_read_timeout(Some(STOP_TIMEOUT))?;
        for (index, queue) in (0..).zip(&self.queues) {
            let at = journal.now();
            let reply = control.ask(Message::GetVringBase, &[index]);
            journal.log(Event::RingStop(RingStop { session, span: journal.since(at) }));
            let (state, _) = reply?;
            let queue = queue.lock().unwrap();
            if state != [pair(index as u32, queue.used_index().into())] {
                return Err(invalid("word that a ring had stopped, with requests taken and not answered"));
            }
            queue.in_flight().for_each(|request| journal.log(Event::Shelving(Shelving { request, at })));
        }
        // QEMU clears the log as it reads it, once the rings have stopped.
        log.write_all_at(&vec![0; DIRTY_LOG_BYTES as usize], 0)
    }

    pub fn submit(&self, id: Id, op: Op) -> io::Result<()> {
        let in_turn = self.queues.iter().cycle().skip(id as usize % self.queues.len());
        let taken =
            in_turn.take(self.queues.len()).any(|queue| queue.lock().unwrap().offer(id, op, self.pattern));
        if taken { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    /// Waits for an answer. Those that were given before a hang-up come before the error for that.
    pub fn next(&self, timeout: Option<Duration>) -> io::Result<Answer> {
        let timeout = timeout.map(|timeout| Timespec::try_from(timeout).expect("it is short"));
        let mut hung_up = false;
        loop {
            for queue in &self.queues {
                if let Some(answer) = queue.lock().unwrap().reap()? {
                    return Ok(answer);
                }
            }
            if hung_up {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let control = &self.control;
            let mut files =
                [PollFd::new(&self.call, PollFlags::IN), PollFd::new(&control.0, PollFlags::RDHUP)];
            match poll(&mut files, timeout.as_ref()) {
                Ok(0) => return Err(io::ErrorKind::TimedOut.into()),
                Ok(_) | Err(Errno::INTR) => hung_up = !files[1].revents().is_empty(),
                Err(errno) => return Err(errno.into()),
            }
            // It fails if there was no call to clear.
            let _ = rustix::io::read(&self.call, &mut [0; 8]);
        }
    }

    pub fn unplug(&self) {
        // An error means that the other end has gone already.
        let _ = self.control.0.shutdown(Shutdown::Both);
    }
}

/// Also returns the features that the device offers.
fn greet(socket: &Path) -> io::Result<(Control, u64)> {
    let control = Control(UnixStream::connect(socket)?);
    control.0.set_read_timeout(Some(GREETING_TIMEOUT))?;
    let offered = control.ask_number(Message::GetFeatures)?;
    control.0.set_read_timeout(Some(ATTACH_TIMEOUT))?;
    if control.ask_number(Message::GetProtocolFeatures)? & PROTOCOL_FEATURES != PROTOCOL_FEATURES {
        return Err(invalid("too few protocol features"));
    }
    control.tell(Message::SetProtocolFeatures, &[PROTOCOL_FEATURES], &[])?;
    control.tell(Message::SetOwner, &[], &[])?;
    Ok((control, offered))
}
