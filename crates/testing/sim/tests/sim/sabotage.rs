//! Each rule is broken on purpose, and the checks must notice. A check that can't fail proves nothing.

use std::panic::{UnwindSafe, catch_unwind};

use kelpie_env::sabotage::{self, Rule};
use kelpie_sim::{run_seed, run_seed_with_families, run_seed_with_laps};
use kelpie_sim_env::Machine;

use crate::failover::{Mishap, take_over_from};
use crate::snapshots::{Look, first_failure, second_failure};
use crate::{branches, clocks, families, groups, lineage, many_drives, power_cuts, recovery, staging, trash};

const WRONG: &str = "wrong answer";
const UNREADABLE: &str = "unreadable";
const MISSING: &str = "missing copies";
const WRONG_BILL: &str = "wrong bill";
const NEEDLESS: &str = "needless error";
/// The rarest of these rules is caught by about one seed in twenty.
const SEEDS: u64 = 400;

fn complaint(rule: Rule, scenario: impl FnOnce() + UnwindSafe) -> String {
    sabotage::set(&[rule]);
    let panic = catch_unwind(scenario).err();
    sabotage::set(&[]);
    panic.and_then(|panic| panic.downcast::<String>().ok()).map_or_else(String::new, |message| *message)
}

/// The scenario passes as a test of its own when no rule is broken.
#[track_caller]
fn script_catches(rule: Rule, expected: &str, scenario: impl FnOnce() + UnwindSafe) {
    let complaint = complaint(rule, scenario);
    assert!(complaint.contains(expected), "{rule:?} gave {complaint:?}");
}

#[track_caller]
fn a_seed_catches(rule: Rule, expected: &str) {
    a_seed_of_a_kind_catches(run_seed, rule, expected);
}

#[track_caller]
fn a_seed_of_a_kind_catches<T>(run: fn(u64) -> T, rule: Rule, expected: &str) {
    let seed = (0..SEEDS).find(|&seed| complaint(rule, || _ = run(seed)).contains(expected));
    run(seed.unwrap_or_else(|| panic!("no seed caught {rule:?}")));
}

/// A test for each rule that needs no script, with what the checks must say when it is broken.
macro_rules! seeds_catch {
    ($($test:ident: $rule:ident => $expected:expr,)*) => {$(
        #[test]
        fn $test() {
            a_seed_catches(Rule::$rule, $expected);
        }
    )*};
}

seeds_catch! {
    commit_on_two: CommitOnTwo => WRONG,
    ignore_fence: IgnoreFence => WRONG,
    checkpoint_on_one_copy: CheckpointOnOneCopy => MISSING,
    drop_surplus_unconfirmed: DropSurplusUnconfirmed => MISSING,
    ignore_snapshot_floor: IgnoreSnapshotFloor => UNREADABLE,
    ignore_overlap: IgnoreOverlap => WRONG,
    ignore_staging_horizon: IgnoreStagingHorizon => NEEDLESS,
}

#[test]
fn revive_urls() {
    script_catches(Rule::ReviveUrls, WRONG, crate::urls::a_url_ends_for_ever_once_another_has_had_the_disk);
    script_catches(
        Rule::ReviveUrls,
        WRONG,
        crate::urls::under_random_faults_a_replaced_url_never_comes_back_and_no_other_ends,
    );
}

/// An ordinary power cut keeps each unsynced write by chance, so a few are survived. The other kind never is.
#[track_caller]
fn blackouts_catch(rule: Rule, after_checkpoint: bool) {
    let blackout = |seed, cut: fn(&Machine)| move || recovery::blackout(seed, after_checkpoint, cut);
    for seed in 0..recovery::BLACKOUTS {
        script_catches(rule, UNREADABLE, blackout(seed, Machine::power_cut_losing_all));
    }
    let is_caught = |&seed: &u64| {
        let complaint = complaint(rule, blackout(seed, Machine::power_cut));
        complaint.contains(UNREADABLE) || complaint.contains(WRONG)
    };
    let caught = (0..recovery::BLACKOUTS).filter(is_caught).count() as u64;
    assert!(caught > recovery::BLACKOUTS / 2, "{rule:?} was caught only {caught} times");
}

#[test]
fn skip_log_sync() {
    blackouts_catch(Rule::SkipLogSync, false);
}

#[test]
fn ignore_stamps() {
    let is_caught =
        |&seed: &u64| complaint(Rule::IgnoreStamps, || _ = run_seed_with_laps(seed)).contains(WRONG);
    run_seed_with_laps((0..SEEDS).find(is_caught).expect("no seed caught IgnoreStamps"));
}

#[test]
fn skip_store_sync() {
    blackouts_catch(Rule::SkipStoreSync, true);
}

#[test]
fn ignore_version() {
    script_catches(Rule::IgnoreVersion, WRONG, || second_failure(Look::BeforeTheKill));
    script_catches(Rule::IgnoreVersion, WRONG, || second_failure(Look::AfterTheKill));
    a_seed_catches(Rule::IgnoreVersion, WRONG);
}

#[test]
fn stay_in_old_branch() {
    script_catches(Rule::StayInOldBranch, "the undone history is back", branches::later_snapshots_of_holders);
}

#[test]
fn free_unknown_branches() {
    script_catches(Rule::FreeUnknownBranches, UNREADABLE, branches::audit_before_a_branch_s_first_checkpoint);
}

#[test]
fn trust_restarted_keeper() {
    for seed in 0..recovery::ROLLBACKS {
        script_catches(Rule::TrustRestartedKeeper, WRONG, || {
            recovery::keeper_rolled_back(seed, recovery::TOO_LATE)
        });
    }
}

