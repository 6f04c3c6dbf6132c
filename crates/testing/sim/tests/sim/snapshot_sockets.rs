//! Which of a node's sockets `disk detach NAME@SNAP` closes, once names have changed hands.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use kelpie_node_api::{
    Arrival, ArrivingDisk, Control, DiskCommand, Exports, Grantee, GuestSocket, Leaving, LeavingDisk,
    Listeners, Listening, OutagePolicy, Protocol, ReservationCommand, Volume,
};
use kelpie_sim::{Cluster, Layout};

use crate::renames::ticket;
use crate::reservations::{attach, detach};
use crate::rig::*;
use crate::tickets::{SUPERSEDED, reserve};

/// The name, the export and the setting at each path.
#[derive(Default)]
struct Sockets(RefCell<BTreeMap<String, (String, String, OutagePolicy)>>);

impl Listeners for Sockets {
    fn check(&self, _: &GuestSocket) -> Result<(), String> {
        Ok(())
    }

    fn open(
        &self,
        socket: &GuestSocket,
        disk: &str,
        export: &str,
        outage: OutagePolicy,
    ) -> Result<(), String> {
        self.0.borrow_mut().insert(socket.path.clone(), (disk.into(), export.into(), outage));
        Ok(())
    }

    fn listening(&self) -> Vec<Listening> {
        let describe = |(path, (disk, export, outage)): (String, _)| Listening {
            has_client: !path.starts_with("/unused"),
            socket: GuestSocket { protocol: Protocol::Nbd, path },
            disk,
            export,
            outage,
            is_closed: Default::default(),
        };
        self.0.borrow().clone().into_iter().map(describe).collect()
    }

    fn expect(&self, _: &GuestSocket, _: &str, _: &str, _: OutagePolicy) -> Result<(), String> {
        unreachable!("the node isn't restarted")
    }

    fn expected(&self) -> Vec<(GuestSocket, String)> {
        Vec::new()
    }

    fn expected_at(&self, _: &GuestSocket) -> Option<(GuestSocket, String)> {
        None
    }

    fn is_same_path(&self, one: &GuestSocket, other: &GuestSocket) -> bool {
        one.path == other.path
    }

    fn renew(&self, _: &GuestSocket) -> Result<(), String> {
        Ok(())
    }

    fn has_qemu(&self, _: &str) -> bool {
        false
    }

    fn claimant(&self, socket: &GuestSocket) -> Option<String> {
        Some(socket.path.strip_prefix("/vms/")?.into())
    }

    /// Every socket is a migrating domain's, and its path is its place.
    fn leaving(&self, _: String, _: Option<String>) -> Leaving<'_> {
        let describe = |(place, (name, export, outage))| LeavingDisk { place, name, export, outage };
        Box::pin(std::future::ready(Ok(self.0.borrow().clone().into_iter().map(describe).collect())))
    }

    fn close(&self, socket: &GuestSocket, _: &str) {
        self.0.borrow_mut().remove(&socket.path);
    }

    fn release(&self, _: &GuestSocket, _: &str) {}
}

impl Sockets {
    /// At node 0, with `a@s` at `/old`.
    async fn start(cluster: &Cluster) -> Rc<Self> {
        let sockets = Rc::new(Self::default());
        let listeners = sockets.clone();
        cluster.server(0).call(async |node| node.serve_sockets(listeners).await).await.unwrap();
        execute(cluster, "a", DiskCommand::Create { size: SIZE }).await;
        sockets.attach_new_snapshot(cluster, "/old").await;
        sockets
    }

    async fn attach_new_snapshot(&self, cluster: &Cluster, path: &str) {
        snapshot(cluster, "a", "s").await;
        let paths = self.after(cluster, "a@s", attach(0, OutagePolicy::Fail, Some(path))).await;
        assert!(paths.iter().any(|it| it == path));
    }

