//! Choosing the worst moment for a fault, and the worst node.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;

use super::stage::Stage;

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

/// Strikes running nodes, and brings each back, until it is dropped.
pub async fn churn(stage: Rc<Stage>) {
    let cluster = &stage.cluster;
    loop {
        ambush(&stage).await;
        let index = victim(&stage);
        let machine = cluster.machine(index);
        let Some(process) = machine.process() else { continue };
        let kind = stage.random().below(4);
        tracing::info!("churn {kind}, n{index}");
        stage.count_fault();
        match kind {
            0 | 1 => {
                if kind == 0 {
                    machine.kill()
                } else {
                    machine.power_cut()
                }
                cluster.start(index);
            }
            2 => {
                stage.pauses.update(|pauses| pauses + 1);
                process.pause();
                stage.dally(Duration::from_secs(10)).await;
                process.resume();
            }
            _ => {
                machine.set_isolated(true);
                stage.dally(Duration::from_secs(10)).await;
                machine.set_isolated(false);
            }
        }
        stage.dally(Duration::from_secs(6)).await;
    }
}
