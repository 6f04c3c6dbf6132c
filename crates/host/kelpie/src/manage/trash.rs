//! `kelpie disk undelete`, and the trash as `disk list` shows it.

use std::time::Duration;

use kelpie_client::{Client, ClientError};
use kelpie_node_api::{
    DELETED_AT_LABEL, DELETED_LABEL, DELETED_NAME_LABEL, DiskCommand, DiskDetails, DiskFilter, DiskSummary,
    Refusal, SECONDS_LEFT_LABEL, TRASH_SELECTOR, UsageMode, check_name, name_before_trash,
    parse_made_up_name,
};

use super::list::describe_labels;
use crate::error::{Error, Result};
use crate::output::{Output, headed, note};
use crate::units::{Size, Span, date};

/// How long a disk is to stay in the trash, in seconds.
pub fn term(text: &str) -> std::result::Result<u32, String> {
    let span = text.parse::<Span>().map_err(|error| error.to_string())?;
    let seconds = u32::try_from(span.as_secs()).ok().filter(|&seconds| seconds > 0);
    seconds.ok_or_else(|| "give a time between a second and a century, such as 7d".into())
}

#[derive(clap::Args)]
pub struct Undelete {
    /// The name that it had, or the one that `disk list --trash` shows
    name: String,
    /// The name to give it [default: the one that it had]
    #[arg(long = "as", value_name = "NEW")]
    new: Option<String>,
}

impl Undelete {
    /// The rename comes first. So a name that is taken changes nothing, and a repeat finds a disk that is half-way.
    pub async fn run(self, client: &Client, output: Output) -> Result {
        self.new.iter().chain([&self.name]).try_for_each(|name| check_name(name))?;
        let disk = self.choose(client).await?;
        let old = name_before_trash(&disk.labels).expect("it is in the trash");
        let new = self.new.as_deref().unwrap_or(old);
        let change = async |name: &str, command: DiskCommand| {
            let is_meant = |now: &DiskDetails| now.id == disk.id && name_before_trash(&now.labels).is_some();
            let done =
                client.if_meant(name, is_meant, |ticket| client.execute(name, command.clone(), ticket)).await;
            done?.ok_or(ClientError::from(Refusal::NotInTrash))
        };
        if disk.name != new {
            // Somebody has renamed it in the trash. That name is about to go, and nothing in it leads to the disk.
            if self.name != old && parse_made_up_name(&self.name).is_none_or(|(_, id)| id != disk.id) {
                note(format_args!(
                    "if this is cut short, finish it with `kelpie disk undelete {new} --as {new}`"
                ));
            }
            match change(&disk.name, DiskCommand::Rename { to: new.into() }).await {
                Err(error) if error.refusal() == Some(&Refusal::NameTaken) && self.new.is_none() => {
                    return Err(Error::Failed(format!(
                        "another disk is called {new} now; rename that, or add --as with a name for this one"
                    )));
                }
                outcome => outcome?,
            }
        }
        change(new, DiskCommand::Undelete).await?;
        output.done(format!("{new} is back."))
    }

    /// It never guesses between disks that have had one name.
    async fn choose(&self, client: &Client) -> Result<DiskSummary> {
        let find = async |label: String, prefix: Option<&String>| {
            let (label, prefix) = (Some(label), prefix.cloned());
            let filter = DiskFilter { label, prefix, usage: UsageMode::Skip, ..DiskFilter::default() };
            client.find_disks(&filter).await.map_err(ClientError::in_change)
        };
        let called_so = find(TRASH_SELECTOR.into(), Some(&self.name)).await?;
        if let Some(disk) = called_so.into_iter().find(|disk| disk.name == self.name) {
            return Ok(disk);
        }
        // An attempt that was cut short has taken that name away, but the name has the disk's id.
        if let Some((stem, id)) = parse_made_up_name(&self.name) {
            let is_it = |disk: &DiskSummary| {
                disk.id == id && name_before_trash(&disk.labels).is_some_and(|old| old.starts_with(stem))
            };
            if let Some(disk) = find(TRASH_SELECTOR.into(), None).await?.into_iter().find(is_it) {
                return Ok(disk);
            }
        }
        let mut found = find(format!("{TRASH_SELECTOR},{DELETED_NAME_LABEL}={}", self.name), None).await?;
        if found.len() > 1 {
            let (name, all) = (&self.name, table(&found));
            return Err(Error::Failed(format!(
                "several disks in the trash were called {name}; name one of them:\n{all}"
            )));
        }
        Ok(found.pop().ok_or(Refusal::NotInTrash)?)
    }
}

pub fn table(disks: &[DiskSummary]) -> String {
    let row = |disk: &DiskSummary| {
        let number =
            |key: &str| disk.labels.get(key).and_then(|it| it.parse::<u64>().ok()).unwrap_or_default();
        let (left, mut labels) = (number(SECONDS_LEFT_LABEL), disk.labels.clone());
        labels.retain(|key, _| !key.starts_with(DELETED_LABEL));
        let rounded = if left < 3600 { left } else { left / 60 * 60 };
        [
            disk.name.clone(),
            name_before_trash(&disk.labels).unwrap_or("-").into(),
            Size(disk.size).to_string(),
            disk.usage.map_or("?".into(), |usage| Size(usage.own_bytes + usage.snapshot_bytes).to_string()),
            date(number(DELETED_AT_LABEL)),
            humantime::format_duration(Duration::from_secs(rounded)).to_string(),
            describe_labels(&labels),
        ]
    };
    headed(["NAME", "WAS", "SIZE", "TAKES", "DELETED", "LEFT", "LABELS"], disks.iter().map(row))
}
