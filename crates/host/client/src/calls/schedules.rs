//! The calls on schedules.

use kelpie_node_api::{ScheduleCommand, ScheduleOrder, Schedules};

use super::exchange::Patience;
use super::{Client, ClientError, until_not_superseded};

impl Client {
    pub async fn schedules(&self) -> Result<Schedules, ClientError> {
        self.get("/v1/schedules".into()).await
    }

    pub async fn change_schedule(&self, command: &ScheduleCommand) -> Result<(), ClientError> {
        command.check()?;
        let attempt = || async {
            let revision = self.schedules().await.map_err(ClientError::in_change)?.revision;
            let order = ScheduleOrder { command: command.clone(), revision };
            self.command("/v1/schedules".into(), &order, Patience::Limited).await.map(drop)
        };
        until_not_superseded(attempt).await
    }
}
