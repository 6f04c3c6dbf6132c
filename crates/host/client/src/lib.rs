//! The client of the HTTP management API, for the commands and for drivers. `docs/api.md` describes the protocol.
//!
//! [`Client`] has a method for each call, and for each step by which a VM gets its disks and gives them up.

mod calls;
pub mod protocol;
mod steps;
mod text;

pub use calls::{Changes, Client, ClientError, Session};
pub use protocol::bodies::{About, IssuedToken, LossPreview, NewToken};
pub use protocol::credentials::{Credential, Key, MalformedToken};
pub use protocol::fault::Fault;
pub use protocol::transfer::{CHUNK_SIZE, Reply, Request, Run, nonzero_ranges};
pub use steps::{AttachError, VersionError, parts_owned_by};
pub use text::{decode_text, read_text};
