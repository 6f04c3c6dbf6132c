//! Members whose replies are well formed, but false.

use std::cell::Cell;
use std::rc::Rc;

use kelpie_env::Local;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand};
use kelpie_peers::Kind;
use kelpie_sim::{Cluster, Layout};
use kelpie_types::codec;

use crate::rig::*;

/// In replies to one kind of call, the number that begins at some byte is replaced.
struct Lie {
    at: Cell<usize>,
    /// How often a reply has been long enough.
    told: Cell<usize>,
}

/// All but node 0 tell it.
fn tell(cluster: &Cluster, kind: u8, at: usize, number: u64) -> Rc<Lie> {
    let lie = Rc::new(Lie { at: at.into(), told: 0.into() });
    for index in cluster.nodes().skip(1) {
        let lie = lie.clone();
        cluster.server(index).process.edit_replies(Rc::new(move |request, reply| {
            let at = lie.at.get();
            if request[0] == kind
                && let Some(last) = reply.iter().skip(at).position(|&byte| byte < 0x80)
            {
                reply.splice(at..=at + last, codec::encode(&number));
                lie.told.update(|count| count + 1);
            }
        }));
    }
    lie
}

/// Node 0 does `work` again and again, while the largest number is put at each place in turn. Gives how many there are.
fn sweep(kind: Kind, work: fn(Rc<Node>) -> Local<'static, ()>) -> usize {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        write_block(&cluster.server(0).open("a").await.unwrap(), 0, 1).await;
        snapshot(&cluster, "a", "s").await;
        cluster.sleep(secs(20)).await;
        let lie = tell(&cluster, kind as u8, 0, u64::MAX);
        loop {
            cluster.server(0).call(async move |node| work(node).await).await.unwrap();
            if lie.told.take() == 0 {
                return lie.at.get();
            }
            lie.at.update(|at| at + 1);
        }
    })
}

/// Bug 2624.
#[test]
fn no_figure_in_a_report_crashes_the_node_that_sums_it_up() {
    assert!(sweep(Kind::Report, |node| Box::pin(async move { drop(node.status().await) })) > 100);
}

#[test]
fn nor_does_any_in_an_answer_to_a_check() {
    assert!(
        sweep(Kind::Verify, |node| Box::pin(
            async move { drop(node.check_disk("a", Default::default()).await) }
        )) > 10
    );
}
