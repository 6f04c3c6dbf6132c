//! The cluster's schedules, which the first shard has.

use std::collections::BTreeMap;

use kelpie_node_api::{Error, Refusal, Schedule, ScheduleCommand, ScheduleOrder, Schedules};
use kelpie_types::{Novelty, Recent, codec};
use serde::{Deserialize, Serialize};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ScheduleTable {
    by_name: BTreeMap<String, Schedule>,
    orders: Recent,
}

impl ScheduleTable {
    pub fn list(&self) -> Schedules {
        Schedules { revision: self.orders.count(), schedules: self.by_name.values().cloned().collect() }
    }

    /// `ticket` is the same in every copy of one order. `room` is how large the table may grow.
    pub fn obey(&mut self, order: &ScheduleOrder, ticket: u64, room: u64) -> Result<(), Error> {
        let name = order.command.name();
        match self.orders.judge(ticket, order.revision, name) {
            Novelty::Fresh => {}
            Novelty::Repeat => return Ok(()),
            Novelty::Superseded => return Err(Refusal::Superseded.into()),
            Novelty::Forgotten => return Err(Error::Unknown),
        }
        let outcome = self.carry_out(&order.command, room);
        // A refusal bars earlier attempts too, and its own copies, which must not pass for repeats of a success.
        self.orders.record(if outcome.is_ok() { ticket } else { !ticket }, name);
        Ok(outcome?)
    }

    fn carry_out(&mut self, command: &ScheduleCommand, room: u64) -> Result<(), Refusal> {
        let bad = |why: &str| Err(Refusal::BadSchedule { why: why.into() });
        let (new, freed) = match (command, self.by_name.get(command.name())) {
            (ScheduleCommand::Add(_), Some(_)) => return Err(Refusal::NameTaken),
            (ScheduleCommand::Add(new), None) => (new.clone(), 0),
            (_, None) => return Err(Refusal::NoSuchSchedule),
            (ScheduleCommand::Replace(new), Some(old)) if new.to != old.to => {
                return bad(
                    "where its backups go can't be changed; add another schedule, and remove this one",
                );
            }
            (ScheduleCommand::Replace(new), Some(old)) => {
                (Schedule { id: old.id, created: old.created, ..new.clone() }, codec::size(old))
            }
            (ScheduleCommand::Remove { name }, Some(_)) => {
                self.by_name.remove(name);
                return Ok(());
            }
        };
        if (codec::size(&self.by_name) + codec::size(&new) - freed) as u64 > room {
            return bad("the cluster has no room for more schedules; remove some");
        }
        self.by_name.insert(new.name.clone(), new);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kelpie_node_api::KeepRule;

    use super::*;

    fn schedule(id: u64, every: u64) -> Schedule {
        let keep = vec![KeepRule { count: 7, period: 86_400 }];
        Schedule { name: "s".into(), label: "plan".into(), every, keep, to: None, id, created: 0 }
    }

    #[test]
    fn no_late_or_repeated_order_takes_effect_and_a_replaced_schedule_keeps_its_id() {
        let mut table = ScheduleTable::default();
        let mut obey = |command: &ScheduleCommand, revision, ticket, room| {
            let outcome = table.obey(&ScheduleOrder { command: command.clone(), revision }, ticket, room);
            (outcome, table.list().schedules)
        };
        let (add, remove) =
            (ScheduleCommand::Add(schedule(1, 60)), ScheduleCommand::Remove { name: "s".into() });
        let superseded = Err(Refusal::Superseded.into());
        assert!(matches!(obey(&add, 0, 1, 0).0, Err(Error::Refused(Refusal::BadSchedule { .. }))));
        assert_eq!(obey(&add, 0, 1, 999), (superseded.clone(), vec![]));
        for _ in 0..2 {
            assert_eq!(obey(&add, 1, 2, 999), (Ok(()), vec![schedule(1, 60)]));
        }
        assert_eq!(
            obey(&ScheduleCommand::Replace(schedule(9, 30)), 2, 3, 999),
            (Ok(()), vec![schedule(1, 30)])
        );
        assert_eq!(obey(&remove, 2, 4, 999).0, superseded);
        assert_eq!(obey(&remove, 3, 5, 0), (Ok(()), vec![]));
        assert_eq!(obey(&add, 1, 6, 999), (superseded, vec![]));
    }
}
