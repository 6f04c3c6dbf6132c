//! The two ways for a guest to reach a disk, each written from its public specification.

pub mod nbd;
pub mod vhost;

use std::io;

use crate::history::Id;

/// What a read's buffer holds beforehand. Not zeros, so that a part which is never filled in reads as garbage.
const UNFILLED: u8 = 0xee;

pub struct Answer {
    pub id: Id,
    /// NBD's errno or virtio's status. Zero is success in both.
    pub error: u32,
    pub data: Vec<u8>,
}

/// Says that the server broke the protocol.
fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
