//! The client's side of the handshake, with blocking calls. It asks for neither TLS nor structured replies.

use std::io::{self, Read, Write};

use bytes::BufMut;

use crate::handshake::option::{GO, INFO};
use crate::handshake::{
    FIXED_NEWSTYLE, GREETING, INFO_EXPORT, OPTION_MAGIC, REPLY_ERROR, REPLY_MAGIC, Reply,
};

const REPLY_SIZE_MAX: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("refused: {why} ({reply:#x})")]
    Refused { reply: u32, why: String },
    #[error("the server broke the protocol: {0}")]
    Protocol(&'static str),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Makes a new connection ready for requests to `export`, and returns the export's size.
pub fn open(stream: &mut (impl Read + Write), export: &str) -> Result<u64, OpenError> {
    open_with_abilities(stream, export).map(|(size, _)| size)
}

/// As [`open`], and also returns the export's [`ability`](crate::handshake::ability) flags.
pub fn open_with_abilities(stream: &mut (impl Read + Write), export: &str) -> Result<(u64, u16), OpenError> {
    negotiate(stream, GO, export)
}

/// Asks a new connection for an export's size, and opens nothing.
pub fn describe(stream: &mut (impl Read + Write), export: &str) -> Result<u64, OpenError> {
    negotiate(stream, INFO, export).map(|(size, _)| size)
}

fn negotiate(stream: &mut (impl Read + Write), option: u32, export: &str) -> Result<(u64, u16), OpenError> {
    if take(stream)? != *GREETING || u16::from_be_bytes(take(stream)?) & FIXED_NEWSTYLE == 0 {
        return Err(OpenError::Protocol("not a fixed newstyle greeting"));
    }
    stream.write_all(&flags_and_option(option, export))?;
    let mut described = None;
    loop {
        let (reply, body) = receive_reply(stream, option)?;
        if reply & REPLY_ERROR != 0 {
            return Err(OpenError::Refused { reply, why: String::from_utf8_lossy(&body).into() });
        } else if reply == Reply::Ack as u32 {
            return described.ok_or(OpenError::Protocol("no size was given"));
        } else if reply == Reply::Info as u32
            && let Some(mut info) = body.strip_prefix(&INFO_EXPORT.to_be_bytes())
        {
            described = Some((u64::from_be_bytes(take(&mut info)?), u16::from_be_bytes(take(&mut info)?)));
        }
    }
}

fn flags_and_option(option: u32, export: &str) -> Vec<u8> {
    let no_info_requests = [0; 2];
    let data = [&(export.len() as u32).to_be_bytes(), export.as_bytes(), &no_info_requests].concat();
    let mut out = Vec::new();
    out.put_u32(FIXED_NEWSTYLE.into());
    out.put_u64(OPTION_MAGIC);
    out.put_u32(option);
    out.put_u32(data.len() as u32);
    out.put_slice(&data);
    out
}

/// The next reply's kind and body.
fn receive_reply(stream: &mut impl Read, asked: u32) -> Result<(u32, Vec<u8>), OpenError> {
    let magic = u64::from_be_bytes(take(stream)?);
    let option = u32::from_be_bytes(take(stream)?);
    let reply = u32::from_be_bytes(take(stream)?);
    let length = u32::from_be_bytes(take(stream)?) as usize;
    if magic != REPLY_MAGIC || option != asked || length > REPLY_SIZE_MAX {
        return Err(OpenError::Protocol("a malformed option reply"));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body)?;
    Ok((reply, body))
}

fn take<const N: usize>(from: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes)
}
