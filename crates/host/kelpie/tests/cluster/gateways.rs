//! A disk has one gateway at a time: hand-over, takeover and fencing.

use crate::harness::nbd::Command;
use crate::harness::*;

#[test]
fn a_second_attach_is_refused_until_the_first_client_leaves() {
    let cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    cluster.run("snapshot create vm@empty");
    let export = cluster.export(0, "vm");
    let (mut first, mut image) = (cluster.connect(0, &export), Image::zeros(8 * MIB));
    image.scribble(&mut first, OBJECT - BLOCK, MIB);

    let complaint = cluster.try_connect(1, "vm").err().expect("two gateways have the disk");
    assert!(complaint.contains("n0"), "{complaint}");
    assert_eq!(cluster.via(2, "disk show vm")["attached_to"], "n0");
    cluster.try_via(2, "disk delete vm --with-snapshots").exits(1).says("client on node n0");
    cluster.try_via(2, "snapshot rollback vm@empty").exits(1).says("client on node n0");
    assert!(cluster.try_connect(0, "vm").err().expect("two URLs have the disk").contains("n0"));
    cluster.try_via(0, "disk export vm copy").exits(1).says("client on node n0");
    let complaint = cluster.try_connect(0, &export).err().expect("a URL has two connections");
    assert!(complaint.contains("n0") && complaint.contains("one connection at a time"), "{complaint}");
    assert_same(&first.read_all(), &image, "the disk, after the refusals");
    image.scribble(&mut first, 0, BLOCK);
    drop(first);

    // Nothing is flushed, and each gateway comes back to blocks that it once cached.
    for node in [1, 0, 2, 1, 0] {
        let mut client = cluster.connect(node, "vm");
        assert_same(&client.read(0, BLOCK).unwrap(), &image[..BLOCK], "the block that the last one wrote");
        image.scribble(&mut client, 0, BLOCK);
    }
    assert!(cluster.run("disk show vm")["attached_to"].is_null());
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn the_writes_of_a_connection_that_never_flushed_outlast_their_gateway() {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let (mut writer, mut image) = (cluster.connect(0, "vm"), Image::zeros(8 * MIB));
    image.scribble(&mut writer, 3 * MIB, 2 * MIB);
    cluster.kill(&[0]);
    cluster.assert_holds(1, "vm", &image);
}

#[test]
fn sigterm_saves_writes_that_were_never_flushed() {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let (mut client, mut image) = (cluster.connect_reserved(0, "vm"), Image::zeros(8 * MIB));
    image.scribble(&mut client, 3 * MIB, 2 * MIB);
    cluster.stop(0);
    cluster.release("vm", 0);
    cluster.assert_holds(1, "vm", &image);
}

#[test]
fn a_paused_gateway_that_was_replaced_can_do_nothing_when_it_wakes() {
    let mut cluster = Cluster::start(7);
    for (disk, is_read_first) in [("first", true), ("second", false)] {
        cluster.run(&format!("disk create {disk} --size 8M"));
        let (export, mut image) = (cluster.export(0, disk), Image::zeros(8 * MIB));
        let mut old = cluster.connect(0, &export);
        image.scribble(&mut old, 0, 8 * BLOCK);
        old.flush().unwrap();
        old.read(0, BLOCK).unwrap();

        cluster.freeze(&[0]);
        let mut new = cluster.connect(1, disk);
        image.scribble(&mut new, 0, 4 * BLOCK);
        let load = Load::start(new, image);
        // These wait in its socket, so they are the first thing that it sees.
        let data = pattern(8 * BLOCK);
        let mut requests = [(Command::Read, BLOCK, &[][..]), (Command::Write, data.len(), &data)];
        requests.rotate_left(usize::from(!is_read_first));
        let cookies = requests.map(|(command, length, data)| old.submit(command, 0, length, data).unwrap());
        old.send(Command::Flush, 0, 0, &[]).unwrap();
        cluster.thaw(&[0]);
        let replies = old.receive_all();
        // A flush has nothing to save, so it may be answered until the gateway knows that it has been replaced.
        assert!(cookies.iter().all(|it| replies[it].is_err()), "a request succeeded on the old gateway");
        assert!(old.read(0, BLOCK).is_err() && old.flush().is_err());

        let image = load.finish();
        // Not even when the disk comes back to that node.
        let current = cluster.connect(0, disk);
        assert!(old.write(0, &pattern(BLOCK)).is_err());
        drop((old, current));
        assert!(cluster.try_connect(0, &export).is_err(), "the replaced URL was opened again");
        cluster.assert_heals(&[(disk, &image)]);
    }
}

#[test]
fn a_gateway_whose_clock_stopped_while_it_was_replaced_serves_no_stale_read() {
    let mut cluster = Cluster::plan(6, &[]);
    cluster.use_stoppable_clocks();
    let mut cluster = cluster.launch();
    for disk in ["first", "second"] {
        cluster.run(&format!("disk create {disk} --size 8M"));
        let (export, mut image) = (cluster.export(0, disk), Image::zeros(8 * MIB));
        let mut reader = cluster.connect(0, &export);
        image.scribble(&mut reader, 0, BLOCK);
        reader.flush().unwrap();
        reader.read(0, BLOCK).unwrap();

        let (mut new, read) = cluster.with_clock_stopped(0, |cluster| {
            let mut new = cluster.connect(1, disk);
            image.scribble(&mut new, 0, BLOCK);
            new.flush().unwrap();
            // These wait in its socket, so they are the first thing that it sees.
            let read = reader.submit(Command::Read, 0, BLOCK, &[]).unwrap();
            reader.send(Command::Flush, 0, 0, &[]).unwrap();
            (new, read)
        });
        // The flush has nothing to save, so it may be answered until the gateway knows that it has been replaced.
        assert!(reader.receive_all()[&read].is_err(), "the old gateway served a stale read");
        assert!(reader.flush().is_err(), "a gateway that knows itself replaced answered a flush");
        assert_same(&new.read(0, BLOCK).unwrap(), &image[..BLOCK], "the new gateway's block");
    }
}

#[test]
fn a_gateway_whose_clock_stopped_while_it_was_replaced_answers_no_write() {
    let mut cluster = Cluster::plan(6, &[]);
    cluster.use_stoppable_clocks();
    let mut cluster = cluster.launch();
    cluster.run("disk create vm --size 8M");
    let (mut old, mut image) = (cluster.connect_reserved(5, "vm"), Image::zeros(8 * MIB));
    (0..2).for_each(|_| image.scribble(&mut old, 0, BLOCK));

    let mut new = cluster.with_clock_stopped(5, |cluster| {
        let mut new = cluster.connect_reserved(1, "vm");
        image.scribble(&mut new, 0, BLOCK);
        old.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();
        new
    });
    assert!(old.receive().is_err(), "the old gateway answered a write");
    assert_same(&new.read(0, BLOCK).unwrap(), &image[..BLOCK], "the new gateway's block");
}

#[test]
fn a_paused_gateway_that_was_not_replaced_carries_on() {
    let mut cluster = Cluster::start(7);
    let image = cluster.fill("vm", 8 * MIB);
    let load = Load::start(cluster.connect(6, "vm"), image);
    cluster.freeze(&[6]);
    cluster.await_state(6, "down");
    cluster.thaw(&[6]);
    cluster.assert_heals(&[("vm", &load.finish())]);
}

#[test]
fn a_gateway_killed_amid_writes_leaves_each_block_old_or_new_for_good() {
    let mut cluster = Cluster::start(7);
    let old = cluster.fill("vm", 8 * MIB);
    let (mut client, new) = (cluster.connect(0, "vm"), pattern(8 * MIB));
    for (piece, data) in new.chunks(MIB / 8).enumerate() {
        client.send(Command::Write, piece * data.len(), data.len(), data).unwrap();
    }
    client.receive().unwrap();
    cluster.kill(&[0]);

    let found = cluster.connect(1, "vm").read_all();
    for at in (0..found.len()).step_by(BLOCK) {
        let block = at..at + BLOCK;
        assert!([&old[block.clone()], &new[block.clone()]].contains(&&found[block]), "torn at {at}");
    }
    assert!(found != *old, "the answered write is lost");
    cluster.revive(&[0]);
    cluster.assert_heals(&[("vm", &Image(found))]);
}
