//! Asking for the cluster's schedules, and changing them. `shard/schedules.rs` is the shard's side.

use kelpie_env::Instant;
use kelpie_node_api::{Error, ScheduleOrder, Schedules};
use kelpie_types::LogId;

use crate::Catalog;
use crate::messages::{Answer, Change, Query};

const SHARD: LogId = LogId(0);
/// Schedules may take this part of the shard's checkpoint.
const CHECKPOINT_SHARE: usize = 128;

impl Catalog {
    pub async fn schedules(&self, deadline: Instant) -> Result<Schedules, Error> {
        match self.ask(SHARD, Query::Schedules, deadline).await {
            Ok(Answer::Schedules(all)) => Ok(all),
            Ok(_) | Err(_) => Err(Error::Unavailable),
        }
    }

    pub async fn change_schedule(&self, order: ScheduleOrder, deadline: Instant) -> Result<(), Error> {
        let rt = self.peers.rt();
        let room = (rt.bounds().checkpoint_bytes / CHECKPOINT_SHARE) as u64;
        let change = Change::Schedule { order: order.into(), ticket: rt.random(), room };
        match self.ask(SHARD, Query::Change(change), deadline).await {
            Ok(Answer::Scheduled(outcome)) => outcome,
            Ok(_) | Err(_) => Err(Error::Unknown),
        }
    }
}
