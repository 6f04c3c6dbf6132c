//! Parses the options that a client sends during the handshake.

use bytes::Buf;
use kelpie_nbd_wire::handshake::option::*;

pub const ALLOCATION_CONTEXT: &str = "base:allocation";
pub const ALLOCATION_CONTEXT_ID: u32 = 1;

#[derive(Debug, PartialEq, Eq)]
pub enum ClientOption<'a> {
    ExportName(&'a str),
    Abort,
    List,
    StartTls,
    Info(&'a str),
    Go(&'a str),
    StructuredReply,
    /// Whether `base:allocation` was asked about, and whether to select it or only list it.
    MetaContext {
        export: &'a str,
        allocation: bool,
        set: bool,
    },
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
                if code == GO { Self::Go(export) } else { Self::Info(export) }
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
