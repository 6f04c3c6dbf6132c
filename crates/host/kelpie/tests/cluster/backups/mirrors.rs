//! A second site: the copy is whole, can't be written, and takes over when the first cluster is gone.

use std::io::{Read, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use kelpie_client::{Client as Api, Key};
use kelpie_node_api::{DiskCommand, MirrorCommand};
use kelpie_types::{DiskId, DiskLayout, ObjectId, Slot};

use super::link::{Fate, with_fates, with_link};
use super::run_when_unused;
use crate::harness::*;

fn mirror_via(address: &str, to: &Cluster) -> String {
    format!("mirror vm --to {address} --to-token-file {}", to.path("secret").display())
}

fn mirror(to: &Cluster) -> String {
    mirror_via(to.flag(to.other_than(&[]), "api"), to)
}

/// A way to a node's API on which a connection stalls after `limit` bytes. Gives its address, and both ends of that.
fn stalling_link(api: &str, limit: usize) -> (String, Receiver<[TcpStream; 2]>) {
    let (address, api, (stalled, stalls)) = (fresh_address(), api.to_owned(), channel());
    let listener = TcpListener::bind(&address).unwrap();
    thread::spawn(move || {
        for near in listener.incoming() {
            let (near, far, stalled) = (near.unwrap(), TcpStream::connect(&api).unwrap(), stalled.clone());
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || (copy(&mut replies, &mut back), back.shutdown(Shutdown::Both)));
            thread::spawn(move || match copy(&mut (&near).take(limit as u64), &mut &far) {
                Ok(copied) if copied == limit as u64 => drop(stalled.send([near, far])),
                _ => drop(far.shutdown(Shutdown::Write)),
            });
        }
    });
    (address, stalls)
}

#[test]
fn a_mirror_follows_its_disk_refuses_writers_and_takes_over_and_back() {
    let (mut first, second) = (Cluster::start(3), Cluster::start(3));
    let small = first.fill("vm", MIB + SECTOR);
    first.run("snapshot create vm@small");
    first.run("disk limit vm --iops 50000");
    let transfer = |image: &Image, bytes_read: usize| {
        assert_eq!(number(&first.run(&mirror(&second))["bytes_read"]), bytes_read);
        second.assert_holds(1, "vm", image);
        await_copies(&first, &second, 1);
    };
    transfer(&small, MIB + SECTOR);
    let mut image = small.clone();
    image.0.resize(6 * MIB, 0);
    let regrown = image.clone();
    first.run("disk resize vm --size 6M");
    let mut guest = first.connect(0, "vm");
    image.scribble(&mut guest, MIB, 2 * BLOCK);
    image.trim(&mut guest, 0, BLOCK);
    // Zeros that were written must replace data too.
    image.0[BLOCK..3 * BLOCK].fill(0);
    image.0[2 * BLOCK] = 1;
    guest.write(BLOCK, &image[BLOCK..3 * BLOCK]).unwrap();
    drop(guest);
    transfer(&image, 4 * BLOCK);
    run_when_unused(&first, "vm", "snapshot rollback vm@small");
    transfer(&small, 3 * BLOCK + SECTOR);
    first.run("disk resize vm --size 6M");
    transfer(&regrown, 0);

    assert_eq!(second.connect(0, "vm").write(0, &pattern(BLOCK)), Err(nbd::EPERM));
    let delete = format!("snapshot delete vm@{}", second.names("snapshot list vm")[0]);
    for line in
        ["disk attach vm --node n0 --force", "disk resize vm --size 1G", "snapshot create vm@x", &delete]
    {
        second.try_run(line).exits(1).says("is a mirror");
    }
    let back = mirror(&first);
    second.try_run(&back).exits(1).says("is a mirror");

    first.kill(&first.all());
    second.run("disk promote vm");
    assert_eq!(second.run("disk show vm")["limits"]["iops"], 50000);
    let (mut image, mut guest) = (regrown.clone(), second.connect_reserved(0, "vm"));
    assert_same(&guest.read_all(), &image, "the promoted disk");
    image.scribble(&mut guest, 5 * MIB, BLOCK);
    image.trim(&mut guest, 0, 2 * BLOCK);

    first.revive(&first.all());
    first.await_ok();
    // Neither site's timer may overwrite the other now.
    first.try_run(&format!("{} --every 1s", mirror(&second))).exits(1).says("not a mirror");
    second.try_run(&back).exits(1).says("kelpie disk demote");
    first.run("disk demote vm");
    assert!(first.run("disk show vm")["mirror"]["lag_seconds"].is_null(), "it has had no transfer");
    second.run(&back);
    let kept = first.names("snapshot list vm").into_iter().find(|it| it.starts_with("demoted-")).unwrap();
    let rollback = format!("snapshot rollback vm@{kept}");
    first.try_run(&rollback).exits(1).says("kelpie disk promote");
    first.run("disk promote vm");
    first.assert_holds(0, "vm", &image);
    first.assert_holds(0, &format!("vm@{kept}"), &regrown);
    run_when_unused(&first, "vm", &rollback);
    first.assert_holds(0, "vm", &regrown);
}

