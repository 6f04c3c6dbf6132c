//! Fixed newstyle negotiation: a greeting, the client's flags, and then options, each with its replies.

/// The server's first words, which its flags follow.
pub const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
/// Flags of either side: 16 bits from the server, and 32 from the client.
pub const FIXED_NEWSTYLE: u16 = 1 << 0;
pub const NO_ZEROES: u16 = 1 << 1;

pub const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
pub const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;

/// What a client may ask for.
pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const STARTTLS: u32 = 5;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
}

/// Set in every reply that is a refusal.
pub const REPLY_ERROR: u32 = 1 << 31;

/// What an option is answered with.
#[derive(Clone, Copy, Debug)]
#[repr(u32)]
pub enum Reply {
    Ack = 1,
    Server = 2,
    Info = 3,
    MetaContext = 4,
    Unsupported = REPLY_ERROR | 1,
    Policy = REPLY_ERROR | 2,
    Invalid = REPLY_ERROR | 3,
    TlsRequired = REPLY_ERROR | 5,
    UnknownExport = REPLY_ERROR | 6,
    TooBig = REPLY_ERROR | 9,
}

/// What a [`Reply::Info`] tells of.
pub const INFO_EXPORT: u16 = 0;
pub const INFO_BLOCK_SIZE: u16 = 3;

/// What an export can do.
pub mod ability {
    pub const HAS_FLAGS: u16 = 1 << 0;
    pub const READ_ONLY: u16 = 1 << 1;
    pub const FLUSH: u16 = 1 << 2;
    pub const FUA: u16 = 1 << 3;
    pub const TRIM: u16 = 1 << 5;
    pub const WRITE_ZEROES: u16 = 1 << 6;
    pub const DONT_FRAGMENT: u16 = 1 << 7;
    pub const MULTI_CONN: u16 = 1 << 8;
    pub const CACHE: u16 = 1 << 10;
    pub const FAST_ZERO: u16 = 1 << 11;
}
