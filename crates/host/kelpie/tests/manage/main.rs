//! The management commands of the real binary, against a node that exists only in memory.

mod images;
mod steps;
mod unknowns;
mod whole_images;

use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use kelpie_http_api::Server;
use kelpie_node_api::{
    ClusterCommand, DiskCommand, Error, Health, IoError, Limits, NodeState, NodeStatus, Refusal,
};
use kelpie_stub_node::Pretend;
use serde_json::{Value, json};
use tempfile::TempDir;

const SECRET: &str = "0123456789abcdef0123456789abcdef";

struct Rig {
    node: Pretend,
    _server: Server,
    address: String,
    dir: TempDir,
}

impl Rig {
    fn new() -> Self {
        let (node, _server, address) = Pretend::serve("127.0.0.1:0", SECRET.as_bytes());
        let rig = Self { node, _server, address, dir: TempDir::new().unwrap() };
        fs::write(rig.path("secret"), format!("{SECRET}\n")).unwrap();
        rig
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kelpie"));
        command.current_dir(&self.dir).env("KELPIE_API", &self.address).env("KELPIE_SECRET_FILE", "secret");
        command.args(line.split(' '));
        command
    }

    /// Checks the exit status, and returns stdout after a success and stderr after a failure.
    #[track_caller]
    fn run(&self, code: i32, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
        assert_eq!(output.status.code(), Some(code), "{line}: {stdout}{stderr}");
        if code == 0 { stdout } else { stderr }
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(0, line)).unwrap()
    }
}

#[test]
fn exit_statuses_tell_outcomes_apart() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 1G");
    assert!(rig.run(1, "disk create a --size 1G").contains("taken"));
    assert!(rig.run(1, "disk create b/c --size 1G").contains("not a valid name"));
    assert!(rig.run(1, "disk create b --size 1000").contains("multiple of 512"));
    assert!(rig.run(1, "disk delete b").contains("no such disk"));
    assert!(rig.run(1, "disk delete a --api 127.0.0.1:1").contains("no answer"));
    fs::write(rig.path("wrong"), "x".repeat(32)).unwrap();
    assert!(rig.run(1, "disk delete a --secret-file wrong").contains("secret"));
    for line in ["disk create b --size big", "disk create b", "snapshot create a", "dusk"] {
        rig.run(2, line);
    }
    rig.node.state().failures = vec![Error::Unknown, Error::Unavailable];
    assert!(rig.run(3, "disk delete a").contains("may yet take effect"));
    assert!(rig.run(3, "disk delete a").contains("safe to repeat"));
}

#[test]
fn an_error_names_what_it_is_about_and_is_json_when_that_is_asked_for() {
    let rig = Rig::new();
    assert!(
        rig.run(1, "snapshot create web1@s")
            .starts_with("kelpie: snapshot create web1@s: there is no such disk; ")
    );
    let error = |code, line| serde_json::from_str::<Value>(&rig.run(code, line)).unwrap();
    let missing = error(1, "disk delete web1 --json");
    assert_eq!(
        (&missing["error"], &missing["exit_status"]),
        (&json!({"refused": "no_such_disk"}), &json!(1))
    );
    assert!(missing["message"].as_str().unwrap().contains("web1"));
    assert_eq!(error(2, "--json disk create web1")["error"], "usage");
    rig.node.state().failures = vec![Error::Unknown];
    assert_eq!(error(3, "disk create web1 --size 1M --json")["error"], "unknown");
}

#[test]
fn a_change_that_cannot_be_printed_still_counts_as_done() {
    let rig = Rig::new();
    rig.node.state().status.health = Health::Unavailable;
    for (line, code) in [
        ("disk create a --size 1M", 0),
        ("disk limit a --iops 5", 0),
        ("cluster accept-loss --yes", 0),
        ("disk list", 1),
    ] {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        assert_eq!(rig.command(line).stdout(full).output().unwrap().status.code(), Some(code), "{line}");
    }
    assert_eq!(rig.node.state().disks["a"].limits.iops, Some(5));
}

