//! `kelpie disk import`. Holes and blocks of zeros are neither sent nor stored.
//!
//! The name must never stand for part of an image, however the command ends. So the image goes into a
//! draft disk, and one step then gives it the name: cloning the draft. The clone is flattened, since it
//! would otherwise keep all of the draft's space for as long as it lived.

use std::path::Path;
use std::pin::pin;

use kelpie_client::{Client, Request};
use kelpie_node_api::{DRAFT_ID_DIGITS, DiskCommand, IMPORTING_SUFFIX, Refusal, SECTOR_SIZE, check_size};
use tokio::task::spawn_blocking;

use super::image::Image;
use super::layers::Reading;
use super::wait_for_file;
use crate::error::{Context, Error, Result};
use crate::manage::disk::flatten;
use crate::output::{Output, bytes_bar, note};
use crate::signals::{stop_request, unless_stopped};
use crate::units::Size;

/// Leaves room in a name for the rest of a draft's.
const DRAFT_STEM_MAX: usize = 96;
const DRAFT_SNAPSHOT: &str = "image";

pub async fn run(
    client: &Client,
    path: &Path,
    name: &str,
    reading: Reading,
    size: Option<u64>,
    output: Output,
) -> Result {
    let ticket = client.ticket(name).await?;
    let prefix = draft_prefix(name, IMPORTING_SUFFIX);
    discard_old_drafts(client, &prefix, None).await;
    if ticket.disk.is_some() {
        return Err(Refusal::NameTaken.into());
    }
    let image = Image::open(path, reading, size).on("import", path)?;
    // With no size given, a stream's draft grows as it is read.
    let size = image.length().unwrap_or(SECTOR_SIZE).next_multiple_of(SECTOR_SIZE);
    check_size(size).on("import", path)?;

    // Each attempt has a draft of its own, so that two can never write to the same one.
    let draft = format!("{prefix}{:0DRAFT_ID_DIGITS$x}", ticket.id);
    let mut stop = pin!(stop_request()?);
    client.change(&draft, DiskCommand::Create { size }).await?;
    let published = async {
        let size = fill(client, &draft, size, image, path, &mut stop).await?;
        publish(client, &draft, name).await.map(|()| size)
    };
    let size = match (published.await, discard(client, &draft).await) {
        (Ok(size), Ok(())) => size,
        (Ok(size), Err(error)) => {
            note(format_args!("The draft {draft} is left, and can be deleted: {error}"));
            size
        }
        (Err(error), Ok(())) => {
            client.changes().forget();
            return Err(explain_missing_draft(client, name, error).await);
        }
        (Err(error), Err(_)) => {
            let left =
                format!("The draft {draft} may be left. Repeating this command deletes it, or says why not.");
            return Err(Error::Unfinished(format!("{error}\n{left}")));
        }
    };

    flatten_or_advise(client, name, stop).await;
    output.done(format!("Imported {} as {name}, {}.", path.display(), Size(size)))
}

/// Another import of the same name takes a draft that isn't open for a leftover, and deletes it.
async fn explain_missing_draft(client: &Client, name: &str, error: Error) -> Error {
    let Error::Client(cause) = &error else { return error };
    if !matches!(cause.refusal(), Some(Refusal::NoSuchDisk | Refusal::NoSuchSnapshot)) {
        return error;
    }
    if client.ticket(name).await.is_ok_and(|ticket| ticket.disk.is_some()) {
        return Refusal::NameTaken.into();
    }
    Error::failed(format!(
        "nothing was imported, since the draft was deleted, as by another import of {name}"
    ))
}

async fn flatten_or_advise(client: &Client, name: &str, stop: impl Future<Output = ()>) {
    if let Err(error) = unless_stopped(stop, flatten(client, name)).await {
        note(format_args!("{name} is whole, but `kelpie disk flatten {name}` is still to be done: {error}"));
    }
}

pub fn draft_prefix(name: &str, purpose: &str) -> String {
    if name.len() <= DRAFT_STEM_MAX {
        return format!("{name}.{purpose}-");
    }
    // Long names that begin alike must not take each other's drafts for their own. Five digits are all that fit.
    let hash = xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> 44;
    format!("{name:.DRAFT_STEM_MAX$}{hash:05x}.{purpose}-")
}

/// It only frees space, so a failure is left for the next attempt. A draft that is being filled has a
/// client, and so is spared. It must be the command's first change, and doesn't count as one.
pub async fn discard_old_drafts(client: &Client, prefix: &str, spared: Option<&str>) {
    let is_id = |id: &str| id.len() == DRAFT_ID_DIGITS && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    for disk in client.disks().await.unwrap_or_default() {
        if disk.name.strip_prefix(prefix).is_some_and(is_id)
            && spared != Some(&disk.name)
            && let Err(error) = discard(client, &disk.name).await
        {
            note(format_args!(
                "The draft {} of another import is left, for you to delete: {error}",
                disk.name
            ));
        }
    }
    client.changes().forget();
}

pub async fn discard(client: &Client, draft: &str) -> Result {
    match client.change(draft, DiskCommand::Delete { with_snapshots: true }).await {
        Err(error) if error.refusal() != Some(&Refusal::NoSuchDisk) => Err(error.into()),
        _ => Ok(()),
    }
}

/// One batch is read while the last is sent. Gives the size that the disk has come to.
async fn fill(
    client: &Client,
    name: &str,
    mut size: u64,
    image: Image,
    path: &Path,
    stop: impl Future<Output = ()>,
) -> Result<u64> {
    let mut session = client.open(name).await?;
    let bar = bytes_bar("Importing", size);
    let read = |mut image: Image| spawn_blocking(move || image.read_batch().map(|batch| (batch, image)));
    let copy = async {
        let mut next = Some(read(image));
        while let Some(reading) = next {
            let (batch, image) = wait_for_file(&mut session, reading).await?.on("read", path)?;
            next = (!batch.is_last).then(|| read(image));
            check_size(batch.size).on("import", path)?;
            if batch.size > size {
                size = batch.size;
                client.change(name, DiskCommand::Resize { size }).await?;
                bar.set_length(size);
            }
            let writes = batch.chunks.into_iter().map(|runs| Ok(Request::Write { runs }));
            session.pipeline(writes, |_| Result::Ok(())).await?;
            bar.set_position(batch.end);
        }
        Ok(session.call(Request::Flush).await.map(|_| size)?)
    };
    let outcome = tokio::select! {
        outcome = copy => outcome,
        () = stop => Err(Error::failed("interrupted")),
    };
    session.close().await;
    outcome
}

async fn publish(client: &Client, draft: &str, name: &str) -> Result {
    client.change(draft, DiskCommand::CreateSnapshot { snapshot: DRAFT_SNAPSHOT.into() }).await?;
    let clone = DiskCommand::Clone { parent: draft.into(), snapshot: DRAFT_SNAPSHOT.into() };
    Ok(client.change(name, clone).await?)
}
