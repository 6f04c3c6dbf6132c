//! Commands of several steps, with each step failing in turn.

use std::fs;

use kelpie_node_api::{DiskCommand, Error, NodeState, Refusal};

use crate::{Rig, node};

fn furnished() -> Rig {
    let rig = Rig::new();
    fs::write(rig.path("in"), [1; 8192]).unwrap();
    let mut state = rig.node.state();
    state.status.nodes = vec![node("n1", NodeState::Up, true)];
    state.apply("a", DiskCommand::Create { size: 1 << 20 }).unwrap();
    state.apply("clone", DiskCommand::Clone { parent: "a".into(), snapshot: "s".into() }).unwrap();
    drop(state);
    rig
}

fn contents(rig: &Rig) -> String {
    let state = rig.node.state();
    let disks = state.disks.values().map(|it| (&it.summary, it.limits, &it.snapshots, it.sectors.len()));
    format!("{:?} {:?} {}", Vec::from_iter(disks), state.administered, rig.path("out").exists())
}

/// Each step fails alone, and together with all that follow it, which may be trying to undo the earlier ones.
fn fail_each_step(line: &str) {
    let rig = furnished();
    rig.run(0, line);
    let steps = rig.node.state().steps;
    assert!(steps > 1, "{line}");
    for failing in (0..steps).flat_map(|first| [first..first + 1, first..usize::MAX]) {
        for error in [Refusal::InUse { node: "n1".into() }.into(), Error::Unavailable, Error::Unknown] {
            let rig = furnished();
            let before = contents(&rig);
            rig.node.state().failing_steps = Some((failing.clone(), error.clone()));
            let output = rig.command(line).output().unwrap();
            let case = format!("{line}, {failing:?}, {error:?}: {}", String::from_utf8_lossy(&output.stderr));
            rig.node.state().failing_steps = None;
            match output.status.code() {
                // It goes on without the steps that only free space.
                Some(0) if line.contains("import") => {
                    assert_eq!(rig.node.state().disks["new"].sectors.len(), 16, "{case}")
                }
                Some(1) => assert_eq!(contents(&rig), before, "{case}"),
                Some(3) if rig.node.state().disks.contains_key("new") => {
                    assert!(rig.run(1, line).contains("taken"))
                }
                Some(3) => _ = rig.run(0, line),
                code => panic!("{code:?} from {case}"),
            }
        }
    }
}

#[test]
fn each_step_of_a_demotion_fails() {
    fail_each_step("disk demote a");
}

#[test]
fn each_step_of_a_transfer_fails() {
    fail_each_step("disk import in new");
    fail_each_step("disk export a out");
}

#[test]
fn each_step_of_a_change_to_a_disk_fails() {
    ["disk flatten clone", "disk resize a --size 2M --reconnect", "disk limit a --iops 5", "disk promote a"]
        .into_iter()
        .for_each(fail_each_step);
}

#[test]
fn each_step_of_a_change_to_the_members_fails() {
    ["member drain n1", "member remove n1", "cluster accept-loss n1 --yes"]
        .into_iter()
        .for_each(fail_each_step);
}

#[test]
fn a_demotion_that_is_refused_and_undone_exits_1() {
    let rig = furnished();
    rig.node.state().failing_steps = Some((5..6, Refusal::InUse { node: "n1".into() }.into()));
    assert!(rig.run(1, "disk demote a").contains("has a client"));
    assert_eq!(rig.node.state().executed, 4, "the snapshot was taken and deleted");
}

#[test]
fn an_import_whose_draft_is_deleted_by_a_rival_does_not_say_that_there_is_no_such_disk() {
    let rig = furnished();
    // The name's ticket, the search for old drafts, the new one's ticket, its check and the creation, and then its opening.
    rig.node.state().failing_steps = Some((5..6, Refusal::NoSuchDisk.into()));
    assert!(rig.run(1, "disk import in new").contains("another import of new"));
}

#[test]
fn a_token_that_cannot_be_printed_is_not_done() {
    let (rig, full) = (Rig::new(), fs::File::create("/dev/full").unwrap());
    let output = rig.command("token create ci --role viewer").stdout(full).output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&output.stderr).contains("kelpie token revoke ci"));
    rig.run(0, "token revoke ci");
}

#[test]
fn a_repeat_that_cannot_end_its_first_attempt_is_no_refusal() {
    let rig = furnished();
    rig.node.state().failing_steps = Some((0..1, Error::Unavailable));
    rig.run(3, "cluster accept-loss n1 --yes");
}

#[test]
fn a_limit_that_seems_to_be_in_force_already_is_set_all_the_same() {
    let rig = furnished();
    let before = rig.node.state().executed;
    rig.run(0, "disk limit a");
    rig.run(0, "disk limit a --clear");
    assert_eq!(rig.node.state().executed, before + 1);
}
