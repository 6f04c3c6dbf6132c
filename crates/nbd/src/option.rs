//! The handshake's options, and what they are answered with.

use bytes::Buf;

pub const EXPORT_NAME: u32 = 1;
const ABORT: u32 = 2;
const LIST: u32 = 3;
const STARTTLS: u32 = 5;
const INFO: u32 = 6;
const GO: u32 = 7;
const STRUCTURED_REPLY: u32 = 8;
const LIST_META_CONTEXT: u32 = 9;
const SET_META_CONTEXT: u32 = 10;

pub const ALLOCATION_CONTEXT: &str = "base:allocation";
pub const ALLOCATION_CONTEXT_ID: u32 = 1;

#[derive(Clone, Copy, Debug)]
#[repr(u32)]
pub enum Reply {
    Ack = 1,
    Server = 2,
    Info = 3,
    MetaContext = 4,
    Unsupported = 1 << 31 | 1,
    Policy = 1 << 31 | 2,
    Invalid = 1 << 31 | 3,
    TlsRequired = 1 << 31 | 5,
    UnknownExport = 1 << 31 | 6,
    TooBig = 1 << 31 | 9,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ClientOption<'a> {
    ExportName(&'a str),
    Abort,
    List,
    StartTls,
    Info { export: &'a str, go: bool },
    StructuredReply,
    MetaContext { export: &'a str, allocation: bool, set: bool },
    Unsupported,
    Malformed,
}

impl<'a> ClientOption<'a> {
    pub fn parse(code: u32, mut data: &'a [u8]) -> Self {
        match Self::take(code, &mut data) {
            Some(option @ (Self::ExportName(_) | Self::Abort | Self::Unsupported)) => option,
            Some(option) if data.is_empty() => option,
            _ => Self::Malformed,
        }
    }

    fn take(code: u32, data: &mut &'a [u8]) -> Option<Self> {
        Some(match code {
            EXPORT_NAME => Self::ExportName(str::from_utf8(data).ok()?),
            ABORT => Self::Abort,
            LIST => Self::List,
            STARTTLS => Self::StartTls,
            STRUCTURED_REPLY => Self::StructuredReply,
            INFO | GO => {
                let export = take_string(data)?;
                // Which facts the client asks for doesn't matter: it is told all that there are.
                let requests = usize::from(data.try_get_u16().ok()?);
                data.split_off(..requests * 2)?;
                Self::Info { export, go: code == GO }
            }
            LIST_META_CONTEXT | SET_META_CONTEXT => {
                let set = code == SET_META_CONTEXT;
                let export = take_string(data)?;
                let queries = data.try_get_u32().ok()?;
                let mut allocation = queries == 0 && !set;
                for _ in 0..queries {
                    let query = take_string(data)?;
                    allocation |= query == ALLOCATION_CONTEXT || (query == "base:" && !set);
                }
                Self::MetaContext { export, allocation, set }
            }
            _ => Self::Unsupported,
        })
    }
}

fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a str> {
    let length = data.try_get_u32().ok()? as usize;
    str::from_utf8(data.split_off(..length)?).ok()
}