    /// The paths that are served after the command.
    async fn after(&self, cluster: &Cluster, name: &'static str, command: ReservationCommand) -> Vec<String> {
        let server = cluster.server(0);
        let outcome =
            server.call(async |node| node.reserve(name, command, node.ticket(&name[..1]).await?).await).await;
        outcome.unwrap().unwrap();
        self.0.borrow().keys().cloned().collect()
    }
}

/// Bug 1401.
#[test]
fn a_detach_spares_the_sockets_of_a_disk_that_once_had_the_name() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let sockets = Sockets::start(&cluster).await;
        execute(&cluster, "a", DiskCommand::Rename { to: "b".into() }).await;
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        sockets.attach_new_snapshot(&cluster, "/new").await;
        for _ in 0..2 {
            assert_eq!(sockets.after(&cluster, "a@s", detach(0)).await, ["/old"]);
        }
        assert!(sockets.after(&cluster, "b@s", detach(0)).await.is_empty());
    });
}

#[test]
fn an_old_name_that_stands_for_nothing_still_closes_its_socket() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let sockets = Sockets::start(&cluster).await;
        execute(&cluster, "a", DiskCommand::Rename { to: "b".into() }).await;
        assert!(sockets.after(&cluster, "a@s", detach(0)).await.is_empty());
    });
}

#[test]
fn the_socket_of_a_deleted_snapshot_is_closed_although_another_has_its_name() {
    let of_snapshot = vec![DiskCommand::DeleteSnapshot { snapshot: "s".into() }];
    let of_disk = vec![DiskCommand::Delete { with_snapshots: true }, DiskCommand::Create { size: SIZE }];
    for deletion in [of_snapshot, of_disk] {
        Cluster::simulate(0, Layout::of(5), async |cluster| {
            let sockets = Sockets::start(&cluster).await;
            for command in deletion {
                execute(&cluster, "a", command).await;
            }
            // By then a deleted disk's log is gone too.
            cluster.sleep(RECOVERY).await;
            sockets.attach_new_snapshot(&cluster, "/new").await;
            assert!(sockets.after(&cluster, "a@s", detach(0)).await.is_empty());
        });
    }
}

/// Bug 1809.
#[test]
fn a_snapshot_that_a_vm_has_is_at_stake_in_its_nodes_removal() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        Sockets::start(&cluster).await;
        let stakes = cluster.server(1).call(async |node| node.stakes(&["n0".into()]).await).await;
        assert_eq!(Vec::from_iter(stakes.unwrap().unwrap().in_use.iter().map(ToString::to_string)), ["a@s"]);
    });
}

/// Bug 1817.
#[test]
fn a_snapshots_export_waits_out_an_outage_if_it_was_asked_to() {
    Cluster::simulate(0, Layout::of(6), async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        let holders =
            cluster.server(0).call(async |node| node.locate("a", 0).await).await.unwrap().unwrap().holders;
        let (holders, others): (Vec<_>, Vec<_>) = (0..6).partition(|it| holders.contains(&format!("n{it}")));
        let write = async |node: Rc<kelpie_node::Node>| {
            node.open_by_name("a").await.unwrap().write(0, vec![7; 4096].into()).await
        };
        cluster.server(others[1]).call(write).await.unwrap().unwrap();
        snapshot(&cluster, "a", "s").await;

        let (host, command) = (cluster.server(others[0]), attach(others[0], OutagePolicy::Wait, Some("/a")));
        let open = async |node: Rc<kelpie_node::Node>| {
            node.serve_sockets(Rc::new(Sockets::default())).await;
            let grant = node.reserve("a@s", command, node.ticket("a").await?).await?.unwrap();
            node.open(&grant.export).await
        };
        let volume = host.call(open).await.unwrap().unwrap();
        holders.iter().for_each(|&holder| cluster.server(holder).process.pause());
        let read = host.call(async move |_| volume.read(0, 4096).await);
        let outage = async {
            cluster.sleep(2 * kelpie_node_api::PATIENCE).await;
            holders.iter().for_each(|&holder| cluster.server(holder).process.resume());
        };
        assert_eq!(futures::join!(read, outage).0.unwrap().unwrap().concat(), [7; 4096]);
    });
}

