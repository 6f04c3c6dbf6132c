//! Whether a cluster gave up seats for no reason, or was slow to fill them again.

use std::time::Duration;

use kelpie_epoch::{State, View};

use crate::cluster::{Cluster, Seen};

/// How many voters `docs/internals/epochs.md` has at most, and at least once there is more than one.
const SEATS: usize = 5;
const SEATS_LEAST: usize = 3;
/// The fastest clock in a storm gains one part in this many.
const DRIFT_PARTS: u32 = 20;

/// Holds every epoch so far to the rules for seats, whether or not breaking one has led to a halt.
pub fn check_seats(cluster: &Cluster) -> Result<(), String> {
    let history = cluster.history.borrow();
    let epochs: Vec<_> = history.epochs.values().collect();
    for Seen { view, .. } in &epochs {
        let up = view.members.iter().filter(|member| member.state == State::Up).count();
        if up >= SEATS_LEAST && view.voters.len() < up.min(SEATS) {
            return Err(format!("epoch {} has {up} up and {} voters", view.number, view.voters.len()));
        }
    }
    // After a fork, an epoch need not follow from the one that was noted before it.
    if !history.forks.is_empty() {
        return Ok(());
    }
    for (index, pair) in epochs.windows(2).enumerate() {
        let (before, after) = (&pair[0].view, &pair[1].view);
        // An operator's `accept-loss` skips numbers, and waits for nobody.
        if after.number != before.number + 1 {
            continue;
        }
        let is_out = |view: &View, node| view.member(node).is_some_and(|it| it.state == State::Out);
        let vacated = before.voters.iter().filter(|&&voter| is_out(after, voter)).count();
        if after.voters.len() + vacated < before.voters.len() {
            return Err(format!("epoch {} gave up the seat of a voter that isn't out", after.number));
        }
        for gone in after.members.iter().filter(|it| is_out(after, it.id) && !is_out(before, it.id)) {
            let host =
                cluster.hosts.iter().find(|host| host.config.name == gone.name).expect("it has a host");
            check_fall(&epochs[..index + 2], &gone.name, host.config.repair_after)?;
        }
    }
    Ok(())
}

/// A node that is out in the last of `epochs` must have had the whole wait, and kept its seat until then
/// unless another took it.
fn check_fall(epochs: &[&Seen], name: &str, repair_after: Duration) -> Result<(), String> {
    let member = |seen: &Seen| seen.view.members.iter().find(|member| member.name == name).cloned();
    let state = |seen: &Seen| member(seen).map(|member| member.state);
    let sits = |seen: &Seen| member(seen).is_some_and(|member| seen.view.voters.contains(&member.id));
    let last_up = epochs.iter().rposition(|seen| state(seen) == Some(State::Up));
    let since = &epochs[last_up.ok_or(format!("{name} was never up"))?..];
    let fell = since.get(1).ok_or(format!("{name} is up and has no seat"))?.first;
    for pair in since.windows(2) {
        let (before, after) = (pair[0], pair[1]);
        let is_out = state(after) == Some(State::Out);
        if is_out && after.first - fell < repair_after - repair_after / DRIFT_PARTS {
            return Err(format!("{name} was out after only {:?}", after.first - fell));
        }
        let has_shrunk = after.view.voters.len() < before.view.voters.len();
        if has_shrunk && sits(before) && !sits(after) && !is_out {
            return Err(format!("{name} lost its seat in epoch {} without being out", after.view.number));
        }
    }
    Ok(())
}
