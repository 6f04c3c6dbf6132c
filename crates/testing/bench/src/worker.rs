//! One thread's event loop, over its share of the disks.

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::arrivals::{Arrival, Arrivals};
use crate::disk::Disk;
use crate::host::{Operation, Replays};
use crate::redial::Redialer;
use crate::tally::Tally;
use crate::{Error, Fault, Plan};

const TIMER: u64 = u64::MAX;
/// Small enough to stay in the processor's cache until it has been verified.
const RECEIVE_SIZE: usize = 256 << 10;
/// How soon a thread with nothing to do notices that the run is void.
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// What decides when requests fall due.
pub enum Schedule {
    /// Nothing does: the loop is closed.
    None,
    Random(Arrivals),
    Recorded(Replays),
}

struct Delivery {
    due: Instant,
    /// The disk's.
    place: usize,
    /// The reads and writes for which it had no room.
    dropped: u32,
}

impl Schedule {
    fn next_due(&self) -> Option<Instant> {
        match self {
            Self::None => None,
            Self::Random(arrivals) => arrivals.next_due(),
            Self::Recorded(replays) => replays.next_due(),
        }
    }

    /// Hands the next arrival to its disk, if it is due.
    fn deliver(&mut self, now: Instant, disks: &mut [Disk], plan: &Plan) -> Option<Delivery> {
        let room = |disk: &Disk| match disk.oldest_unsent().zip(plan.backlog_max) {
            Some((due, backlog_max)) if now - due >= backlog_max => 0,
            _ if plan.drops_excess => disk.room(),
            _ => u32::MAX,
        };
        match self {
            Self::None => None,
            Self::Random(arrivals) => {
                let Arrival { due, disk: place, requests } = arrivals.take_due(now)?;
                let kept = requests.min(room(&disks[place]));
                disks[place].fall_due(due, kept);
                Some(Delivery { due, place, dropped: requests - kept })
            }
            Self::Recorded(replays) => {
                let (due, place, request) = replays.take_due(now)?;
                let is_io = !matches!(request.operation, Operation::Flush | Operation::Trim);
                let is_kept = room(&disks[place]) > 0;
                if is_kept {
                    disks[place].replay(due, request);
                }
                Some(Delivery { due, place, dropped: u32::from(is_io && !is_kept) })
            }
        }
    }
}

pub struct Worker<'a> {
    plan: &'a Plan,
    disks: Vec<Disk<'a>>,
    schedule: Schedule,
    tally: &'a mut Tally,
    epoll: OwnedFd,
    /// `epoll_wait` rounds its timeout up to a millisecond, which would be added to every wait.
    timer: OwnedFd,
    timer_set_for: Option<Instant>,
    scratch: Vec<u8>,
    redialer: Redialer,
    in_flight: usize,
    /// The last time that something was heard, or that nothing was awaited.
    heard: Instant,
}

