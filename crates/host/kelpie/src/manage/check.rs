//! `kelpie check`: every disk in turn, and then every node for leaks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::StreamExt;
use indicatif::ProgressBar;
use kelpie_client::Client;
use kelpie_node_api::{CheckOptions, CheckReport, DiskSummary, Refusal};
use serde::Serialize;

use crate::error::{Error, Result};
use crate::output::{Output, count_bar, note};
use crate::units::{Size, count};

/// Many disks mean many hosts to share the reading, and mostly waiting for round trips.
const DISKS_PER_WORKER: usize = 100;
const WORKERS_MIN: usize = 4;
/// Each has a connection, and two checks at once must fit within the 512 that a node allows.
const WORKERS_MAX: usize = 240;
const FINDINGS_MAX: usize = 200;
/// Where no bar can be drawn, as in a log, there is a line this often.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default, Serialize)]
struct Summary {
    ok: bool,
    disks: u64,
    #[serde(flatten)]
    total: CheckReport,
}

impl Summary {
    fn add(&mut self, report: CheckReport) {
        self.total.add(report, FINDINGS_MAX);
    }

    fn find(&mut self, finding: String) {
        if self.total.findings.len() < FINDINGS_MAX {
            self.total.findings.push(finding);
        }
    }

    /// The worst that was found, with what to do about it.
    fn verdict(&self, repair: bool) -> std::result::Result<(), &'static str> {
        match (self.total.lost, self.total.degraded, self.total.unchecked) {
            (0, 0, 0) => Ok(()),
            (1.., ..) => Err("some data has no good copy; bring back any missing node and check again"),
            (_, degraded @ 1.., _) if degraded == self.total.awaiting_holders => {
                Err("some holders don't answer; bring them back, or wait for recovery, and check again")
            }
            (_, 1.., _) if !repair => {
                Err("some data has too few good copies; `kelpie check --repair` mends it")
            }
            (_, 1.., _) => Err("some data still has too few good copies; see `kelpie status`"),
            _ => Err("some disks could not be checked; see `kelpie status`"),
        }
    }

    fn describe(&self) -> String {
        let CheckReport { objects, bytes_read, degraded, lost, leaked, repaired, findings, .. } = &self.total;
        let (disks, objects) = (count(self.disks, "disk"), count(*objects, "object"));
        let mut lines = findings.clone();
        lines.push(format!("Checked {objects} of {disks}, reading {}.", Size(*bytes_read)));
        lines.push(format!("{degraded} degraded, {lost} lost, {leaked} leaked, {repaired} repaired."));
        if self.total.unchecked > 0 {
            lines.push(format!(
                "That leaves out {} that could not be checked.",
                count(self.total.unchecked, "disk")
            ));
        }
        lines.join("\n")
    }
}

pub async fn run(client: &Client, repair: bool, quick: bool, output: Output) -> Result {
    let (bar, mut summary) = (count_bar("Checking", 0), Summary::default());
    let options = CheckOptions { repair, quick, run: Some(fastrand::u64(..)) };
    check_disks(client, options, &bar, &mut summary).await?;
    // The search reads every block map.
    if !quick {
        bar.set_message("looking for leaks");
        // Leaks don't fail the check, so neither does being unable to look for them.
        match client.check_leaks(repair).await {
            Ok(report) => summary.add(CheckReport { objects: 0, ..report }),
            Err(error) => summary.find(format!("Leaks could not be looked for: {error}.")),
        }
    }
    drop(bar);

    let verdict = summary.verdict(repair);
    summary.ok = verdict.is_ok();
    output.show(&summary, Summary::describe)?;
    verdict.map_err(Error::failed)
}

/// What a disk had when the check began may live on in a clone made since, though the disk, or its name,
/// is gone by its turn. So the list is read again until none has gone.
async fn check_disks(
    client: &Client,
    options: CheckOptions,
    bar: &ProgressBar,
    summary: &mut Summary,
) -> Result {
    let (mut seen, mut last_told) = (BTreeSet::new(), Instant::now());
    // One that is renamed may have been missed under both names.
    let identity = |disk: &DiskSummary| (disk.id, disk.name.clone());
    let mut disks = client.disks().await?;
    while !disks.is_empty() {
        seen.extend(disks.iter().map(identity));
        sort_by_family(&mut disks);
        bar.inc_length(disks.len() as u64);
        let mut reports = futures::stream::iter(&disks)
            .map(|disk| async { (&disk.name, client.check_disk(&disk.name, options).await) })
            .buffer_unordered((disks.len() / DISKS_PER_WORKER).clamp(WORKERS_MIN, WORKERS_MAX));
        while let Some((name, report)) = reports.next().await {
            match report {
                Ok(report) => {
                    summary.disks += 1;
                    summary.add(report);
                }
                Err(deleted) if deleted.refusal() == Some(&Refusal::NoSuchDisk) => {}
                Err(error) => {
                    summary.total.unchecked += 1;
                    summary.find(format!("Disk {name} could not be checked: {error}."));
                }
            }
            bar.inc(1);
            let read = format!("{} read", Size(summary.total.bytes_read));
            if bar.is_hidden() && last_told.elapsed() >= PROGRESS_INTERVAL {
                note(format_args!("Checked {} of {} disks, {read}.", bar.position(), seen.len()));
                last_told = Instant::now();
            }
            bar.set_message(read);
        }
        drop(reports);
        let mut listed = client.disks().await?;
        let ids: BTreeSet<_> = listed.iter().map(identity).collect();
        let some_went = disks.iter().any(|disk| !ids.contains(&identity(disk)));
        listed.retain(|disk| some_went && !seen.contains(&identity(disk)));
        disks = listed;
    }
    Ok(())
}

/// Puts an image and its clones together, since holders remember only the copies that they have read lately.
fn sort_by_family(disks: &mut [DiskSummary]) {
    let parents: BTreeMap<_, _> =
        disks.iter().filter_map(|it| Some((it.id, it.parent.as_ref()?.id))).collect();
    let founder =
        |id| std::iter::successors(Some(id), |id| parents.get(id).copied()).take(parents.len() + 1).last();
    disks.sort_by_cached_key(|disk| founder(disk.id));
}
