//! `kelpie mirror`, `kelpie disk promote` and `kelpie disk demote`.

use std::path::{Path, PathBuf};
use std::pin::pin;

use kelpie_backup::{Mirrored, Mirroring};
use kelpie_client::{Changes, Client, ClientError, Credential, Fault};
use kelpie_node_api::{DiskCommand, MirrorCommand, MirrorInfo, Refusal};
use tokio::time::{Instant, sleep};

use super::backup::name_with_time;
use crate::error::{Context, Error, Result};
use crate::output::{Output, Progress, note, replace_file};
use crate::secret::read_credential;
use crate::signals::{stop_request, unless_stopped};
use crate::units::{Size, Span, date};

#[derive(clap::Args)]
pub struct Mirror {
    name: String,
    /// The API of any node of the other cluster
    #[arg(long, value_name = "HOST:PORT")]
    to: String,
    /// The file that holds a token of the other cluster that may manage disks, or its secret
    #[arg(long, value_name = "FILE")]
    to_token_file: PathBuf,
    /// Carry on until stopped, with a transfer this often [default: once]
    #[arg(long, value_name = "DURATION")]
    every: Option<Span>,
    /// Keep the copy's time in this file, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
}

impl Mirror {
    pub async fn run(self, from: &Client, output: Output) -> Result {
        let (to, destination) = self.other_cluster(from.changes())?;
        let mut stop = pin!(stop_request()?);
        if let Err(ClientError::Fault(Fault::Unauthorized | Fault::Expired | Fault::Suspended)) =
            to.about().await
        {
            return Err(Error::failed(format!(
                "{} did not accept the token; check --to-token-file",
                self.to
            )));
        }
        let Some(interval) = self.every else {
            let mirroring = Mirroring::new(from, &to, &destination, &self.name);
            return match unless_stopped(stop, self.transfer(&mirroring, output)).await {
                Err(error) if mirroring.has_begun() => Err(Error::Unfinished(format!(
                    "{error}\nThe transfer has harmed no copy that the mirror had. It is safe to repeat the command."
                ))),
                outcome => outcome.inspect_err(|_| from.changes().forget()),
            };
        };
        let forever = async {
            loop {
                let began = Instant::now();
                // The file is read each time, so that a token can be replaced before it is revoked.
                let attempt = async {
                    let (to, destination) = self.other_cluster(from.changes())?;
                    self.transfer(&Mirroring::new(from, &to, &destination, &self.name), output).await
                };
                match attempt.await {
                    Err(error) if is_final(&error) => return error,
                    Err(error) => note(format_args!("The transfer failed, and will be tried again: {error}")),
                    Ok(()) => {}
                }
                sleep(interval.saturating_sub(began.elapsed())).await;
            }
        };
        tokio::select! {
            // As for any service, its status says why it ended, and not what it had done before.
            error = forever => {
                from.changes().forget();
                Err(error)
            }
            () = &mut stop => Ok(()),
        }
    }

    /// Its client, and something that tells it from other clusters through whichever node it is reached.
    fn other_cluster(&self, changes: &Changes) -> Result<(Client, String)> {
        let path = &self.to_token_file;
        let contents = kelpie_client::read_text(path).on("read the token file", path)?;
        let credential = match Credential::is_token(&contents) {
            true => Credential::from_token(&contents).on("use the token file", path)?,
            false => read_credential(path)?,
        };
        Ok((Client::new(&self.to, credential.clone()).counting(changes), credential.cluster()))
    }

    async fn transfer(&self, mirroring: &Mirroring<'_>, output: Output) -> Result {
        let progress = Progress::new("Mirroring");
        let mirrored = Box::pin(mirroring.run(&|done, total| progress.report(done, total))).await?;
        drop(progress);
        mirrored.notes.iter().for_each(note);
        if let Some(path) = &self.metrics_file {
            write_metrics(path, &self.name, &mirrored).on("write", path)?;
        }
        output.show_changed(&mirrored, |it| {
            format!(
                "Mirrored {} as it was at {}; {} had changed.",
                self.name,
                date(it.created),
                Size(it.bytes_read)
            )
        })
    }
}

/// Whether only an operator can make another transfer succeed.
fn is_final(error: &Error) -> bool {
    let Error::Client(error) = error else { return false };
    matches!(
        error.refusal(),
        Some(Refusal::NotMirror | Refusal::NoSuchDisk | Refusal::BadName { .. } | Refusal::Reserved { .. })
    )
}

/// It has a time and not a lag, so that the lag goes on growing if this process dies.
fn write_metrics(path: &Path, disk: &str, mirrored: &Mirrored) -> std::io::Result<()> {
    const METRIC: &str = "kelpie_mirror_snapshot_timestamp_seconds";
    let help = "When the snapshot that the mirror has was taken. Its lag is the time since.";
    let created = mirrored.created;
    replace_file(
        path,
        &format!("# HELP {METRIC} {help}\n# TYPE {METRIC} gauge\n{METRIC}{{disk=\"{disk}\"}} {created}\n"),
    )
}

pub fn describe(mirror: &MirrorInfo) -> String {
    mirror
        .lag_seconds
        .map_or("no transfer has ended yet".into(), |lag| format!("{lag} s behind its original"))
}

pub async fn promote(client: &Client, name: &str, output: Output) -> Result {
    Box::pin(kelpie_backup::promote(client, name)).await?;
    output.done(format!("{name} is now an ordinary disk, and takes no more transfers."))
}

/// The node asks only that the disk equal its newest snapshot. That may be a job's, which won't last, and have later writes.
async fn keep_or_undo_demotion(
    client: &Client,
    name: &str,
    own: &str,
) -> std::result::Result<bool, ClientError> {
    let Some(newest) = client.snapshots(name).await?.pop().filter(|it| it.name != own) else {
        return Ok(true);
    };
    let is_received = newest.name.starts_with(kelpie_backup::COPY_PREFIX);
    if is_received || client.diff(name, Some(own), &newest.name).await?.changes.is_empty() {
        return Ok(true);
    }
    client.change(name, DiskCommand::Mirror(MirrorCommand::Promote)).await?;
    client.change(name, DiskCommand::DeleteSnapshot { snapshot: own.into() }).await.map(|()| false)
}

pub async fn demote(client: &Client, name: &str, output: Output) -> Result {
    let snapshot = name_with_time(MirrorInfo::DEMOTED);
    client.change(name, DiskCommand::CreateSnapshot { snapshot: snapshot.clone() }).await?;
    if let Err(error) = client.change(name, DiskCommand::Mirror(MirrorCommand::Demote)).await {
        if !error.may_have_happened() {
            let delete = match error.refusal() {
                Some(kelpie_node_api::Refusal::Protected) => DiskCommand::DeleteOwnSnapshot { snapshot },
                _ => DiskCommand::DeleteSnapshot { snapshot },
            };
            client.change(name, delete).await?;
            client.changes().forget();
        }
        return Err(error.into());
    }
    let unsure = |error| {
        Error::Unfinished(format!("{error}\nIf {name} is a mirror now, promote it, and demote it again."))
    };
    if !keep_or_undo_demotion(client, name, &snapshot).await.map_err(unsure)? {
        client.changes().forget();
        return Err(Refusal::ChangedSinceSnapshot.into());
    }
    output
        .done(format!("{name} is now a mirror. {name}@{snapshot} keeps what it had, until you delete that."))
}
