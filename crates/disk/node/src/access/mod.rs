//! Who may open a disk at this node, and by what: sockets, URLs and tokens.

pub(crate) mod arrivals;
pub(crate) mod devices;
pub(crate) mod grants;
pub(crate) mod lost_secret;
pub(crate) mod machines;
mod note_file;
pub(crate) mod reservations;
pub(crate) mod snapshot_sockets;
pub(crate) mod socket_grants;
pub(crate) mod sockets;
pub(crate) mod tokens;
pub(crate) mod urls;
