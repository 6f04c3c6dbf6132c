//! "Full drives refuse writes, and nothing else", however often the guest tries again.

use kelpie_node_api::{DiskCommand, IoError};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Overwrites;

use crate::rig::*;

/// A guest fills three drives, and then has this many more writes refused. Each refusal costs a takeover.
fn after_refused_writes(seed: u64, refusals: usize) -> Vec<String> {
    let layout = Layout { cache_size: 256 << 20, drive_sizes: vec![48 << 20; 3], ..Layout::of(3) };
    Cluster::simulate(seed, layout, async |cluster| {
        create(&cluster, "bystander", 1).await.write(0, block(7)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let hog = create(&cluster, "disk", 0).await;
        let (mut written, mut refused, mut wrongs) = (0, 0, Vec::new());
        while refused <= refusals {
            match hog.write(written * 4 * BLOCK as u64, block(written + 1).repeat(4)).await {
                Ok(()) => written += 1,
                Err(IoError::NoSpace) => refused += 1,
                Err(error) => panic!("{error}"),
            }
        }
        if let Err(error) = hog.read(0, BLOCK).await {
            wrongs.push(format!("the guest can't read: {error}"));
        }
        drop(hog);
        cluster.sleep(secs(600)).await;
        let server = cluster.server(2);
        if let Err(error) = server.open("bystander").await {
            wrongs.push(format!("another disk can't be opened: {error}"));
        }
        if let Err(error) = server.execute("disk", DiskCommand::Delete { with_snapshots: false }).await {
            wrongs.push(format!("the disk can't be deleted: {error}"));
        }
        wrongs
    })
}

#[test]
fn reads_and_deletes_go_on_after_forty_refused_writes() {
    assert_eq!(after_refused_writes(1, 40), [""; 0]);
}

/// Among twelve hosts, something else fills the drives of `full` of a busy disk's keepers. Then its gateway dies.
fn after_the_gateway_dies(seed: u64, full: usize) -> Vec<String> {
    let layout = Layout { cache_size: 256 << 20, repair_after: secs(60), ..Layout::of(12) };
    Cluster::simulate(seed, layout, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let keepers = draw_log(&cluster, "disk", &guest, 0).await;
        for &index in keepers.iter().filter(|&&index| index != 0).take(full) {
            let drive = cluster.machine(index).drive();
            drive.set_capacity(drive.used_space());
        }
        for number in 0..800 {
            guest.write(number * 4 * BLOCK as u64, block(1).repeat(4)).await.unwrap();
        }
        cluster.machine(0).kill();
        cluster.sleep(secs(600)).await;
        let (server, mut wrongs) = (cluster.server(2), Vec::new());
        if let Err(error) = server.open("disk").await {
            wrongs.push(format!("it can't be opened: {error}"));
        }
        if let Err(error) = server.execute("disk", DiskCommand::Delete { with_snapshots: false }).await {
            wrongs
                .push(format!("it can't be deleted: {:?}, {error}", server.status().await.unwrap().problems));
        }
        wrongs
    })
}

#[test]
fn a_disk_outlives_its_gateway_with_two_full_keepers_and_nine_hosts_that_have_room() {
    let wrongs = after_the_gateway_dies(1, 2);
    assert!(wrongs.is_empty(), "two full keepers stop the disk: {wrongs:#?}");
}

#[test]
fn a_disk_outlives_its_gateway_with_one_full_keeper() {
    assert_eq!(after_the_gateway_dies(1, 1), [""; 0]);
}

/// Before the dead gateway is `out`, placement offers no other keeper.
#[test]
fn a_tail_that_two_full_keepers_refuse_is_read_at_once_and_survives_two_more_losses() {
    Cluster::simulate(
        2,
        Layout { cache_size: 256 << 20, repair_after: secs(600), ..Layout::of(9) },
        async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            let mut others = draw_log(&cluster, "disk", &guest, 0).await;
            others.retain(|&index| index != 0);
            for drive in others[..2].iter().map(|&index| cluster.machine(index).drive()) {
                drive.set_capacity(drive.used_space());
            }
            for number in 0..800 {
                guest.write(number * 4 * BLOCK as u64, block(number + 1).repeat(4)).await.unwrap();
            }
            cluster.machine(0).kill();
            let reader = cluster.nodes().find(|index| *index != 0 && !others.contains(index)).unwrap();
            let guest = cluster.server(reader).open("disk").await.expect("four hosts have room");
            assert_eq!(read_number(&guest, 799 * 4 * BLOCK as u64).await, 800);
            others[2..].iter().for_each(|&index| cluster.destroy(index));
            cluster.start(0);
            for number in 0..800 {
                assert_eq!(read_number(&guest, number * 4 * BLOCK as u64).await, number + 1);
            }
        },
    );
}