#[test]
fn the_copy_stays_whole_when_a_transfer_is_overtaken_or_its_gateway_dies() {
    let (first, mut second) = (Cluster::start(3), Cluster::start(5));
    let mut image = first.fill("vm", 12 * MIB);
    first.run(&mirror(&second));
    second.await_five_keepers("vm");
    let mut guest = first.connect_reserved(0, "vm");
    for gateway_dies in [false, true] {
        let before = image.clone();
        image.trim(&mut guest, 11 * MIB, MIB);
        image.scribble(&mut guest, 0, 11 * MIB);
        // By then the trim and the first 8 MiB have been answered.
        let (address, stalls) = stalling_link(second.flag(0, "api"), 9 * MIB);
        let stalling = mirror_via(&address, &second);
        thread::scope(|scope| {
            let transfer = scope.spawn(|| first.try_run(&stalling));
            let link = stalls.recv_timeout(GIVE_UP).unwrap();
            second.assert_holds(1, "vm", &before);
            if gateway_dies {
                second.kill(&[0]);
                second.run("disk promote vm");
                second.assert_holds(1, "vm", &before);
            } else {
                image.scribble(&mut guest, 11 * MIB, MIB);
                first.run(&mirror_via(second.flag(1, "api"), &second));
                second.assert_holds(1, "vm", &image);
            }
            drop(link.map(|end| end.shutdown(Shutdown::Both)));
            transfer.join().unwrap().exits(3);
        });
    }
}

#[test]
fn a_new_secret_at_the_second_site_costs_no_full_transfer_and_leaves_no_snapshot() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    first.fill("vm", 4 * BLOCK);
    first.run(&mirror(&second));
    second.shell("$KELPIE secret >secret.new; mv secret.new secret");
    until("the node to take it", || second.try_run("disk list").code, |&code| code == Some(0));
    assert_eq!(first.run(&mirror(&second))["bytes_read"], 0);
    assert_eq!(first.names("snapshot list vm").len(), 1);
}

#[test]
fn a_timer_keeps_the_copy_and_its_metric_up_to_date_until_the_copy_is_promoted() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let mut image = first.fill("vm", 4 * BLOCK);
    let issue = |nth: usize| {
        let token = second.run(&format!("token create site-{nth} --role disk-manager"));
        // As some editors would save it.
        std::fs::write(first.path("token"), format!("\u{feff}{}\r\n", token["token"].as_str().unwrap()))
            .unwrap();
    };
    issue(0);
    let command = format!("mirror vm --to {} --to-token-file token", second.flag(0, "api"));
    let mut guest = first.connect_reserved(0, "vm");
    thread::scope(|scope| {
        let timer = scope.spawn(|| first.try_run(&format!("{command} --every 1s --metrics-file lag.prom")));
        for nth in 0..3 {
            if nth == 1 {
                issue(1);
                second.run("token revoke site-0");
            }
            image.scribble(&mut guest, 0, BLOCK);
            eventually("the next copy", || {
                let found =
                    second.try_connect(0, "vm")?.read(0, image.len()).map_err(|it| format!("{it:?}"))?;
                compare(&found, &image, "the copy")
            });
        }
        assert!(second.run("disk show vm")["mirror"]["lag_seconds"].is_u64());
        second.run("disk promote vm");
        timer.join().unwrap().exits(1).says("not a mirror");
    });
    second.assert_holds(0, "vm", &image);
    let metrics = std::fs::read_to_string(first.path("lag.prom")).unwrap();
    assert!(metrics.contains("\nkelpie_mirror_snapshot_timestamp_seconds{disk=\"vm\"} "), "{metrics}");
}

