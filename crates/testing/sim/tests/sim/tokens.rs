//! Commands on tokens, and a token's share of a node's URLs.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node::URLS_MAX;
use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, Exports, Grantee, KnownToken, Refusal, Role, TokenInfo,
};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use crate::rig::*;

fn token(number: u8) -> KnownToken {
    let info = TokenInfo {
        name: format!("t{number}"),
        role: Role::DiskManager,
        node: None,
        prefix: Some("a".into()),
        expires: None,
        suspended: false,
    };
    KnownToken { digest: [number; 32], info }
}

#[test]
fn many_tokens_can_be_made_at_once() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let outcomes = join_all((0..40).map(async |number| {
            let server = cluster.server(usize::from(number) % 5);
            server
                .call(async move |node| {
                    node.create_token(token(number), node.tokens_after(None).await.epoch).await
                })
                .await
        }));
        assert_eq!(outcomes.await, vec![Some(Ok(())); 40]);
    });
}

#[test]
fn a_tenant_gets_half_of_the_urls_and_its_revocation_frees_them() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        let server = cluster.server(0);
        let script = server.call(async |node| {
            for number in 0..2 {
                let KnownToken { digest, info } = token(number);
                node.create_token(token(number), u64::MAX).await.unwrap();
                let (epoch, tenant) = (node.tokens_after(None).await.epoch, Some(digest));
                let grantee =
                    Grantee { name: info.name, digest, epoch, prefix: info.prefix, expires: None, tenant };
                let mut count = 0;
                while node.url_for("a", None, grantee.clone()).await.is_ok() {
                    count += 1;
                }
                assert_eq!(count, URLS_MAX / 2);
                node.revoke_token(&grantee.name, epoch).await.unwrap();
            }
        });
        script.await.unwrap();
    });
}

/// Bug 2541.
#[test]
fn a_prefix_gets_only_a_share_of_the_catalog() {
    let mut layout = Layout::of(5);
    (layout.bounds.disks_per_shard, layout.bounds.checkpoint_bytes) = (16, 24 << 10);
    Cluster::simulate(1, layout, async |cluster| {
        let server = cluster.server(0);
        let script = server.call(async |node| {
            let run = async |name: &str, command| {
                let ticket = node.ticket(name).await.unwrap();
                let try_it =
                    async || node.execute_for(name, Clone::clone(&command), ticket, Some(&name[..1])).await;
                let is_done = try_it().await.is_ok();
                assert_eq!(try_it().await.is_ok(), is_done, "a repeat has the same outcome");
                is_done
            };
            let label = |length: Option<usize>| DiskCommand::Label {
                labels: ["a", "b", "c", "d", "e", "f"]
                    .map(|key| (key.into(), length.map(|it| "x".repeat(it))))
                    .into(),
            };
            let mut counts = Vec::new();
            for prefix in ["a", "b"] {
                let (mut made, mut labelled) = (Vec::new(), Vec::new());
                for name in (0..400).map(|number| format!("{prefix}{number}")) {
                    made.extend(run(&name, DiskCommand::Create { size: SIZE }).await.then_some(name));
                }
                for name in &made {
                    labelled.extend(run(name, label(Some(128))).await.then_some(name));
                }
                counts.push((made.len(), labelled.len()));
                assert!(run(labelled[0], label(None)).await && run(labelled[0], label(Some(128))).await);
            }
            assert_eq!([counts[0].0, counts[1].0], [16 * 8, 16 * 4]);
            assert!(counts[0].1 == 16 * 3 && counts[1].1 >= 16, "{counts:?}");
        });
        script.await.unwrap();
    });
}

#[test]
fn a_url_from_another_node_ends_with_its_token_too() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        let [asked, serving] = [0, 1].map(|node| cluster.server(node));
        let KnownToken { digest, info } = token(0);
        serving.call(async |node| node.create_token(token(0), u64::MAX).await).await.unwrap().unwrap();
        let grantee =
            Grantee { name: info.name, digest, epoch: 0, prefix: None, expires: None, tenant: None };
        let export = asked
            .call(async |node| node.url_for("a", Some("n1"), grantee).await)
            .await
            .unwrap()
            .unwrap()
            .export;
        let script = serving.call(async move |node| {
            node.describe(&export).await.unwrap();
            node.revoke_token("t0", u64::MAX).await.unwrap();
            assert_eq!(node.describe(&export).await, Err(Refusal::UrlEnded.into()));
        });
        script.await.unwrap();
    });
}

async fn make_token(cluster: &Cluster) {
    let server = cluster.server(0);
    server.call(async |node| node.create_token(token(0), u64::MAX).await).await.unwrap().unwrap();
    cluster.sleep(secs(5)).await;
}

async fn revoke_token(cluster: &Cluster) {
    cluster.server(0).call(async |node| node.revoke_token("t0", u64::MAX).await).await.unwrap().unwrap();
}