#[test]
fn a_duration_that_could_be_misread_is_refused() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 1M");
    for line in ["disk limit a --iops 5 --burst 4M", "up --repair-after 5M", "node --scrub-period 5M"] {
        assert!(rig.run(2, line).contains("minutes, months or MiB"), "{line}");
    }
    assert!(rig.run(2, "disk limit a --iops 5 --burst 500ms").contains("whole number of seconds"));
    assert!(rig.run(1, "disk limit a --burst 30s").contains("has no cap"));
    assert_eq!(rig.json("disk limit a --iops 5 --burst 4m --json")["burst_seconds"], 240);
}

#[test]
fn a_secret_may_be_saved_with_a_byte_order_mark() {
    let rig = Rig::new();
    fs::write(rig.path("secret"), format!("\u{feff}{SECRET}\r\n")).unwrap();
    rig.run(0, "disk list");
}

#[test]
fn common_options_go_anywhere_on_the_line() {
    let rig = Rig::new();
    assert_eq!(rig.json("--json disk list"), json!([]));
    assert_eq!(rig.json("disk --json create a --size 4K")["done"], true);
    let shown = rig.json(&format!("--api {} disk show --secret-file secret a --json", rig.address));
    assert_eq!((&shown["size"], &shown["attached_to"]), (&json!(4096), &Value::Null));
    assert_eq!(rig.json("status --json")["health"], "ok");
}

#[test]
fn an_image_comes_back_padded_to_a_sector_and_sparse() {
    let rig = Rig::new();
    let image = fs::File::create(rig.path("in")).unwrap();
    let noise: Vec<u8> = (0..3 << 20).map(|index: u32| (index % 251 + 1) as u8).collect();
    image.write_all_at(&noise, 8192).unwrap();
    image.write_all_at(&vec![0; 2 << 20], 8 << 20).unwrap();
    image.write_all_at(b"end", 20 << 20).unwrap();
    rig.run(0, "disk import in a");
    assert!(rig.node.state().disks["a"].flushed);
    assert_eq!(rig.json("disk show a --json")["allocated"], (3 << 20) + 512);

    let mut expected = fs::read(rig.path("in")).unwrap();
    expected.resize((20 << 20) + 512, 0);
    fs::write(rig.path("out"), vec![9; 30 << 20]).unwrap();
    rig.run(0, "disk export a out");
    assert!(fs::read(rig.path("out")).unwrap() == expected);
    assert!(fs::metadata(rig.path("out")).unwrap().blocks() * 512 < 10 << 20);
    assert!(rig.run(0, "disk export a -") == String::from_utf8_lossy(&expected));
    rig.run(0, "disk delete a");
}

#[test]
fn a_failed_import_leaves_no_disk_or_says_that_it_did() {
    let rig = Rig::new();
    fs::write(rig.path("in"), vec![1; 8 << 20]).unwrap();
    rig.run(0, "disk create taken --size 1M");
    rig.run(1, "disk import in taken");
    rig.run(1, "disk import missing a");
    rig.node.state().write_failure = Some(IoError::NoSpace);
    assert!(rig.run(1, "disk import in a").contains("no space"));
    assert!(rig.node.state().disks.keys().eq(["taken"]));
    rig.node.state().failures = vec![Error::Unknown];
    assert!(rig.run(3, "disk import in a").contains("safe to repeat"));
}

