//! `kelpie disk import`. Holes and blocks of zeros are neither sent nor stored.
//!
//! The name must never stand for part of an image, however the command ends. So the image goes into a
//! draft disk, and one step then gives it the name: cloning the draft. The clone is flattened, since it
//! would otherwise keep all of the draft's space for as long as it lived.

use std::path::Path;
use std::pin::pin;

use kelpie_api::{CHUNK_SIZE, Client, Request};
use kelpie_front::{DiskCommand, Refusal, SECTOR_SIZE, check_size};

use super::disk::flatten;
use super::image::Image;
use crate::error::{Context, Error, Result};
use crate::output::{Output, bytes_bar, note};
use crate::signals::stop_request;
use crate::units::Size;

/// Leaves room in a name for the rest of a draft's.
const DRAFT_STEM_MAX: usize = 96;
const DRAFT_ID_DIGITS: usize = 16;
const DRAFT_SNAPSHOT: &str = "image";

pub async fn run(client: &Client, path: &Path, name: &str, output: Output) -> Result {
    let image = Image::open(path).on("read", path)?;
    let size = image.length.next_multiple_of(SECTOR_SIZE);
    check_size(size).on("import", path)?;
    let ticket = client.ticket(name).await?;
    discard_old_drafts(client, name).await;
    if ticket.disk.is_some() {
        return Err(Refusal::NameTaken.into());
    }

    // Each attempt has a draft of its own, so that two can never write to the same one.
    let draft = format!("{}{:0DRAFT_ID_DIGITS$x}", draft_prefix(name), ticket.id);
    let mut stop = pin!(stop_request()?);
    client.change(&draft, DiskCommand::Create { size }).await?;
    let published = async {
        fill(client, &draft, &image, &mut stop).await?;
        publish(client, &draft, name).await
    };
    match (published.await, discard(client, &draft).await) {
        (Ok(()), Ok(())) => {}
        (Ok(()), Err(error)) => note(format_args!("The draft {draft} is left, and can be deleted: {error}")),
        (Err(error), Ok(())) => return Err(error),
        (Err(error), Err(_)) => {
            let left =
                format!("The draft {draft} may be left. Repeating this command deletes it, or says why not.");
            return Err(Error::Unfinished(format!("{error}\n{left}")));
        }
    }

    let flattened = tokio::select! {
        flattened = flatten(client, name) => flattened,
        () = stop => Err(Error::failed("interrupted")),
    };
    if let Err(error) = flattened {
        note(format_args!("{name} is whole, but `kelpie disk flatten {name}` is still to be done: {error}"));
    }
    output.done(format!("Imported {} as {name}, {}.", path.display(), Size(size)))
}

fn draft_prefix(name: &str) -> String {
    format!("{name:.DRAFT_STEM_MAX$}.importing-")
}

/// It only frees space, so a failure is left for the next attempt. A draft that is being filled has a
/// client, and so is spared.
async fn discard_old_drafts(client: &Client, name: &str) {
    let prefix = draft_prefix(name);
    let is_id = |id: &str| id.len() == DRAFT_ID_DIGITS && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    for disk in client.disks().await.unwrap_or_default() {
        if disk.name.strip_prefix(&prefix).is_some_and(is_id)
            && let Err(error) = discard(client, &disk.name).await
        {
            note(format_args!(
                "The draft {} of another import is left, for you to delete: {error}",
                disk.name
            ));
        }
    }
}

async fn discard(client: &Client, draft: &str) -> Result {
    match client.change(draft, DiskCommand::Delete { with_snapshots: true }).await {
        Err(error) if error.refusal() != Some(&Refusal::NoSuchDisk) => Err(error.into()),
        _ => Ok(()),
    }
}

async fn fill(client: &Client, name: &str, image: &Image<'_>, stop: impl Future<Output = ()>) -> Result {
    let mut session = client.open(name).await?;
    let bar = bytes_bar("Importing", image.length);
    let offsets =
        std::iter::successors(image.next_data(0), |offset| image.next_data(offset + CHUNK_SIZE as u64));
    let writes = offsets.map(|offset| {
        bar.set_position(offset);
        Ok(Request::Write { runs: image.read(offset).on("read", image.path)? })
    });
    let copy = async {
        session.pipeline(writes, |_| Result::Ok(())).await?;
        Ok(session.call(Request::Flush).await.map(drop)?)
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