/// A reader's leaving takes a moment to be known, and its copy then goes with the next transfer.
#[track_caller]
fn await_copies(from: &Cluster, to: &Cluster, count: usize) {
    eventually("outdated copies to be deleted", || match to.names("snapshot list vm") {
        copies if copies.len() == count => Ok(()),
        copies => Err((copies, from.run(&mirror(to)))),
    });
}

#[track_caller]
fn assert_has_copy(site: &Cluster, image: &Image) {
    let is_it = |name: &String| site.connect(0, &format!("vm@{name}")).read_all() == image.0;
    assert!(site.names("snapshot list vm").iter().any(is_it), "the only copy is gone");
}

fn api_of(cluster: &Cluster) -> Api {
    Api::new(cluster.flag(0, "api"), Key::new(&std::fs::read(cluster.path("secret")).unwrap()))
}

fn with_api<T>(cluster: &Cluster, work: impl AsyncFnOnce(Api) -> T) -> T {
    let api = api_of(cluster);
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work(api))
}

#[test]
fn a_mirror_keeps_its_last_copy_of_a_lost_site_and_of_a_history_that_was_undone() {
    let (lost, second) = (Cluster::start(3), Cluster::start(3));
    let of_lost_site = lost.fill("vm", 4 * BLOCK);
    lost.run(&mirror(&second));
    drop(lost);
    let mut rebuilt = Cluster::start(3);
    let early = rebuilt.fill("vm", 4 * BLOCK);
    rebuilt.run(&mirror(&second));
    assert_has_copy(&second, &of_lost_site);

    let while_off = |cluster: &mut Cluster, line: &str, for_anchor: fn(&Cluster, usize)| {
        cluster.cut_power(&cluster.all());
        for node in cluster.all() {
            cluster.shell(&format!("it={}; {line}", cluster.data(node).display()));
            for_anchor(cluster, node);
        }
        cluster.revive(&cluster.all());
        cluster.confirm_voters();
        cluster.await_ok();
    };
    while_off(&mut rebuilt, "cp -a $it $it.copy", Cluster::back_up_anchor);
    let mut undone = early.clone();
    undone.scribble(&mut rebuilt.connect(0, "vm"), 0, BLOCK);
    rebuilt.run(&mirror(&second));
    assert_eq!(second.names("snapshot list vm").len(), 2, "a power cut ends no history");
    while_off(&mut rebuilt, "rm -r $it; mv $it.copy $it", Cluster::restore_anchor);
    for _ in 0..2 {
        rebuilt.run(&mirror(&second));
    }
    second.assert_holds(0, "vm", &early);
    assert_has_copy(&second, &undone);
    assert_has_copy(&second, &of_lost_site);
    assert_eq!(second.names("snapshot list vm").len(), 3);
}

#[test]
fn a_mirror_keeps_its_last_copy_of_a_disk_whose_name_changes_hands_during_a_transfer() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let mut image = first.fill("vm", BLOCK);
    for moment in 1..8 {
        first.run(&mirror(&second));
        let next = first.fill("next", BLOCK);
        let swap = |piece| {
            if piece == moment {
                first.run(&format!("disk rename vm old-{moment}"));
                first.run("disk rename next vm");
            }
            true
        };
        with_link(second.flag(0, "api"), swap, |address| first.try_run(&mirror_via(address, &second)));
        first.run(&mirror(&second));
        assert_has_copy(&second, &std::mem::replace(&mut image, next));
        second.assert_holds(0, "vm", &image);
    }
}