#[test]
fn an_import_that_is_cut_off_never_takes_the_name_and_can_be_repeated() {
    let rig = Rig::new();
    let (name, image) = ("a".repeat(128), vec![1; 3 << 20]);
    fs::write(rig.path("in"), &image).unwrap();
    rig.node.state().write_failure = Some(IoError::TimedOut);
    rig.node.state().delete_failure = Some(Error::Unavailable);
    rig.run(3, &format!("disk import in {name}"));
    assert!(!rig.node.state().disks.contains_key(&name));
    assert_eq!(rig.node.state().disks.len(), 1, "a draft is left");

    rig.node.state().write_failure = None;
    rig.node.state().delete_failure = None;
    rig.run(0, &format!("disk import in {name}"));
    assert!(rig.node.state().disks.keys().eq([&name]));
    assert_eq!(rig.json(&format!("disk show {name} --json"))["parent"], Value::Null);
    assert!(rig.run(0, &format!("disk export {name} -")).as_bytes() == image);
}

#[test]
fn an_import_names_an_old_draft_that_it_cannot_delete() {
    let rig = Rig::new();
    let draft = "a.importing-0123456789abcdef";
    fs::write(rig.path("in"), [1; 4096]).unwrap();
    rig.run(0, &format!("disk create {draft} --size 1M"));
    rig.node.state().delete_failure = Some(Refusal::MayBeInUse { node: "n2".into() }.into());
    let notes = String::from_utf8(rig.command("disk import in a").output().unwrap().stderr).unwrap();
    assert!(notes.lines().any(|line| line.contains(draft) && line.contains("n2")), "{notes}");
}

#[test]
fn a_failed_export_leaves_its_destination_alone_or_says_that_it_did_not() {
    let rig = Rig::new();
    fs::write(rig.path("in"), [1; 4096]).unwrap();
    rig.run(0, "disk import in a");
    fs::write(rig.path("backup"), "precious").unwrap();
    std::os::unix::fs::symlink("backup", rig.path("link")).unwrap();
    rig.node.state().read_failure = Some(IoError::TimedOut);
    rig.run(1, "disk export a backup");
    rig.run(1, "disk export missing link");
    rig.run(1, "disk export a link");
    assert_eq!(fs::read(rig.path("backup")).unwrap(), b"precious");
    assert!(rig.run(3, "disk export a -").contains("incomplete"));
}

/// A node ends a transfer that is idle for two minutes, and a slow pipe can take longer than that over one hole.
#[test]
fn an_export_keeps_calling_its_node_while_it_writes_a_hole_to_a_pipe() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 256M");
    let mut export = rig.command("disk export a -").stdout(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut quarter) = (export.stdout.take().unwrap(), vec![1; 64 << 20]);
    for _ in 0..3 {
        let before = rig.node.state().extent_requests;
        pipe.read_exact(&mut quarter).unwrap();
        assert!(rig.node.state().extent_requests > before, "the node heard nothing for 64 MiB");
    }
    quarter.clear();
    assert_eq!(pipe.read_to_end(&mut quarter).unwrap(), 64 << 20);
    assert!(quarter.iter().all(|&byte| byte == 0) && export.wait().unwrap().success());
}

#[test]
fn check_fails_on_losses_but_not_on_leaks() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 1M");
    rig.node.state().report.leaked = 4;
    assert_eq!(rig.json("check --json")["leaked"], 4);
    rig.node.state().report.degraded = 1;
    assert!(rig.run(1, "check").contains("--repair"));
    rig.node.state().report.awaiting_holders = 1;
    assert!(!rig.run(1, "check").contains("--repair"));
    rig.node.state().report.lost = 1;
    assert!(rig.run(1, "check").contains("no good copy"));
}

#[test]
fn check_follows_the_data_of_a_disk_that_goes_before_its_turn() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 1M");
    let listing = vec![rig.node.state().disks["a"].summary.clone()];
    let story = "snapshot create a@s; disk clone a@s b; disk delete a --with-snapshots";
    story.split("; ").for_each(|line| _ = rig.run(0, line));
    rig.node.state().stale_listing = Some(listing);
    rig.node.state().report.lost = 1;
    assert!(rig.run(1, "check").contains("no good copy"));
}

