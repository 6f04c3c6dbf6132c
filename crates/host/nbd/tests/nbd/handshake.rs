//! Negotiation.

use kelpie_nbd::Options;
use kelpie_node_api::Refusal;

use crate::client::*;
use crate::{SIZE, run};

const ERROR: u32 = 1 << 31;

#[test]
fn export_name_opens_a_disk_or_hangs_up() {
    run(Options::default(), async |rig| {
        let mut client = rig.greeted().await;
        client.send_option(1, b"disk").await;
        assert_eq!(client.take(8 + 2 + 124).await[..8], SIZE.to_be_bytes());
        assert_eq!(client.ask(READ, 0, 0, 512).await.data, [0; 512]);

        let mut client = rig.greeted().await;
        client.send_option(1, b"nothing").await;
        assert_eq!(client.rest().await, b"");
    });
}

#[test]
fn a_refusal_says_why_and_the_client_may_try_again() {
    run(Options::default(), async |rig| {
        let mut client = rig.greeted().await;
        assert_eq!(
            client.option(7, &go("nothing")).await,
            (ERROR | 6, Refusal::NoSuchDisk.to_string().into())
        );
        let in_use = Refusal::InUse { node: "n3".into() };
        rig.disk.refuse_clients(Some(in_use.clone().into()));
        let (reply, why) = client.option(7, &go("disk")).await;
        assert!(
            reply == ERROR | 2
                && why.starts_with(format!("{in_use}. A disk takes one connection").as_bytes())
        );
        assert_eq!(client.option(6, &go("disk")).await.0, ACK, "looking doesn't attach");
        rig.disk.refuse_clients(None);
        client.open("disk", false).await;
        assert_eq!(rig.disk.clients(), 1);
    });
}

#[test]
fn bad_options_get_the_right_errors() {
    run(Options::default(), async |rig| {
        let mut client = rig.greeted().await;
        assert_eq!(client.option(99, b"what").await.0, ERROR | 1);
        assert_eq!(client.option(5, &[]).await.0, ERROR | 2, "there are no keys");
        let before_structured = [string("disk"), vec![0; 4]].concat();
        let trailing = [go("disk"), vec![0]].concat();
        let endless_queries = [string("disk"), vec![255; 4]].concat();
        let malformed: [(u32, &[u8]); 7] = [
            (3, b"x"),
            (8, b"x"),
            (7, &[255; 6]),
            (7, &[0, 0, 0, 1, 255, 0, 0]),
            (7, &trailing),
            (9, &endless_queries),
            (10, &before_structured),
        ];
        for (code, data) in malformed {
            assert_eq!(client.option(code, data).await.0, ERROR | 3, "{code} {data:?}");
        }
        assert_eq!(client.option(7, &[0; 20_000]).await.0, ERROR | 9);
        assert_eq!(client.rest().await, b"");
    });
}

#[test]
fn a_selection_of_contexts_that_fails_leaves_none_selected() {
    run(Options::default(), async |rig| {
        let selection = [string("disk"), vec![0, 0, 0, 1], string("base:allocation")].concat();
        for (second, errno) in [(None, 0), (Some(&selection[..selection.len() - 1]), EINVAL)] {
            let mut client = rig.greeted().await;
            assert_eq!(client.option(8, &[]).await.0, ACK);
            client.structured = true;
            assert_eq!(client.option(10, &selection).await.0, ACK);
            if let Some(malformed) = second {
                assert_eq!(client.option(10, malformed).await.0, ERROR | 3);
            }
            assert_eq!(client.option(7, &go("disk")).await.0, ACK);
            assert_eq!(client.ask(STATUS, 0, 0, 4096).await.errno, errno);
        }
    });
}

#[test]
fn abort_is_acknowledged() {
    run(Options::default(), async |rig| {
        let mut client = rig.greeted().await;
        assert_eq!(client.option(2, &[]).await.0, ACK);
        assert_eq!(client.rest().await, b"");
    });
}

#[test]
fn a_client_may_not_begin_until_its_connection_is_on_the_disks_thread() {
    run(Options::default(), async |rig| {
        let (began, handoff_time) = (tokio::time::Instant::now(), std::time::Duration::from_secs(30));
        rig.disk.delay_handoffs(handoff_time);
        let mut client = rig.open("disk", false).await;
        assert!(began.elapsed() >= handoff_time);
        assert_eq!(client.ask(WRITE, 0, 0, 1).await.errno, 0);
    });
}
