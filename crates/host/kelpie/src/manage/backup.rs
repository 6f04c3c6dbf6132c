//! `kelpie backup`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use kelpie_backup::{
    Backup, Created, Creation, Key, Listing, Pruned, Pruning, Repository, Restoration, Selection,
};
use kelpie_client::{Client, read_text};
use kelpie_node_api::{Refusal, check_export_name};
use serde::Serialize;

use super::transfer::import::{discard, discard_old_drafts, draft_prefix};
use crate::environment::s3_access;
use crate::error::{Context, Error, Result};
use crate::output::{Output, Progress, headed, note};
use crate::signals::{stop_request, unless_stopped};
use crate::target::Target;
use crate::units::{Size, date};

/// Leaves room in a backup's name for the time.
const NAME_STEM_MAX: usize = 100;

#[derive(clap::Args)]
pub struct Source {
    /// Where the backups are: file:///DIR or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    from: String,
}

#[derive(clap::Args)]
pub struct KeyFile {
    /// The file with the key of encrypted backups; `kelpie secret > FILE` makes one
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

impl KeyFile {
    pub fn read(&self) -> Result<Option<Key>> {
        self.key_file.as_deref().map(read_key).transpose()
    }
}

pub fn read_key(path: &Path) -> Result<Key> {
    Key::parse(&read_text(path).on("read the key file", path)?).on("use the key file", path)
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Back a disk up, in use or not, or a snapshot; after the first time, only its changes are sent
    ///
    /// A disk's backup leaves one snapshot, NAME@backup-..., for the next to compare with. A snapshot's leaves none, so
    /// keep that snapshot until a later one has been backed up.
    /// S3 takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL.
    Create {
        #[arg(value_name = "NAME[@SNAP]")]
        name: String,
        /// Where to put it: file:///DIR or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL")]
        to: String,
        /// The backup's name [default: the disk's, and the time]
        #[arg(long = "as", value_name = "BACKUP")]
        backup: Option<String>,
        // Gains a backup that shares no file with earlier ones. Off because it costs a whole copy. Use it after
        // `verify` has found damage, or to end a chain of thousands. See `journal/backups.md`.
        /// Send everything, and depend on no earlier backup
        #[arg(long)]
        full: bool,
        // Gains a backup whose time follows the change, and not the disk's size. Off because it builds on rotten bytes
        // unawares. Use it with a store that scrubs itself. See `journal/bugs/1960-backup-built-on-a-rotten-pack.md`.
        /// Check only the lengths of the files that it builds on, and don't read them
        #[arg(long)]
        trust_store: bool,
        #[command(flatten)]
        key: KeyFile,
    },
    /// List backups, oldest first; it needs no cluster
    #[command(visible_alias = "ls")]
    List {
        #[command(flatten)]
        source: Source,
        /// Only those that were made of a disk of this name; it reads no others
        #[arg(long, value_name = "NAME")]
        disk: Option<String>,
    },
    /// Make a new disk from a backup, on any cluster
    Restore {
        backup: String,
        new: String,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Read all that backups need, and name any file that is damaged or missing; it needs no cluster
    Verify {
        /// [default: all]
        #[arg(value_name = "BACKUP")]
        backups: Vec<String>,
        #[command(flatten)]
        source: Source,
        /// Only those that were made of a disk of this name
        #[arg(long, value_name = "NAME", conflicts_with = "backups")]
        disk: Option<String>,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Delete backups, and free the space that no other needs; it needs no cluster
    ///
    /// Encrypted backups need no key for that, but with it more of their space is freed.
    Prune {
        #[arg(value_name = "BACKUP")]
        backups: Vec<String>,
        #[command(flatten)]
        source: Source,
        /// Delete all but each disk's newest whole backups
        #[arg(long, value_name = "COUNT", conflicts_with = "backups")]
        keep: Option<NonZeroUsize>,
        /// Also give up interrupted backups; any that are under way will fail
        #[arg(long)]
        unfinished: bool,
        /// Only among those that were made of a disk of this name; it reads no others
        #[arg(long, value_name = "NAME", conflicts_with = "backups")]
        disk: Option<String>,
        #[command(flatten)]
        key: KeyFile,
    },
}

impl Source {
    fn open(&self) -> Result<Repository> {
        Ok(Repository::open(&self.from, s3_access()?)?)
    }
}

impl From<kelpie_backup::Error> for Error {
    fn from(error: kelpie_backup::Error) -> Self {
        match error {
            kelpie_backup::Error::Cluster(error) => error.into(),
            kelpie_backup::Error::BadUrl { .. } | kelpie_backup::Error::BadVariable(..) => {
                Self::Usage(error.to_string())
            }
            _ => Self::failed(error),
        }
    }
}

impl Command {
    pub async fn run(self, target: &Target, output: Output) -> Result {
        match self {
            Self::Create { name, to, backup, full, trust_store, key } => {
                check_export_name(&name)?;
                let backup = backup.unwrap_or_else(|| name_with_time(&name.replace('@', "-")));
                let (key, client) = (key.read()?, target.client().await?);
                let repository = Repository::open_or_create(&to, s3_access()?)?.with_key(key);
                let created = create(&client, &repository, &name, &backup, full, trust_store).await?;
                created.notes.iter().for_each(note);
                output.show_changed(&created, |it| {
                    format!("Backed {name} up as {backup}; {} sent.", Size(it.bytes_sent))
                })
            }
            Self::List { source, disk } => {
                let Listing { backups, damage } = listing_of(&source.open()?, disk.as_deref()).await?;
                output.show(&backups, |all| list(all))?;
                fail_for(damage.iter().map(ToString::to_string).collect())
            }
            Self::Restore { backup, new, source, key } => {
                let repository = source.open()?.with_key(key.read()?);
                let size = restore(&repository, &target.client().await?, &backup, &new).await?;
                output.done(format!("Restored {backup} as {new}, {}.", Size(size)))
            }
            Self::Verify { backups, source, disk, key } => {
                Box::pin(verify(&source.open()?.with_key(key.read()?), &backups, disk.as_deref(), output))
                    .await
            }
            Self::Prune { backups, source, keep, unfinished, disk, key } => {
                let selection = keep
                    .map_or_else(|| Selection::Named(backups.into_iter().collect()), Selection::AllButNewest);
                let repository = source.open()?.with_key(key.read()?);
                let mut pruning = Pruning::new(&repository);
                pruning.disk = disk.as_deref();
                prune(&pruning, selection, unfinished, output).await
            }
        }
    }
}

pub fn name_with_time(stem: &str) -> String {
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string().replace(['-', ':'], "");
    format!("{stem:.NAME_STEM_MAX$}-{time}")
}

async fn create(
    client: &Client,
    repository: &Repository,
    source: &str,
    backup: &str,
    is_full: bool,
    trusts_store: bool,
) -> Result<Created> {
    let (disk, snapshot) = source.split_once('@').map_or((source, None), |(disk, it)| (disk, Some(it)));
    let progress = Progress::new("Backing up");
    let report = |done, total| progress.report(done, total);
    let checking = Progress::new("Checking earlier backups");
    let report_checking = |done, total| checking.report(done, total);
    let mut creation = Creation::new(repository, disk, &report);
    creation.snapshot = snapshot;
    (creation.trusts_store, creation.checking) = (trusts_store, &report_checking);
    match unless_stopped(stop_request()?, creation.run(client, backup, is_full)).await {
        Err(error) if creation.has_begun() => Err(Error::Unfinished(format!(
            "{error}\nRepeat the command to resume. `kelpie backup prune --unfinished` frees what was sent instead."
        ))),
        outcome => outcome.inspect_err(|_| client.changes().forget()),
    }
}

/// As in an import, the name never stands for part of a disk. Gives the disk's size.
async fn restore(repository: &Repository, client: &Client, backup: &str, name: &str) -> Result<u64> {
    let restoration = Restoration::plan(repository, client, backup).await?;
    let prefix = draft_prefix(name, kelpie_node_api::RESTORING_SUFFIX);
    let draft = format!("{prefix}{}", restoration.id());
    let is_taken = client.ticket(name).await?.disk.is_some();
    discard_old_drafts(client, &prefix, (!is_taken).then_some(&draft)).await;

    let mut is_resumable = true;
    let publish = async {
        let progress = Progress::new("Restoring");
        let published =
            Box::pin(restoration.publish(&draft, name, &|done, total| progress.report(done, total))).await;
        published.inspect_err(|error| is_resumable = !error.is_damage())
    };
    let id = if is_taken {
        let id = restoration.published_as(name).await?;
        // That has deleted any snapshot that it took.
        client.changes().forget();
        id.ok_or(Refusal::NameTaken)?
    } else {
        match unless_stopped(stop_request()?, publish).await {
            Ok(id) => id,
            Err(error) if !restoration.has_begun() => return Err(error),
            Err(error) if !is_resumable && discard(client, &draft).await.is_ok() => {
                client.changes().forget();
                return Err(error);
            }
            Err(error) => {
                let advice = format!("Repeat the command to resume, or delete the draft {draft}.");
                return Err(Error::Unfinished(format!("{error}\n{advice}")));
            }
        }
    };
    restoration.finish(id, name).await.map_err(|error| {
        Error::Unfinished(format!(
            "{error}\nRepeat the command. If it finds the name taken, delete {name} first."
        ))
    })?;
    Ok(restoration.manifest.size)
}

async fn listing_of(repository: &Repository, disk: Option<&str>) -> Result<Listing> {
    Ok(match disk {
        Some(disk) => Box::pin(repository.backups_of(disk)).await?,
        None => repository.backups().await?,
    })
}

async fn verify(repository: &Repository, names: &[String], disk: Option<&str>, output: Output) -> Result {
    #[derive(Serialize)]
    struct Verdict<'a> {
        name: &'a str,
        damage: Vec<String>,
    }

    let mut listing = if names.is_empty() { listing_of(repository, disk).await? } else { Listing::default() };
    for name in names {
        listing.backups.push(repository.backup(name).await?);
    }
    let mut problems: Vec<_> = listing.damage.iter().map(ToString::to_string).collect();
    if listing.backups.is_empty() && problems.is_empty() {
        return Err(Error::failed("there are no backups there"));
    }
    // Those may well be whole, so they get no verdict.
    let mut locked = Vec::new();
    listing.backups.retain(|backup| match repository.authenticate(backup) {
        Err(error) if error.is_about_key() => {
            problems.push(error.to_string());
            locked.push(backup.name().to_owned());
            false
        }
        _ => true,
    });
    // Only one disk's backups share files, so only their plans need be in memory together.
    listing.backups.sort_by(|one, other| one.manifest.disk.cmp(&other.manifest.disk));
    let mut verdicts = Vec::new();
    for backups in listing.backups.chunk_by(|one, next| one.manifest.disk == next.manifest.disk) {
        let progress = Progress::new(&format!("Verifying {}", backups[0].manifest.disk));
        let findings = repository.verify(backups, &|done, total| progress.report(done, total)).await?;
        for (backup, damage) in findings {
            let name = backup.name();
            problems.extend(damage.iter().map(|it| format!("{name} can't be restored: {it}")));
            verdicts.push(Verdict { name, damage });
        }
    }
    let pruned =
        names.iter().filter(|&name| !locked.contains(name) && verdicts.iter().all(|it| it.name != name));
    problems.extend(pruned.map(|name| format!("{name} has been pruned meanwhile")));
    let row =
        |it: &Verdict| [it.name, if it.damage.is_empty() { "whole" } else { "damaged" }].map(String::from);
    output.show(&verdicts, |all| headed(["BACKUP", "STATE"], all.iter().map(row)))?;
    fail_for(problems)
}

async fn prune(pruning: &Pruning<'_>, selection: Selection, unfinished: bool, output: Output) -> Result {
    let failure = match Box::pin(pruning.run(selection, unfinished)).await {
        Ok(pruned) => {
            output.show_changed(&pruned, describe_pruned)?;
            if pruned.damage.is_empty() {
                return Ok(());
            }
            let advice = "Back those disks up again with --full, and prune the damaged backups by name.";
            format!("{}\n{advice}", pruned.damage.join("\n"))
        }
        Err(error) if error.is_damage() => format!(
            "{error}\nNothing can be freed until that file is put back, or the backups that `kelpie backup verify` finds \
             damaged are pruned by name."
        ),
        Err(error) if pruning.has_begun() => {
            format!("{error}\nPrune again to finish, leaving out the names that have gone.")
        }
        Err(error) => return Err(error.into()),
    };
    Err(if pruning.has_begun() { Error::Unfinished(failure) } else { Error::Failed(failure) })
}

fn describe_pruned(pruned: &Pruned) -> String {
    let mut lines: Vec<_> = pruned.deleted.iter().map(|name| format!("Deleted {name}.")).collect();
    lines.push(format!("Freed {}.", Size(pruned.bytes_freed)));
    if let count @ 1.. = pruned.unfinished {
        lines.push(format!(
            "Backups that are under way or were interrupted: {count}. --unfinished gives them up."
        ));
    }
    if pruned.locked_packs > 0 {
        lines.push(
            "Some encrypted packs may be mostly unneeded. With their --key-file, a prune thins them.".into(),
        );
    }
    lines.join("\n")
}

fn fail_for(problems: Vec<String>) -> Result {
    if problems.is_empty() { Ok(()) } else { Err(Error::failed(problems.join("\n"))) }
}

fn list(backups: &[Backup]) -> String {
    if backups.is_empty() {
        return "No backups there yet. Make one with `kelpie backup create NAME --to URL`.".into();
    }
    let row = |backup: &Backup| {
        let (it, key) = (&backup.manifest, backup.key_id().unwrap_or("-").into());
        [it.name.clone(), it.disk.clone(), Size(it.size).to_string(), date(it.created), key]
    };
    headed(["BACKUP", "DISK", "SIZE", "CREATED", "KEY"], backups.iter().map(row))
}
