//! The link between a relay and its node: NBD, with one private option in place of `NBD_OPT_GO`.
//!
//! **A relay runs for as long as its VM does, so every later node must understand all of this.** Add fields only at
//! the end of a message, and kinds of reply only if a relay may ignore them. Both sides skip what they don't know.
//!
//! The node connects, so a relay needs no secret and no access to any file. The node is still NBD's server.
//! The relay sends its flags and its [`Hello`] without waiting for the greeting, with QEMU's socket attached.
//! After [`Verdict::Opened`] come ordinary requests and simple replies. The reply to a write or a zeroing that has
//! succeeded is followed by the disk's [`Version::writes`], in eight bytes. Either side may close the link at any time.
//! A cookie's upper half says how long the relay has held the request. Release 0.2.0 sends zero there, and only echoes it.

use std::time::Duration;

use bytes::{Buf, BufMut};
use kelpie_nbd_wire::handshake::{FIXED_NEWSTYLE, GREETING, OPTION_MAGIC, REPLY_MAGIC, Reply};

const VERSION: u16 = 1;
const OPTION: u32 = u32::from_be_bytes(*b"KLPR");
const REPLY_OPENED: u32 = u32::from_be_bytes(*b"KLPo");
const REPLY_OVERDUE: u32 = u32::from_be_bytes(*b"KLPd");
const REPLY_ENDED: u32 = Reply::UnknownExport as u32;
const REPLY_HEADER_SIZE: usize = 20;
const BODY_SIZE_MAX: usize = 4096;

pub const GREETING_SIZE: usize = GREETING.len() + 2;
pub const SERIAL_SIZE: usize = 20;
pub type Serial = [u8; SERIAL_SIZE];
/// See [`Verdict::Overdue`].
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(25);

pub fn greeting() -> Vec<u8> {
    [&GREETING[..], &FIXED_NEWSTYLE.to_be_bytes()].concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum State {
    /// It wants the disk. The rest only keep the node informed.
    Serving = 0,
    /// It was told [`Verdict::Ended`], and gives only errors.
    Ended = 1,
    /// Its guest was restored or migrated over a disk that has been written since, and gets only errors.
    Stale = 2,
    /// It has died, and QEMU hangs.
    Died = 3,
    /// QEMU left with the device stopped.
    Finished = 4,
    /// QEMU left with the device running.
    Left = 5,
    /// It hung up on a QEMU that had yet to start the device.
    Refused = 6,
    /// Its guest has yet to run here, or has just been sent away. So a migration's `detach` needs no force.
    Idle = 7,
}

impl State {
    pub fn from_code(code: u8) -> Option<Self> {
        use State::*;
        [Serving, Ended, Stale, Died, Finished, Left, Refused, Idle]
            .into_iter()
            .find(|&state| state as u8 == code)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    pub state: State,
    /// No link of this relay has been opened yet.
    pub is_new: bool,
    /// What the disk's log is to know this link's writes by.
    pub writer: u64,
    /// Why it died, refused or halted a ring, for the node's log.
    pub cause: String,
}

impl Hello {
    /// The client's flags, and the option's own header.
    pub const HEADER_SIZE: usize = 20;

    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        body.put_u16(VERSION);
        body.put_u8(self.state as u8);
        body.put_u8(self.is_new.into());
        body.put_u64(self.writer);
        let cause = &self.cause[..self.cause.floor_char_boundary(u8::MAX.into())];
        body.put_u8(cause.len() as u8);
        body.put_slice(cause.as_bytes());

        let mut out = Vec::new();
        out.put_u32(FIXED_NEWSTYLE.into());
        out.put_u64(OPTION_MAGIC);
        out.put_u32(OPTION);
        out.put_u32(body.len() as u32);
        [out, body].concat()
    }

    pub fn body_size(header: &[u8; Self::HEADER_SIZE]) -> Option<usize> {
        let mut header = &header[4..];
        let is_ours = header.get_u64() == OPTION_MAGIC && header.get_u32() == OPTION;
        Some(header.get_u32() as usize).filter(|&size| is_ours && size <= BODY_SIZE_MAX)
    }

    pub fn decode(mut body: &[u8]) -> Option<Self> {
        body.try_get_u16().ok().filter(|&version| version == VERSION)?;
        let state = State::from_code(body.try_get_u8().ok()?)?;
        let is_new = body.try_get_u8().ok()? != 0;
        let writer = body.try_get_u64().ok()?;
        let length = body.try_get_u8().ok()?.into();
        Some(Self { state, is_new, writer, cause: String::from_utf8_lossy(body.get(..length)?).into() })
    }
}

/// Names a state of a disk's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// The [`Hello::writer`] of the disk's last write, or some other number if that wasn't a relay's.
    pub writer: u64,
    /// See [`kelpie_node_api::Volume::relay_writes`].
    pub writes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disk {
    pub size: u64,
    pub version: Version,
    /// The disk's or the snapshot's, which is the same at every node.
    pub id: u64,
    pub serial: Serial,
    /// Tells it from every other disk and snapshot, of any cluster, whatever it is called. 0.2.0's nodes send none.
    pub identity: Option<u64>,
}

/// Until there is one the node is still trying, or is away, and requests wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Opened(Disk),
    /// This node has run for [`REFUSAL_TIMEOUT`] without being able to open the disk, whose requests may fail.
    /// Those that have waited as long now do. It is said every second, and another verdict follows.
    Overdue,
    /// This relay will never have the disk again.
    Ended,
}

