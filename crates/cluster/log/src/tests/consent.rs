//! A writer's own keeper counts towards a confirmation only for as long as it would answer one.

use super::*;
use crate::messages::Ask;
use crate::record::Generation;
use kelpie_peers::{Call, Once};

/// With two others paused, every confirmation needs the writer's own keeper.
fn is_confirmed_after(change: impl FnOnce(&Rig)) -> bool {
    let (rig, writer) = Rig::new(0);
    rig.nodes[3..].iter().for_each(|node| node.process.pause());
    let writer = Rc::new(writer);
    let is_confirmed = || {
        let (writer, rt) = (writer.clone(), rig.nodes[0].logs.rt().clone());
        rig.on(0, async move { rt.timeout(SLOW, writer.confirm()).await == Ok(Ok(())) })
    };
    assert!(is_confirmed());
    change(&rig);
    is_confirmed()
}

#[test]
fn a_keeper_that_has_consented_is_not_asked_again() {
    assert!(is_confirmed_after(|rig| {
        let Node { logs, keeper, .. } = &rig.nodes[0];
        logs.peers().serve(keeper, |_, _, _: crate::messages::Confirm| std::future::pending());
    }));
}

#[test]
fn a_fence_withdraws_the_consent() {
    assert!(!is_confirmed_after(|rig| {
        let fence = Ask { log: LOG, fence: Some(Generation { round: 1000, life: Life(1) }), durable: false };
        let standing = rig.on(1, rig.nodes[1].logs.peers().call(NodeId(0), fence.with(Once(SLOW))));
        assert!(standing.unwrap().holdings.is_some());
    }));
}

#[test]
fn losing_the_log_withdraws_the_consent() {
    assert!(!is_confirmed_after(|rig| rig.nodes[0].keeper.destroy(LOG)));
}