#[test]
fn the_tree_keeps_clones_of_deleted_relatives() {
    let rig = Rig::new();
    let story = "disk create base --size 1G; snapshot create base@v1; snapshot create base@v2; \
                 disk clone base@v1 vm; snapshot create vm@s; disk clone vm@s test; snapshot delete base@v1";
    story.split("; ").for_each(|line| _ = rig.run(0, line));
    let names = || {
        let tree = rig.run(0, "disk tree");
        tree.lines()
            .skip(1)
            .map(|line| line.split(" 1G").next().unwrap().trim_end().to_owned())
            .collect::<Vec<_>>()
    };
    assert_eq!(
        names(),
        ["base", "├─ @v2", "└─ @v1 (deleted)", "   └─ vm", "      └─ @s", "         └─ test"]
    );
    rig.run(0, "disk delete vm --with-snapshots");
    assert_eq!(names(), ["base", "└─ @v2", "test (from vm@s)"]);
}

#[test]
fn a_flatten_that_has_begun_never_says_that_nothing_changed() {
    let rig = Rig::new();
    let story = "disk create a --size 1M; snapshot create a@s; disk clone a@s b";
    story.split("; ").for_each(|line| _ = rig.run(0, line));
    rig.node.state().failures = vec![kelpie_node_api::Refusal::NoSuchDisk.into()];
    rig.run(1, "disk flatten b");
    let executed = rig.node.state().executed;
    rig.node.state().unavailable_from = Some(executed + 1);
    rig.run(3, "disk flatten b");
}

#[test]
fn an_import_that_fits_only_once_is_not_flattened_until_there_is_room() {
    let rig = Rig::new();
    fs::write(rig.path("in"), [7; 4096]).unwrap();
    let set_free_bytes = |free: [u64; 3]| {
        let host = |(name, free_bytes): (&str, u64)| NodeStatus {
            host: name.into(),
            free_bytes,
            ..node(name, NodeState::Up, true)
        };
        rig.node.state().status.nodes = ["a", "b", "c"].into_iter().zip(free).map(host).collect();
    };
    rig.node.state().shared_bytes = 4096;
    set_free_bytes([1 << 30, 1 << 30, 1000]);
    rig.run(0, "disk import in vm");
    assert_ne!(rig.json("disk show vm --json")["parent"], Value::Null, "it was flattened into full drives");
    assert!(rig.run(1, "disk flatten vm").contains("make room"));
    set_free_bytes([4096; 3]);
    rig.run(0, "disk flatten vm");
    assert_eq!(rig.json("disk show vm --json")["parent"], Value::Null);
}

#[test]
fn changing_one_limit_keeps_the_others() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 1M");
    rig.run(0, "disk limit a --iops 500 --burst 1m");
    rig.run(0, "disk limit a --bytes-per-second 1M");
    let limits = json!({"iops": 500, "bytes_per_second": 1 << 20, "burst_seconds": 60});
    assert_eq!(rig.json("disk limit a --json"), limits);
    assert_eq!(rig.json("disk limit a --iops 0 --json")["iops"], Value::Null);
    assert!(rig.run(0, "disk limit a --clear").contains("none"));
}

#[test]
fn a_limit_keeps_the_cap_that_another_command_has_just_set() {
    let rig = Rig::new();
    rig.run(0, "disk create a --size 1M");
    let limits = Limits { iops: Some(100), bytes_per_second: None, burst_seconds: 1 };
    rig.node.state().rival = Some(DiskCommand::SetLimits { limits });
    let both = json!({"iops": 100, "bytes_per_second": 1 << 20, "burst_seconds": 1});
    assert_eq!(rig.json("disk limit a --bandwidth 1M --json"), both);
    assert_eq!(rig.json("disk limit a --json"), both);
}

fn node(name: &str, state: NodeState, reporting: bool) -> NodeStatus {
    NodeStatus {
        drives: Vec::new(),
        gateway_only: false,
        name: name.into(),
        state,
        reporting,
        address: String::new(),
        host: String::new(),
        rack: String::new(),
        draining: false,
        maintenance: false,
        version: None,
        life: String::new(),
        objects: 0,
        used_bytes: 0,
        free_bytes: 0,
        logs: 0,
        attached_disks: 0,
        bytes_copied: 0,
        traffic: kelpie_node_api::Traffic::default(),
        scrub: kelpie_node_api::ScrubProgress::default(),
    }
}

