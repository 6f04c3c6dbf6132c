//! Connects to an export, with blocking calls. Only simple replies are asked for.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use crate::Fault;
use crate::uri::{Server, Uri};

const FIXED_NEWSTYLE: u32 = 1;
const OPT_GO: u32 = 7;
const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const REP_ACK: u32 = 1;
const REP_INFO: u32 = 3;
const REP_ERROR: u32 = 1 << 31;
const INFO_EXPORT: [u8; 2] = [0, 0];
const REPLY_SIZE_MAX: usize = 1 << 16;

/// Returns a socket that is ready for requests, and the disk's size.
pub fn connect(uri: &Uri, patience: Duration) -> Result<(OwnedFd, u64), Fault> {
    match &uri.server {
        Server::Tcp(address) => {
            let stream = TcpStream::connect(address)?;
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(patience))?;
            negotiate(stream, &uri.export)
        }
        Server::Unix(path) => {
            let stream = UnixStream::connect(path)?;
            stream.set_read_timeout(Some(patience))?;
            negotiate(stream, &uri.export)
        }
    }
}

fn negotiate(mut stream: impl Read + Write + Into<OwnedFd>, export: &str) -> Result<(OwnedFd, u64), Fault> {
    let greeting: [u8; 18] = take(&mut stream)?;
    if !greeting.starts_with(b"NBDMAGICIHAVEOPT") || u32::from(greeting[17]) & FIXED_NEWSTYLE == 0 {
        return Err(Fault::Protocol("not a fixed newstyle greeting"));
    }
    let name_length = export.len() as u32;
    let no_info_requests = [0, 0];
    let option: [&[u8]; 7] = [
        &FIXED_NEWSTYLE.to_be_bytes(),
        b"IHAVEOPT",
        &OPT_GO.to_be_bytes(),
        &(name_length + 6).to_be_bytes(),
        &name_length.to_be_bytes(),
        export.as_bytes(),
        &no_info_requests,
    ];
    stream.write_all(&option.concat())?;

    let mut size = None;
    loop {
        let magic = u64::from_be_bytes(take(&mut stream)?);
        let option = u32::from_be_bytes(take(&mut stream)?);
        let kind = u32::from_be_bytes(take(&mut stream)?);
        let length = u32::from_be_bytes(take(&mut stream)?) as usize;
        if magic != REPLY_MAGIC || option != OPT_GO || length > REPLY_SIZE_MAX {
            return Err(Fault::Protocol("a malformed option reply"));
        }
        let mut body = vec![0; length];
        stream.read_exact(&mut body)?;
        match kind {
            REP_ACK => return Ok((stream.into(), size.ok_or(Fault::Protocol("no size was given"))?)),
            REP_INFO if body.starts_with(&INFO_EXPORT) => {
                size = Some(u64::from_be_bytes(take(&mut &body[INFO_EXPORT.len()..])?));
            }
            REP_ERROR.. => {
                return Err(Fault::Refused(format!("{} ({kind:#x})", String::from_utf8_lossy(&body))));
            }
            _ => {}
        }
    }
}

fn take<const N: usize>(from: &mut impl Read) -> std::io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes)
}
