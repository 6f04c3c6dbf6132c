//! Parses the options that a client sends during the handshake.

use std::collections::BTreeSet;

use bytes::Buf;
use kelpie_nbd_wire::handshake::option::*;

use crate::block_status::{ALLOCATION_CONTEXT, BITMAP_CONTEXT_PREFIX};

#[derive(Debug, PartialEq, Eq)]
pub enum ClientOption<'a> {
    ExportName(&'a str),
    Abort,
    List,
    StartTls,
    Info(&'a str),
    Go(&'a str),
    StructuredReply,
    MetaContext(ContextQueries<'a>),
    Unsupported,
    Malformed,
}

/// The metadata contexts that a client asks about.
#[derive(Debug, PartialEq, Eq)]
pub struct ContextQueries<'a> {
    pub export: &'a str,
    queries: Vec<&'a str>,
    /// Whether to select them, or only list them.
    pub set: bool,
}

impl ContextQueries<'_> {
    pub fn has_allocation(&self) -> bool {
        self.queries.contains(&ALLOCATION_CONTEXT) || self.lists_all_of("base:")
    }

    pub fn has_all_bitmaps(&self) -> bool {
        self.lists_all_of("qemu:") || self.lists_all_of(BITMAP_CONTEXT_PREFIX)
    }

    /// The snapshots whose bitmaps are asked for by name.
    pub fn bitmaps(&self) -> BTreeSet<&str> {
        self.queries.iter().filter_map(|query| query.strip_prefix(BITMAP_CONTEXT_PREFIX)).collect()
    }

    fn lists_all_of(&self, prefix: &str) -> bool {
        !self.set && (self.queries.is_empty() || self.queries.contains(&prefix))
    }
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
                let count = data.try_get_u32().ok()?;
                let queries = (0..count).map(|_| take_string(data)).collect::<Option<_>>()?;
                Self::MetaContext(ContextQueries { export, queries, set })
            }
            _ => Self::Unsupported,
        })
    }
}

fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a str> {
    let length = data.try_get_u32().ok()? as usize;
    str::from_utf8(data.split_off(..length)?).ok()
}
