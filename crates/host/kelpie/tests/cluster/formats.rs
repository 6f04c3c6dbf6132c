//! Folders that released versions wrote must open whole, for ever. `../formats/README.md` describes them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use serde_json::Value;

use crate::harness::nbd::Client;
use crate::harness::network::in_namespaces;
use crate::harness::{BLOCK, Cluster, Image, MIB, OBJECT, SECTOR, assert_same, eventually, number, until};

/// What older folders are converted to.
const OLDEST_FORMAT: usize = 11;
const NEWEST_FORMAT: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// As after an upgrade and a reboot.
    InPlace,
    /// The same, but the power fails again and again while the folders are converted.
    Interrupted,
    /// As after a restore of the old release's backup.
    FromBackup,
}

struct Upgraded {
    cluster: Cluster,
    contents: Value,
    /// What each disk and snapshot should hold.
    volumes: Vec<(String, Image)>,
}

fn nodes(list: &Value) -> Vec<usize> {
    list.as_array().unwrap().iter().map(number).collect()
}

/// Each run is a write's number and a count of sectors. A sector repeats that number and its own.
fn image(runs: &Value) -> Image {
    let writes = runs.as_array().unwrap().iter().flat_map(|run| vec![number(&run[0]); number(&run[1])]);
    let sector = |(sector, write): (usize, usize)| {
        let word = if write == 0 { 0 } else { (sector << 32 | write) as u64 };
        word.to_le_bytes().repeat(SECTOR / 8)
    };
    Image(writes.enumerate().flat_map(sector).collect())
}

impl Upgraded {
    fn unpack(archive: &str, start: Start) -> Self {
        let mut cluster = Cluster::plan(0, &[]);
        cluster.shell("mount -t tmpfs run /run && ip link set lo up");
        cluster.shell(&format!("tar -xf {}/tests/formats/{archive}.tar.xz", env!("CARGO_MANIFEST_DIR")));
        if start != Start::FromBackup {
            // These hold their own birth times, by which a node would tell that it is on a copy.
            cluster.shell("find . -name origin -delete");
        }
        let contents: Value =
            serde_json::from_slice(&fs::read(cluster.path("contents.json")).unwrap()).unwrap();
        for planned in contents["nodes"].as_array().unwrap() {
            let node = cluster.plan_node();
            for (service, flag) in ["listen", "api", "nbd"].into_iter().enumerate() {
                cluster.set_flag(node, flag, format!("127.0.0.1:{}", 7400 + 3 * node + service));
            }
            let sockets = format!("/run/kelpie/n{node}");
            fs::create_dir_all(&sockets).unwrap();
            cluster.set_flag(node, "socket-dir", sockets);
            for drive in planned["drives"].as_array().unwrap() {
                cluster.plan_drive(node, drive.as_str().unwrap());
            }
        }
        let volumes = contents["volumes"].as_object().unwrap();
        let volumes = volumes.iter().map(|(name, runs)| (name.clone(), image(runs))).collect();
        Self { cluster, contents, volumes }
    }

    /// Those that are absent get no flags, and so must be converted on their peers' word.
    fn start(&mut self, start: Start, flags: &[&str]) {
        let absent = [nodes(&self.contents["away"]), nodes(&self.contents["given_up"])].concat();
        let present: Vec<_> = self.cluster.all().into_iter().filter(|node| !absent.contains(node)).collect();
        if start == Start::Interrupted {
            for millis in [5, 10, 20, 40, 80, 160, 320, 640, 1280] {
                for &node in &present {
                    fs::create_dir_all(self.cluster.flag(node, "run-dir")).unwrap();
                    self.cluster.spawn_with(node, flags);
                }
                std::thread::sleep(Duration::from_millis(millis));
                self.cluster.cut_power(&present);
            }
        }
        present.iter().for_each(|&node| self.cluster.spawn_with(node, flags));
        if start == Start::FromBackup {
            self.cluster.confirm_voters();
        }
        self.cluster.await_ok();
    }

