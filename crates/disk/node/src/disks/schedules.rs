//! Storing schedules. No node carries one out.

use kelpie_epoch::Feature;
use kelpie_node_api::{Error, ScheduleCommand, ScheduleOrder, Schedules};

use super::Disks;

/// So that JSON carries an id exactly.
const ID_BITS: u32 = 53;

impl Disks {
    pub async fn schedules(&self) -> Result<Schedules, Error> {
        // A node that has yet to hear of the upgrade can't tell that there are none.
        self.check_allows(Feature::Schedules)?;
        self.cx.catalog.schedules(self.cx.deadline()).await
    }

    pub async fn change_schedule(&self, mut order: ScheduleOrder) -> Result<(), Error> {
        order.command.check()?;
        self.check_allows(Feature::Schedules)?;
        if let ScheduleCommand::Add(schedule) = &mut order.command {
            schedule.id = self.cx.rt().random() >> (u64::BITS - ID_BITS);
            schedule.created = self.cx.rt().unix_time();
        }
        self.cx.catalog.change_schedule(order, self.cx.deadline()).await
    }
}
