//! An incarnation outlasts a restart exactly when nothing that was synced can have been lost.

use crate::rig::{Rig, key};

/// A rig that has written something, and the incarnation that it wrote under.
fn rig_with_incarnation(seed: u64) -> (Rig, kelpie_types::Incarnation) {
    let mut rig = Rig::new(seed);
    rig.put(key(9, 0), 100);
    rig.sync();
    let incarnation = rig.reopen().incarnation;
    (rig, incarnation)
}

#[test]
fn a_kill_at_any_moment_keeps_it_and_a_reboot_does_not() {
    for seed in 0..40 {
        let (mut rig, first) = rig_with_incarnation(seed);
        for _ in 0..10 {
            rig.work(rig.below(40));
            let recovered = rig.reopen();
            assert!(rig.adopt_prefix(&recovered.entries), "seed {seed}");
            assert_eq!(recovered.incarnation, first, "seed {seed}");
        }
        rig.machine.reboot();
        let recovered = rig.reopen();
        assert!(recovered.incarnation != first && !recovered.is_damaged(), "seed {seed}");
    }
}

#[test]
fn a_rollback_of_one_frame_is_damage_even_if_a_reboot_follows_its_discovery() {
    let (mut rig, first) = rig_with_incarnation(0);
    let before = rig.drive.copy();
    rig.put(key(1, 1), 100);
    rig.sync();
    rig.machine.kill();
    rig.drive.restore(&before);
    for _ in 0..2 {
        let recovered = rig.reopen();
        assert!(recovered.is_incomplete && recovered.incarnation != first);
        rig.machine.power_cut();
    }
}

#[test]
fn another_history_of_the_same_length_proves_nothing() {
    let (mut rig, _) = rig_with_incarnation(0);
    let fork = rig.drive.copy();
    let mut histories = Vec::new();
    for _ in 0..2 {
        rig.machine.reboot();
        rig.drive.restore(&fork);
        let incarnation = rig.reopen().incarnation;
        rig.put(key(1, 1), 100);
        rig.sync();
        histories.push((rig.drive.copy(), incarnation));
    }
    rig.machine.kill();
    rig.drive.restore(&histories[0].0);
    let incarnation = rig.reopen().incarnation;
    assert!(histories.iter().all(|&(_, earlier)| earlier != incarnation));
}
