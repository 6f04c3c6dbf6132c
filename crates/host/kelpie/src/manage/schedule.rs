//! `kelpie schedule`.

use std::fmt::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kelpie_backup::schedule::{Equipment, Health, Runner, Share};
use kelpie_backup::{Repository, check_url};
use kelpie_node_api::{KeepRule, SCHEDULE_LABEL, Schedule, ScheduleCommand};

use super::backup::{KeyFile, read_key};
use crate::environment::s3_access;
use crate::error::{Context, Error, Result};
use crate::output::{Output, headed, note, replace_file};
use crate::signals::stop_request;
use crate::target::Target;
use crate::units::Span;

const DAY: u64 = 86_400;
/// Longest first.
const UNITS: [(&str, u64); 7] =
    [("y", 365 * DAY), ("mo", 30 * DAY), ("w", 7 * DAY), ("d", DAY), ("h", 3600), ("m", 60), ("s", 1)];
const METRICS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have disks snapshotted or backed up regularly, while `kelpie schedule run` is running
    ///
    /// Disks that have the same label vm=..., or are reserved for the same owner, are taken at one instant.
    Add {
        name: String,
        /// The disks with this label; may be repeated
        #[arg(long, value_name = "KEY[=VALUE]", required = true)]
        label: Vec<String>,
        /// How often; the VMs' turns are spread over this time
        #[arg(long, value_name = "DURATION", value_parser = parse_every)]
        every: u64,
        /// 7d,4w keeps every run for 7 days, and each week's first for 4 weeks
        ///
        /// The units are s, m, h, d, w, mo (30 days) and y. 4x6h keeps the first of each 6 hours, for four of those.
        #[arg(long, value_name = "RULES", required = true, value_delimiter = ',', value_parser = parse_rule)]
        keep: Vec<KeepRule>,
        /// Keep backups there, and not snapshots: file:///DIR on the runner's host, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL")]
        to: Option<String>,
        /// Change the schedule of this name, which goes on expiring what it has made
        #[arg(long)]
        replace: bool,
    },
    /// List the schedules
    #[command(visible_alias = "ls")]
    List,
    /// End a schedule; its snapshots and backups stay
    #[command(visible_alias = "rm")]
    Remove { name: String },
    /// Carry out the schedules, in the foreground; it needs a disk-manager's token
    ///
    /// Here --api may name several nodes, with commas between. S3 takes the variables of `kelpie backup`.
    Run(Service),
}

#[derive(clap::Args)]
pub struct Service {
    #[command(flatten)]
    key: KeyFile,
    /// An earlier key: a disk whose backups have it gets a full one with the new; may be repeated
    #[arg(long, value_name = "FILE", requires = "key_file")]
    old_key_file: Vec<PathBuf>,
    /// Leave schedules that name any other URL to other runners; may be repeated [default: any]
    #[arg(long, value_name = "URL")]
    store: Vec<String>,
    /// Take only this part of the VMs, such as 2/8; each of the others needs a runner too
    #[arg(long, value_name = "NTH/COUNT", default_value = "1/1", value_parser = parse_share)]
    share: Share,
    /// How many VMs to work on at once
    #[arg(long, value_name = "COUNT", default_value = "8")]
    jobs: NonZeroUsize,
    // Its gain, and why it is off, are as for `backup create`. See `journal/bugs/1960-backup-built-on-a-rotten-pack.md`.
    /// Check only the lengths of the files that a backup builds on, and don't read them
    #[arg(long)]
    trust_store: bool,
    /// Keep the oldest backup's time in this file, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
}

impl Command {
    pub async fn run(self, target: &Target, output: Output) -> Result {
        match self {
            Self::Add { name, label, every, keep, to, replace } => {
                to.as_deref().map(check_url).transpose()?;
                let done =
                    format!("{name} is scheduled. Nothing is taken unless `kelpie schedule run` is running.");
                let schedule = Schedule { name, label: label.join(","), every, keep, to, id: 0, created: 0 };
                let command =
                    if replace { ScheduleCommand::Replace(schedule) } else { ScheduleCommand::Add(schedule) };
                target.client().await?.change_schedule(&command).await?;
                output.done(done)
            }
            Self::List => output.show(&target.client().await?.schedules().await?.schedules, |all| list(all)),
            Self::Remove { name } => {
                let client = target.client().await?;
                let all = client.schedules().await.map_err(kelpie_client::ClientError::in_change)?.schedules;
                let id =
                    all.iter().find(|it| it.name == name).map(|it| format!("={}", it.id)).unwrap_or_default();
                client.change_schedule(&ScheduleCommand::Remove { name: name.clone() }).await?;
                output.done(format!(
                    "Removed {name}. Its backups stay, and so do its snapshots, which `kelpie snapshot list --label \
                     {SCHEDULE_LABEL}{id}` shows."
                ))
            }
            Self::Run(service) => Box::pin(service.run(target)).await,
        }
    }
}

