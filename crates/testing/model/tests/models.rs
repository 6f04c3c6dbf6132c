//! Each model is safe with its rules, and caught without them. `--nocapture` shows the reports.

use std::fmt::Debug;

use kelpie_model::Search;
use kelpie_model::suite::{
    BRANCHES, EPOCHS, ERAS, GIVEN_UP, HISTORIES, LOG, OBJECTS, POINTERS, READS, RESERVATIONS, RIVALS,
    SALVAGES, STAGING, Suite,
};

/// Every quick scenario is safe and reaches what it is for, and stays so without a harmless rule.
fn holds<S: Copy, R: Copy + Debug>(suite: Suite<S, R>) {
    let with_all = suite.quick.iter().map(|&scenario| (None, scenario));
    let without_one = suite.harmless.iter().map(|&(rule, scenario)| (Some(rule), scenario));
    for (without, scenario) in with_all.chain(without_one) {
        let report = (suite.explore)(scenario, without, Search::DepthFirst);
        let without = without.map(|rule| format!(" without {rule:?}")).unwrap_or_default();
        let line = format!("{}{without}: {report}", (suite.name)(&scenario));
        println!("{line}");
        assert!(report.holds(), "{line}");
    }
}

fn needs_its_rules<S: Copy, R: Copy + Debug>(suite: Suite<S, R>) {
    for &(rule, scenario) in suite.needed {
        let (name, report) = ((suite.name)(&scenario), (suite.explore)(scenario, Some(rule), suite.hunt));
        println!("{name} without {rule:?}: {report}");
        assert!(report.counterexample.is_some(), "{name} is safe without {rule:?}");
    }
}

#[test]
fn the_log_is_safe() {
    holds(LOG);
}

#[test]
fn the_log_needs_its_rules() {
    needs_its_rules(LOG);
}

#[test]
fn branches_are_safe() {
    holds(BRANCHES);
}

#[test]
fn branches_need_their_rules() {
    needs_its_rules(BRANCHES);
}

#[test]
fn undone_keepers_count_for_nothing() {
    holds(HISTORIES);
}

#[test]
fn a_logs_branches_need_their_rules() {
    needs_its_rules(HISTORIES);
}

#[test]
fn nothing_sent_before_an_accepted_loss_harms_what_was_read_after() {
    holds(kelpie_model::fences::SUITE);
}

#[test]
fn fences_need_their_rules() {
    needs_its_rules(kelpie_model::fences::SUITE);
}

#[test]
fn a_writer_that_runs_through_a_restore_replaces_no_block() {
    holds(kelpie_model::late_writers::SUITE);
    needs_its_rules(kelpie_model::late_writers::SUITE);
}

#[test]
fn failed_writes_stay_lost_and_no_others_are() {
    holds(kelpie_model::failed_writes::SUITE);
    needs_its_rules(kelpie_model::failed_writes::SUITE);
}

#[test]
fn gateway_only_nodes_count_in_no_sum() {
    holds(kelpie_model::roles::SUITE);
    needs_its_rules(kelpie_model::roles::SUITE);
}

#[test]
fn a_node_without_its_log_device_loses_nothing() {
    holds(kelpie_model::log_devices::SUITE);
    needs_its_rules(kelpie_model::log_devices::SUITE);
}

#[test]
fn revocations_hold_and_need_their_rules() {
    holds(kelpie_model::revocations::SUITE);
    needs_its_rules(kelpie_model::revocations::SUITE);
}

#[test]
fn merging_spoils_no_backup() {
    holds(kelpie_model::merging::SUITE);
}

#[test]
fn merging_needs_its_rules() {
    needs_its_rules(kelpie_model::merging::SUITE);
}

#[test]
fn no_last_frame_is_taken_for_unwritten() {
    holds(kelpie_model::last_frames::SUITE);
}

#[test]
fn last_frames_need_their_rules() {
    needs_its_rules(kelpie_model::last_frames::SUITE);
}

#[test]
fn the_last_laps_stamp_proves_what_a_blank_sector_does() {
    holds(kelpie_model::laps::SUITE);
}

#[test]
fn laps_need_their_rules() {
    needs_its_rules(kelpie_model::laps::SUITE);
}

#[test]
fn urls_are_safe() {
    holds(kelpie_model::suite::URLS);
}

#[test]
fn urls_need_their_rules() {
    needs_its_rules(kelpie_model::suite::URLS);
}

#[test]
fn pointers_are_safe() {
    holds(POINTERS);
}

#[test]
fn pointers_need_their_rules() {
    needs_its_rules(POINTERS);
}

#[test]
fn reads_are_safe() {
    holds(READS);
}

#[test]
fn reads_need_their_rules() {
    needs_its_rules(READS);
}

#[test]
fn reservations_are_safe() {
    holds(RESERVATIONS);
}

#[test]
fn reservations_need_their_rules() {
    needs_its_rules(RESERVATIONS);
}

#[test]
fn objects_are_safe() {
    holds(OBJECTS);
}

#[test]
fn objects_need_their_rules() {
    needs_its_rules(OBJECTS);
}

#[test]
fn salvages_are_safe() {
    holds(SALVAGES);
}

#[test]
fn salvages_need_their_rules() {
    needs_its_rules(SALVAGES);
}

#[test]
fn a_group_of_snapshots_is_one_instant_of_all_its_disks_or_none() {
    holds(kelpie_model::groups::SUITE);
}

#[test]
fn groups_need_their_rules() {
    needs_its_rules(kelpie_model::groups::SUITE);
}

#[test]
fn staged_writes_are_safe() {
    holds(STAGING);
}

#[test]
fn staged_writes_need_their_rules() {
    needs_its_rules(STAGING);
}

#[test]
fn epochs_are_safe() {
    holds(EPOCHS);
}

#[test]
fn epochs_need_their_rules() {
    needs_its_rules(EPOCHS);
}

#[test]
fn eras_are_safe() {
    holds(ERAS);
}

#[test]
fn eras_need_their_rules() {
    needs_its_rules(ERAS);
}

#[test]
fn ghosts_yield_and_the_real_cluster_does_not() {
    holds(RIVALS);
}

#[test]
fn rivals_need_their_rules() {
    needs_its_rules(RIVALS);
}

#[test]
fn an_anchor_accuses_old_folders_and_no_others() {
    holds(kelpie_model::anchors::SUITE);
}

#[test]
fn an_anchor_needs_its_rules() {
    needs_its_rules(kelpie_model::anchors::SUITE);
}

#[test]
fn hosts_that_were_given_up_never_restart_unasked() {
    holds(GIVEN_UP);
}

#[test]
fn the_rule_of_a_tenth_needs_all_its_parts() {
    needs_its_rules(GIVEN_UP);
}
