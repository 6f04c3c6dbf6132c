//! Tickets, and the commands on what a disk is called: `disk rename` and `disk label`.

use std::collections::BTreeMap;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_inode::Action;
use kelpie_node_api::{Error, Refusal, Ticket, check_labels, check_name, check_new_labels};
use kelpie_types::DiskId;

use super::Disks;

impl Disks {
    /// The catalog is asked both before and after the disk's log. So a rename that the second answer doesn't show has
    /// yet to reach that log, and will supersede the ticket there.
    pub async fn issue_ticket(&self, name: &str) -> Result<Ticket, Error> {
        check_name(name)?;
        let (deadline, mut ticket) = (self.cx.deadline(), self.cx.blank_ticket(name));
        loop {
            let (found, catalog_seen) = self.cx.catalog.look_up_for_ticket(name, deadline).await?;
            let Some(disk) = found.map(|found| DiskId(found.id)) else {
                return Ok(Ticket { disk: None, disk_seen: 0, catalog_seen, ..ticket });
            };
            if ticket.disk == Some(disk.0) {
                return Ok(Ticket { catalog_seen, ..ticket });
            }
            if self.nameless.is_log_gone(disk).await {
                return Ok(Ticket { disk: Some(disk.0), disk_seen: 0, catalog_seen, ..ticket });
            }
            match self.cx.gateway.commands_seen(disk, deadline).await {
                Ok(seen) => (ticket.disk, ticket.disk_seen) = (Some(disk.0), seen),
                // It was being deleted, and by now the catalog knows, unless a salvage has made it forget.
                Err(Error::Refused(Refusal::NoSuchDisk)) => {
                    self.cx.catalog.unlist(disk, deadline).await.map_err(|_| Error::Unavailable)?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// The catalog's `rename.rs` explains the steps.
    pub(super) async fn rename(
        &self,
        disk: DiskId,
        from: &str,
        to: &str,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        check_name(to)?;
        // No two renames may share an id, which the caller chooses. But of those that saw one count, only one begins.
        let unique = ticket.id << u32::BITS | u64::from(ticket.catalog_seen as u32);
        let ticket = Ticket { id: unique, ..ticket };
        let deadline = self.cx.deadline();
        let Some(prepared) = self.cx.catalog.prepare_rename(disk, from, to, ticket, prefix, deadline).await?
        else {
            return Ok(());
        };
        let fenced = match broken(Rule::KeepTicketsAcrossRename) {
            true => Ok(()),
            false => self.cx.gateway.act(disk, ticket.id, ticket.disk_seen, Action::Renaming, deadline).await,
        };
        self.cx.catalog.end_rename(prepared, fenced, deadline).await
    }

    pub(super) async fn label(
        &self,
        disk: DiskId,
        labels: BTreeMap<String, Option<String>>,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        check_labels(labels.iter().map(|(key, value)| (&**key, value.as_deref().unwrap_or_default())))?;
        check_new_labels(
            &labels.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect(),
        )?;
        self.cx.catalog.label(disk, labels, ticket, prefix, self.cx.deadline()).await
    }
}
