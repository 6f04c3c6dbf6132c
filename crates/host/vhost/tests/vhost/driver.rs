//! Plays both QEMU and the guest's driver, and puts whatever a test likes on one ring.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use vhost::vhost_user::message::VhostUserHeaderFlag;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryMmap};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};

use crate::hostile::sealed_memory;
use crate::{MIB, until};

pub const NEXT: u16 = 1;
pub const WRITABLE: u16 = 2;
pub const INDIRECT: u16 = 4;

pub const IN: u32 = 0;
pub const OUT: u32 = 1;
pub const FLUSH: u32 = 4;
pub const GET_ID: u32 = 8;
pub const DISCARD: u32 = 11;
pub const ZEROES: u32 = 13;

pub const OK: u8 = 0;
pub const IOERR: u8 = 1;
pub const UNSUPP: u8 = 2;
pub const UNTOUCHED: u8 = 0xff;

pub const RING_SIZE: u16 = 64;
pub const MEMORY_SIZE: u64 = 8 * MIB;
const TABLE: u64 = 0x1000;
pub const AVAILABLE: u64 = 0x2000;
pub const USED: u64 = 0x3000;
pub const HEADERS: u64 = 0x4000;
pub const STATUSES: u64 = 0x5000;
pub const DATA: u64 = 0x10_000;
const RING_STRIDE: u64 = 0x6000;
const EVENT_IDX: u64 = 1 << 29;
pub const LOG_ALL: u64 = 1 << 26;

/// Address, length, flags, next.
pub type Raw = (u64, u32, u16, u16);

/// Asks as a QEMU that is starting does. In sectors, unless the back end hangs up instead.
pub async fn read_capacity(socket: &Path) -> Option<u64> {
    ask_capacity(UnixStream::connect(socket).unwrap()).await
}

/// The `vhost` crate's front end would take an answer that carries a tether for none.
pub async fn ask_capacity(mut socket: UnixStream) -> Option<u64> {
    const GET_CONFIG: u32 = 24;
    socket.write_all([GET_CONFIG, 1, 20, 0, 8, 0, 0, 0].map(u32::to_ne_bytes).as_flattened()).ok()?;
    let read = move || {
        let mut answer = [0; 32];
        socket.read_exact(&mut answer).ok().map(|()| u64::from_le_bytes(*answer.last_chunk().unwrap()))
    };
    tokio::task::spawn_blocking(read).await.unwrap()
}

/// The pages that the back end has written during a migration.
pub struct Log(Arc<File>);

impl Log {
    /// Returns their addresses, and clears the log.
    pub fn read(&self) -> Vec<u64> {
        let mut bits = [0_u8; (MEMORY_SIZE / 4096 / 8) as usize];
        self.0.read_exact_at(&mut bits, 0).unwrap();
        self.0.write_all_at(&bits.map(|_| 0), 0).unwrap();
        let pages = (0..bits.len() * 8).filter(|page| bits[page / 8] >> (page % 8) & 1 == 1);
        pages.map(|page| page as u64 * 4096).collect()
    }
}

pub struct Driver {
    memory: GuestMemoryMmap,
    file: Arc<File>,
    frontend: Option<Frontend>,
    /// From the first log on, QEMU asks for logging whenever it sets the device up.
    is_migrating: bool,
    /// Its memory has the gap below 1 MiB, so its requests must be short.
    is_pc: bool,
    pub has_event_index: bool,
    kick: Arc<EventFd>,
    /// A second ring's structures lie `RING_STRIDE` after the first's.
    ring: usize,
    offered: u16,
    seen: u16,
}

impl Driver {
    /// A guest behind a front end that never asks for the disk's size.
    pub async fn start(socket: &Path) -> Self {
        let mut driver = Self::new();
        driver.connect(socket).await;
        driver.start_ring().await;
        driver
    }

    /// A guest in a QEMU that has just been started.
    pub async fn boot(socket: &Path) -> Self {
        let mut driver = Self::new();
        driver.plug_in(socket).await;
        driver
    }

    /// The same, with its memory in `file`.
    pub async fn boot_in(file: File, socket: &Path) -> Self {
        let mut driver = Self::with_memory(file);
        driver.plug_in(socket).await;
        driver
    }

