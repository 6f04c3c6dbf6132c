//! Migrations in which only the relay and the test write the guest's memory, so that every page must arrive right.
//!
//! The firmware halts the emulated CPU, whose own stores QEMU can lose (journal/emulated-guests.md). The test is the guest's
//! driver, by way of QEMU's test protocol, whose stores QEMU logs as it does a device's.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use serde_json::json;

use super::FrontEnd::Vhost;
use super::memory::{PAGE, contents, memory_file};
use super::plan;
use super::vm::Vm;
use crate::harness::*;

const DISK_PAGES: usize = 1024;
/// Of the legacy virtio device in PCI slot 4.
const PORT: usize = 0xc000;
const RING_SIZE: usize = 128;
/// Requests at once. Each has three descriptors, and a part of the buffers to itself.
const DEPTH: usize = 32;
const DESCRIPTORS: usize = 16 * MIB;
const AVAILABLE: usize = DESCRIPTORS + 16 * RING_SIZE;
const USED: usize = DESCRIPTORS + PAGE;
const HEADERS: usize = USED + PAGE;
const STATUSES: usize = HEADERS + PAGE;
const BUFFERS: usize = 32 * MIB;
const BUFFERS_PER_REQUEST: usize = 256 << 10;
/// The test keeps these pages dirty, so that the migration can't end, and stop the device, while it waits for reads.
const BALLAST: usize = 8 * MIB;
const BALLAST_SIZE: usize = 4 * MIB;
const STAMP_PAGES: std::ops::Range<usize> = 0xb4..0xb8;

struct Driver {
    qemu: BufReader<UnixStream>,
    offered: u16,
    rng: fastrand::Rng,
}

impl Driver {
    fn start(socket: &Path) -> Self {
        let qemu = eventually("QEMU's test socket", || UnixStream::connect(socket));
        qemu.set_read_timeout(Some(GIVE_UP)).unwrap();
        let mut driver = Self { qemu: BufReader::new(qemu), offered: 0, rng: fastrand::Rng::with_seed(1994) };
        // Its ports' base, and then I/O and bus mastering.
        for (register, value) in [(0x10, PORT), (0x04, 5)] {
            driver.ask(format!("outl 0xcf8 {}", 0x8000_2000_u32 | register));
            driver.ask(format!("outl 0xcfc {value}"));
        }
        // The status, the features, the ring's number and page, and the status again.
        for (width, register, value) in
            [('b', 18, 3), ('l', 4, 1 << 29), ('w', 14, 0), ('l', 8, DESCRIPTORS / PAGE), ('b', 18, 7)]
        {
            driver.ask(format!("out{width} {} {value}", PORT + register));
        }
        driver
    }

    fn ask(&mut self, command: String) -> String {
        self.qemu.get_ref().write_all(format!("{command}\n").as_bytes()).unwrap();
        let mut reply = String::new();
        self.qemu.read_line(&mut reply).unwrap();
        reply.strip_prefix("OK").unwrap_or_else(|| panic!("{command}: {reply}")).trim().into()
    }

    fn put(&mut self, address: usize, bytes: &[u8]) {
        let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        self.ask(format!("write {address} {} 0x{digits}", bytes.len()));
    }

    /// Short reads are copied into place, and long ones go straight there. Few begin or end with a page.
    fn offer_reads(&mut self) {
        let (mut descriptors, mut headers) = (Vec::new(), Vec::new());
        for nth in 0..DEPTH {
            let length = 512 * self.rng.choice([1, 8, 9, 24, 200]).unwrap();
            let buffer = BUFFERS + nth * BUFFERS_PER_REQUEST + self.rng.usize(..BUFFERS_PER_REQUEST - length);
            let chain = [(HEADERS + 16 * nth, 16, 1), (buffer, length, 3), (STATUSES + nth, 1, 2)];
            for (next, (address, length, flags)) in (3 * nth + 1..).zip(chain) {
                descriptors.extend([address, length | flags << 32 | next << 48].map(usize::to_le_bytes));
            }
            headers.extend([0, self.rng.usize(..(DISK_PAGES * PAGE - length) / 512)].map(usize::to_le_bytes));
        }
        self.put(DESCRIPTORS, descriptors.as_flattened());
        self.put(HEADERS, headers.as_flattened());
        self.put(STATUSES, &[0xff; DEPTH]);
        let heads = Vec::from_iter((0..DEPTH as u16).map(|nth| (3 * nth).to_le_bytes()));
        self.put(AVAILABLE + 4 + 2 * (usize::from(self.offered) % RING_SIZE), heads.as_flattened());
        self.offered = self.offered.wrapping_add(DEPTH as u16);
        self.ask(format!("writew {} {}", AVAILABLE + 2, self.offered));
        self.ask(format!("outw {} 0", PORT + 16));
    }

