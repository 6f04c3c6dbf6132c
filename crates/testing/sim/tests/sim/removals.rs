//! `member remove` beside other commands, and beside its own earlier attempts; and the drain before it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node::Node;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Error, Refusal, ReservationCommand, Stakes};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const CREATE: DiskCommand = DiskCommand::Create { size: SIZE };

fn remove_n5() -> ClusterCommand {
    ClusterCommand::Remove { nodes: vec!["n5".into()], yes: false }
}

#[test]
fn a_disk_that_is_created_while_a_dead_node_is_awaited_is_not_at_stake() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        cluster.machine(5).set_isolated(true);
        cluster.sleep(secs(3)).await;
        for node in [1, 2] {
            cluster.start(node);
            cluster.sleep(secs(10)).await;
        }
        let server = cluster.server(0);
        let creations = async {
            for name in ["first", "second"] {
                cluster.sleep(secs(1)).await;
                assert_eq!(server.execute(name, CREATE).await, Ok(()));
            }
        };
        let stakes = server.call(async |node| node.stakes(&["n5".into()]).await);
        let stakes = futures::join!(stakes, creations).0.unwrap().unwrap();
        assert!(stakes.is_harmless(), "{stakes:?}");
    });
}

#[test]
fn a_disk_whose_creation_is_half_done_is_not_at_stake() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        cluster.machine(5).set_isolated(true);
        cluster.sleep(secs(3)).await;
        for node in [1, 2] {
            cluster.start(node);
            cluster.sleep(secs(10)).await;
        }
        let server = cluster.server(0);
        let ask = async || server.call(async |node| node.stakes(&["n5".into()]).await).await;
        let calm = ask().await.unwrap().unwrap();
        assert!(calm.is_harmless(), "{calm:?}");

        // A creation waits a little for its silent keeper, so some are under way whenever the members answer.
        let is_answered = Cell::new(false);
        let create = async |client: usize| {
            for disk in (0..).take_while(|_| !is_answered.get()) {
                assert_eq!(server.execute(&format!("disk-{client}-{disk}"), CREATE).await, Ok(()));
                cluster.sleep(Duration::from_millis(10)).await;
            }
        };
        let question = async {
            cluster.sleep(secs(1)).await;
            let stakes = ask().await;
            is_answered.set(true);
            stakes.unwrap().unwrap()
        };
        let (stakes, ..) = futures::join!(question, create(0), create(1), create(2));
        assert!(stakes.last_copies.is_empty(), "a new disk is said to lose its last copies: {stakes:?}");
        assert!(stakes.is_harmless(), "{stakes:?}");
    });
}

/// Asks again and again what the loss of `nodes` would cost, while three clients create disks.
async fn stakes_among_creations(cluster: &Cluster, nodes: &[usize]) -> Vec<Stakes> {
    let (server, is_answered) = (cluster.server(0), Cell::new(false));
    let create = async |client: usize| {
        for disk in (0..).take_while(|_| !is_answered.get()) {
            assert_eq!(server.execute(&format!("disk-{client}-{disk}"), CREATE).await, Ok(()));
        }
    };
    let questions = async {
        let mut answers = Vec::new();
        for _ in 0..10 {
            cluster.sleep(Duration::from_millis(30)).await;
            let names: Vec<_> = nodes.iter().map(|&node| cluster.member(node).name.clone()).collect();
            answers.push(server.call(async move |node| node.stakes(&names).await).await.unwrap().unwrap());
        }
        is_answered.set(true);
        answers
    };
    futures::join!(questions, create(0), create(1), create(2)).0
}

/// Everybody answers at once, and a creation waits for the slow keeper.
#[test]
fn a_creation_that_outlasts_the_question_is_not_at_stake() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        cluster.machine(4).kill();
        cluster.sleep(secs(3)).await;
        cluster.start(1);
        cluster.sleep(secs(10)).await;
        let slow = Duration::from_millis(300);
        cluster.machine(5).drive().set_latency(slow..=slow);
        for stakes in stakes_among_creations(&cluster, &[5]).await {
            assert_eq!(stakes.last_copies, []);
        }
    });
}