/// Two hosts of three are full, and the third takes writes that never commit. Then the gateway restarts.
#[test]
fn writes_that_only_one_keeper_took_do_not_stop_the_next_takeover() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        for drive in (1..3).map(|index| cluster.machine(index).drive()) {
            drive.set_capacity(drive.used_space());
        }
        let writes = (1..400).map(|number| guest.write(number * 4 * BLOCK as u64, block(2).repeat(4)));
        assert!(cluster.rt().timeout(secs(1) / 2, futures::future::join_all(writes)).await.is_err());
        cluster.machine(0).kill();
        cluster.start(0);
        let guest = cluster.server(1).open("disk").await.expect("every keeper answers");
        assert_eq!(read_number(&guest, 0).await, 1);
        drop(guest);
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
    });
}

/// Two hosts of five are full, and a third dies with a long tail, which was written `depth` writes at a time. Says
/// whether the disk opens before there is room.
fn opens_with_room_on_two_hosts(depth: usize) -> bool {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let drives = [3, 4].map(|index| cluster.machine(index).drive());
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let write = |&number: &u64| guest.write(number * 4 * BLOCK as u64, block(number + 1).repeat(4));
        for numbers in Vec::from_iter(0..400).chunks(depth) {
            futures::future::try_join_all(numbers.iter().map(write)).await.unwrap();
        }
        cluster.machine(0).kill();
        let expect_writes = async |guest: kelpie_sim::Guest| {
            for number in 0..400 {
                assert_eq!(read_number(&guest, number * 4 * BLOCK as u64).await, number + 1);
            }
        };
        let mut opens = true;
        for node in [1, 3] {
            match cluster.server(node).open("disk").await {
                Ok(guest) => expect_writes(guest).await,
                Err(_) => opens = false,
            }
        }
        drives[0].mend();
        expect_writes(cluster.server(1).open("disk").await.expect("three hosts have room")).await;
        opens
    })
}

#[test]
fn a_disk_outlives_its_gateway_when_only_two_hosts_have_room() {
    assert!(opens_with_room_on_two_hosts(1), "a takeover waits for room on a third host");
}

#[test]
fn disks_are_read_and_deleted_after_a_host_of_a_full_cluster_has_died() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        let names = ["a", "b", "c", "d"];
        let guests = futures::future::join_all(names.map(|name| create(&cluster, name, 0))).await;
        for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
            drive.set_capacity(drive.used_space() + (16 << 20));
        }
        let fill = async |guest: &kelpie_sim::Guest| {
            let mut saved = 0;
            while guest.write(saved * 4 * BLOCK as u64, block(saved + 1).repeat(4)).await.is_ok() {
                saved += 1;
            }
            saved
        };
        let saved = futures::future::join_all(guests.iter().map(fill)).await;
        cluster.machine(0).kill();
        for (name, saved) in names.into_iter().zip(saved) {
            let guest = cluster.server(1).open(name).await.expect("a takeover waits for room");
            for number in 0..saved {
                assert_eq!(read_number(&guest, number * 4 * BLOCK as u64).await, number + 1);
            }
        }
        execute(&cluster, "a", DiskCommand::Delete { with_snapshots: false }).await;
    });
}

// Known issue: bug 165.
#[test]
#[should_panic(expected = "a takeover waits for room on a third host")]
fn a_disk_outlives_a_gateway_that_dies_in_a_burst_when_only_two_hosts_have_room() {
    assert!(opens_with_room_on_two_hosts(400), "a takeover waits for room on a third host");
}

#[test]
fn a_disk_whose_tail_only_two_hosts_have_room_for_is_whole_once_a_third_has() {
    opens_with_room_on_two_hosts(400);
}

#[test]
fn a_trim_passes_a_write_that_the_keepers_have_refused() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let (guest, rt) = (create(&cluster, "disk", 0).await, cluster.rt());
        for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
            drive.set_capacity(drive.used_space());
        }
        for number in 0..4096 {
            let mut write = std::pin::pin!(guest.write(number * 4 * BLOCK as u64, block(1).repeat(4)));
            if rt.timeout(secs(5), write.as_mut()).await.is_err() {
                let trimmed = rt.timeout(secs(10), guest.zero(SIZE - SLOT, SLOT)).await;
                return assert_eq!(trimmed, Ok(Ok(())), "a trim waits for a withheld write");
            }
        }
        unreachable!("the drives never filled");
    });
}

/// What befalls a VM's gateway while it withholds a write that trims have passed.
#[derive(Clone, Copy, Debug)]
enum Sequel {
    Nothing,
    /// It is cut off with a trim under way, and a snapshot through another node takes its log.
    LosesTheLog,
}

