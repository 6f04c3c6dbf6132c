//! The client side of NBD, written from the protocol's specification.

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use super::{Answer, UNFILLED, invalid};
use crate::history::{Admission, Id, Kind, Op};
use crate::sector::{Pattern, SECTOR};

const OPTION_MAGIC: &[u8; 8] = b"IHAVEOPT";
const OPT_EXPORT_NAME: u32 = 1;
const OPT_GO: u32 = 7;
const OPT_STRUCTURED_REPLY: u32 = 8;
const REP_ACK: u32 = 1;
const REP_ERROR_BIT: u32 = 1 << 31;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_MAGIC: u32 = 0x6744_6698;
const STRUCTURED_MAGIC: u32 = 0x668e_33ef;
const CMD_DISCONNECT: u16 = 2;
const CHUNK_NONE: u16 = 0;
const CHUNK_DATA: u16 = 1;
const CHUNK_HOLE: u16 = 2;
const CHUNK_ERROR_BIT: u16 = 1 << 15;
const LARGEST_PAYLOAD: usize = 64 << 20;

/// A node that is paused or has no power shouldn't hold up the search for another.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

/// The choices that the protocol leaves to a client.
#[derive(Clone, Copy)]
pub struct Dialect {
    pub structured: bool,
    /// The old way to ask for an export, in which a refusal looks like a crash.
    pub export_name: bool,
}

pub fn connect(address: &str, export: &str, dialect: Dialect) -> Result<TcpStream, Admission> {
    let stream = greet(address, dialect).map_err(|_| Admission::Unreachable)?;
    match ask_for(&stream, export, dialect) {
        Ok(None) => Ok(stream),
        Ok(Some(reason)) => Err(Admission::Refused(reason)),
        Err(_) => Err(Admission::Unknown),
    }
}

pub fn greets(address: &str) -> bool {
    greet(address, Dialect { structured: false, export_name: false }).is_ok()
}

fn greet(address: &str, dialect: Dialect) -> io::Result<TcpStream> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let mut stream = TcpStream::connect_timeout(&address, GREETING_TIMEOUT)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(GREETING_TIMEOUT))?;
    stream.set_write_timeout(Some(SEND_TIMEOUT))?;
    let greeting: [u8; 18] = take(&mut stream)?;
    if !greeting.starts_with(b"NBDMAGICIHAVEOPT") {
        return Err(invalid("not a newstyle greeting"));
    }
    // Fixed newstyle only, so the server pads its answer to NBD_OPT_EXPORT_NAME.
    stream.write_all(&1u32.to_be_bytes())?;
    if dialect.structured {
        send_option(&stream, OPT_STRUCTURED_REPLY, &[])?;
        option_outcome(&stream)?;
    }
    Ok(stream)
}

/// The reason for a refusal, if there was one.
fn ask_for(mut stream: &TcpStream, export: &str, dialect: Dialect) -> io::Result<Option<String>> {
    stream.set_read_timeout(Some(ATTACH_TIMEOUT))?;
    let name = export.as_bytes();
    let refusal = if dialect.export_name {
        send_option(stream, OPT_EXPORT_NAME, name)?;
        take::<{ 8 + 2 + 124 }>(&mut stream)?;
        None
    } else {
        send_option(stream, OPT_GO, &[&(name.len() as u32).to_be_bytes(), name, &[0, 0]].concat())?;
        option_outcome(stream)?
    };
    stream.set_read_timeout(None)?;
    Ok(refusal)
}

fn send_option(mut stream: &TcpStream, option: u32, data: &[u8]) -> io::Result<()> {
    let length = data.len() as u32;
    stream.write_all(&[OPTION_MAGIC, &option.to_be_bytes()[..], &length.to_be_bytes(), data].concat())
}

fn option_outcome(mut stream: &TcpStream) -> io::Result<Option<String>> {
    loop {
        take::<12>(&mut stream)?;
        let reply = u32::from_be_bytes(take(&mut stream)?);
        let data = take_payload(&mut stream)?;
        if reply == REP_ACK {
            return Ok(None);
        } else if reply & REP_ERROR_BIT != 0 {
            return Ok(Some(String::from_utf8_lossy(&data).into_owned()));
        }
    }
}

