//! Faults of one machine's network that let its heartbeats through.

/// What fits in one packet on a path that loses full-size ones.
const SMALL_BYTES_MAX: usize = 1400;

/// What a firewall, or a link with too small an MTU, drops. Datagrams always pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filter {
    /// Nobody can call the machine, but it gets the replies to its own calls.
    IncomingCalls,
    OutgoingCalls,
    AllCalls,
    /// Requests and replies alike.
    IncomingLarge,
    OutgoingLarge,
}

/// A request or a reply, as one of its two ends sees it.
#[derive(Clone, Copy)]
pub(crate) struct Passage {
    pub is_incoming: bool,
    pub is_request: bool,
    pub bytes: usize,
}

impl Filter {
    pub const ALL: [Self; 5] =
        [Self::IncomingCalls, Self::OutgoingCalls, Self::AllCalls, Self::IncomingLarge, Self::OutgoingLarge];

    pub(crate) fn drops(self, Passage { is_incoming, is_request, bytes }: Passage) -> bool {
        let is_being_called = is_incoming == is_request;
        match self {
            Self::IncomingCalls => is_being_called,
            Self::OutgoingCalls => !is_being_called,
            Self::AllCalls => true,
            Self::IncomingLarge => is_incoming && is_large(bytes),
            Self::OutgoingLarge => !is_incoming && is_large(bytes),
        }
    }
}

pub(crate) fn is_large(bytes: usize) -> bool {
    bytes > SMALL_BYTES_MAX
}
