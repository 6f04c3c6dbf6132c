//! Any guest memory as a descriptor table. A chain that passes must lie wholly inside that memory.

#![no_main]

// These are private to their crate, so they are compiled in.
#[path = "../../../host/vhost/src/chain.rs"]
mod chain;
#[path = "../../../host/vhost/src/memory.rs"]
#[expect(dead_code, reason = "the memory is not shared with a QEMU here")]
mod memory;

use kelpie_fuzz as _;
use vm_memory::{GuestAddress, GuestMemoryBackend, GuestMemoryMmap};

/// What `memory` needs of its crate.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("{0}")]
    Protocol(&'static str),
    #[error("not shared")]
    NotShared,
    #[error(transparent)]
    Unmappable(vm_memory::mmap::MmapRegionError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Call(#[from] rustix::io::Errno),
}

/// Two regions that touch, and one at the top of the address space.
const REGIONS: [u64; 3] = [0, 4096, u64::MAX - 8191];

thread_local!(static MEMORY: memory::Memory = {
    let mut memory = memory::Memory::default();
    memory.guest = GuestMemoryMmap::from_ranges(&REGIONS.map(|start| (GuestAddress(start), 4096))).unwrap();
    memory
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| MEMORY.with(|memory| {
    let [table_length, head, contents @ ..] = input else { return };
    for start in REGIONS {
        memory.write(GuestAddress(start), &[0; 4096]).unwrap();
        memory.write(GuestAddress(start), &contents[..contents.len().min(4096)]).unwrap();
    }
    let mut chain =
        chain::Chain::read(&memory.guest, GuestAddress(0), (*table_length).into(), (*head).into());
    if chain.flaw.is_none() {
        assert!(!chain.is_unanswerable);
        let header = chain.readable.length() >= 16;
        assert_eq!(chain.readable.read_array::<16>(memory).is_ok(), header);
        let (readable, writable) = (chain.readable.length() as usize, chain.writable.length() as usize);
        for (address, length) in chain.readable.stretches(0, readable) {
            assert!(memory.guest.check_range(address, length));
        }
        chain.readable.skip(readable);
        chain.writable.write(memory, &vec![1; writable]).unwrap();
        memory.write(chain.status.unwrap(), &[0]).unwrap();
    }
}));
