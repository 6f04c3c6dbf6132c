//! Times 4 KiB requests through both front ends of one node, from the same one-threaded client.
//! scripts/bench-front-ends runs it. It overwrites the start of both disks.
//!
//!     front_ends NBD_SOCKET EXPORT VHOST_SOCKET NODE_PID

use std::io::{BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, Instant};

use bytes::BufMut;
use kelpie_nbd_wire::transmission::{Command, Request, SimpleReply};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vhost::vhost_user::Frontend;
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryMmap};
use vmm_sys_util::eventfd::EventFd;

const BLOCK: u64 = 4096;
/// Few enough for the gateway's cache, so that reads show the front end's own cost.
const BLOCKS: u64 = 8192;
const DEPTHS: [u16; 4] = [1, 16, 64, 128];
const ROUNDS: usize = 5;
const ROUND_TIME: Duration = Duration::from_secs(1);

/// Each request in flight has a slot, below the depth.
trait Link {
    fn queue(&mut self, slot: u16, write: bool, offset: u64);
    /// Sends what is queued, waits for an answer, and gives the slots of all that have come.
    fn exchange(&mut self, answered: &mut Vec<u16>);
}

struct Nbd {
    stream: BufReader<UnixStream>,
    queued: Vec<u8>,
    reading: bool,
}

impl Nbd {
    fn connect(socket: &str, export: &str) -> Self {
        let mut stream = UnixStream::connect(socket).unwrap();
        kelpie_nbd_wire::client::open(&mut stream, export).unwrap();
        Self { stream: BufReader::with_capacity(1 << 20, stream), queued: Vec::new(), reading: false }
    }
}

impl Link for Nbd {
    fn queue(&mut self, slot: u16, write: bool, offset: u64) {
        self.reading = !write;
        let command = if write { Command::Write } else { Command::Read };
        self.queued.extend(
            Request { flags: 0, command, cookie: slot.into(), offset, length: BLOCK as u32 }.encode(),
        );
        self.queued.put_bytes(0x5a, if write { BLOCK as usize } else { 0 });
    }

    fn exchange(&mut self, answered: &mut Vec<u16>) {
        self.stream.get_ref().write_all(&self.queued).unwrap();
        self.queued.clear();
        let mut reply = [0; SimpleReply::SIZE + BLOCK as usize];
        let reply = if self.reading { &mut reply[..] } else { &mut reply[..SimpleReply::SIZE] };
        while answered.is_empty() || self.stream.buffer().len() >= reply.len() {
            self.stream.read_exact(reply).unwrap();
            let SimpleReply { errno, cookie } = reply.first_chunk().and_then(SimpleReply::decode).unwrap();
            assert_eq!(errno, 0, "a request failed");
            answered.push(cookie as u16);
        }
    }
}

/// Three descriptors for each slot.
const RING_SIZE: u16 = 512;
const AVAILABLE: u64 = 0x2000;
const USED: u64 = 0x3000;
const SLOTS: u64 = 0x5000;
/// A block for the data, and one for the header and the status.
const SLOT_SIZE: u64 = 2 * BLOCK;
const MEMORY_SIZE: u64 = 2 << 20;

struct Vhost {
    _frontend: Frontend,
    memory: GuestMemoryMmap,
    kick: EventFd,
    call: EventFd,
    offered: u16,
    kicked: u16,
    seen: u16,
}

impl Vhost {
    fn connect(socket: &str) -> Self {
        let file = memfd_create("guest", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING).unwrap();
        fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
        let file = Arc::new(std::fs::File::from(file));
        file.set_len(MEMORY_SIZE).unwrap();
        let range = (GuestAddress(0), MEMORY_SIZE as usize, Some(FileOffset::from_arc(file.clone(), 0)));
        let memory = GuestMemoryMmap::from_ranges_with_files([range]).unwrap();
        memory.write_slice(&vec![0x5a; (MEMORY_SIZE - SLOTS) as usize], GuestAddress(SLOTS)).unwrap();
        let [kick, call] = [(); 2].map(|()| EventFd::new(0).unwrap());

        let frontend = Frontend::connect(socket, 1).unwrap();
        let features = 1 << VIRTIO_F_VERSION_1 | 1 << VIRTIO_BLK_F_FLUSH;
        frontend.set_features(frontend.get_features().unwrap() & features).unwrap();
        let base = memory.get_host_address(GuestAddress(0)).unwrap() as u64;
        let region = VhostUserMemoryRegionInfo {
            memory_size: MEMORY_SIZE,
            userspace_addr: base,
            mmap_handle: file.as_raw_fd(),
            ..Default::default()
        };
        frontend.set_mem_table(&[region]).unwrap();
        frontend.set_vring_num(0, RING_SIZE).unwrap();
        let addresses = VringConfigData {
            desc_table_addr: base,
            used_ring_addr: base + USED,
            avail_ring_addr: base + AVAILABLE,
            ..Default::default()
        };
        frontend.set_vring_addr(0, &addresses).unwrap();
        frontend.set_vring_call(0, &call).unwrap();
        frontend.set_vring_kick(0, &kick).unwrap();
        Self { _frontend: frontend, memory, kick, call, offered: 0, kicked: 0, seen: 0 }
    }

    fn used_index(&self) -> u16 {
        self.memory.load(GuestAddress(USED + 2), Acquire).unwrap()
    }
}