#[test]
fn an_attach_or_detach_that_was_held_up_does_not_undo_a_later_one() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let sockets = Sockets::start(&cluster).await;
        let attach = || attach(0, OutagePolicy::Fail, Some("/old"));
        for (held_up, later, count) in [(attach(), detach(0), 0), (detach(0), attach(), 1)] {
            let old = ticket(&cluster, "a").await;
            sockets.after(&cluster, "a@s", later).await;
            assert_eq!(reserve(&cluster, "a@s", held_up, old).await, Err(SUPERSEDED));
            assert_eq!(sockets.listening().len(), count);
        }
    });
}

/// Attaches `a@s` at node 0 until that is refused.
async fn take_all_sockets(cluster: &Cluster) -> Rc<Sockets> {
    let sockets = Sockets::start(cluster).await;
    for number in 1..=1024 {
        let command = attach(0, OutagePolicy::Fail, Some(&format!("/{number}")));
        let outcome = reserve(cluster, "a@s", command, ticket(cluster, "a").await).await;
        assert_eq!(outcome.is_ok(), number < 1024, "socket {number}: {outcome:?}");
    }
    sockets
}

#[test]
fn a_node_serves_snapshots_at_only_so_many_sockets_and_a_detach_makes_room() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let sockets = take_all_sockets(&cluster).await;
        sockets.after(&cluster, "a@s", detach(0)).await;
        assert_eq!(
            sockets.after(&cluster, "a@s", attach(0, OutagePolicy::Fail, Some("/new"))).await,
            ["/new"]
        );
    });
}

/// Bug 2643.
#[test]
fn sockets_that_an_arrival_opens_count_towards_a_customers_share_and_end_with_its_token() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        Sockets::start(&cluster).await;
        let sockets = Rc::new(Sockets::default());
        let listeners = sockets.clone();
        cluster.server(1).call(async |node| node.serve_sockets(listeners).await).await.unwrap();
        let disk = |number| {
            let socket = GuestSocket { protocol: Protocol::Nbd, path: format!("/unused/{number}") };
            ArrivingDisk { place: "/old".into(), name: "a@s".into(), socket }
        };
        let arrival = Arrival { domain: "1".into(), run: None, disks: (0..1024).map(disk).collect() };
        // No epoch has this token, as if it had been revoked just after its call began.
        let (name, prefix) = ("t".into(), Some("a".into()));
        let asker = Grantee { name, digest: [0; 32], epoch: 0, prefix, expires: None, tenant: None };
        let server = cluster.server(1);
        let outcome = server.call(async |node| node.receive(arrival, Some(asker)).await).await.unwrap();
        assert!(outcome.is_err_and(|it| it.to_string().contains("have their share")));
        assert!((1..=512).contains(&sockets.listening().len()));
        cluster.sleep(secs(5)).await;
        assert_eq!(sockets.listening().len(), 0);
    });
}

#[test]
fn a_customer_gets_half_of_a_nodes_sockets_of_each_kind() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let sockets = Sockets::start(&cluster).await;
        let gets_socket = async |name: &'static str, path: &str| {
            let (command, disk) =
                (attach(0, OutagePolicy::Fail, Some(path)), name.split('@').next().unwrap());
            let prefix = Some(name[..1].into());
            let asker = Grantee {
                name: "t".into(),
                digest: [0; 32],
                epoch: u64::MAX,
                prefix,
                expires: None,
                tenant: None,
            };
            let ticket = ticket(&cluster, disk).await;
            let server = cluster.server(1);
            match server
                .call(async move |node| node.reserve_for(name, command, ticket, Some(asker)).await)
                .await
                .unwrap()
            {
                Err(error) if error.to_string().contains("have their share") => false,
                outcome => outcome.unwrap().is_some(),
            }
        };
        for disk in ["a1", "a2", "b"] {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        snapshot(&cluster, "b", "s").await;
        for (name, count) in [("a@s", 510), ("a", 511)] {
            let socket =
                |number| (format!("/{name}/{number}"), (name.into(), String::new(), OutagePolicy::Fail));
            sockets.0.borrow_mut().extend((0..count).map(socket));
        }
        for (last, beyond, other) in [("a@s", "a@s", "b@s"), ("a1", "a2", "b")] {
            assert!(gets_socket(last, &format!("/{last}")).await);
            assert!(!gets_socket(beyond, "/beyond").await, "one customer can take every socket");
            assert!(gets_socket(other, &format!("/{other}")).await);
        }
        assert!(gets_socket("a@s", "/a@s").await, "a repeat was refused");
    });
}

