//! The fake world must inflict what it says it does, or the tests built on it prove nothing.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Elapsed, FileError, Lane, Local, Message, NetError, Rt, Service};
use kelpie_sim_env::{Conditions, Machine, Process, World};

const SECOND: Duration = Duration::from_secs(1);

/// Answers with the length of the request, and counts.
#[derive(Default)]
struct Counter(Cell<u32>);

impl Service for Counter {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        self.0.set(self.0.get() + 1);
        Box::pin(async move { request.len().to_string().into() })
    }
}

fn server(world: &World, address: &str) -> (Machine, Rc<Counter>) {
    let (machine, counter) = (world.machine(address), Rc::new(Counter::default()));
    machine.boot().serve(counter.clone());
    (machine, counter)
}

fn call(world: &World, from: &Machine, to: &str) -> Result<Result<Bytes, NetError>, Elapsed> {
    let call = from.process().unwrap().env().network.call(&to.into(), Lane::Guest, "abc".into());
    world.run(world.rt().timeout(10 * SECOND, call))
}

#[test]
fn a_seed_replays_exactly_and_meets_every_network_fault() {
    let run = |seed| {
        let world = World::new(seed);
        world.set_conditions(Conditions::faulty(0.1));
        let ((a, _), (_, counter)) = (server(&world, "a"), server(&world, "b"));
        let mut outcomes = BTreeSet::new();
        for _ in 0..500 {
            let result = call(&world, &a, "b");
            world.run_for(10 * SECOND);
            outcomes.insert(format!("{result:?} {}", counter.0.take()));
        }
        for expected in ["Ok(Ok(b\"3\")) 2", "Err(Elapsed) 0", "Err(Elapsed) 1", "Ok(Err(Unreachable)) 1"] {
            assert!(outcomes.contains(expected), "{expected} in {outcomes:?}");
        }
        world.trace()
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn cuts_and_pauses_are_silent_and_deaths_are_not() {
    let world = World::new(1);
    let ((a, _), (b, counter)) = (server(&world, "a"), server(&world, "b"));
    world.cut_one_way(&b, &a);
    assert_eq!((call(&world, &a, "b"), counter.0.take()), (Err(Elapsed), 1));
    world.heal();
    b.process().unwrap().pause();
    assert_eq!((call(&world, &a, "b"), counter.0.get()), (Err(Elapsed), 0));
    b.process().unwrap().resume();
    assert_eq!((call(&world, &a, "b"), counter.0.get()), (Ok(Ok("3".into())), 2));
    b.set_address("c");
    assert_eq!(call(&world, &a, "b"), Ok(Err(NetError::Unreachable)));
    assert_eq!(call(&world, &a, "c"), Ok(Ok("3".into())));
    b.kill();
    assert_eq!(call(&world, &a, "c"), Ok(Err(NetError::Unreachable)));
}

#[test]
fn a_full_link_delays_bulk_data_but_not_heartbeats() {
    let world = World::new(1);
    let ((a, _), (b, _)) = (server(&world, "a"), server(&world, "b"));
    a.set_bandwidth(Some(10 << 20));
    let network = a.process().unwrap().env().network;
    let send = |lane, bytes| network.call(&b.address(), lane, vec![0; bytes].into());
    let bulk: Vec<_> = (0..2).map(|_| send(Lane::Bulk, 10 << 20)).collect();
    assert_eq!(world.run(send(Lane::Bulk, 1)), Err(NetError::Congested));
    a.process().unwrap().datagrams().send(&b.address(), b"beat");
    assert_eq!(world.run(b.process().unwrap().datagrams().receive()), "beat");
    world.run(send(Lane::Control, 100)).unwrap();
    world.run(send(Lane::Guest, 4096)).unwrap();
    assert!(world.elapsed() < SECOND / 50);
    bulk.into_iter().for_each(|call| assert!(world.run(call).is_ok()));
    assert_eq!(world.elapsed().as_secs(), 2);
    assert_eq!(b.received().lane_bytes(Lane::Bulk), 20 << 20);
}

#[test]
fn a_fast_clock_sleeps_less() {
    let world = World::new(1);
    let machine = world.machine("a");
    machine.set_drift(250_000);
    world.run(machine.boot().rt().sleep(5 * SECOND));
    assert_eq!(world.elapsed(), 4 * SECOND);
}

struct SpawnsWhenDropped(Rt, Rc<()>);

impl Drop for SpawnsWhenDropped {
    fn drop(&mut self) {
        let token = self.1.clone();
        self.0.spawn(async move { panic!("a dead process ran, holding {token:?}") });
    }
}

fn hold(world: &World, process: &Process, token: &Rc<()>) {
    let held = (world.clone(), process.env(), SpawnsWhenDropped(process.rt(), token.clone()));
    process.spawn(async move {
        held.1.rt.sleep(1000 * SECOND).await;
        drop(held);
    });
}

#[test]
fn halting_and_dropping_the_world_free_every_task() {
    let (world, token) = (World::new(1), Rc::new(()));
    let process = world.machine("a").boot();
    hold(&world, &process, &token);
    let rt = process.rt();
    assert_eq!(world.run(process.spawn(async move { rt.halt::<()>("enough").await })), None);
    world.run_for(SECOND);
    assert_eq!((process.halt_reason().as_deref(), Rc::strong_count(&token)), (Some("enough"), 1));

    let (machine, counter) = server(&world, "b");
    hold(&world, &machine.process().unwrap(), &token);
    drop(world);
    assert_eq!((Rc::strong_count(&token), Rc::strong_count(&counter)), (1, 1));
}

#[test]
#[should_panic(expected = "deadlock")]
fn a_deadlock_is_reported() {
    World::new(1).run(std::future::pending::<()>());
}

#[test]
fn a_power_cut_tears_only_what_was_not_synced() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let world = World::new(seed);
        let machine = world.machine("a");
        let folder = machine.boot().env().folder;
        world.run(async {
            let file = folder.open("old").await.unwrap();
            file.write_synced(0, vec![vec![1; 100].into(), vec![1; 8092].into()]).await.unwrap();
            folder.sync().await.unwrap();
            file.write(4096, vec![vec![2; 8192].into()]).await.unwrap();
            folder.open("new").await.unwrap();
        });
        machine.kill();
        assert_eq!(machine.drive().read_file("old").unwrap()[4096..], [2; 8192]);
        machine.power_cut();
        let bytes = machine.drive().read_file("old").unwrap();
        assert_eq!(bytes[..4096], [1; 4096]);
        assert!(bytes.chunks(512).all(|sector| sector.iter().all(|&byte| byte == sector[0])));
        let values: BTreeSet<u8> = bytes[4096..8192].iter().copied().collect();
        outcomes.insert((Vec::from_iter(values), bytes.len(), machine.drive().files().len()));
    }
    for expected in [(vec![1], 8192, 1), (vec![2], 12288, 2), (vec![1, 2], 8192, 2), (vec![1, 2], 12288, 1)] {
        assert!(outcomes.contains(&expected), "{expected:?} in {outcomes:?}");
    }
}

#[test]
fn a_drive_fills_fails_rots_and_rolls_back() {
    let world = World::new(1);
    let machine = world.machine("a");
    let (drive, folder) = (machine.drive(), machine.boot().env().folder);
    let page = || vec![Bytes::from(vec![7; 4096])];
    drive.set_capacity(3 * 4096);
    world.run(async {
        let file = folder.open("file").await.unwrap();
        file.reserve(0, 3 * 4096).await.unwrap();
        file.write(0, page()).await.unwrap();
        assert_eq!(file.write(3 * 4096, page()).await, Err(FileError::Full));
        file.punch(4096, 4096).await.unwrap();
        assert_eq!(folder.free_space(), 4096);
        file.write_synced(3 * 4096, page()).await.unwrap();
        drive.fail_syncs(1.0);
        assert!(matches!(file.sync().await, Err(FileError::Failed(_))));
    });
    let (image, before) = (drive.copy(), drive.read_file("file").unwrap());
    let (_, offset) = drive.flip_bit("fi").unwrap();
    assert_eq!((drive.read_file("file").unwrap()[offset as usize] ^ 7).count_ones(), 1);
    machine.kill();
    drive.restore(&image);
    assert_eq!(drive.read_file("file").unwrap(), before);
}