impl Link for Vhost {
    fn queue(&mut self, slot: u16, write: bool, offset: u64) {
        const NEXT: u16 = 1;
        const WRITABLE: u16 = 2;
        let (head, data) = (slot * 3, SLOTS + u64::from(slot) * SLOT_SIZE);
        let header = data + BLOCK;
        self.memory.write_obj([write.into(), offset / 512, u64::MAX], GuestAddress(header)).unwrap();
        let chain = [
            Descriptor::new(header, 16, NEXT, head + 1),
            Descriptor::new(data, BLOCK as u32, if write { NEXT } else { NEXT | WRITABLE }, head + 2),
            Descriptor::new(header + 16, 1, WRITABLE, 0),
        ];
        for (index, descriptor) in (u64::from(head)..).zip(chain) {
            self.memory.write_obj(descriptor, GuestAddress(index * 16)).unwrap();
        }
        self.memory
            .write_obj(head, GuestAddress(AVAILABLE + 4 + u64::from(self.offered % RING_SIZE) * 2))
            .unwrap();
        self.offered = self.offered.wrapping_add(1);
    }

    fn exchange(&mut self, answered: &mut Vec<u16>) {
        if std::mem::replace(&mut self.kicked, self.offered) != self.offered {
            self.memory.store(self.offered, GuestAddress(AVAILABLE + 2), Release).unwrap();
            self.kick.write(1).unwrap();
        }
        while self.used_index() == self.seen {
            // The node makes the descriptor non-blocking, for both of us.
            // SAFETY: `self.call` keeps the descriptor open for longer than this borrow.
            let call = unsafe { std::os::fd::BorrowedFd::borrow_raw(self.call.as_raw_fd()) };
            rustix::event::poll(&mut [rustix::event::PollFd::new(&call, rustix::event::PollFlags::IN)], None)
                .unwrap();
            self.call.read().unwrap();
        }
        while self.used_index() != self.seen {
            let entry = GuestAddress(USED + 4 + u64::from(self.seen % RING_SIZE) * 8);
            let slot = self.memory.read_obj::<u32>(entry).unwrap() / 3;
            let status = GuestAddress(SLOTS + u64::from(slot) * SLOT_SIZE + BLOCK + 16);
            assert_eq!(self.memory.read_obj::<u8>(status).unwrap(), 0, "a request failed");
            answered.push(slot as u16);
            self.seen = self.seen.wrapping_add(1);
        }
    }
}

/// Keeps `depth` requests in flight while `more` says so, given the count so far. Returns the count.
fn drive(link: &mut dyn Link, write: bool, depth: u16, more: impl Fn(u64) -> bool) -> u64 {
    let (mut free, mut sent, mut answered): (Vec<_>, u64, u64) = ((0..depth).collect(), 0, 0);
    loop {
        if more(sent) {
            for slot in free.drain(..) {
                // An odd stride visits every block, out of order.
                link.queue(slot, write, sent * 2531 % BLOCKS * BLOCK);
                sent += 1;
            }
        }
        if answered == sent {
            return sent;
        }
        free.clear();
        link.exchange(&mut free);
        answered += free.len() as u64;
    }
}

/// User and system time, on all of a process's threads.
fn cpu_microseconds(pid: &str) -> f64 {
    const TICK: f64 = 10_000.0;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
    fields.skip(11).take(2).map(|ticks| ticks.parse::<f64>().unwrap() * TICK).sum()
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [nbd, export, vhost, pid] = &arguments[..] else {
        panic!("see the opening comment for the arguments")
    };
    let mut links: [Box<dyn Link>; 2] =
        [Box::new(Nbd::connect(nbd, export)), Box::new(Vhost::connect(vhost))];
    for link in &mut links {
        drive(&mut **link, true, 64, |sent| sent < BLOCKS);
        drive(&mut **link, false, 64, |sent| sent < BLOCKS);
    }

    println!("| 4 KiB | Depth | NBD, thousands a second | Gateway µs each | vhost-user | Gateway µs each |");
    println!("|---|---|---|---|---|---|");
    for (write, depth) in [false, true].into_iter().flat_map(|write| DEPTHS.map(|depth| (write, depth))) {
        let mut rounds = [Vec::new(), Vec::new()];
        // In turns, so that a change in the machine's other load hits both alike.
        for which in (0..2 * ROUNDS).map(|round| round % 2) {
            let (began, cpu) = (Instant::now(), cpu_microseconds(pid));
            let count = drive(&mut *links[which], write, depth, |_| began.elapsed() < ROUND_TIME) as f64;
            rounds[which]
                .push([count / began.elapsed().as_secs_f64() / 1e3, (cpu_microseconds(pid) - cpu) / count]);
        }
        let cells = rounds.map(|rounds| {
            let [rates, costs] = [0, 1].map(|figure| {
                let mut values: Vec<_> = rounds.iter().map(|round| round[figure]).collect();
                values.sort_by(f64::total_cmp);
                values
            });
            let (median, last) = (ROUNDS / 2, ROUNDS - 1);
            format!("{:.1} ({:.1} to {:.1}) | {:.1}", rates[median], rates[0], rates[last], costs[median])
        });
        println!(
            "| {} | {depth} | {} |",
            if write { "saved writes" } else { "cached reads" },
            cells.join(" | ")
        );
    }
}
