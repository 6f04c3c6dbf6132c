//! Starting the parts' background work, and the rounds that carry news between the node's threads.

use std::rc::Rc;
use std::time::Duration;

use crate::health::report::Reporter;
use crate::wiring::context::Context;
use crate::wiring::parts::Parts;

const TICK: Duration = Duration::from_secs(1);

/// For a node that has joined. A change in the order changes the schedule of every seed in the simulator.
pub(crate) fn start(cx: &Rc<Context>, parts: &Parts) {
    let (rt, device) = (cx.rt(), || parts.log_device.clone());
    rt.spawn(device().while_in_service(parts.adopter.clone().adopt_orphans()));
    rt.spawn(device().while_in_service(parts.adopter.clone().review_logs()));
    rt.spawn(device().while_in_service(parts.drive_watch.clone().watch_drive()));
    rt.spawn(device().while_in_service(parts.drive_watch.clone().watch_names()));
    rt.spawn(keep_in_touch_with_holder(cx.clone(), parts.reporter.clone()));
    rt.spawn(parts.disks.clone().do_catalog_chores());
    rt.spawn(parts.surveyor.clone().account_for_losses());
    rt.spawn(parts.damage.clone().report_damage());
    rt.spawn(parts.balancing.clone().watch_fullness());
    rt.spawn(parts.balancing.clone().keep_balance());
    rt.spawn(device().while_in_service(parts.scrubber.clone().scrub_folder()));
    rt.spawn(raise_floor(cx.clone()));
    rt.spawn(parts.urls.clone().end_urls());
    rt.spawn(parts.reclaimer.clone().reclaim());
    rt.spawn(parts.events.clone().record_events());
    rt.spawn(parts.loads.clone().sample_traffic());
    rt.spawn(device().watch());
}

/// A sync of the anchor for each frame would slow every write, so the floor moves once a tick at most. After a
/// quiet tick it moves at the first frame.
async fn raise_floor(cx: Rc<Context>) {
    loop {
        let floor = cx.membership.floor();
        cx.membership.raise_floor(cx.keeper.ask(async move |there| there.wal.next_floor(floor).await).await);
        cx.rt().sleep(TICK).await;
    }
}

async fn keep_in_touch_with_holder(cx: Rc<Context>, reporter: Rc<Reporter>) {
    loop {
        let (last_append, moved) = (cx.peers.last_append(), cx.membership.moved());
        let exchange = cx.holder.read(move |there| {
            there.learn(last_append, moved);
            there.holder.bytes_copied()
        });
        let copied = exchange.await;
        reporter.note_recovered(copied);
        cx.rt().sleep(TICK).await;
    }
}