#[test]
fn loss_is_accepted_only_with_yes_and_includes_silent_nodes() {
    let rig = Rig::new();
    rig.node.state().status.nodes = vec![
        node("a", NodeState::Up, true),
        node("b", NodeState::Up, false),
        node("c", NodeState::Out, false),
    ];
    assert!(rig.run(1, "cluster accept-loss").contains("--yes"));
    assert_eq!(rig.node.state().administered, []);
    rig.run(0, "cluster accept-loss --yes");
    assert_eq!(
        rig.node.state().administered,
        [ClusterCommand::AcceptLoss { lost: vec!["b".into(), "c".into()] }]
    );
}

/// Bug 2603.
#[test]
fn the_preview_of_a_loss_says_to_copy_from_running_guests_first() {
    let rig = Rig::new();
    rig.node.state().status.nodes = vec![node("a", NodeState::Up, true), node("b", NodeState::Out, false)];
    let preview = || String::from_utf8(rig.command("cluster accept-loss").output().unwrap().stdout).unwrap();
    assert!(!preview().contains("cache"));
    rig.node.state().stakes.last_copies = vec![kelpie_node_api::DiskRef { name: Some("vm".into()), id: 259 }];
    assert!(preview().contains("Copy what you can from within such guests first"), "{}", preview());
}

/// Bug 2427.
#[test]
fn a_cluster_that_is_only_being_repaired_has_no_loss_to_accept() {
    let rig = Rig::new();
    rig.node.state().status.health = Health::Degraded;
    rig.node.state().status.hosts_short_of_copies = 2;
    assert!(rig.run(1, "cluster accept-loss --yes").contains("no loss to accept"));
    assert_eq!(rig.node.state().administered, []);
    rig.node.state().status.hosts_short_of_copies = 3;
    rig.run(0, "cluster accept-loss --yes");
}

#[test]
fn a_history_is_chosen_only_with_yes_and_removes_nobody() {
    let rig = Rig::new();
    rig.run(2, "cluster accept-loss --keep a,b");
    rig.run(2, "cluster accept-loss c --keep a,b --yes");
    rig.run(0, "cluster accept-loss --keep a,b --yes");
    let choice = ClusterCommand::KeepHistory { nodes: vec!["a".into(), "b".into()] };
    assert_eq!(rig.node.state().administered, [choice]);
}

/// The operator is shown b, and then c restarts. Gives what the node is asked to do after `command`.
fn accept_loss_beside_a_restart(command: &str) -> Vec<ClusterCommand> {
    let rig = Rig::new();
    rig.node.state().status.nodes =
        vec![node("a", NodeState::Up, true), node("b", NodeState::Up, false), node("c", NodeState::Up, true)];
    assert!(rig.run(1, "cluster accept-loss").contains("accept-loss b --yes"));
    rig.node.state().status.nodes[2].reporting = false;
    rig.command(command).output().unwrap();
    rig.node.state().administered.clone()
}

#[test]
fn accept_loss_with_names_gives_up_no_node_that_fell_silent_after_the_preview() {
    let asked = accept_loss_beside_a_restart("cluster accept-loss b --yes");
    assert_eq!(asked, [ClusterCommand::AcceptLoss { lost: vec!["b".into()] }]);
}

#[test]
fn accept_loss_without_names_gives_up_no_node_that_fell_silent_after_the_preview() {
    let asked = accept_loss_beside_a_restart("cluster accept-loss --yes");
    assert_eq!(asked, [], "a node that the operator never saw was given up");
}

