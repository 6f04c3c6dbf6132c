//! A sample of seeds. `kelpie-sim --sweep` runs thousands.

use kelpie_sim::{
    Extras, Kind, SWEEP, run_seed, run_seed_and_fill, run_seed_with_chores, run_seed_with_restores,
};

#[test]
fn a_seed_replays_exactly() {
    let runs: Vec<_> = (0..4).map(run_seed).collect();
    // On another thread, with other addresses and other thread-local state.
    let replays: Vec<_> = std::thread::spawn(|| (0..4).map(run_seed).collect()).join().unwrap();
    assert_eq!(runs, replays);
    assert_ne!(runs[0].trace, runs[1].trace);
}

#[test]
fn seeds_keep_the_promises_and_probe_fenced_handles() {
    // About one seed in twenty fences a handle that is in use, and which ones do changes with the code.
    // So this runs twenty seeds without extras at least, and those between, and goes on until three have.
    let (mut seed, mut plain, mut probing) = (4, 0, 0);
    while plain < 20 || probing < 3 {
        assert!(seed < 204, "only {probing} of 200 seeds probed a fenced handle");
        probing += u32::from(run_seed(seed).work.fenced_probes > 0);
        plain += u32::from(Extras::of(seed) == Extras::NONE);
        seed += 1;
    }
}

#[test]
fn the_sweep_has_2048_seeds_without_extras() {
    let (_, count) = *SWEEP.iter().find(|(kind, _)| *kind == Kind::Plain).unwrap();
    let plain = (0..count).filter(|&seed| Extras::of(seed) == Extras::NONE).count();
    assert!(plain >= 2048, "only {plain}");
}

#[test]
fn folders_are_rolled_back_unawares_under_a_lasting_cut() {
    let mut cut = (0..2000).filter(|&seed| Extras::of(seed).lasting_cut);
    assert!(cut.any(|seed| run_seed(seed).work.unaware_rollbacks > 0));
}

#[test]
fn fenced_handles_are_probed_in_seeds_with_stopped_or_wrong_clocks() {
    let has_both = |work: kelpie_sim::Work| work.clock_faults > 0 && work.fenced_probes > 0;
    assert!((0..400).any(|seed| has_both(run_seed(seed).work)));
}

#[test]
fn lulls_expose_resting_disks_to_everything() {
    let mut seen = [0; 4];
    for seed in 204..404 {
        let met = run_seed(seed).work.at_rest;
        let counts = [met.faults, met.commands, met.takeovers, met.refusals];
        seen.iter_mut().zip(counts).for_each(|(seen, count)| *seen += count);
        if seen.iter().all(|&count| count >= 3) {
            return;
        }
    }
    panic!("too few faults, commands, takeovers or refusals met a resting disk: {seen:?}");
}

/// `accept-loss` made a new epoch, and so forgot which logs had been found hopeless. The seed has shifted
/// since, and what catches that now is the script in `regressions` of a log that its keepers have forgotten.
#[test]
fn a_seed_that_once_left_a_hopeless_log_unsalvaged() {
    assert!(run_seed(1099).work.faults > 0);
}

/// With agreement halted, `status` never asked a node that was marked down, and showed it as silent.
/// These have shifted too, and `regressions` has a script for that.
#[test]
fn seeds_that_once_showed_a_returned_node_as_silent() {
    assert!([1_031_041, 1_051_980].into_iter().all(|seed| run_seed(seed).work.faults > 0));
}

#[test]
fn reserved_disks_meet_restarts_replacements_migrations_and_intruders() {
    let mut seen = [0; 4];
    for seed in 404..704 {
        let met = run_seed(seed).work.vms;
        let counts = [met.restarts, met.replacements, met.switches, met.refusals];
        seen.iter_mut().zip(counts).for_each(|(seen, count)| *seen += count);
        if seen.iter().all(|&count| count >= 2) {
            return;
        }
    }
    panic!("too few restarts, replacements, switches or refusals met a VM: {seen:?}");
}

#[test]
fn seeds_give_nodes_several_drives_and_lose_some() {
    assert!((0..100).any(|seed| run_seed(seed).work.drive_faults >= 3));
}

#[test]
fn disks_that_fill_the_drives_can_be_read_and_deleted() {
    assert!((0..40).filter(|&seed| run_seed_and_fill(seed).work.fillings > 0).take(3).count() == 3);
}

#[test]
fn the_promises_hold_amid_operators_commands_and_returning_folders() {
    assert!((0..200).any(|seed| run_seed_with_chores(seed).work.returns > 0));
}

#[test]
fn random_restores_keep_the_promises_and_are_of_every_kind() {
    let mut seen = [0; 10];
    for seed in 0..200 {
        let met = run_seed_with_restores(seed);
        let (whole, by_files) = (met.restores - met.staggered_restores, met.restores - met.volume_restores);
        let restores = [whole, met.staggered_restores, by_files, met.volume_restores];
        let counts = restores.into_iter().chain([
            met.drills,
            met.stray_folders,
            met.stray_drives,
            met.late_hosts,
            met.hosts_left_out,
            met.in_flight,
        ]);
        seen.iter_mut().zip(counts).for_each(|(seen, count)| *seen += count);
        if !seen.contains(&0) {
            return;
        }
    }
    panic!("some kind of restore, drill or stray never came: {seen:?}");
}