#[test]
fn ignore_author_order() {
    script_catches(Rule::IgnoreAuthorOrder, WRONG, crate::failover::older_and_longer_tail);
}

#[test]
fn skip_confirmation() {
    script_catches(Rule::SkipConfirmation, WRONG, || take_over_from(Mishap::Paused, 1));
    script_catches(Rule::SkipConfirmation, WRONG, || clocks::read_after_a_stopped_clock(0));
    a_seed_catches(Rule::SkipConfirmation, WRONG);
}

#[test]
fn give_up_on_silent_keepers() {
    script_catches(Rule::GiveUpOnSilentKeepers, WRONG, power_cuts::rollback_and_two_late_nodes);
}

#[test]
fn move_without_tail() {
    script_catches(Rule::MoveWithoutTail, WRONG, recovery::two_lost_during_a_move);
}

#[test]
fn repeat_landed_write() {
    script_catches(
        Rule::RepeatLandedWrite,
        WRONG,
        crate::migrations::write_lands_unanswered_under_a_later_one,
    );
}

#[test]
fn ignore_holds() {
    script_catches(Rule::IgnoreHolds, UNREADABLE, lineage::clones_fifty_deep);
}

#[test]
fn ignore_clones_of_clones() {
    script_catches(Rule::IgnoreClonesOfClones, UNREADABLE, crate::space::chain_of_deleted_ancestors);
}

#[track_caller]
fn families_catch(rule: Rule, expected: &str, script: fn()) {
    script_catches(rule, expected, script);
    a_seed_of_a_kind_catches(run_seed_with_families, rule, expected);
}

#[test]
fn ignore_pending_snapshots() {
    families_catch(
        Rule::IgnorePendingSnapshots,
        UNREADABLE,
        families::a_groups_pending_snapshot_keeps_what_its_disk_inherited,
    );
}

#[test]
fn ask_released_parents() {
    families_catch(
        Rule::AskReleasedParents,
        WRONG_BILL,
        families::a_flattened_clone_is_billed_once_its_parent_has_gone,
    );
}

#[test]
fn compare_only_neighbours() {
    families_catch(
        Rule::CompareOnlyNeighbours,
        WRONG_BILL,
        families::blocks_that_a_rollback_gives_up_between_two_snapshots_are_billed_once,
    );
}

#[test]
fn trust_shrinking_senders() {
    families_catch(
        Rule::TrustShrinkingSenders,
        // An answer or a bill, whichever comes first.
        "wrong ",
        families::a_mirror_that_shrinks_keeps_nothing_beyond_its_end,
    );
}

#[test]
fn keep_tickets_across_rename() {
    script_catches(Rule::KeepTicketsAcrossRename, WRONG, crate::renames::late_commands);
}

#[test]
fn stale_inode_range() {
    script_catches(Rule::StaleInodeRange, WRONG, first_failure);
    a_seed_catches(Rule::StaleInodeRange, WRONG);
}

#[test]
fn stage_on_one_copy() {
    script_catches(Rule::StageOnOneCopy, UNREADABLE, || staging::two_holders_and_the_gateway_lost(2, 2));
}

#[test]
fn unpaced_recovery_on_the_heartbeats_path() {
    sabotage::set(&[Rule::UnpacedRecovery, Rule::SharedHeartbeatPath]);
    let report = crate::storm::modest().run();
    assert!(report.rack.writes_in_repair.p99 > 10 * report.healthy_writes.p99, "no harm was done: {report}");
}

#[test]
fn move_drops_grown_copy() {
    script_catches(Rule::MoveDropsGrownCopy, MISSING, many_drives::drain_under_load);
}

#[test]
fn judge_lagging_copies() {
    let script = crate::false_losses::damage_in_a_block_that_was_replaced_while_its_holder_was_away_is_not_called_a_loss;
    script_catches(Rule::JudgeLaggingCopies, "no node has intact", script);
}

#[test]
fn confirm_unread() {
    use crate::returning::{Retry, blank, drives_return, hosts_return, rot};
    let mut is_any_lost = false;
    for damage in [blank, rot] {
        let of_hosts = complaint(Rule::ConfirmUnread, move || hosts_return(damage));
        let of_drives = complaint(Rule::ConfirmUnread, move || drives_return(damage, Retry::Restart));
        for said in [of_hosts, of_drives] {
            // Whether some object loses all of its good copies, or only one or two, depends on the schedule.
            assert!(said.contains(UNREADABLE) || said.contains(MISSING), "ConfirmUnread gave {said:?}");
            is_any_lost |= said.contains(UNREADABLE);
        }
    }
    assert!(is_any_lost, "ConfirmUnread lost no block");
}

#[test]
fn confirm_unread_in_random_schedules() {
    for first_of_its_layout in [0, 2] {
        let seed = (first_of_its_layout..SEEDS).step_by(4).find(|&seed| {
            let said = complaint(Rule::ConfirmUnread, || crate::returning::random_returns(seed));
            said.contains(UNREADABLE)
        });
        crate::returning::random_returns(seed.expect("no seed caught ConfirmUnread"));
    }
}

#[test]
fn ignore_cuts() {
    script_catches(Rule::IgnoreCuts, WRONG, || _ = groups::take_groups_of_a_busy_vm([0, 1]));
}

#[test]
fn trust_fastest_clock() {
    script_catches(Rule::TrustFastestClock, WRONG, || trash::stay_with_clocks(&[(0, 2_000_000)]));
}