#[test]
fn accept_loss_without_names_needs_a_preview_of_those_very_nodes_in_this_epoch() {
    let rig = Rig::new();
    let silence = |silent: &[&str]| {
        let nodes = ["a", "b", "c"].map(|name| node(name, NodeState::Up, !silent.contains(&name)));
        rig.node.state().status.nodes = nodes.into();
    };
    let expect_refusal = |names: &str| {
        assert!(rig.run(1, "cluster accept-loss --yes").contains(&format!("accept-loss {names} --yes")));
        assert_eq!(rig.node.state().administered, []);
    };
    silence(&["b"]);
    // Twice, since the first refusal must not count as a preview.
    expect_refusal("b");
    expect_refusal("b");

    rig.run(1, "cluster accept-loss");
    rig.node.state().status.epoch += 1;
    expect_refusal("b");

    // Somebody else may have made the second preview.
    silence(&["b", "c"]);
    rig.run(1, "cluster accept-loss");
    expect_refusal("b c");

    rig.run(0, "cluster accept-loss b c --yes");
    let both = ClusterCommand::AcceptLoss { lost: vec!["b".into(), "c".into()] };
    assert_eq!(rig.node.state().administered, [both]);
}

#[test]
fn a_removal_that_could_not_be_shown_to_be_harmless_lists_its_disks_and_needs_yes() {
    let rig = Rig::new();
    rig.node.state().stakes.unexamined = vec![kelpie_node_api::DiskRef { name: None, id: 259 }];
    let refusal = rig.command("member remove a b").output().unwrap();
    assert_eq!(refusal.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&refusal.stdout).contains("the disk with id 259"));
    assert_eq!(rig.node.state().administered, []);
    assert!(rig.run(0, "member remove a b --yes").contains("the disk with id 259"));
    let removal = ClusterCommand::Remove { nodes: vec!["a".into(), "b".into()], yes: true };
    assert_eq!(rig.node.state().administered, [removal]);
}

#[test]
fn a_restart_does_not_take_a_node_that_lists_no_members_to_be_back() {
    let rig = Rig::new();
    rig.node.state().status.nodes = vec![node("a", NodeState::Up, true)];
    fs::write(rig.path("restart"), "touch asked; until [ -e restarted ]; do sleep 0.01; done").unwrap();
    std::thread::scope(|scope| {
        let run = scope.spawn(|| rig.run(3, "cluster restart --to 9.9.9 --timeout 3s -- sh restart {node}"));
        while !rig.path("asked").exists() && !run.is_finished() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        rig.node.state().status.nodes.clear();
        fs::write(rig.path("restarted"), "").unwrap();
        assert!(run.join().unwrap().contains("0 nodes done"));
    });
}

#[test]
fn a_note_that_cannot_be_printed_ends_no_command() {
    let rig = Rig::new();
    // The stub lists any node's drives, but this one can't be asked for.
    rig.node.state().status.nodes = vec![node("a/b", NodeState::Down, false)];
    let heard = rig.command("drive list").output().unwrap();
    assert!(String::from_utf8_lossy(&heard.stderr).contains("does not answer"));
    let unheard = rig.command("drive list").stderr(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(unheard.status, heard.status);
}

#[test]
fn a_drain_is_not_done_while_a_drive_may_hide_copies() {
    let rig = Rig::new();
    let with_drive = |state, given_up| {
        let drive = json!({"path": "/a", "state": state, "given_up": given_up, "draining": false, "objects": 0,
            "used_bytes": 0, "free_bytes": 0, "damaged_objects": 0, "write_micros": 0, "moved_bytes": 0});
        let drives = vec![serde_json::from_value(drive).unwrap()];
        rig.node.state().status.nodes = vec![NodeStatus { drives, ..node("a", NodeState::Up, true) }];
    };
    with_drive("missing", true);
    assert!(rig.run(3, "member drain a").contains("kelpie drive remove a /a"));
    with_drive("removed", true);
    let said = rig.run(0, "member drain a");
    assert!(said.contains("has no copies left") && said.contains("erase it"), "{said}");
}