#[test]
fn a_disk_that_loses_all_its_keepers_is_at_stake_among_creations() {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        write_block(&create(&cluster, "saved", 0).await, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        let (keepers, _) = locate(&cluster, "saved").await;
        for stakes in stakes_among_creations(&cluster, &keepers).await {
            assert!(stakes.last_copies.iter().any(|it| it.name.as_deref() == Some("saved")), "{stakes:?}");
        }
    });
}

#[test]
fn a_disk_that_is_deleted_while_a_dead_node_is_awaited_is_not_at_stake() {
    const DISKS: u64 = 40;
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        cluster.machine(5).set_isolated(true);
        cluster.sleep(secs(3)).await;
        for node in [1, 2] {
            cluster.start(node);
            cluster.sleep(secs(10)).await;
        }
        let server = cluster.server(0);
        for disk in 0..DISKS {
            assert_eq!(server.execute(&format!("disk-{disk}"), CREATE).await, Ok(()));
        }
        // So that the catalog's checkpoints lag its records.
        let slow = Duration::from_millis(50);
        (0..5).for_each(|node| cluster.machine(node).drive().set_latency(slow..=slow));
        let delete = async |disk: u64| {
            cluster.sleep(Duration::from_millis(1000 + 25 * disk)).await;
            let command = DiskCommand::Delete { with_snapshots: false };
            assert_eq!(server.execute(&format!("disk-{disk}"), command).await, Ok(()));
        };
        let stakes = server.call(async |node| node.stakes(&["n5".into()]).await);
        let stakes = futures::join!(stakes, join_all((0..DISKS).map(delete))).0.unwrap().unwrap();
        assert!(stakes.is_harmless(), "{stakes:?}");
    });
}

#[test]
fn a_removal_cannot_take_effect_after_its_repeat_was_refused() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let server = cluster.server(0);
        cluster.machine(5).kill();
        cluster.sleep(secs(2)).await;
        let epoch = server.call(async |node| node.metrics().await.epoch).await.unwrap();
        cluster.start(5);
        cluster.sleep(secs(5)).await;
        assert!(matches!(server.administer(remove_n5()).await, Some(Err(Error::Refused(_)))));
        cluster.machine(5).kill();
        cluster.sleep(secs(2)).await;
        let first = server.call(async move |node| node.administer(remove_n5(), epoch).await).await;
        assert!(first.unwrap().is_err(), "the first attempt took effect");
    });
}

#[test]
fn a_refusal_ends_the_earlier_attempts_of_that_command_and_of_no_other() {
    Cluster::simulate(1, Layout::of(4), async |cluster| {
        let maintenance = |node: &str, on| ClusterCommand::Maintenance { node: node.into(), on };
        cluster.until_healthy(RECOVERY).await;
        administer(&cluster, maintenance("n3", true)).await;
        let epoch = cluster.server(0).call(async |node| node.metrics().await.epoch).await.unwrap();
        let repeat = cluster.server(0).administer(maintenance("n2", true)).await;
        assert!(matches!(repeat, Some(Err(Error::Refused(Refusal::Unsafe { .. })))), "{repeat:?}");
        administer(&cluster, maintenance("n3", false)).await;
        cluster.sleep(secs(5)).await;
        for (node, expected) in [("n2", Err(Refusal::Superseded.into())), ("n1", Ok(()))] {
            let command = maintenance(node, true);
            let late = cluster.server(1).call(async move |node| node.administer(command, epoch).await).await;
            assert_eq!(late, Some(expected), "{node}");
        }
    });
}