/// Bug 2623.
#[test]
fn a_customers_arrivals_ask_the_other_nodes_one_at_a_time_and_hold_up_nobody_elses() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        Sockets::start(&cluster).await;
        let (source, server, questions) = (cluster.server(0), cluster.server(1), Rc::new(Cell::new(0)));
        let count = questions.clone();
        cluster.server(2).process.edit_replies(Rc::new(move |request, _| {
            count.update(|count| count + usize::from(request[0] == kelpie_peers::Kind::IsLeaving as u8));
        }));
        source.process.pause();
        cluster.world.delay_calls_to(Some((kelpie_peers::Kind::IsLeaving as u8, secs(4) / 10)));
        let arrive = async |prefix: &str| {
            let (name, prefix) = ("t".into(), Some(prefix.into()));
            let asker =
                Grantee { name, digest: [0; 32], epoch: u64::MAX, prefix, expires: None, tenant: None };
            let arrival = Arrival { domain: "1".into(), run: None, disks: Vec::new() };
            server.call(async |node| node.receive(arrival, Some(asker)).await).await.unwrap().unwrap();
        };
        let look = async {
            cluster.sleep(secs(6) / 10).await;
            assert_eq!(questions.get(), 2);
            cluster.sleep(secs(2)).await;
            assert_eq!(questions.get(), 5, "a node that hangs holds up the questions to another");
            source.process.resume();
        };
        futures::join!(futures::future::join_all(["a", "a", "a", "a", "b"].map(arrive)), look);
    });
}

/// Bug 4327.
#[test]
fn a_customer_does_not_get_anothers_path_by_asking_before_its_node_has_heard_of_the_detach() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let sockets = Rc::new(Sockets::default());
        let listeners = sockets.clone();
        cluster.server(4).call(async |node| node.serve_sockets(listeners).await).await.unwrap();
        for name in ["bank", "shop"] {
            execute(&cluster, name, DiskCommand::Create { size: SIZE }).await;
        }
        let at_banks_path = || attach(4, OutagePolicy::Fail, Some("/vms/bank"));
        reserve(&cluster, "bank", at_banks_path(), ticket(&cluster, "bank").await).await.unwrap();
        cluster.machine(4).set_isolated(true);
        let (forced, server) =
            (ReservationCommand::Detach { node: "n4".into(), force: true }, cluster.server(1));
        let detached =
            server.call(async |node| node.reserve("bank", forced, node.ticket("bank").await?).await);
        detached.await.unwrap().unwrap();
        cluster.machine(4).set_isolated(false);
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(sockets.0.borrow()["/vms/bank"].0, "bank", "the node has yet to hear");

        let (name, prefix, command) = ("shop".into(), Some("shop".into()), at_banks_path());
        let shop = Grantee { name, digest: [1; 32], epoch: u64::MAX, prefix, expires: None, tenant: None };
        let taking = server.call(async |node| {
            node.reserve_for("shop", command, node.ticket("shop").await?, Some(shop)).await
        });
        let refusal = taking.await.unwrap().map(drop).expect_err("a customer took another's path");
        assert!(refusal.to_string().contains("is named for"), "{refusal}");
    });
}