    /// Each VM finds its disk where it was, unless it was told of writes that may be lost.
    fn check_and_end_reservations(&self) {
        let cluster = &self.cluster;
        for (disk, reservation) in self.contents["reservations"].as_object().unwrap() {
            let (node, export) = (number(&reservation["node"]), reservation["export"].as_str().unwrap());
            let image = &self.volumes.iter().find(|(name, _)| name == disk).unwrap().1;
            if reservation["lost_writes"] == true {
                if let Ok(mut deceived) = cluster.try_connect(node, export) {
                    assert!(
                        deceived.flush().is_err() && deceived.read(0, BLOCK).is_err(),
                        "{disk} is served"
                    );
                }
            } else if reservation["migrating_to"].is_null() {
                cluster.try_run(&format!("disk delete {disk}")).exits(1);
                // Before 0.4.0, a part with a socket had a name too.
                if !kelpie_node_api::is_for_socket(export) {
                    assert_same(&cluster.connect(node, export).read_all(), image, disk);
                }
            }
            if let Some(path) = reservation["socket"].as_str() {
                let mut client = eventually("a VM's socket", || Client::connect_unix(Path::new(path), ""));
                assert_same(&client.read_all(), image, path);
            }
            if let Some(path) = reservation["vhost"].as_str() {
                until("a VM's vhost-user socket", || Path::new(path).exists(), |exists| *exists);
            }
            if !reservation["outage"].is_null() {
                assert_eq!(
                    cluster.run(&format!("disk show {disk}"))["reservation"]["outage"],
                    reservation["outage"]
                );
            }
            if let Some(destination) = reservation["migrating_to"].as_u64() {
                cluster.release(disk, destination as usize);
            }
            cluster.release(disk, node);
        }
    }

    fn check_every_byte(&self) {
        let cluster = &self.cluster;
        let disks = self.volumes.iter().map(|(name, _)| name.as_str()).filter(|name| !name.contains('@'));
        assert_eq!(cluster.names("disk list"), disks.collect::<Vec<_>>());
        for (name, image) in &self.volumes {
            cluster.run(&format!("disk export {name} exported"));
            assert_same(&fs::read(cluster.path("exported")).unwrap(), image, name);
            fs::remove_file(cluster.path("exported")).unwrap();
        }
        assert!(number(&cluster.run("check")["objects"]) > 0);
    }

    /// New writes, snapshots, clones and deletions, on top of the old release's objects.
    fn carry_on(&mut self) {
        let (cluster, node) = (&self.cluster, self.cluster.other_than(&[]));
        cluster.run("snapshot delete plain@one");
        cluster.run("disk clone plain@three young");
        let old = |name: &str| self.volumes.iter().find(|it| it.0 == name).unwrap().1.clone();
        let born = [("young".to_owned(), old("plain@three")), ("plain@upgraded".to_owned(), old("plain"))];
        cluster.run("snapshot create plain@upgraded");
        self.volumes.retain(|(name, _)| name != "plain@one");
        self.volumes.extend(born);
        for (disk, image) in self.volumes.iter_mut().filter(|(name, _)| !name.contains('@')) {
            let mut client = cluster.connect_reserved(node, disk);
            for slot in (0..image.len()).step_by(OBJECT) {
                image.scribble(&mut client, slot + 8 * BLOCK + SECTOR, 2 * BLOCK);
                image.scribble(&mut client, slot + 32 * BLOCK, MIB / 8);
            }
            drop(client);
            cluster.release(disk, node);
        }
    }

    /// Format 9 had neither.
    fn check_labels_and_tokens(&self) {
        let (cluster, Some(tokens)) = (&self.cluster, self.contents["tokens"].as_object()) else { return };
        assert_eq!(cluster.run("disk show renamed")["labels"]["tenant"], "harbor");
        for (name, code) in [("valid", 0), ("revoked", 1)] {
            let (token, api) = (&tokens[name], cluster.flag(cluster.other_than(&[]), "api"));
            cluster.try_shell(&format!("KELPIE_TOKEN={token} $KELPIE --api {api} disk list")).exits(code);
        }
    }

    fn raise_the_format_and_cut_the_power(&mut self, before: usize) {
        let cluster = &mut self.cluster;
        assert_eq!(number(&cluster.await_ok()["format"]), before);
        if before < NEWEST_FORMAT {
            cluster.run("cluster upgrade");
        }
        cluster.cut_power(&cluster.all());
        cluster.revive(&cluster.all());
        assert_eq!(number(&cluster.await_ok()["format"]), NEWEST_FORMAT);
    }

    fn bring_back_the_absent(&mut self) {
        self.cluster.revive(&nodes(&self.contents["away"]));
        nodes(&self.contents["given_up"]).into_iter().for_each(|node| self.cluster.rejoin(node));
        self.cluster.await_ok();
    }
}

