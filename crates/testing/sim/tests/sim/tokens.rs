//! Commands on tokens, and a token's share of a node's URLs.

use futures::future::join_all;
use kelpie_node::URLS_MAX;
use kelpie_node_api::{Control, DiskCommand, Exports, Grantee, KnownToken, Refusal, Role, TokenInfo};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

fn token(number: u8) -> KnownToken {
    let info = TokenInfo {
        name: format!("t{number}"),
        role: Role::DiskManager,
        node: None,
        prefix: Some("a".into()),
        expires: None,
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

// Known issue: bug 2487.
#[test]
#[should_panic(expected = "a node that is cut off still takes the token")]
fn a_revocation_holds_at_a_node_that_is_cut_off() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let server = cluster.server(0);
        server.call(async |node| node.create_token(token(0), u64::MAX).await).await.unwrap().unwrap();
        cluster.sleep(secs(5)).await;
        cluster.machine(4).set_isolated(true);
        server.call(async |node| node.revoke_token("t0", u64::MAX).await).await.unwrap().unwrap();
        cluster.sleep(secs(60)).await;
        let known = cluster.server(4).call(async |node| node.tokens_after(None).await).await.unwrap();
        assert!(known.tokens.is_empty(), "a node that is cut off still takes the token");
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