/// Bug 621.
#[test]
fn a_removal_cannot_take_effect_after_its_repeat_was_refused_for_lack_of_voters() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (server, remove) =
            (cluster.server(0), || ClusterCommand::Remove { nodes: vec!["n4".into()], yes: true });
        let epoch = cluster.until_healthy(RECOVERY).await.epoch;
        (2..5).for_each(|node| cluster.machine(node).kill());
        assert!(matches!(server.administer(remove()).await, Some(Err(Error::Refused(_)))));
        (2..4).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let first = server.call(async move |node| node.administer(remove(), epoch).await).await;
        assert!(first.unwrap().is_err(), "the first attempt took effect");
    });
}

/// The node has long been down, and the voters come back with no epoch. Gives what the first attempt then meets at `via`.
fn remove_after_an_unrecorded_refusal(via: usize) -> Result<(), Error> {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let remove = || ClusterCommand::Remove { nodes: vec!["n4".into()], yes: true };
        cluster.machine(4).kill();
        cluster.sleep(secs(20)).await;
        let epoch = cluster.server(0).status().await.unwrap().epoch;
        (2..4).for_each(|node| cluster.machine(node).set_isolated(true));
        assert!(matches!(cluster.server(0).administer(remove()).await, Some(Err(Error::Refused(_)))));
        cluster.world.heal();
        cluster.sleep(secs(10)).await;
        let first = cluster.server(via).call(async move |node| node.administer(remove(), epoch).await).await;
        if first.as_ref().is_some_and(Result::is_err) {
            assert_eq!(
                cluster.server(0).administer(remove()).await,
                Some(Ok(())),
                "a new attempt was refused"
            );
        }
        first.unwrap()
    })
}

/// Bug 621.
#[test]
fn a_node_remembers_a_refusal_that_the_voters_could_not_record() {
    assert_eq!(remove_after_an_unrecorded_refusal(0), Err(kelpie_node_api::Refusal::Superseded.into()));
}

// Known issue: bug 621.
#[test]
#[should_panic(expected = "the first attempt took effect")]
fn a_refusal_that_the_voters_could_not_record_ends_an_attempt_at_another_node() {
    assert!(remove_after_an_unrecorded_refusal(1).is_err(), "the first attempt took effect");
}

#[test]
fn a_removal_and_an_attach_at_that_node_do_not_both_succeed() {
    // The gap is a few messages wide, so one seed can miss it.
    for (seed, doublings) in (1..=8).flat_map(|seed| (0..8).map(move |doublings| (seed, doublings))) {
        Cluster::simulate(seed, Layout::of(6), async |cluster| {
            execute(&cluster, "disk", CREATE).await;
            administer(&cluster, ClusterCommand::Drain { node: "n5".into(), on: true }).await;
            cluster.sleep(secs(30)).await;
            let (server, node) = (cluster.server(0), "n5".into());
            let command = ReservationCommand::Attach {
                node,
                owner: None,
                socket: None,
                outage: None,
                force: false,
                machine: None,
            };
            let attach = async {
                cluster.sleep(Duration::from_micros(50 << doublings)).await;
                let reserve =
                    async |node: Rc<Node>| node.reserve("disk", command, node.ticket("disk").await?).await;
                server.call(reserve).await.unwrap()
            };
            let (removed, attached) = futures::join!(server.administer(remove_n5()), attach);
            assert!(removed != Some(Ok(())) || attached.is_err(), "the disk is reserved at a removed node");
            assert!(removed == Some(Ok(())) || attached.is_ok(), "neither succeeded: {removed:?}");
            let shown = server.call(async |node| node.disk("disk").await).await.unwrap().unwrap();
            assert_eq!(shown.reservation.is_some(), attached.is_ok());
        });
    }
}

fn attach_at(node: &str, force: bool) -> ReservationCommand {
    let (node, owner) = (node.into(), Some("vm".into()));
    ReservationCommand::Attach { node, owner, socket: None, outage: None, force, machine: None }
}

