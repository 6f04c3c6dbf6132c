//! The `kelpie-sim` command itself.

use std::process::Command;

fn output_of(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_kelpie-sim")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn one_replay_checks_every_ok_that_a_seed_left_unchecked() {
    let replay = |seed: u64| output_of(&["--seed", &seed.to_string(), "--log", "info"]);
    let unchecked = |log: &str| log.rsplit_once("Summary {").unwrap().1.matches("UncheckedOk").count();
    let log = (0..100).map(replay).find(|log| unchecked(log) >= 2).expect("some seed leaves two unchecked");
    assert_eq!(log.matches("running the seed again").count(), 1);
    assert_eq!(log.matches("checking the copies at").count(), unchecked(&log));
    // Only the original goes on to the end.
    assert_eq!(log.matches("Summary {").count(), 1);
}

#[test]
fn many_seeds_print_the_traces_that_they_have_alone() {
    let together = output_of(&["--seeds", "2..3", "--fleet", "--traces"]);
    let alone = output_of(&["--seed", "2", "--fleet", "--log", "error"]);
    let (trace, _cpu) = alone.lines().last().unwrap().split_once(',').unwrap();
    assert!(together.starts_with(&format!("seed 2 --fleet: {trace},")), "{together}");
}
