//! A sample of seeds. `kelpie-sim --seeds` runs thousands.

use kelpie_sim::run_seed;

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
    // So this runs twenty seeds at least, and goes on until three have.
    let (mut seed, mut probing) = (4, 0);
    while seed < 24 || probing < 3 {
        assert!(seed < 204, "only {probing} of 200 seeds probed a fenced handle");
        probing += u32::from(run_seed(seed).work.fenced_probes > 0);
        seed += 1;
    }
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

/// `accept-loss` made a new epoch, and so forgot which logs had been found hopeless.
#[test]
fn seed_1099_salvages_a_log_found_hopeless_in_an_earlier_epoch() {
    assert!(run_seed(1099).work.faults > 0);
}

/// With agreement halted, `status` never asked a node that was marked down, and showed it as silent.
#[test]
fn seeds_in_which_a_node_that_is_down_answers_before_a_loss_is_accepted() {
    assert!([1_031_041, 1_051_980].into_iter().all(|seed| run_seed(seed).work.faults > 0));
}