    pub async fn boot_pc(socket: &Path) -> Self {
        let mut driver = Self { is_pc: true, ..Self::new() };
        driver.plug_in(socket).await;
        driver
    }

    pub fn new() -> Self {
        Self::with_memory(sealed_memory())
    }

    fn with_memory(file: File) -> Self {
        let file = Arc::new(file);
        file.set_len(MEMORY_SIZE).unwrap();
        let range = (GuestAddress(0), MEMORY_SIZE as usize, Some(FileOffset::from_arc(file.clone(), 0)));
        let memory = GuestMemoryMmap::from_ranges_with_files([range]).unwrap();
        let kick = Arc::new(EventFd::new(EFD_NONBLOCK).unwrap());
        Self {
            memory,
            file,
            frontend: None,
            is_migrating: false,
            is_pc: false,
            has_event_index: true,
            kick,
            ring: 0,
            offered: 0,
            seen: 0,
        }
    }

    /// The guest as it is now, in another QEMU that has yet to connect.
    pub fn copy(&self) -> Self {
        let copy = Self {
            offered: self.offered,
            seen: self.seen,
            is_pc: self.is_pc,
            has_event_index: self.has_event_index,
            ..Self::new()
        };
        copy.put(0, &self.get(0, MEMORY_SIZE));
        copy
    }

    /// As a new QEMU does, which alone asks for the size, and then runs its guest.
    pub async fn plug_in(&mut self, socket: &Path) {
        self.make_device(socket).await;
        self.start_ring().await;
    }

    /// All of that but starting the ring.
    pub async fn make_device(&mut self, socket: &Path) {
        self.greet(socket).await;
        ask_capacity(self.socket()).await.unwrap();
        self.set_up().await;
    }

    pub fn socket(&self) -> UnixStream {
        // SAFETY: the front end owns the descriptor, and outlives this borrow.
        let socket = unsafe { BorrowedFd::borrow_raw(self.frontend.as_ref().unwrap().as_raw_fd()) };
        socket.try_clone_to_owned().unwrap().into()
    }

    /// Drives another ring of the same device.
    pub async fn second_ring(&self) -> Self {
        self.second_ring_after(0).await
    }

    /// The same, on a ring that has answered some requests already, as in a guest that has migrated here.
    pub async fn second_ring_after(&self, answered: u16) -> Self {
        for index in [AVAILABLE + 2, USED + 2] {
            self.put(index + RING_STRIDE, &answered.to_le_bytes());
        }
        let driver = Self {
            memory: self.memory.clone(),
            file: self.file.clone(),
            frontend: self.frontend.clone(),
            is_migrating: false,
            is_pc: self.is_pc,
            has_event_index: self.has_event_index,
            kick: Arc::new(EventFd::new(EFD_NONBLOCK).unwrap()),
            ring: 1,
            offered: answered,
            seen: answered,
        };
        driver.start_ring().await;
        driver
    }

    /// Where this process, as QEMU, has the guest's memory.
    fn host_base(&self) -> u64 {
        self.memory.get_host_address(GuestAddress(0)).unwrap() as u64
    }

    /// Where this ring has what the first has at `address`.
    fn own(&self, address: u64) -> u64 {
        address + self.ring as u64 * RING_STRIDE
    }

