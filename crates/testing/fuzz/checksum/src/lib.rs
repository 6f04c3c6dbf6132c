//! Takes the place of `crc-fast` in the fuzzers, so the code that ships needs no switch of its own.
//!
//! A checksum stops nearly every mutation before the parser behind it. While blind, all bytes have the
//! same one. The fuzzers make their files afresh, so it needn't be a real CRC at other times either.

use std::cell::Cell;

thread_local! {
    // Gets mutations past the checksums: every finding in a file came with it on. Off at first, so that the
    // checksums are fuzzed too. A fuzzer turns it on to reach a parser. See `journal/fuzzing.md`.
    static BLIND: Cell<bool> = const { Cell::new(false) };
}

pub enum CrcAlgorithm {
    Crc32Autosar,
    Crc32Iscsi,
}

pub fn set_blind(blind: bool) {
    BLIND.set(blind);
}

pub fn checksum(_: CrcAlgorithm, bytes: &[u8]) -> u64 {
    if BLIND.get() { 0 } else { xxhash_rust::xxh3::xxh3_64(bytes) }
}
