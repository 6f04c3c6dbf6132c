//! Keeps the number of unfinished handshakes bounded, without letting strangers lock peers out.
//!
//! Refusing newcomers when full would let a few hundred silent sockets do just that. Instead the
//! host with the most unfinished handshakes loses its oldest.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use futures::future::{AbortHandle, abortable};
use kelpie_event_loop::share_of_descriptors;

const HANDSHAKES_MAX: usize = 512;

#[derive(Default)]
pub struct Handshakes(RefCell<Table>);

#[derive(Default)]
struct Table {
    last_ticket: u64,
    running: BTreeMap<u64, AbortHandle>,
    by_host: BTreeMap<IpAddr, BTreeSet<u64>>,
}

impl Handshakes {
    /// Runs `handshake` to its end, unless it is evicted first.
    pub async fn run<T>(&self, host: IpAddr, handshake: impl Future<Output = T>) -> Option<T> {
        let (handshake, handle) = abortable(handshake);
        let ticket = self.0.borrow_mut().admit(host, handle);
        let outcome = handshake.await.ok();
        self.0.borrow_mut().remove(host, ticket);
        outcome
    }
}

impl Table {
    fn admit(&mut self, host: IpAddr, handle: AbortHandle) -> u64 {
        if self.running.len() >= share_of_descriptors(8, HANDSHAKES_MAX) {
            let oldest = self
                .by_host
                .iter()
                .filter_map(|(host, all)| Some((all.len(), Reverse(*all.first()?), *host)));
            if let Some((_, Reverse(ticket), host)) = oldest.max() {
                self.running[&ticket].abort();
                self.remove(host, ticket);
            }
        }
        self.last_ticket += 1;
        self.running.insert(self.last_ticket, handle);
        self.by_host.entry(host).or_default().insert(self.last_ticket);
        self.last_ticket
    }

    fn remove(&mut self, host: IpAddr, ticket: u64) {
        self.running.remove(&ticket);
        if let Some(tickets) = self.by_host.get_mut(&host)
            && tickets.remove(&ticket)
            && tickets.is_empty()
        {
            self.by_host.remove(&host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_evicts_only_its_own_oldest() {
        crate::raise_file_limit();
        let mut table = Table::default();
        let mut admit = |host: u8| {
            let (handle, _) = AbortHandle::new_pair();
            table.admit([10, 0, 0, host].into(), handle.clone());
            handle
        };
        let peer = admit(1);
        let flood: Vec<_> = (0..2 * HANDSHAKES_MAX).map(|_| admit(2)).collect();
        assert!(!peer.is_aborted());
        let (evicted, kept) = flood.split_at(HANDSHAKES_MAX + 1);
        assert!(evicted.iter().all(AbortHandle::is_aborted) && !kept.iter().any(AbortHandle::is_aborted));
    }
}