impl Service {
    async fn run(self, target: &Target) -> Result {
        let (stop, nodes, key) = (stop_request()?, target.clients()?, self.key.read()?);
        let old_key_ids: Vec<_> = self
            .old_key_file
            .iter()
            .map(|path| Ok(read_key(path)?.id().to_owned()))
            .collect::<Result<_>>()?;
        self.store.iter().try_for_each(|url| check_url(url))?;
        let s3 = s3_access()?;
        let open_store = |url: &str| {
            let is_same = |own: &String| own.trim_end_matches('/') == url.trim_end_matches('/');
            let is_own = self.store.is_empty() || self.store.iter().any(is_same);
            is_own.then(|| Ok(Repository::open_or_create(url, s3.clone())?.with_key(key.clone()))).transpose()
        };
        let equipment = Equipment {
            nodes: &nodes,
            open_store: &open_store,
            old_key_ids: &old_key_ids,
            trusts_store: self.trust_store,
            log: &note,
        };
        let runner = Runner::new(&equipment, self.share, self.jobs.get());
        if let Some(path) = &self.metrics_file {
            // What an earlier runner wrote stays until this one knows better.
            tempfile::tempfile_in(path.parent().unwrap_or(path).join(".")).on("write beside", path)?;
        }
        tokio::select! {
            never = runner.run() => match never {},
            never = keep_metrics(&runner, self.metrics_file.as_deref()) => match never {},
            () = stop => Ok::<_, Error>(()),
        }
    }
}

async fn keep_metrics(runner: &Runner<'_>, path: Option<&Path>) -> std::convert::Infallible {
    let Some(path) = path else { return std::future::pending().await };
    let mut last = None;
    loop {
        if let Some(text) = runner.health().map(|it| metrics(&it)).filter(|it| last.as_ref() != Some(it)) {
            match replace_file(path, &text).on("write", path) {
                Ok(()) => last = Some(text),
                Err(error) => note(error),
            }
        }
        tokio::time::sleep(METRICS_INTERVAL).await;
    }
}

/// It has a time and not an age, so that the age goes on growing if this process dies.
fn metrics(all: &[Health]) -> String {
    let mut text = String::new();
    let mut gauge = |name: &str, help: &str, value: fn(&Health) -> Option<u64>| {
        let _ = writeln!(text, "# HELP kelpie_schedule_{name} {help}\n# TYPE kelpie_schedule_{name} gauge");
        for (schedule, value) in all.iter().filter_map(|it| Some((&it.schedule.name, value(it)?))) {
            let _ = writeln!(text, "kelpie_schedule_{name}{{schedule=\"{schedule}\"}} {value}");
        }
    };
    let help = "The newest backup or snapshot of the disk that has gone longest without one. Its age is the time since.";
    gauge("oldest_backup_timestamp_seconds", help, |it| it.oldest);
    gauge("period_seconds", "How often each disk should get one.", |it| Some(it.schedule.every));
    gauge("disks", "The disks that this runner has for the schedule.", |it| Some(it.disks as u64));
    gauge("failing_disks", "Those whose last run or expiry failed.", |it| Some(it.failing_disks as u64));
    text
}

fn parse_every(text: &str) -> std::result::Result<u64, String> {
    let Span(every) = text.parse().map_err(|error| format!("{error}"))?;
    (every.subsec_nanos() == 0).then_some(every.as_secs()).ok_or("it is a whole number of seconds".into())
}

fn parse_rule(text: &str) -> std::result::Result<KeepRule, &'static str> {
    let with_unit = |text: &str| {
        let (digits, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit())?);
        Some(KeepRule { count: digits.parse().ok()?, period: UNITS.iter().find(|it| it.0 == unit)?.1 })
    };
    let rule = match text.split_once('x') {
        Some((count, period)) => {
            count.parse().ok().zip(with_unit(period)).map(|(count, it)| KeepRule { count, period: it.span() })
        }
        None => with_unit(text),
    };
    rule.ok_or("a rule is a count and one of s, m, h, d, w, mo and y, such as 7d, or else such as 4x6h")
}

fn parse_share(text: &str) -> std::result::Result<Share, &'static str> {
    let parts = text.split_once('/').and_then(|(nth, count)| nth.parse::<u64>().ok().zip(count.parse().ok()));
    let share = parts.filter(|&(nth, count)| (1..=count).contains(&nth));
    share
        .map(|(nth, count)| Share { index: nth - 1, count })
        .ok_or("a share is such as 2/8, and the first is 1/8")
}

/// In the longest unit that it is a whole number of.
fn spell(seconds: u64) -> String {
    let (unit, length) = UNITS.iter().find(|it| seconds.is_multiple_of(it.1)).expect("the last is a second");
    format!("{}{unit}", seconds / length)
}

fn spell_rule(rule: &KeepRule) -> String {
    match UNITS.iter().find(|it| it.1 == rule.period) {
        Some((unit, _)) => format!("{}{unit}", rule.count),
        None => format!("{}x{}", rule.count, spell(rule.period)),
    }
}

fn list(schedules: &[Schedule]) -> String {
    if schedules.is_empty() {
        return "No schedules yet. Add one with `kelpie schedule add NAME --label K=V --every 1d --keep 7d,4w`.".into();
    }
    let row = |it: &Schedule| {
        let keep = Vec::from_iter(it.keep.iter().map(spell_rule)).join(",");
        [
            it.name.clone(),
            it.label.clone(),
            spell(it.every),
            keep,
            it.to.clone().unwrap_or("-".into()),
            it.id.to_string(),
        ]
    };
    headed(["SCHEDULE", "LABEL", "EVERY", "KEEP", "TO", "ID"], schedules.iter().map(row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_read_back_as_they_were_typed_or_are_refused() {
        for text in ["7d", "4w", "12mo", "90s", "12m", "4x14s", "4x6h", "1y"] {
            assert_eq!(spell_rule(&parse_rule(text).unwrap()), text);
        }
        for text in ["", "7", "d", "7M", "-1d", "x6h", "4x", "4x6", "7 d", "1.5d", "99999999999999999999d"] {
            assert!(parse_rule(text).is_err(), "{text}");
        }
    }
}