#[test]
fn a_mirror_that_release_0_2_0_made_is_continued() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let mut image = first.fill("vm", 4 * BLOCK);
    first.run("snapshot create vm@mirror-01234567-0123456789abcdef");
    let original = &first.run("snapshot list vm")[0];
    let [name, content_id] = ["name", "content_id"].map(|field| original[field].as_str().unwrap());
    let (id, hash) =
        (number(&first.run("disk show vm")["id"]), blake3::hash(format!("{name} {content_id}").as_bytes()));
    second.run(&format!("disk create vm --size {}", image.len()));
    second.connect(0, "vm").write(0, &image).unwrap();
    run_when_unused(&second, "vm", &format!("snapshot create vm@copy-{id:x}-{}", &hash.to_hex()[..24]));
    with_api(&second, async |api| {
        api.change("vm", DiskCommand::Mirror(MirrorCommand::Demote)).await.unwrap()
    });

    image.scribble(&mut first.connect_reserved(0, "vm"), 0, BLOCK);
    assert_eq!(first.run(&mirror(&second))["bytes_read"], BLOCK);
    second.assert_holds(0, "vm", &image);
    assert_eq!([&first, &second].map(|site| site.names("snapshot list vm").len()), [1, 1]);
}

#[test]
fn a_failed_transfer_frees_what_it_wrote_and_one_under_way_is_promoted_over_in_one_step() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let cut_off_after = |meanwhile: &dyn Fn(), left: usize| {
        let (address, stalls) = stalling_link(second.flag(0, "api"), 9 * MIB);
        thread::scope(|scope| {
            let transfer = scope.spawn(|| first.try_run(&mirror_via(&address, &second)));
            let link = stalls.recv_timeout(GIVE_UP).unwrap();
            meanwhile();
            drop(link.map(|end| end.shutdown(Shutdown::Both)));
            transfer.join().unwrap().exits(3);
        });
        until(
            "its blocks to be freed",
            || number(&second.run("disk show vm")["allocated"]),
            |&it| it == left,
        );
    };
    let copied = first.fill("vm", 10 * MIB);
    cut_off_after(&|| {}, 0);
    first.run(&mirror(&second));
    first.run("disk resize vm --size 20M");
    Image::zeros(20 * MIB).scribble(&mut first.connect_reserved(0, "vm"), 10 * MIB, 10 * MIB);
    cut_off_after(&|| {}, 10 * MIB);

    let promote =
        async |api: Api| api.change("vm", DiskCommand::Mirror(MirrorCommand::Promote)).await.unwrap();
    cut_off_after(&|| with_api(&second, promote), 10 * MIB);
    second.assert_holds(0, "vm", &copied);
}

#[test]
fn a_transfer_waits_its_turn_at_the_second_site() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let image = first.fill("vm", BLOCK);
    second.run("disk create other --size 1M");
    second.run("snapshot create other@held");
    let (asked, asks) = channel();
    let transfer = || {
        let tell = move |piece| asked.send(piece).is_ok();
        with_link(second.flag(0, "api"), tell, |address| first.try_run(&mirror_via(address, &second)))
    };
    thread::scope(|scope| {
        let waiting = with_api(&second, async |api| {
            let mut sessions = Vec::new();
            while let Ok(session) = api.open("other@held").await {
                sessions.push(session);
            }
            let waiting = scope.spawn(transfer);
            // A transfer that is let in at once has opened the mirror well before this.
            asks.iter().find(|&piece| piece == 30);
            waiting
        });
        waiting.join().unwrap().exits(0);
    });
    second.assert_holds(0, "vm", &image);
}

/// Two sites that mirror to each other would otherwise wait for each other's turns for ever.
#[test]
fn a_transfer_that_waits_for_the_second_site_keeps_no_turn_at_the_first() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let image = first.fill("vm", BLOCK);
    for site in [&first, &second] {
        site.run("disk create other --size 1M");
        site.run("snapshot create other@held");
    }
    let take_turns = async |api: &Api, sessions: &mut Vec<_>| {
        while let Ok(session) = api.open("other@held").await {
            sessions.push(session);
        }
    };
    let (asked, asks) = channel();
    let transfer = || {
        let tell = move |piece| asked.send(piece).is_ok();
        with_link(second.flag(0, "api"), tell, |address| first.try_run(&mirror_via(address, &second)))
    };
    thread::scope(|scope| {
        let (waiting, turns) = with_api(&second, async |far| {
            let (near, mut far_turns, mut near_turns) = (api_of(&first), Vec::new(), Vec::new());
            take_turns(&far, &mut far_turns).await;
            let waiting = scope.spawn(transfer);
            // A transfer that is let in at once has opened the mirror well before this.
            asks.iter().find(|&piece| piece == 30);
            let began = Instant::now();
            while near_turns.len() < far_turns.len() && began.elapsed() < Duration::from_secs(60) {
                take_turns(&near, &mut near_turns).await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            (waiting, [near_turns.len(), far_turns.len()])
        });
        waiting.join().unwrap().exits(0);
        assert_eq!(turns, [32, 32]);
    });
    second.assert_holds(0, "vm", &image);
}