pub fn request(id: Id, op: Op, pattern: Pattern) -> Vec<u8> {
    let command = match op.kind {
        Kind::Read => 0,
        Kind::Write => 1,
        Kind::Flush => 3,
        Kind::Trim => 4,
        Kind::WriteZeroes => 6,
    };
    let length = op.count as usize * SECTOR;
    let mut bytes = header(op.fua.into(), command, id, byte_offset(op), length as u32);
    if op.kind == Kind::Write {
        let start = bytes.len();
        bytes.resize(start + length, 0);
        pattern.fill(id, op.first, &mut bytes[start..]);
    }
    bytes
}

pub fn disconnect() -> Vec<u8> {
    header(0, CMD_DISCONNECT, 0, 0, 0)
}

fn header(flags: u16, command: u16, id: Id, offset: u64, length: u32) -> Vec<u8> {
    let fields: [&[u8]; 6] = [
        &REQUEST_MAGIC.to_be_bytes(),
        &flags.to_be_bytes(),
        &command.to_be_bytes(),
        &u64::from(id).to_be_bytes(),
        &offset.to_be_bytes(),
        &length.to_be_bytes(),
    ];
    fields.concat()
}

fn byte_offset(op: Op) -> u64 {
    u64::from(op.first) * SECTOR as u64
}

/// Reads one connection's replies, simple or structured.
pub struct Answers<'a> {
    stream: BufReader<&'a TcpStream>,
    unfinished: HashMap<Id, Answer>,
}

impl Answers<'_> {
    pub fn new(stream: &TcpStream) -> Answers<'_> {
        Answers { stream: BufReader::with_capacity(64 << 10, stream), unfinished: HashMap::new() }
    }

    /// An error of kind `InvalidData` means that the server broke the protocol.
    pub fn next(&mut self, asked: impl Fn(Id) -> Option<Op>) -> io::Result<Answer> {
        loop {
            let magic = u32::from_be_bytes(take(&mut self.stream)?);
            let word = u32::from_be_bytes(take(&mut self.stream)?);
            let cookie = u64::from_be_bytes(take(&mut self.stream)?);
            let known = Id::try_from(cookie).ok().and_then(|id| Some((id, asked(id)?)));
            let (id, op) = known.ok_or_else(|| invalid("a reply to no request"))?;
            let mut answer = self.unfinished.remove(&id).unwrap_or_else(|| {
                let length = if op.kind == Kind::Read { op.count as usize * SECTOR } else { 0 };
                Answer { id, error: 0, data: vec![UNFILLED; length] }
            });
            match magic {
                SIMPLE_MAGIC if word != 0 => answer.error = word,
                SIMPLE_MAGIC => self.stream.read_exact(&mut answer.data)?,
                STRUCTURED_MAGIC => {
                    let payload = take_payload(&mut self.stream)?;
                    apply_chunk(word as u16, &payload, op, &mut answer)
                        .ok_or_else(|| invalid("a malformed chunk"))?;
                    let last = (word >> 16) & 1 == 1;
                    if !last {
                        self.unfinished.insert(id, answer);
                        continue;
                    }
                }
                _ => return Err(invalid("a reply with bad magic")),
            }
            return Ok(answer);
        }
    }
}

fn apply_chunk(kind: u16, payload: &[u8], op: Op, answer: &mut Answer) -> Option<()> {
    if kind & CHUNK_ERROR_BIT != 0 {
        answer.error = u32::from_be_bytes(*payload.first_chunk()?);
        return (answer.error != 0).then_some(());
    } else if kind == CHUNK_NONE {
        return Some(());
    }
    let (offset, rest) = payload.split_first_chunk()?;
    let start = u64::from_be_bytes(*offset).checked_sub(byte_offset(op))?;
    let room = answer.data.get_mut(start as usize..)?;
    match kind {
        CHUNK_DATA => room.get_mut(..rest.len())?.copy_from_slice(rest),
        CHUNK_HOLE => room.get_mut(..u32::from_be_bytes(*rest.first_chunk()?) as usize)?.fill(0),
        _ => return None,
    }
    Some(())
}

fn take<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn take_payload(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let length = u32::from_be_bytes(take(stream)?) as usize;
    if length > LARGEST_PAYLOAD {
        return Err(invalid("an oversized reply"));
    }
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes)?;
    Ok(bytes)
}
