//! A roster's date decides whether it is known to be old.

use super::*;

/// Bug 280. A writer that no quorum hears may have been replaced. Only one of its keepers has been done without here,
/// since with three it resigns before it moves.
#[test]
fn a_writer_that_no_quorum_hears_cannot_make_its_old_roster_pass_for_a_new_one() {
    let (rig, _writer) = Rig::new(0);
    rig.nodes[2..].iter().for_each(|node| node.machine.set_isolated(true));
    let mut epoch = Epoch::clone(&rig.views.borrow());
    epoch.number += 1;
    epoch.losses.note_return(NodeId(1), epoch.number);
    rig.views.send_replace(View::new(epoch));
    rig.world.run_for(SLOW);

    let logs = rig.nodes[0].logs.clone();
    let stored = rig.on(0, async move { logs.poll(LOG, Purpose::Look).await.roster }).unwrap();
    assert!(stored.next.is_some(), "the writer has begun no move");
    assert!(stored.is_known_to_be_old(&rig.views.borrow()), "an old roster passes for a new one");
}