/// As the API decides it. `None` if the node can't tell.
async fn takes_token(cluster: &Cluster, node: usize) -> Option<bool> {
    let server = cluster.server(node);
    let decision = server.call(async |node| {
        node.refresh_tokens().await.ok()?;
        Some(node.tokens_after(None).await.tokens.iter().any(|it| !it.info.suspended))
    });
    decision.await.unwrap()
}

/// Gives the export of a URL of the token's, at n4.
async fn tokens_url(cluster: &Cluster) -> String {
    let KnownToken { digest, info } = token(0);
    let grantee = Grantee { name: info.name, digest, epoch: 0, prefix: None, expires: None, tenant: None };
    let server = cluster.server(4);
    server.call(async |node| node.url_for("a", None, grantee).await).await.unwrap().unwrap().export
}

/// Bug 2487.
#[test]
fn a_revocation_holds_at_a_node_that_is_cut_off() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make_token(&cluster).await;
        assert_eq!(takes_token(&cluster, 4).await, Some(true));
        cluster.machine(4).set_isolated(true);
        revoke_token(&cluster).await;
        for pause in [0, 60] {
            cluster.sleep(secs(pause)).await;
            assert_eq!(takes_token(&cluster, 4).await, None, "a node that is cut off still takes the token");
        }
        cluster.machine(4).set_isolated(false);
        cluster.sleep(secs(1)).await;
        assert_eq!(takes_token(&cluster, 4).await, Some(false));
    });
}

#[test]
fn a_revocation_holds_at_once_at_every_node_while_they_are_kept_busy_with_checks() {
    Cluster::simulate(2, Layout::of(7), async |cluster| {
        make_token(&cluster).await;
        cluster.machine(6).set_extra_latency(Duration::from_millis(200));
        let is_revoked = Cell::new(false);
        let callers = (0..28).map(async |caller| {
            loop {
                let came_late = is_revoked.get();
                let is_taken = takes_token(&cluster, caller % 7).await.expect("the voters answer");
                if came_late {
                    break assert!(!is_taken, "n{} took a revoked token", caller % 7);
                }
            }
        });
        let revocation = async {
            cluster.sleep(secs(1)).await;
            revoke_token(&cluster).await;
            is_revoked.set(true);
        };
        futures::join!(join_all(callers), revocation);
    });
}

#[test]
fn a_vm_needs_no_voters_while_a_tokens_url_does() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        let guest = create_reserved(&cluster, "vm", 4).await;
        make_token(&cluster).await;
        let export = tokens_url(&cluster).await;
        cluster.halt_agreement(true);
        assert!(cluster.server(4).open(&export).await.is_err(), "a URL was opened on an unchecked token");
        write_block(&guest, 0, 1).await;
        cluster.halt_agreement(false);
        write_block(&cluster.server(4).open(&export).await.unwrap(), 0, 1).await;
    });
}

/// Bug 2487.
#[test]
fn a_revocation_ends_a_connection_at_a_node_that_hears_no_voters() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "a", 4).await);
        snapshot(&cluster, "a", "s").await;
        make_token(&cluster).await;
        let KnownToken { digest, info } = token(0);
        let grantee =
            Grantee { name: info.name, digest, epoch: 0, prefix: None, expires: None, tenant: None };
        let server = cluster.server(4);
        let handle = server.call(async |node| node.open_for("a@s", grantee).await).await.unwrap().unwrap();
        cluster.machine(4).set_isolated(true);
        revoke_token(&cluster).await;
        let ending = cluster.rt().timeout(secs(60), kelpie_node_api::Volume::withdrawal(&handle)).await;
        assert!(ending.is_ok(), "a revoked token's connection is still served");
    });
}

#[test]
fn silent_voters_end_no_connection_of_a_vm_or_of_the_secret_and_a_tokens_only_after_a_while() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "vm", 4).await;
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        snapshot(&cluster, "a", "s").await;
        make_token(&cluster).await;
        let (server, KnownToken { digest, info }) = (cluster.server(4), token(0));
        let grantee =
            Grantee { name: info.name, digest, epoch: 0, prefix: None, expires: None, tenant: None };
        let open = async |grantee| {
            server.call(async |node| node.open_for("a@s", grantee).await).await.unwrap().unwrap()
        };
        let (tokens, secrets) = (open(grantee).await, open(Grantee::secret(0)).await);
        let has_ended = async |handle| {
            cluster.rt().timeout(secs(1), kelpie_node_api::Volume::withdrawal(handle)).await.is_ok()
        };
        for (outage, ends_tokens) in [(15, false), (15, false), (60, true)] {
            cluster.halt_agreement(true);
            cluster.sleep(secs(outage)).await;
            write_block(&guest, 0, outage).await;
            cluster.halt_agreement(false);
            cluster.sleep(secs(15)).await;
            assert_eq!([has_ended(&tokens).await, has_ended(&secrets).await], [ends_tokens, false]);
        }
    });
}