/// The command passes its checks at n3, which is then cut off until n5 has been removed. If it is a repeat, a forced
/// attach at n5 has followed its first copy. Gives the nodes at which the disk is reserved in the end.
fn overtaken_by_a_removal(command: ReservationCommand, is_repeat: bool) -> Vec<String> {
    overtaken_by_a_removal_before(command, is_repeat, None)
}

/// The `next` command took its ticket between the late one's record and its withdrawal.
fn overtaken_by_a_removal_before(
    command: ReservationCommand,
    is_repeat: bool,
    next: Option<ReservationCommand>,
) -> Vec<String> {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        execute(&cluster, "disk", CREATE).await;
        reserve_at(&cluster, "disk", 0).await;
        administer(&cluster, ClusterCommand::Drain { node: "n5".into(), on: true }).await;
        cluster.sleep(secs(30)).await;
        let server = cluster.server(0);
        let ticket = async || server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let send = async |through, command: ReservationCommand, ticket| {
            let reserve = async move |node: Rc<Node>| node.reserve("disk", command, ticket).await;
            cluster.server(through).call(reserve).await.unwrap()
        };
        let first = ticket().await;
        if is_repeat {
            send(0, command.clone(), first).await.unwrap();
            send(0, attach_at("n5", true), ticket().await).await.unwrap();
        }
        cluster.machine(3).set_isolated(true);
        cluster.machine(5).kill();
        cluster.sleep(secs(2)).await;
        let removal = async {
            // Not at any node, since n3 is cut off.
            let remove = ClusterCommand::Remove { nodes: vec!["n5".into()], yes: true };
            assert_eq!(server.administer(remove).await, Some(Ok(())));
            cluster.machine(3).set_isolated(false);
        };
        let (late, ()) = futures::join!(send(3, command.clone(), first), removal);
        assert_eq!(late.err(), Some(Error::Unknown));
        if let Some(next) = next {
            let fresh = ticket().await;
            assert_eq!(fresh.disk_seen, first.disk_seen + 2, "the log has the command and its withdrawal");
            let between = kelpie_node_api::Ticket { disk_seen: first.disk_seen + 1, ..fresh };
            let granted = send(1, next.clone(), between).await.expect("nobody else has changed the disk");
            assert!(send(2, next.clone(), between).await == Ok(granted), "a copy took effect again");
            let rival = kelpie_node_api::Ticket { id: between.id + 1, ..between };
            assert_eq!(send(2, next, rival).await.err(), Some(Refusal::Superseded.into()));
        }
        let shown = server.call(async |node| node.disk("disk").await).await.unwrap().unwrap();
        shown.reservation.into_iter().flat_map(|held| held.nodes).map(|part| part.node).collect()
    })
}

/// Bug 3500.
#[test]
fn a_command_that_finds_its_node_removed_withdraws_its_own_part_and_no_other() {
    let migrate = ReservationCommand::Migrate { to: "n5".into(), socket: None, machine: None, managed: true };
    assert_eq!(overtaken_by_a_removal(migrate.clone(), false), ["n0"]);
    assert_eq!(overtaken_by_a_removal(attach_at("n5", true), false), [""; 0]);
    assert_eq!(overtaken_by_a_removal(migrate, true), ["n5"], "a later attach's part was withdrawn");
}

/// Bug 3463.
#[test]
fn a_withdrawal_from_a_removed_node_does_not_supersede_the_next_command() {
    let migrate =
        |to: &str| ReservationCommand::Migrate { to: to.into(), socket: None, machine: None, managed: true };
    assert_eq!(
        overtaken_by_a_removal_before(attach_at("n5", true), false, Some(attach_at("n1", true))),
        ["n1"]
    );
    assert_eq!(overtaken_by_a_removal_before(migrate("n5"), false, Some(migrate("n1"))), ["n0", "n1"]);
}