#[test]
fn a_mirror_whose_site_has_lost_blocks_is_sent_again() {
    let (first, mut second) = (Cluster::start(3), Cluster::start(7));
    let image = first.fill("vm", 4 * OBJECT);
    first.run(&mirror(&second));
    second.await_five_keepers("vm");
    second.await_checkpoints();
    second.await_three_copies_and_no_more();
    // The first slot shares its partition with a part of the map, whose loss the next tests are about.
    let of_map = second.holders("vm", 0);
    let mut of_data = (1..4).map(|slot| second.holders("vm", slot * OBJECT));
    let lost = of_data.find(|nodes| nodes.iter().any(|node| !of_map.contains(node))).unwrap();
    second.destroy(&lost);
    let names = Vec::from_iter(lost.iter().map(|node| format!("n{node}"))).join(" ");
    until(
        "the loss to be accepted",
        || second.try_run(&format!("cluster accept-loss --yes {names}")).code,
        |it| *it == Some(0),
    );
    let sent = until("a transfer", || first.try_run(&mirror(&second)), |it| it.code == Some(0));
    assert_eq!(sent.json()["bytes_read"], image.len());
    second.assert_holds(second.other_than(&[]), "vm", &image);
}

/// `disk locate` takes only offsets. So this asks about one that is in the same partition.
fn holders_of_page(site: &Cluster, page: Slot) -> Vec<usize> {
    let disk = DiskId(number(&site.run("disk show vm")["id"]) as u64);
    let partition = |slot| ObjectId::first_in(disk, slot).partition();
    let slot = (0..DiskLayout::STRIPES).find(|&slot| partition(Slot(slot)) == partition(page));
    site.holders("vm", slot.unwrap() as usize * OBJECT)
}

/// Gives two sites and the disk's contents, once the second has lost that page of the mirror's map.
fn lose_page_of_mirror(page: Slot) -> (Cluster, Cluster, Image) {
    let (first, mut second) = (Cluster::start(3), Cluster::start(7));
    // It has a slot in every partition, and its data is in none that has a page of its map.
    let mut image = Image::zeros(DiskLayout::STRIPES as usize * OBJECT);
    first.run(&format!("disk create vm --size {}", image.len()));
    image.scribble(&mut first.connect(0, "vm"), OBJECT, 4 * BLOCK);
    first.await_checkpoints();
    first.run(&mirror(&second));
    second.await_five_keepers("vm");
    second.await_checkpoints();
    second.await_three_copies_and_no_more();
    let lost = holders_of_page(&second, page);
    second.destroy(&lost);
    // Or `accept-loss` would store the page again from a cache.
    let left = second.awake();
    second.kill(&left);
    second.revive(&left);
    let names = Vec::from_iter(lost.iter().map(|node| format!("n{node}"))).join(" ");
    let accept = || second.try_run(&format!("cluster accept-loss --yes {names}")).code;
    until("the loss to be accepted", accept, |it| *it == Some(0));
    await_loss(&second);
    (first, second, image)
}

fn await_loss(site: &Cluster) {
    until("the loss to be found", || site.try_run("check --quick").stdout, |it| it.contains("0 good copies"));
}

#[track_caller]
fn assert_is_refused_for_its_map(first: &Cluster, second: &Cluster) {
    let snapshots = || [first, second].map(|site| site.names("snapshot list vm"));
    let before = snapshots();
    first.try_run(&mirror(second)).exits(1).says("part of the map").says("kelpie disk rename vm");
    assert_eq!(snapshots(), before);
}

