//! The stored forms of what the API says of a reservation. Their layouts are those of folder format 9, and may only
//! gain variants at the end.

use kelpie_node_api::{GuestSocket, OutagePolicy, Protocol, RelayFault};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outage {
    #[default]
    Fail,
    Wait,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Socket {
    Nbd(String),
    Vhost(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    Died,
    Stale,
}

impl From<OutagePolicy> for Outage {
    fn from(policy: OutagePolicy) -> Self {
        match policy {
            OutagePolicy::Fail => Self::Fail,
            OutagePolicy::Wait => Self::Wait,
        }
    }
}

impl From<Outage> for OutagePolicy {
    fn from(outage: Outage) -> Self {
        match outage {
            Outage::Fail => Self::Fail,
            Outage::Wait => Self::Wait,
        }
    }
}

impl From<GuestSocket> for Socket {
    fn from(socket: GuestSocket) -> Self {
        match socket.protocol {
            Protocol::Nbd => Self::Nbd(socket.path),
            Protocol::Vhost => Self::Vhost(socket.path),
        }
    }
}

impl From<Socket> for GuestSocket {
    fn from(socket: Socket) -> Self {
        match socket {
            Socket::Nbd(path) => Self { protocol: Protocol::Nbd, path },
            Socket::Vhost(path) => Self { protocol: Protocol::Vhost, path },
        }
    }
}

impl From<RelayFault> for Fault {
    fn from(fault: RelayFault) -> Self {
        match fault {
            RelayFault::Died => Self::Died,
            RelayFault::Stale => Self::Stale,
        }
    }
}

impl From<Fault> for RelayFault {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Died => Self::Died,
            Fault::Stale => Self::Stale,
        }
    }
}