#[test]
fn a_drain_is_refused_if_the_other_hosts_have_no_room_for_its_copies() {
    // In the second, the room is all on a host that has a copy of everything already.
    for (sizes, fits) in [([100; 4], false), ([1000, 100, 100, 100], false), ([160; 4], true)] {
        let drive_sizes = sizes.map(|mebibytes: u64| mebibytes << 20).into();
        Cluster::simulate(1, Layout { drive_sizes, ..Layout::of(4) }.scattered(), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            fill_mebibytes(&cluster, &guest, 96, 1).await;
            cluster.until_healthy(RECOVERY).await;
            let drain = ClusterCommand::Drain { node: "n3".into(), on: true };
            match cluster.server(0).administer(drain).await.unwrap() {
                Err(Error::Refused(Refusal::Unsafe { why })) => {
                    assert!(!fits && why.contains("room"), "{why}")
                }
                outcome => assert!(fits && outcome.is_ok(), "{sizes:?}: {outcome:?}"),
            }
            cluster.until_healthy(RECOVERY).await;
            fill_mebibytes(&cluster, &guest, 4, 2).await;
        });
    }
}

#[test]
fn a_drain_of_a_node_that_is_down_is_refused_if_the_other_hosts_have_no_room() {
    let layout = Layout { drive_sizes: vec![100 << 20; 4], ..Layout::of(4) }.scattered();
    Cluster::simulate(1, layout, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 96, 1).await;
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(3).kill();
        cluster.sleep(secs(10)).await;
        let drain = ClusterCommand::Drain { node: "n3".into(), on: true };
        let outcome = cluster.server(0).administer(drain).await.unwrap();
        assert!(matches!(outcome, Err(Error::Refused(Refusal::Unsafe { .. }))), "the drain was accepted");
    });
}

#[test]
fn of_two_drains_at_once_that_fit_only_singly_one_is_refused() {
    let layout = Layout { drive_sizes: vec![100 << 20; 5], ..Layout::of(5) }.scattered();
    Cluster::simulate(1, layout, async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 96, 1).await;
        cluster.until_healthy(RECOVERY).await;
        let drain = async |node: usize| {
            let command = ClusterCommand::Drain { node: format!("n{node}"), on: true };
            cluster.server(node - 3).administer(command).await.unwrap()
        };
        let outcomes = futures::future::join_all([3, 4].map(drain)).await;
        let is_refused = |it: &Result<(), Error>| matches!(it, Err(Error::Refused(Refusal::Unsafe { .. })));
        assert!(outcomes.iter().any(is_refused), "{outcomes:?}");
        let status = cluster.until_healthy(RECOVERY).await;
        assert_eq!(
            status.nodes.iter().filter(|node| node.draining).count(),
            outcomes.iter().flatten().count()
        );
        // Each may have seen the other, and given way.
        let in_turn = [drain(3).await, drain(4).await];
        assert!(in_turn.contains(&Ok(())) && in_turn.iter().any(is_refused), "{in_turn:?}");
    });
}

// Known issue: bug 3400.
#[test]
#[should_panic(expected = "a drain was accepted, and has filled a host")]
fn a_drain_that_is_accepted_fills_no_host_with_one_disks_stripes() {
    for seed in 1..8 {
        Cluster::simulate(
            seed,
            Layout { drive_sizes: vec![100 << 20; 5], ..Layout::of(5) },
            async |cluster| {
                let guest = create(&cluster, "disk", 0).await;
                fill_mebibytes(&cluster, &guest, 96, 1).await;
                let is_a_host_full = async || {
                    cluster.sleep(secs(30)).await;
                    cluster
                        .server(0)
                        .status()
                        .await
                        .unwrap()
                        .problems
                        .iter()
                        .any(|it| it.contains("out of space"))
                };
                let drain = async |on| {
                    cluster.server(0).administer(ClusterCommand::Drain { node: "n4".into(), on }).await
                };
                if !is_a_host_full().await && drain(true).await == Some(Ok(())) && is_a_host_full().await {
                    assert_eq!(drain(false).await, Some(Ok(())));
                    cluster.until_healthy(RECOVERY).await;
                    expect_slots(&guest, 24, 1).await;
                    panic!("a drain was accepted, and has filled a host");
                }
            },
        );
    }
}