#[test]
fn a_mirror_that_has_lost_a_page_of_its_map_takes_no_copy_until_it_is_renamed() {
    let (first, second, image) = lose_page_of_mirror(Slot::FIRST_PAGE);
    assert_is_refused_for_its_map(&first, &second);
    // With no base, everything would be sent anyway.
    first.run(&format!("snapshot delete vm@{}", first.names("snapshot list vm")[0]));
    assert_is_refused_for_its_map(&first, &second);
    second.run("disk rename vm harmed");
    first.run(&mirror(&second));
    second.assert_holds(second.other_than(&[]), "vm", &image);
}

#[test]
fn a_mirror_that_has_lost_the_top_of_its_map_takes_no_copy_until_it_is_renamed() {
    let (first, mut second, image) = lose_page_of_mirror(Slot::ROOT);
    // With it in no cache, the mirror can't even be described.
    let left = second.awake();
    left.iter().for_each(|&node| second.stop(node));
    second.revive(&left);
    await_loss(&second);
    assert_is_refused_for_its_map(&first, &second);
    second.run("disk rename vm harmed");
    first.run(&mirror(&second));
    second.assert_holds(second.other_than(&[]), "vm", &image);
    second.run("disk delete harmed --with-snapshots");
}

#[test]
fn a_copy_outlasts_later_transfers_for_as_long_as_it_has_a_reader() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let opened = first.fill("vm", BLOCK);
    first.run(&mirror(&second));
    let (mut reader, mut image) = (second.connect(1, "vm"), opened.clone());
    let mut guest = first.connect_reserved(0, "vm");
    for _ in 0..2 {
        image.scribble(&mut guest, 0, BLOCK);
        first.run(&mirror(&second));
        assert_eq!(second.names("snapshot list vm").len(), 2);
    }
    assert_same(&reader.read_all(), &opened, "the copy that was opened");
    drop(reader);
    await_copies(&first, &second, 1);
    assert_eq!(first.names("snapshot list vm").len(), 1);
}

#[test]
fn a_first_transfer_whose_last_command_comes_late_publishes_no_zeros() {
    let (first, second) = (Cluster::start(3), Cluster::start(3));
    let image = first.fill("vm", BLOCK);
    first.run("disk limit vm --iops 54321");
    // The copy is published just after it has been given its limits. A handshake's encrypted records are shorter.
    let last_command = std::sync::OnceLock::new();
    let fate = |piece: &[u8]| {
        let has_limits =
            || second.names("disk list") == ["vm"] && second.run("disk show vm")["limits"]["iops"] == 54321;
        let is_late = piece[0] == 23 && piece.len() > 300 && has_limits() && last_command.set(()).is_ok();
        if is_late { Fate::Late } else { Fate::Passed }
    };
    with_fates(second.flag(0, "api"), fate, |api| first.try_run(&mirror_via(api, &second))).exits(3);
    assert_eq!(second.names("snapshot list vm"), [""; 0]);
    first.run(&mirror(&second));
    second.assert_holds(0, "vm", &image);
}

#[test]
fn a_demotion_is_refused_if_its_own_snapshot_lacks_the_last_writes() {
    let cluster = Cluster::start(3);
    let (image, meanwhile) = (std::sync::Mutex::new(cluster.fill("vm", BLOCK)), std::sync::Once::new());
    let step = |_| {
        if !cluster.names("snapshot list vm").is_empty() {
            meanwhile.call_once(|| {
                image.lock().unwrap().scribble(&mut cluster.connect(0, "vm"), 0, BLOCK);
                run_when_unused(&cluster, "vm", "snapshot create vm@job");
            });
        }
        true
    };
    with_link(cluster.flag(0, "api"), step, |api| cluster.try_run(&format!("--api {api} disk demote vm")))
        .exits(1);
    assert_eq!(cluster.names("snapshot list vm"), ["job"]);
    cluster.run("disk demote vm");
    cluster.assert_holds(0, &format!("vm@{}", cluster.names("snapshot list vm")[1]), &image.lock().unwrap());
}