    fn dirty_ballast(&mut self) {
        let byte = self.rng.u8(1..);
        self.ask(format!("memset {BALLAST} {BALLAST_SIZE} {byte}"));
    }

    fn await_answers(&mut self) {
        let offered = format!("{:#018x}", self.offered);
        until("the reads", || self.ask(format!("readw {}", USED + 2)), |used| *used == offered);
        assert_eq!(self.ask(format!("read {STATUSES} {DEPTH}")), format!("0x{}", "00".repeat(DEPTH)));
    }
}

fn wrong_pages(sent: &[u8], destination: &Vm) -> Vec<usize> {
    let arrived = contents(&memory_file(destination));
    assert_eq!(sent.len(), arrived.len());
    let pages = sent.chunks(PAGE).zip(arrived.chunks(PAGE)).enumerate();
    pages.filter(|(_, (sent, arrived))| sent != arrived).map(|(page, _)| page).collect()
}

/// For bug 1994. `KELPIE_HALTED_MIGRATIONS` asks for more.
///
/// With a display, the stamp page is in no region of QEMU's table, and is written long after it was first sent. It
/// arrives only because QEMU reads the relay's log in words of 256 KiB, and the last word of low memory covers it.
#[test]
fn every_page_that_a_relay_writes_during_a_migration_arrives_and_so_does_its_stamp_page() {
    let (cluster, sockets) = plan(&[]);
    let cluster = cluster.launch();
    cluster.run(&format!("disk create vm --size {}", DISK_PAGES * PAGE));
    let mut rng = fastrand::Rng::with_seed(1);
    cluster.connect(0, "vm").write(0, &Vec::from_iter((0..DISK_PAGES * PAGE).map(|_| rng.u8(..)))).unwrap();
    let (firmware, test_socket) = (cluster.path("halt"), sockets.path().join("qtest"));
    // `hlt`, and a jump back to it, wherever the CPU begins.
    std::fs::write(&firmware, b"\xf4\xf4\xeb\xfc".repeat(16 << 10)).unwrap();

    for round in 0..std::env::var("KELPIE_HALTED_MIGRATIONS").map_or(2, |count| count.parse().unwrap()) {
        let display = if round % 2 == 0 { "-device VGA,romfile=" } else { "" };
        let machine = |disk| format!("-bios {} {disk},addr=4,num-queues=1 {display}", firmware.display());
        let driven = format!("-qtest unix:{},server=on,wait=off -qtest-log none", test_socket.display());
        let source = Vm::launch_bare(&format!("{} {driven}", machine(Vhost.attach(&cluster, 0, "--force"))));
        let destination =
            Vm::launch_bare(&format!("{} -S -incoming defer", machine(Vhost.migrate(&cluster, 1))));
        destination.listen_for_migration();
        let mut driver = Driver::start(&test_socket);
        let layout = source.command("human-monitor-command", json!({"command-line": "info mtree -f"}));
        assert_eq!(layout.as_str().unwrap().contains("vga-lowmem"), !display.is_empty());

        let pause = json!({"capability": "pause-before-switchover", "state": true});
        source.command("migrate-set-capabilities", json!({"capabilities": [pause]}));
        driver.offer_reads();
        driver.dirty_ballast();
        source.begin_held_migration(&destination);
        let progress = || source.command("query-migrate", json!({}));
        while progress()["ram"]["dirty-sync-count"].as_u64().unwrap() <= 8 {
            driver.await_answers();
            driver.dirty_ballast();
            driver.offer_reads();
            source.pass_on(BALLAST_SIZE / 2);
        }
        source.hurry(GIVE_UP);
        until("the switchover", progress, |state| state["status"] == "pre-switchover");
        source.command("migrate-continue", json!({"state": "pre-switchover"}));
        source.await_completion();
        destination.await_completion();

        let mut sent = contents(&memory_file(&source));
        let is_blank = |page: usize| sent[page * PAGE..][..PAGE].iter().all(|&byte| byte == 0);
        assert!(!is_blank(STAMP_PAGES.start) && !is_blank(STAMP_PAGES.end - 1), "it has no stamp");
        assert!((BUFFERS / PAGE..sent.len() / PAGE).filter(|&page| !is_blank(page)).count() > 200);
        assert_eq!(wrong_pages(&sent, &destination), [0; 0], "these pages are wrong in round {round}");
        sent[BUFFERS + 1] ^= 1;
        assert_eq!(wrong_pages(&sent, &destination), [BUFFERS / PAGE], "a planted byte is missed");
    }
}
