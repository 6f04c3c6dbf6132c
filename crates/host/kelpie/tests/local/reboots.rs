//! `kelpie up` on a machine that was rebooted, with so few voters that they ask to be confirmed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::Cluster;

fn image() -> Vec<u8> {
    (0..1 << 20).map(|index: u32| (index % 251) as u8).collect()
}

impl Cluster {
    fn with_a_disk(nodes: u16) -> Self {
        let cluster = Self::new();
        cluster.run(0, &format!("up --nodes {nodes} --base-port {} --detach", cluster.base_port));
        fs::write(cluster.home.path().join("in"), image()).unwrap();
        cluster.run(0, "disk import in a");
        cluster
    }

    /// Kills these nodes, and erases their markers.
    fn reboot(&self, nodes: impl IntoIterator<Item = u16>) {
        for index in nodes {
            let files = fs::read_dir(format!("/proc/{}/fd", self.pid(index.into()))).unwrap();
            let files = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok());
            let markers: Vec<_> =
                files.filter(|file| file.starts_with(kelpie_os::default_run_dir())).collect();
            assert!(!markers.is_empty());
            self.crash(index);
            markers.iter().for_each(|marker| fs::remove_file(marker).unwrap());
        }
    }

    fn folder(&self, name: &str) -> std::path::PathBuf {
        self.manifest_path().with_file_name(name)
    }

    #[track_caller]
    fn in_folder(&self, line: &str) {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-c", line]).current_dir(self.folder("")).status().unwrap().success());
    }

    #[track_caller]
    fn expect_back(&self, up: &str) {
        assert!(self.run(0, up).contains("Confirmed the voters"));
        self.run(0, "disk export a out");
        assert!(fs::read(self.home.path().join("out")).unwrap() == image());
    }
}

#[test]
fn up_brings_three_or_four_nodes_back_after_a_reboot_and_can_add_one() {
    let cluster = Cluster::with_a_disk(3);
    cluster.reboot(0..3);
    cluster.expect_back("up --detach");
    cluster.reboot(0..3);
    cluster.expect_back("up --detach --nodes 4");
    cluster.reboot(0..4);
    cluster.expect_back("up --detach");
}

#[test]
fn up_brings_back_the_four_that_a_removal_has_left() {
    let cluster = Cluster::with_a_disk(5);
    cluster.crash(0);
    cluster.run(0, "member remove n0 --yes");
    cluster.reboot(1..5);
    cluster.expect_back("up --detach");
}

#[test]
fn up_brings_back_three_of_which_two_were_emptied() {
    let cluster = Cluster::with_a_disk(3);
    cluster.reboot(0..3);
    ["n0", "n1"].into_iter().for_each(|name| fs::remove_dir_all(cluster.folder(name)).unwrap());
    cluster.expect_back("up --detach");
}

/// The three that were there first start on their folders of that time, and the one that knows better can't start.
#[test]
fn up_does_not_confirm_voters_that_lack_one_of_its_nodes() {
    let cluster = Cluster::with_a_disk(3);
    cluster.run(0, "down");
    cluster.in_folder("mkdir old && cp -a n0 n1 n2 anchor-n[012]-* old");
    cluster.run(0, "up --detach --nodes 4");
    cluster.reboot(0..4);
    cluster.in_folder("rm -r n0 n1 n2 anchor-n[012]-* n3/member-* && mv old/* .");

    let mut up = cluster.command("up").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(up.stderr.take().unwrap()).lines().map(Result::unwrap);
    let verdict = notes.find(|line| line.contains("Confirmed") || line.contains("Waiting for you"));
    up.kill().unwrap();
    up.wait().unwrap();
    assert!(verdict.is_some_and(|line| line.contains("kelpie cluster confirm-voter")));
}

/// Five voters ask too, since a copy of a folder may be an old one.
#[test]
fn up_brings_back_five_whose_folders_were_copied() {
    let cluster = Cluster::with_a_disk(5);
    cluster.reboot(0..5);
    cluster.in_folder("mkdir old && mv n0 n1 n2 n3 n4 old && cp -a old/* .");
    cluster.expect_back("up --detach");
    cluster.reboot(0..5);
    assert!(!cluster.run(0, "up --detach").contains("Confirmed the voters"));
}

/// Bug 625. One node is on a folder that has since been replaced.
#[test]
fn up_brings_back_three_of_which_one_waits_to_be_admitted() {
    let cluster = Cluster::with_a_disk(3);
    cluster.run(0, "down");
    cluster.in_folder("mv n1 backup");
    cluster.run(0, "up --detach");
    cluster.run(0, "down");
    cluster.in_folder("rm -r n1 && mv backup n1");
    cluster.expect_back("up --detach");
}