    /// The front end blocks, and the back end needs this thread.
    async fn control<T: Send + 'static>(
        &self,
        talk: impl FnOnce(Frontend) -> vhost::Result<T> + Send + 'static,
    ) -> T {
        let frontend = self.frontend.clone().unwrap();
        tokio::task::spawn_blocking(move || talk(frontend)).await.unwrap().unwrap()
    }

    async fn connect(&mut self, socket: &Path) {
        self.greet(socket).await;
        self.set_up().await;
    }

    async fn greet(&mut self, socket: &Path) {
        self.frontend = Some(Frontend::connect(socket, 2).unwrap());
        self.control(|mut frontend| {
            frontend.get_features()?;
            let protocol = frontend.get_protocol_features()?;
            frontend.set_protocol_features(protocol)
        })
        .await;
    }

    /// What QEMU sends before each start of the rings.
    async fn set_up(&mut self) {
        let (file, is_pc, host_base) = (self.file.clone(), self.is_pc, self.host_base());
        let unwanted = if self.is_migrating { 0 } else { LOG_ALL };
        let unwanted = unwanted | if self.has_event_index { 0 } else { EVENT_IDX };
        let talk = move |frontend: Frontend| {
            frontend.set_features(frontend.get_features()? & !unwanted)?;
            frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
            let region = |(start, end)| VhostUserMemoryRegionInfo {
                guest_phys_addr: start,
                memory_size: end - start,
                userspace_addr: host_base + start,
                mmap_offset: start,
                mmap_handle: file.as_raw_fd(),
            };
            if is_pc {
                frontend.set_mem_table(&[(0, 640 << 10), (MIB, MEMORY_SIZE)].map(region))
            } else {
                frontend.set_mem_table(&[region((0, MEMORY_SIZE))])
            }
        };
        self.control(talk).await;
    }

    /// The file's bytes follow the rest of the guest's memory.
    pub async fn plug_in_dimm(&self, dimm: &File, host_address: u64) {
        let regions = [(0, &*self.file, self.host_base()), (MEMORY_SIZE, dimm, host_address)].map(
            |(start, file, userspace_addr)| VhostUserMemoryRegionInfo {
                guest_phys_addr: start,
                memory_size: file.metadata().unwrap().len(),
                userspace_addr,
                mmap_offset: 0,
                mmap_handle: file.as_raw_fd(),
            },
        );
        self.control(move |frontend| frontend.set_mem_table(&regions)).await;
    }

    pub async fn start_ring(&self) {
        self.enable_ring(true).await;
        self.start_ring_as_it_is().await;
    }

    pub async fn enable_ring(&self, is_enabled: bool) {
        let ring = self.ring;
        self.control(move |mut frontend| frontend.set_vring_enable(ring, is_enabled)).await;
    }

    /// From the used index, which is where a ring that was drained has got to.
    pub async fn start_ring_as_it_is(&self) {
        let (ring, kick, base) = (self.ring, self.kick.clone(), self.used_index());
        let addresses = VringConfigData {
            queue_max_size: RING_SIZE,
            queue_size: RING_SIZE,
            desc_table_addr: self.host_base() + self.own(TABLE),
            used_ring_addr: self.host_base() + self.own(USED),
            avail_ring_addr: self.host_base() + self.own(AVAILABLE),
            ..VringConfigData::default()
        };
        self.control(move |frontend| {
            frontend.set_vring_num(ring, RING_SIZE)?;
            frontend.set_vring_base(ring, base)?;
            frontend.set_vring_addr(ring, &addresses)?;
            frontend.set_vring_kick(ring, &kick)
        })
        .await;
    }

    /// As when the guest reboots, or suspends and wakes, while QEMU stays connected.
    pub async fn reset_device(&mut self) {
        self.suspend().await;
        self.set_up().await;
        self.start_ring().await;
    }

    /// The first half of that.
    pub async fn suspend(&mut self) {
        self.stop_ring().await;
        self.clear_ring();
    }

    /// All that a reset does to the guest's memory.
    pub fn clear_ring(&mut self) {
        self.put(TABLE, &[0; (HEADERS - TABLE) as usize]);
        (self.offered, self.seen) = (0, 0);
    }

    /// The migration has failed or been called off, and the guest runs here again.
    pub async fn resume(&mut self) {
        self.is_migrating = false;
        self.set_up().await;
        self.start_ring().await;
    }

    pub async fn stop_ring(&self) -> u32 {
        let ring = self.ring;
        self.control(move |frontend| frontend.get_vring_base(ring)).await
    }

    /// Doesn't wait for the answer.
    pub fn ask_to_stop_ring(&self) {
        const GET_VRING_BASE: u32 = 11;
        let message = [GET_VRING_BASE, 1, 8, self.ring as u32, 0];
        self.socket().write_all(message.map(u32::to_ne_bytes).as_flattened()).unwrap();
    }

    pub fn sees_hang_up(&self) -> bool {
        rustix::net::recv(self.socket(), &mut [0], rustix::net::RecvFlags::DONTWAIT) == Ok((0, 0))
    }

    /// As when QEMU is killed. It takes effect even if another test's child has a copy of the socket.
    pub fn hang_up(&self) {
        self.socket().shutdown(std::net::Shutdown::Both).unwrap();
    }

    /// When a guest is resumed during a migration, this comes after the rings have started.
    pub async fn start_logging(&mut self) -> Log {
        self.is_migrating = true;
        let log = Arc::new(sealed_memory());
        let mmap_size = MEMORY_SIZE / 4096 / 8;
        log.set_len(mmap_size).unwrap();
        let region = VhostUserDirtyLogRegion { mmap_size, mmap_offset: 0, mmap_handle: log.as_raw_fd() };
        self.control(move |frontend| {
            frontend.set_log_base(0, Some(region))?;
            frontend.set_features(frontend.get_features()?)
        })
        .await;
        Log(log)
    }

    /// The migration is cancelled while the rings still run.
    pub async fn stop_logging(&mut self) {
        self.is_migrating = false;
        self.control(|frontend| frontend.set_features(frontend.get_features()? & !LOG_ALL)).await;
    }

    pub async fn set_call(&self, call: EventFd) {
        self.control(move |frontend| frontend.set_vring_call(0, &call)).await;
    }

    pub fn put(&self, address: u64, bytes: &[u8]) {
        self.memory.write_slice(bytes, GuestAddress(address)).unwrap();
    }

    pub fn get(&self, address: u64, length: u64) -> Vec<u8> {
        let mut bytes = vec![0; length as usize];
        self.memory.read_slice(&mut bytes, GuestAddress(address)).unwrap();
        bytes
    }

    pub fn put_descriptors(&self, table: u64, descriptors: &[Raw]) {
        for (index, &(address, length, flags, next)) in (0..).zip(descriptors) {
            let descriptor = Descriptor::new(address, length, flags, next);
            self.memory.write_obj(descriptor, GuestAddress(table + index * 16)).unwrap();
        }
    }

    /// Each head has its own header and status byte.
    pub fn prepare(&self, head: u16, kind: u32, sector: u64) -> (Raw, Raw) {
        let (header, status) =
            (self.own(HEADERS) + u64::from(head) * 16, self.own(STATUSES) + u64::from(head));
        self.put(header, &[u64::from(kind).to_le_bytes(), sector.to_le_bytes()].concat());
        self.put(status, &[UNTOUCHED]);
        ((header, 16, NEXT, head + 1), (status, 1, WRITABLE, 0))
    }

    pub fn offer(&mut self, head: u16, descriptors: &[Raw]) {
        self.put_descriptors(self.own(TABLE) + u64::from(head) * 16, descriptors);
        self.put(self.own(AVAILABLE) + 4 + u64::from(self.offered % RING_SIZE) * 2, &head.to_le_bytes());
        self.offered = self.offered.wrapping_add(1);
        self.memory
            .store(self.offered.to_le(), GuestAddress(self.own(AVAILABLE) + 2), Ordering::SeqCst)
            .unwrap();
        self.kick();
    }

    pub fn kick(&self) {
        self.kick.write(1).unwrap();
    }

    /// A well-formed chain of three descriptors, with its data at `DATA`.
    pub fn submit(&mut self, head: u16, kind: u32, sector: u64, length: u64) {
        let (header, status) = self.prepare(head, kind, sector);
        let access = if matches!(kind, IN | GET_ID) { WRITABLE } else { 0 };
        self.offer(head, &[header, (DATA, length as u32, NEXT | access, head + 2), status]);
    }

    pub fn used_index(&self) -> u16 {
        u16::from_le(self.memory.load(GuestAddress(self.own(USED) + 2), Ordering::Acquire).unwrap())
    }

    /// The next answer's head, status and length.
    pub async fn answer(&mut self) -> (u16, u8, u32) {
        until(|| self.used_index() != self.seen).await;
        let entry = GuestAddress(self.own(USED) + 4 + u64::from(self.seen % RING_SIZE) * 8);
        let [head, length] = self.memory.read_obj::<[u32; 2]>(entry).unwrap().map(u32::from_le);
        self.seen = self.seen.wrapping_add(1);
        (head as u16, self.get(self.own(STATUSES) + u64::from(head), 1)[0], length)
    }

    pub async fn ask(&mut self, kind: u32, sector: u64, length: u64) -> u8 {
        self.submit(0, kind, sector, length);
        self.answer().await.1
    }
}