/// Bug 4334.
#[test]
fn a_revocation_holds_at_a_node_that_has_missed_the_upgrade() {
    Cluster::simulate(1, Layout { newest_format: 11, ..Layout::of(5) }, async |cluster| {
        make_token(&cluster).await;
        assert_eq!(takes_token(&cluster, 4).await, Some(true));
        // It can't tell what the others do from here on.
        cluster.machine(4).set_isolated(true);
        revoke_token(&cluster).await;
        assert_eq!(takes_token(&cluster, 4).await, None, "a node that is cut off still takes the token");
        cluster.machine(4).set_isolated(false);
        cluster.sleep(secs(1)).await;
        assert_eq!(takes_token(&cluster, 4).await, Some(false));
    });
}

#[test]
fn a_plain_power_cut_suspends_no_token_and_three_voters_are_enough_to_use_one() {
    for size in [3, 5] {
        Cluster::simulate(1, Layout::of(size), async |cluster| {
            make_token(&cluster).await;
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            (0..3).for_each(|node| cluster.start(node));
            cluster.sleep(secs(20)).await;
            assert_eq!(takes_token(&cluster, 0).await, Some(true));
            (3..size).for_each(|node| cluster.start(node));
            cluster.sleep(secs(20)).await;
            if size == 3 {
                cluster.confirm_voters().await;
            }
            cluster.until_healthy(secs(120)).await;
            assert_eq!(takes_token(&cluster, 0).await, Some(true));
        });
    }
}

/// Bug 2020.
#[test]
fn accepting_the_loss_of_the_voters_that_revoked_a_token_suspends_it() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make_token(&cluster).await;
        (3..5).for_each(|node| cluster.machine(node).set_isolated(true));
        revoke_token(&cluster).await;
        (0..3).for_each(|node| cluster.destroy(node));
        (3..5).for_each(|node| cluster.machine(node).set_isolated(false));
        cluster.sleep(secs(5)).await;
        let lost = Vec::from_iter((0..3).map(|node| format!("n{node}")));
        cluster.server(3).administer(ClusterCommand::AcceptLoss { lost }).await;
        assert_eq!(takes_token(&cluster, 3).await, Some(false), "a revoked token is back");
        cluster.server(3).call(async |node| node.confirm_token("t0", u64::MAX).await).await.unwrap().unwrap();
        assert_eq!(takes_token(&cluster, 4).await, Some(true));
    });
}

/// Whether a token that was revoked after a backup is taken, once every host has gone back to that.
fn is_taken_after(restore: fn(&Drive, &DriveImage)) -> bool {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make_token(&cluster).await;
        let backup = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive().copy()));
        revoke_token(&cluster).await;
        cluster.sleep(secs(5)).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes() {
            restore(&cluster.machine(node).drive(), &backup[node]);
            cluster.start(node);
        }
        cluster.sleep(secs(20)).await;
        let at_first = takes_token(&cluster, 0).await == Some(true);
        cluster.server(0).administer(ClusterCommand::ConfirmVoter).await.unwrap().unwrap();
        at_first || takes_token(&cluster, 0).await.expect("the voters have been confirmed")
    })
}

/// Bug 2020.
#[test]
fn a_revoked_token_stays_out_when_every_volume_goes_back() {
    assert!(!is_taken_after(Drive::restore_volume), "a restore brought a revoked token back");
}

// Known issue: bug 2020.
#[test]
#[should_panic(expected = "a restore brought a revoked token back")]
fn a_revoked_token_stays_out_when_every_host_goes_back_whole() {
    assert!(!is_taken_after(Drive::restore), "a restore brought a revoked token back");
}

#[test]
fn before_the_upgrade_a_leak_is_refused_with_the_steps_by_hand() {
    let layout = Layout { newest_format: 11, ..Layout::of(5) };
    Cluster::simulate(1, layout, async |cluster| {
        make_token(&cluster).await;
        let outcome = cluster.server(0).administer(ClusterCommand::ChangeLeakedSecret).await.unwrap();
        assert!(outcome.unwrap_err().to_string().contains("revoke every token"));
    });
}

/// Bug 2489. The operator makes URLs for other people's tools too.
#[test]
fn one_url_cannot_take_every_connection() {
    flood_one_url(1);
}

/// Bug 2408.
#[test]
fn nor_can_it_with_several_gateway_threads() {
    flood_one_url(8);
}

fn flood_one_url(gateway_threads: usize) {
    Cluster::simulate(1, Layout { gateway_threads, ..Layout::of(5) }, async |cluster| {
        for disk in ["a", "b"] {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        let (server, mut flood) = (cluster.server(0), Vec::new());
        server.call(async |node| node.limit_url_connections(16)).await;
        snapshot(&cluster, "a", "s").await;
        let export = server.url("a@s").await.unwrap();
        while let Ok(connection) = server.open(&export).await {
            flood.push(connection);
            assert!(flood.len() <= 8, "one URL has more than its share");
        }
        assert_eq!(flood.len(), 8);
        write_block(&server.open("b").await.unwrap(), 0, 1).await;
    });
}