fn opens_whole(archive: &str, start: Start) {
    in_namespaces(|| {
        let mut upgraded = Upgraded::unpack(archive, start);
        let format: usize = archive.split_once('/').unwrap().0.parse().unwrap();
        upgraded.start(start, if format >= OLDEST_FORMAT { &[] } else { &["--convert"] });
        upgraded.check_and_end_reservations();
        upgraded.check_every_byte();
        if format >= 12 {
            // The restore has suspended them.
            upgraded.cluster.run("token confirm valid");
        }
        upgraded.check_labels_and_tokens();
        upgraded.carry_on();
        upgraded.bring_back_the_absent();
        upgraded.cluster.await_checkpoints();
        upgraded.check_every_byte();
        if format > 9 {
            upgraded.raise_the_format_and_cut_the_power(format.max(OLDEST_FORMAT));
            upgraded.check_every_byte();
            upgraded.check_labels_and_tokens();
        }
    });
}

#[test]
fn format_9_opens_after_a_clean_stop_and_a_node_that_was_away_follows() {
    opens_whole("9/stopped", Start::InPlace);
}

#[test]
fn format_9_opens_after_a_power_cut() {
    opens_whole("9/power-cut", Start::InPlace);
}

#[test]
fn format_9_opens_although_the_power_fails_during_its_conversion() {
    opens_whole("9/power-cut", Start::Interrupted);
}

#[test]
fn format_9_opens_from_a_backup() {
    opens_whole("9/power-cut", Start::FromBackup);
}

#[test]
fn format_9_opens_after_a_salvage_and_the_hosts_that_were_given_up_rejoin() {
    opens_whole("9/salvaged", Start::InPlace);
}

#[test]
fn format_9_opens_in_the_middle_of_a_salvage() {
    opens_whole("9/mid-salvage", Start::InPlace);
}

#[test]
fn format_9_opens_although_the_power_fails_while_its_salvage_is_finished() {
    opens_whole("9/mid-salvage", Start::Interrupted);
}

#[test]
fn format_10_opens_after_a_clean_stop_and_a_node_that_was_away_follows() {
    opens_whole("10/stopped", Start::InPlace);
}

#[test]
fn format_10_opens_although_the_power_fails_again_and_again() {
    opens_whole("10/power-cut", Start::Interrupted);
}

#[test]
fn format_10_opens_from_a_backup() {
    opens_whole("10/power-cut", Start::FromBackup);
}

#[test]
fn format_10_opens_after_a_resume_and_the_hosts_that_missed_it_follow() {
    opens_whole("10/resumed", Start::InPlace);
}

#[test]
fn format_10_opens_after_a_salvage_and_the_hosts_that_were_given_up_rejoin() {
    opens_whole("10/salvaged", Start::InPlace);
}

#[test]
fn format_11_opens_after_a_clean_stop_and_a_node_that_was_away_follows() {
    opens_whole("11/stopped", Start::InPlace);
}

#[test]
fn format_11_opens_although_the_power_fails_again_and_again() {
    opens_whole("11/power-cut", Start::Interrupted);
}

#[test]
fn format_11_opens_from_a_backup() {
    opens_whole("11/power-cut", Start::FromBackup);
}

#[test]
fn format_11_opens_after_a_resume_and_the_hosts_that_missed_it_follow() {
    opens_whole("11/resumed", Start::InPlace);
}

#[test]
fn format_11_opens_after_a_salvage_and_the_hosts_that_were_given_up_rejoin() {
    opens_whole("11/salvaged", Start::InPlace);
}

/// From this format on a folder misses its anchor, which the archives lack. So each is opened as a backup.
#[test]
fn format_12_opens_from_a_backup() {
    opens_whole("12/power-cut", Start::FromBackup);
}

#[test]
fn format_12_opens_after_a_salvage_and_the_hosts_that_were_given_up_rejoin() {
    opens_whole("12/salvaged", Start::FromBackup);
}

/// Bug 4200.
#[test]
fn format_12_opens_with_frames_torn_over_an_earlier_lap() {
    opens_whole("12/torn", Start::FromBackup);
}

#[test]
fn an_old_folder_is_left_alone_until_an_operator_or_a_converted_peer_speaks_for_it() {
    in_namespaces(|| {
        for archive in ["9/stopped", "10/stopped"] {
            let cluster = &mut Upgraded::unpack(archive, Start::InPlace).cluster;
            let list = "find n1 n1-? -type f ! -empty -exec sha256sum {} + | sort";
            cluster.shell(&format!("{list} > before"));
            let said = cluster.refused_start(1);
            assert!(said.contains("`kelpie cluster upgrade`") && said.contains("--convert"), "{said}");
            cluster.shell(&format!("{list} | diff before -"));
            cluster.revive_with(0, "--convert");
            cluster.revive(&cluster.all()[1..]);
            assert_eq!(cluster.await_ok()["format"], 11);
        }
    });
}
