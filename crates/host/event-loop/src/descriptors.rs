//! Sharing out the process's file descriptors, so that strangers' connections can't take those that its drives and
//! threads need. With NBD's quarter, and an eighth each for the API, peers' handshakes, dedicated
//! connections and VMs' sockets, a quarter is left.

use rustix::process::{Resource, getrlimit};

/// `wanted`, unless that is more than one in `parts` of the files that the process may have open.
pub fn share_of_descriptors(parts: u64, wanted: usize) -> usize {
    share_of(getrlimit(Resource::Nofile).current, parts, wanted)
}

fn share_of(limit: Option<u64>, parts: u64, wanted: usize) -> usize {
    limit.map_or(wanted, |limit| (limit / parts).min(wanted as u64) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_low_limit_cuts_a_share() {
        let shares = [Some(1024), Some(16384), Some(1 << 20), None].map(|limit| share_of(limit, 4, 4096));
        assert_eq!(shares, [256, 4096, 4096, 4096]);
    }
}
