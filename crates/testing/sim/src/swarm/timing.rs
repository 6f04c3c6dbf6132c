//! Choosing the worst moment for a fault, and the worst node.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;
use strum::VariantArray;

use super::stage::Stage;

const BURST_TIME: Duration = Duration::from_millis(30);
const EVENT_WAIT: Duration = Duration::from_secs(2);

/// Returns in the very instant of the event, if that comes soon.
pub async fn after(stage: &Stage, event: &Signal) {
    stage.stir.notify();
    let _ = stage.cluster.rt().timeout(EVENT_WAIT, event.notified()).await;
}

/// Returns at some step of a command, an attachment or a burst of requests.
pub async fn ambush(stage: &Stage) {
    if stage.random().chance(0.5) {
        return stage.stir_up().await;
    }
    after(stage, &stage.commanded).await;
    stage.dally(Duration::from_millis(30)).await;
}

/// Often the node that was last in action, or one that has been in none for long.
pub fn victim(stage: &Stage) -> usize {
    let random = stage.random();
    if let Some(gateway) = stage.resting_gateway().filter(|_| random.chance(0.4)) {
        gateway
    } else if random.chance(0.4) {
        stage.last_node.get()
    } else {
        random.below(stage.cluster.size() as u64) as usize
    }
}

#[derive(Clone, Copy, Debug, VariantArray)]
enum Blow {
    Kill,
    PowerCut,
    Pause,
    Isolate,
}

/// A write leaves for its keepers at once, so a kill alone seldom loses one.
async fn kill_with_writes_under_way(stage: &Stage, index: usize) {
    let (cluster, machine) = (&stage.cluster, stage.cluster.machine(index));
    tracing::info!("churn: n{index} is cut off between two bursts, and killed");
    stage.count_fault();
    for is_isolated in [false, true] {
        machine.set_isolated(is_isolated);
        stage.stir.notify();
        cluster.sleep(BURST_TIME).await;
    }
    machine.kill();
    machine.set_isolated(false);
    cluster.start(index);
}

/// Strikes running nodes, and brings each back, until it is dropped.
pub async fn churn(stage: Rc<Stage>) {
    let cluster = &stage.cluster;
    loop {
        ambush(&stage).await;
        if let Some(index) = stage.vm_host().filter(|_| stage.random().chance(0.3)) {
            kill_with_writes_under_way(&stage, index).await;
        }
        let index = victim(&stage);
        let machine = cluster.machine(index);
        let Some(process) = machine.process() else { continue };
        let blow = *stage.random().pick(Blow::VARIANTS);
        tracing::info!("churn: {blow:?}, n{index}");
        stage.count_fault();
        match blow {
            Blow::Kill => {
                machine.kill();
                cluster.start(index);
            }
            Blow::PowerCut => {
                machine.power_cut();
                cluster.start(index);
            }
            Blow::Pause => {
                stage.count_pause(index);
                process.pause();
                stage.dally(Duration::from_secs(10)).await;
                process.resume();
            }
            Blow::Isolate => {
                machine.set_isolated(true);
                stage.dally(Duration::from_secs(10)).await;
                machine.set_isolated(false);
            }
        }
        stage.dally(Duration::from_secs(6)).await;
    }
}