impl Verdict {
    pub fn encode(&self) -> Vec<u8> {
        let (kind, body) = match self {
            Self::Opened(Disk { size, version, id, serial, identity }) => {
                let numbers = [*size, version.writer, version.writes, *id].map(u64::to_be_bytes);
                let identity = identity.map(u64::to_be_bytes);
                (REPLY_OPENED, [numbers.as_flattened(), serial, identity.as_slice().as_flattened()].concat())
            }
            Self::Overdue => (REPLY_OVERDUE, Vec::new()),
            Self::Ended => (REPLY_ENDED, Vec::new()),
        };
        let mut out = Vec::new();
        out.put_u64(REPLY_MAGIC);
        out.put_u32(OPTION);
        out.put_u32(kind);
        out.put_u32(body.len() as u32);
        [out, body].concat()
    }

    /// The length of the reply that `bytes` begin with, and its meaning if that is known. `None` until it is whole.
    pub fn decode(bytes: &[u8]) -> Result<Option<(usize, Option<Self>)>, Garbled> {
        let Some((mut header, rest)) = bytes.split_at_checked(REPLY_HEADER_SIZE) else { return Ok(None) };
        let is_ours = header.get_u64() == REPLY_MAGIC && header.get_u32() == OPTION;
        let (kind, size) = (header.get_u32(), header.get_u32() as usize);
        if !is_ours || size > BODY_SIZE_MAX {
            return Err(Garbled);
        }
        let Some(mut body) = rest.get(..size) else { return Ok(None) };
        let verdict = match kind {
            REPLY_OPENED => {
                let mut number = || body.try_get_u64().map_err(|_| Garbled);
                Some(Self::Opened(Disk {
                    size: number()?,
                    version: Version { writer: number()?, writes: number()? },
                    id: number()?,
                    serial: *body.first_chunk().ok_or(Garbled)?,
                    identity: (&body[SERIAL_SIZE..]).try_get_u64().ok(),
                }))
            }
            REPLY_OVERDUE => Some(Self::Overdue),
            REPLY_ENDED => Some(Self::Ended),
            _ => None,
        };
        Ok(Some((REPLY_HEADER_SIZE + size, verdict)))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Garbled;

#[cfg(test)]
mod tests {
    use super::*;

    /// Relays that are running somewhere send and expect exactly these bytes. Never change them.
    #[test]
    fn version_one_is_frozen() {
        let hello = Hello { state: State::Died, is_new: true, writer: 7, cause: "why".into() };
        let bytes = b"\0\0\0\x01IHAVEOPTKLPR\0\0\0\x10\0\x01\x03\x01\0\0\0\0\0\0\0\x07\x03why";
        assert_eq!(hello.encode(), bytes);
        assert_eq!(Hello::body_size(bytes.first_chunk().unwrap()), Some(16));
        assert_eq!(Hello::decode(&[&bytes[Hello::HEADER_SIZE..], b"a later field"].concat()), Some(hello));

        let version = Version { writer: 9, writes: 3 };
        let disk = Disk { size: 512, version, id: 5, serial: [b's'; 20], identity: None };
        let (opened, identified) =
            (Verdict::Opened(disk), Verdict::Opened(Disk { identity: Some(8), ..disk }));
        let replies: [(_, &[u8]); 4] = [
            (identified, b"KLPo\0\0\0\x3c\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x05ssssssssssssssssssss\0\0\0\0\0\0\0\x08"),
            (opened, b"KLPo\0\0\0\x34\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x05ssssssssssssssssssss"),
            (Verdict::Overdue, b"KLPd\0\0\0\0"),
            (Verdict::Ended, b"\x80\0\0\x06\0\0\0\0"),
        ];
        for (verdict, end) in replies {
            let bytes = [b"\0\x03\xe8\x89\x04\x55\x65\xa9KLPR", end].concat();
            assert_eq!(verdict.encode(), bytes);
            assert_eq!(Verdict::decode(&bytes), Ok(Some((bytes.len(), Some(verdict)))));
            assert_eq!(Verdict::decode(&bytes[..bytes.len() - 1]), Ok(None));
        }
        assert_eq!(
            Verdict::decode(b"\0\x03\xe8\x89\x04\x55\x65\xa9KLPRnew!\0\0\0\x01x"),
            Ok(Some((21, None)))
        );
    }
}