fn trim_past_a_withheld_write(seed: u64, sequel: Sequel, finds_room: bool) {
    Cluster::simulate(seed, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        let (guest, rt) = (create_reserved(&cluster, "disk", 0).await, cluster.rt());
        write_slots(&guest, 3, 7).await;
        let drives = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive()));
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let mut offsets = (3 * SLOT..SIZE).step_by(4 * BLOCK);
        let (offset, write) = loop {
            let offset = offsets.next().expect("the drives never filled");
            let mut write = Box::pin(guest.write(offset, block(1).repeat(4)));
            if rt.timeout(secs(4), write.as_mut()).await.is_err() {
                break (offset, write);
            }
        };
        for slot in 0..2 {
            assert_eq!(rt.timeout(secs(2), guest.zero(slot * SLOT, SLOT)).await, Ok(Ok(())));
        }
        expect_slots(&guest, 2, 0).await;
        let mut overlapping = Box::pin(guest.zero(offset, BLOCK as u64));
        rt.timeout(secs(1), overlapping.as_mut()).await.expect_err("a trim passed a write to its block");

        let last_trim = guest.zero(2 * SLOT, SLOT);
        let last_trim = match sequel {
            Sequel::Nothing => Box::pin(last_trim),
            Sequel::LosesTheLog => {
                cluster.machine(0).set_isolated(true);
                let mut last_trim = Box::pin(last_trim);
                rt.timeout(secs(1) / 10, last_trim.as_mut()).await.unwrap_err();
                let command = DiskCommand::CreateSnapshot { snapshot: "s".into() };
                cluster.server(1).execute("disk", command).await.unwrap();
                cluster.machine(0).set_isolated(false);
                last_trim
            }
        };
        let make_room = || drives.iter().for_each(|drive| drive.set_capacity(1 << 40));
        if finds_room {
            cluster.sleep(secs(2)).await;
            make_room();
        }
        let (written, trimmed, overlapped) = futures::join!(write, last_trim, overlapping);
        println!("seed {seed}, {sequel:?}, {finds_room}: {written:?} {trimmed:?} {overlapped:?}");
        assert!(!finds_room || [written, trimmed, overlapped] == [Ok(()); 3]);
        make_room();

        cluster.start(0);
        cluster.sleep(secs(10)).await;
        let guest = open_reserved(&cluster, "disk", 1).await;
        expect_slots(&guest, 2 + u64::from(trimmed.is_ok()), 0).await;
        assert!(overlapped.is_err() || read_number(&guest, offset).await == 0);
        assert_eq!(read_number(&guest, offset + BLOCK as u64).await, u64::from(written.is_ok()));
    });
}

#[test]
fn a_withheld_write_that_trims_have_passed_is_answered_only_if_it_is_saved() {
    for seed in 0..3 {
        for sequel in [Sequel::Nothing, Sequel::LosesTheLog] {
            [true, false]
                .into_iter()
                .for_each(|finds_room| trim_past_a_withheld_write(seed, sequel, finds_room));
        }
    }
}

/// Bug 3300. As on btrfs after a snapshot, overwrites have used up all but the last of the room.
#[test]
fn reads_starts_and_deletes_go_on_where_overwriting_takes_the_last_room() {
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        let set = |overwrites| {
            cluster.nodes().for_each(|it| cluster.machine(it).drive().set_overwrites(overwrites))
        };
        write_block(&create(&cluster, "bystander", 1).await, 0, 7).await;
        let hog = create(&cluster, "disk", 0).await;
        write_block(&hog, 0, 1).await;
        cluster.sleep(2 * QUIET).await;

        // Another program takes even that, for a while.
        set(Overwrites::Refused);
        let relent = async {
            cluster.sleep(secs(10)).await;
            assert!(cluster.nodes().all(|node| cluster.try_server(node).is_some()), "a node has halted");
            set(Overwrites::Taken);
        };
        futures::join!(write_block(&hog, 0, 2), relent);

        set(Overwrites::OutOfTheReserve);
        cluster.sleep(secs(2)).await;
        assert_eq!(hog.write(0, block(3)).await, Err(IoError::NoSpace));
        assert_eq!(read_number(&hog, 0).await, 2);
        drop(hog);
        for node in cluster.nodes() {
            cluster.machine(node).kill();
            cluster.start(node);
            cluster.sleep(secs(20)).await;
        }
        assert_eq!(read_number(&open(&cluster, "bystander").await, 0).await, 7);
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;

        set(Overwrites::Taken);
        cluster.sleep(secs(5)).await;
        write_block(&open(&cluster, "bystander").await, 0, 8).await;
    });
}