impl<'a> Worker<'a> {
    pub fn new(
        plan: &'a Plan,
        disks: Vec<Disk<'a>>,
        schedule: Schedule,
        tally: &'a mut Tally,
    ) -> Result<Self, Error> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        epoll::add(&epoll, &timer, EventData::new_u64(TIMER), EventFlags::IN)?;
        for (place, disk) in disks.iter().enumerate() {
            epoll::add(&epoll, disk.link.descriptor(), EventData::new_u64(place as u64), EventFlags::IN)?;
        }
        let (scratch, heard) = (Vec::new(), Instant::now());
        Ok(Self {
            plan,
            disks,
            schedule,
            tally,
            epoll,
            timer,
            timer_set_for: None,
            scratch,
            redialer: Redialer::new(),
            in_flight: 0,
            heard,
        })
    }

    /// Runs until every request has been made and answered, or another thread has voided the run.
    pub fn run(mut self, void: &AtomicBool) -> Result<(), Error> {
        let mut buffer = vec![0; RECEIVE_SIZE];
        let mut events = Vec::with_capacity(256);
        for place in 0..self.disks.len() {
            self.pump(place, false)?;
        }
        while !void.load(Ordering::Relaxed) {
            self.relink()?;
            self.start_due()?;
            let next_due = self.schedule.next_due();
            if next_due.is_none() && self.in_flight == 0 {
                break;
            }
            self.check_patience()?;
            self.set_timer(next_due)?;
            match epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&NAP)) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(errno) => return Err(errno.into()),
            }
            for event in events.drain(..).filter(|event| event.data.u64() != TIMER) {
                let (place, flags) = (event.data.u64() as usize, event.flags);
                if flags != EventFlags::OUT
                    && !self.disks[place].is_redialing
                    && let Err(fault) = self.receive(place, &mut buffer)
                {
                    self.redial_after(place, fault)?;
                }
                self.pump(place, flags.contains(EventFlags::OUT))?;
                self.start_due()?;
            }
        }
        Ok(())
    }

    fn start_due(&mut self) -> Result<(), Error> {
        let now = Instant::now();
        if self.in_flight == 0 {
            self.heard = now;
        }
        while let Some(Delivery { due, place, dropped }) =
            self.schedule.deliver(now, &mut self.disks, self.plan)
        {
            self.tally.count_dropped(due, dropped);
            self.tally.count_lag(due, Instant::now());
            self.pump(place, false)?;
        }
        Ok(())
    }

    fn receive(&mut self, place: usize, buffer: &mut [u8]) -> Result<(), Fault> {
        let disk = &mut self.disks[place];
        let input = disk.link.receive(buffer)?;
        self.heard = Instant::now();
        self.in_flight -= disk.in_flight();
        disk.receive(input, self.heard, self.tally)?;
        self.in_flight += disk.in_flight();
        Ok(())
    }

    /// Starts and sends what a disk can, and watches for room in its socket only while that is full.
    fn pump(&mut self, place: usize, has_room: bool) -> Result<(), Error> {
        let disk = &mut self.disks[place];
        self.in_flight -= disk.in_flight();
        disk.top_up(Instant::now());
        self.in_flight += disk.in_flight();

        let was_blocked = disk.link.is_blocked();
        if (has_room || !was_blocked)
            && !disk.is_redialing
            && let Err(fault) = disk.link.send(&mut self.scratch)
        {
            return self.redial_after(place, fault);
        }
        if disk.link.is_blocked() != was_blocked {
            let interest = if was_blocked { EventFlags::IN } else { EventFlags::IN | EventFlags::OUT };
            epoll::modify(&self.epoll, disk.link.descriptor(), EventData::new_u64(place as u64), interest)?;
        }
        Ok(())
    }

    /// Fails unless the fault is a hang-up that the plan allows for.
    fn redial_after(&mut self, place: usize, fault: Fault) -> Result<(), Error> {
        if !(self.plan.reconnects && matches!(fault, Fault::HungUp | Fault::Io(_))) {
            return Err(self.blame(place, fault));
        }
        let disk = &mut self.disks[place];
        disk.is_redialing = true;
        epoll::delete(&self.epoll, disk.link.descriptor())?;
        self.redialer.begin(self.plan, disk.index, place).map_err(|fault| self.blame(place, fault))
    }

    fn relink(&mut self) -> Result<(), Error> {
        while let Some((place, outcome)) = self.redialer.take_outcome() {
            let link = outcome.map_err(|fault| self.blame(place, fault))?;
            epoll::add(&self.epoll, link.descriptor(), EventData::new_u64(place as u64), EventFlags::IN)?;
            self.disks[place].relink(link);
            self.disks[place].is_redialing = false;
            self.pump(place, false)?;
        }
        Ok(())
    }

    /// Setting the timer also clears its last expiry, so it is never read.
    fn set_timer(&mut self, due: Option<Instant>) -> Result<(), Error> {
        if due != self.timer_set_for {
            self.timer_set_for = due;
            // Zero means never.
            let left = due.map_or(Duration::ZERO, |due| (due - Instant::now()).max(Duration::from_nanos(1)));
            let it_value = Timespec { tv_sec: left.as_secs() as i64, tv_nsec: left.subsec_nanos().into() };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        }
        Ok(())
    }

    fn check_patience(&self) -> Result<(), Error> {
        if self.heard.elapsed() > self.plan.patience
            && let Some(place) = self.disks.iter().position(|disk| disk.in_flight() > 0)
        {
            return Err(self.blame(place, Fault::Silent(self.plan.patience)));
        }
        Ok(())
    }

    fn blame(&self, place: usize, fault: Fault) -> Error {
        Error::Disk { uri: self.plan.uris[self.disks[place].index].clone(), fault }
    }
}
