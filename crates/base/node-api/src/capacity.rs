//! How much fits on some hosts, given that copies are spread over hosts and racks.

use std::collections::BTreeMap;

use kelpie_types::COPIES;

/// The room for copies, by rack and then by host.
#[derive(Default)]
pub struct Capacity<'a>(BTreeMap<&'a str, BTreeMap<&'a str, u64>>);

impl<'a> Capacity<'a> {
    pub fn add(&mut self, rack: &'a str, host: &'a str, bytes: u64) {
        let room = self.0.entry(rack).or_default().entry(host).or_default();
        *room = room.saturating_add(bytes);
    }

    /// Gives its name.
    pub fn remove_largest_host(&mut self) -> Option<&'a str> {
        let (&largest, _) = self.0.values().flatten().max_by_key(|&(host, room)| (room, host))?;
        self.0.values_mut().for_each(|hosts| _ = hosts.remove(largest));
        self.0.retain(|_, hosts| !hosts.is_empty());
        Some(largest)
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = u64> {
        self.0.values().flat_map(|hosts| hosts.values().copied())
    }

    /// By how much it falls short of holding `used` bytes of copies. `None` too if the hosts are so few that room isn't
    /// what they lack.
    pub fn mebibytes_lacking(&self, used: u64) -> Option<u64> {
        let room = self.room_for_copies_of(used.div_ceil(COPIES as u64))?;
        (room < used).then(|| (used - room).div_ceil(1 << 20))
    }

    /// The most data that it has room for, counting one copy.
    pub(crate) fn usable(&self) -> u64 {
        let (mut fitting, mut excessive) = (0, self.hosts().fold(0, u64::saturating_add) / COPIES as u64 + 1);
        while excessive - fitting > 1 {
            let bytes = u64::midpoint(fitting, excessive);
            match self.room_for_copies_of(bytes) >= Some(bytes * COPIES as u64) {
                true => fitting = bytes,
                false => excessive = bytes,
            }
        }
        fitting
    }

    /// However large they are, a host has at most one copy of anything, and a rack as few as it can.
    fn room_for_copies_of(&self, bytes: u64) -> Option<u64> {
        let places = |per_rack: usize| self.0.values().map(|hosts| hosts.len().min(per_rack)).sum::<usize>();
        let per_rack = (1..=COPIES).find(|&per_rack| places(per_rack) >= COPIES)? as u64;
        let of_rack = |hosts: &BTreeMap<_, u64>| hosts.values().map(|&room| room.min(bytes)).sum::<u64>();
        Some(self.0.values().map(|hosts| of_rack(hosts).min(per_rack * bytes)).sum())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_large_host_adds_only_what_the_others_can_match() {
        let cases: [(&[u64], u64); 5] =
            [(&[9, 9], 0), (&[9, 9, 9], 9), (&[100, 100, 1], 1), (&[100, 4, 4, 4], 6), (&[6; 6], 12)];
        for (hosts, room) in cases {
            let mut capacity = super::Capacity::default();
            "a b c d e f".split(' ').zip(hosts).for_each(|(host, &bytes)| capacity.add("", host, bytes));
            assert_eq!(capacity.usable(), room, "{hosts:?}");
        }
    }
}
