//! The owner of a disk that is protected, thrown into the trash, and brought back or left there.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::race;
use kelpie_node::Node;
use kelpie_node_api::{
    Control, DiskCommand, DiskFilter, Refusal, TRASH_SELECTOR, TrashedSnapshots, UsageMode,
};

use super::guest::{Guest, read_number};
use super::{DELETE, SIZE, insist};
use crate::swarm::commands::{Commands, Outcome, STUCK};
use crate::swarm::stage::{Phase, Stage};

const NAME: &str = "spare";
const POLL: Duration = Duration::from_millis(300);

/// Returns once the run is closing, and leaves no disk.
pub async fn run(stage: &Rc<Stage>) {
    let disk = Commands::new(stage, NAME);
    while stage.phase.get() != Phase::Closing {
        stage.cluster.rt().timeout(STUCK, live_once(stage, &disk)).await.expect("stuck: a disk in the trash");
    }
}

/// Says whether it was done, and not refused for the lack of its disk.
async fn unless_gone(disk: &Commands, command: DiskCommand) -> bool {
    loop {
        match disk.run(command.clone()).await {
            Outcome::Done => return true,
            Outcome::Refused(Refusal::NoSuchDisk) | Outcome::RefusedOnRepeat(Refusal::NoSuchDisk) => {
                return false;
            }
            Outcome::Unavailable
            | Outcome::Refused(Refusal::Superseded)
            | Outcome::RefusedOnRepeat(Refusal::Superseded) => {}
            refused => panic!("wrong answer: {command:?} in the trash gave {refused:?}"),
        }
    }
}

async fn name_in_trash(disk: &Commands) -> Option<String> {
    let find = async |node: Rc<Node>, _| {
        let label = Some(TRASH_SELECTOR.into());
        node.find_disks(&DiskFilter { label, usage: UsageMode::Skip, ..DiskFilter::default() }).await
    };
    let mut found = disk.query(find).await.expect("the filter is valid");
    assert!(found.len() <= 1, "wrong answer: the trash has {found:?}");
    found.pop().map(|it| it.name)
}

async fn live_once(stage: &Rc<Stage>, disk: &Commands) {
    let (cluster, random, guest) = (&stage.cluster, stage.random(), Guest::default());
    insist(disk, DiskCommand::Create { size: SIZE }).await;
    let has_written = async {
        while guest.answered.get() == 0 {
            cluster.sleep(POLL).await;
        }
    };
    race(has_written, guest.run(stage, &[NAME.into()])).await;
    let seconds = 2 + random.below(12) as u32;
    let trash = DiskCommand::Trash { seconds, snapshots: TrashedSnapshots::Refuse };
    if random.chance(0.5) {
        insist(disk, DiskCommand::Protect { on: true }).await;
        let outcome = disk.run(random.pick(&[DELETE, trash.clone()]).clone()).await;
        assert_ne!(outcome, Outcome::Done, "wrong answer: a protected disk was deleted");
        insist(disk, DiskCommand::Protect { on: false }).await;
    }

    let began = cluster.world.elapsed();
    let may_be_gone = || {
        let least = Duration::from_secs(seconds.into()).div_f64(1.0 + stage.plan.drift_max as f64 / 1e6);
        let stayed = cluster.world.elapsed() - began;
        // It takes three clocks that race.
        assert!(
            stayed >= least || stage.work.borrow().clock_faults >= 3,
            "wrong answer: {seconds} s ended in {stayed:?}"
        );
        stage.work.borrow_mut().emptied += 1;
    };
    insist(disk, trash).await;
    let Some(name) = name_in_trash(disk).await else { return may_be_gone() };
    if random.chance(0.4) {
        while name_in_trash(disk).await.is_some() {
            cluster.sleep(POLL).await;
        }
        return may_be_gone();
    }
    // Often just as its time is up.
    cluster.sleep(random.duration(&(Duration::ZERO..=Duration::from_secs(u64::from(seconds) + 3)))).await;
    let rename = DiskCommand::Rename { to: NAME.into() };
    if !(unless_gone(&Commands::new(stage, &name), rename).await
        && unless_gone(disk, DiskCommand::Undelete).await)
    {
        return may_be_gone();
    }
    disk.repeat_spent().await;
    stage.dally(Duration::from_secs(30)).await;
    let number = disk.query(async |node: Rc<Node>, name| read_number(&node, &name).await).await;
    let answered = guest.answered.get();
    assert!(
        number == Ok(answered) || number == Ok(answered + 1),
        "wrong answer: {number:?} after an undelete"
    );
    stage.work.borrow_mut().undeleted += 1;
    insist(disk, DELETE).await;
}