#[test]
fn a_drain_that_fits_is_accepted_on_three_racks_and_of_a_node_that_is_down() {
    for is_down in [false, true] {
        let layout = Layout { racks: 3, drive_sizes: vec![100 << 20; 6], ..Layout::of(6) };
        Cluster::simulate(1, layout, async |cluster| {
            fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 56, 1).await;
            cluster.until_healthy(RECOVERY).await;
            if is_down {
                cluster.machine(5).kill();
                cluster.sleep(secs(10)).await;
            }
            administer(&cluster, ClusterCommand::Drain { node: "n5".into(), on: true }).await;
        });
    }
}

#[test]
fn a_drain_on_three_racks_is_refused_or_ends() {
    let layout = Layout { racks: 3, drive_sizes: vec![100 << 20; 6], ..Layout::of(6) };
    Cluster::simulate(1, layout, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 112, 1).await;
        cluster.sleep(RECOVERY).await;
        assert_eq!(cluster.server(0).status().await.unwrap().problems, [""; 0]);
        let drain = ClusterCommand::Drain { node: "n5".into(), on: true };
        if cluster.server(0).administer(drain).await.unwrap().is_ok() {
            cluster.sleep(QUIET).await;
            cluster.until_healthy(RECOVERY).await;
        }
    });
}

/// Of four hosts one is out, and so no voter. Two voters are lost, of which one comes back empty, and the third is
/// rebooted. Then the host that was out returns, and the operator removes the voter that is gone.
async fn remove_a_voter_beside_a_host_that_is_out(
    cluster: &Cluster,
    does_last_voter_move: bool,
    is_cut_off: bool,
) {
    cluster.machine(1).kill();
    cluster.sleep(secs(30)).await;
    assert_eq!(cluster.server(3).status().await.unwrap().voters.len(), 3);
    [0, 2].into_iter().for_each(|voter| cluster.destroy(voter));
    cluster.machine(3).reboot();
    if does_last_voter_move {
        cluster.machine(3).set_address("elsewhere:1");
    }
    [3, 0, 1].into_iter().for_each(|node| cluster.start(node));
    cluster.sleep(secs(30)).await;
    cluster.machine(1).set_isolated(is_cut_off);
    let removal = ClusterCommand::Remove { nodes: vec!["n2".into()], yes: true };
    assert_eq!(cluster.server(3).administer(removal).await, Some(Ok(())));
    cluster.machine(1).set_isolated(false);
}

fn four_hosts_that_go_out_soon() -> Layout {
    Layout { repair_after: secs(8), ..Layout::of(4) }
}

#[test]
fn a_host_that_is_out_follows_a_removal_by_the_last_voter() {
    Cluster::simulate(1, four_hosts_that_go_out_soon(), async |cluster| {
        remove_a_voter_beside_a_host_that_is_out(&cluster, false, false).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

/// Bug 2866.
#[test]
fn a_host_that_is_out_follows_a_removal_by_the_last_voter_at_a_new_address() {
    Cluster::simulate(1, four_hosts_that_go_out_soon(), async |cluster| {
        remove_a_voter_beside_a_host_that_is_out(&cluster, true, false).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn a_host_that_refuses_a_removal_by_a_voter_at_a_new_address_takes_the_operators_word() {
    Cluster::simulate(1, four_hosts_that_go_out_soon(), async |cluster| {
        remove_a_voter_beside_a_host_that_is_out(&cluster, true, true).await;
        cluster.sleep(secs(30)).await;
        let problems = cluster.server(1).status().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains("in another era")), "{problems:?}");
        assert_eq!(cluster.server(3).administer(ClusterCommand::ConfirmHistory).await, Some(Ok(())));
        cluster.until_healthy(RECOVERY).await;
    });
}
