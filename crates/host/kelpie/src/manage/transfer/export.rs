//! `kelpie disk export`. Only data travels, and a regular file comes out sparse.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use kelpie_client::{CHUNK_SIZE, Client, Reply, Request, Run, Session};
use kelpie_node_api::Refusal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

use super::destination::{Destination, Writer, is_stdout, overwrite_device};
use super::layers::Layers;
use super::{BATCH_SIZE, wait_for_file};
use crate::error::{Context, Error, Result};
use crate::output::{Output, bytes_bar, note};
use crate::signals::stop_request;
use crate::units::Size;

pub async fn run(client: &Client, export: &str, path: &Path, output: Output) -> Result {
    check_name(path)?;
    let advice = format!("take a snapshot with `kelpie snapshot create {export}@NAME`, and export that");
    let busy = !export.contains('@') && client.disk(export).await?.attached_to.is_some();
    let (destination, file) = Destination::open(path).on("write", path)?;
    let mut session = client.open(export).await.map_err(|error| match error.refusal() {
        Some(Refusal::InUse { node }) => {
            Error::failed(format!("{export} has a client on node {node}; {advice}"))
        }
        _ => error.into(),
    })?;
    if busy {
        note(format_args!(
            "{export} has a client. If it writes meanwhile the copy is of no one moment: {advice}."
        ));
    }
    let stop = stop_request()?;
    let outcome = save(&mut session, destination, file, path, stop).await;
    session.close().await;
    let size = Size(outcome?);
    if is_stdout(path) {
        Ok(())
    } else {
        output.done(format!("Exported {export} to {}, {size}.", path.display()))
    }
}

/// An import goes by the suffix, and would unpack whatever a guest had made to match it.
fn check_name(path: &Path) -> Result {
    let target = if is_stdout(path) { Path::new("/proc/self/fd/1") } else { path }.canonicalize().ok();
    match [path].into_iter().chain(target.as_deref()).find(|name| !Layers::of_name(name).is_empty()) {
        None => Ok(()),
        Some(name) => Err(Error::failed(format!(
            "an export is a raw image, but the name {} says that it is packed. End the name in .img or .raw, and \
             convert or compress it afterwards",
            name.display()
        ))),
    }
}

async fn save(
    session: &mut Session,
    destination: Destination,
    file: File,
    path: &Path,
    stop: impl Future<Output = ()>,
) -> Result<u64> {
    let mut has_begun = false;
    let work = async {
        let size = prepare(session, &destination, &file, path).await?;
        has_begun = true;
        let step = if matches!(destination, Destination::Stream) { BATCH_SIZE as u64 } else { size };
        Ok((size, copy(session, size, step, Writer::new(&destination, file), path).await?))
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        () = stop => Err(Error::failed("interrupted")),
    };
    let incomplete = |error: &dyn std::fmt::Display| {
        Error::Unfinished(format!("{error}\nWhat was written to {} is incomplete.", path.display()))
    };
    match (outcome, destination) {
        (Ok((size, file)), Destination::Draft(mut replacement)) => {
            replacement.commit(&file).on("write", path)?;
            replacement.sync_name().map(|()| size).map_err(|error| {
                Error::Unfinished(format!(
                    "{} is whole, but its folder can't be synced: {error}",
                    path.display()
                ))
            })
        }
        // A request to stop is no longer heeded, since that would leave half of each.
        (Ok((size, spool)), Destination::Device(device)) => {
            let _ignored = signal(SignalKind::hangup()).doing("catch SIGHUP")?;
            note(format_args!(
                "The copy is whole. Overwriting {}, which can't be interrupted.",
                path.display()
            ));
            let outcome =
                spawn_blocking(|| overwrite_device(device, spool)).await.expect("copying doesn't panic");
            outcome.map(|()| size).map_err(|error| incomplete(&error))
        }
        (Err(error), Destination::Stream) if has_begun => Err(incomplete(&error)),
        (outcome, _) => outcome.map(|(size, _)| size),
    }
}

fn confused() -> Error {
    Error::failed("the node's reply does not fit the request; are both the same version?")
}

/// The stretches of data from `offset` on, and how far that tells.
async fn extents(session: &mut Session, offset: u64, length: u64) -> Result<(Vec<Range<u64>>, u64)> {
    match session.call(Request::Extents { offset, length }).await? {
        Reply::Extents { data, end } => Ok((data, end)),
        _ => Err(confused()),
    }
}

/// Finds what would stop the copy before any of it is written, and gives the disk's size.
async fn prepare(session: &mut Session, destination: &Destination, file: &File, path: &Path) -> Result<u64> {
    let Reply::Size(size) = session.call(Request::Size).await? else { return Err(confused()) };
    destination.make_room(file, size, 0).on("write", path)?;
    let (mut offset, mut data_bytes) = (0, 0);
    while offset < size && !matches!(destination, Destination::Stream) {
        let data;
        (data, offset) = extents(session, offset, size - offset).await?;
        data_bytes += data.iter().map(|range| range.end - range.start).sum::<u64>();
    }
    destination.make_room(file, size, data_bytes).on("write", path).map(|()| size)
}

/// One batch is written while the next is fetched. Gives the file back, synced.
async fn copy(session: &mut Session, size: u64, step: u64, writer: Writer, path: &Path) -> Result<File> {
    let bar = bytes_bar("Exporting", size);
    let (mut offset, mut writing) = (0, spawn_blocking(|| io::Result::Ok(writer)));
    while offset < size {
        let data;
        (data, offset) = extents(session, offset, step.min(size - offset)).await?;
        let (mut reads, mut is_last) = (reads(data).peekable(), false);
        while !is_last {
            let mut batch = Vec::new();
            let keep = |reply| {
                let Reply::Data(run) = reply else { return Err(confused()) };
                batch.push(run);
                Ok(())
            };
            session.pipeline(reads.by_ref().take(BATCH_SIZE / CHUNK_SIZE).map(Ok), keep).await?;
            is_last = reads.peek().is_none();
            batch.extend(is_last.then(|| Run { offset, data: Default::default() }));
            let mut writer = wait_for_file(session, writing).await?.on("write", path)?;
            bar.set_position(batch[0].offset);
            writing =
                spawn_blocking(move || batch.iter().try_for_each(|run| writer.write(run)).map(|()| writer));
        }
    }
    // The node has nothing more to give, so it no longer matters whether it stays.
    let writer = writing.await.expect("writing doesn't panic").on("write", path)?;
    let syncing = spawn_blocking(|| writer.sync().map(|()| writer.file));
    syncing.await.expect("syncing doesn't panic").on("write", path)
}

/// Reads that cover `ranges`. A small hole is cheaper to read than to skip.
fn reads(ranges: Vec<Range<u64>>) -> impl Iterator<Item = Request> {
    const HOLE_MIN: u64 = 64 << 10;
    let mut joined: Vec<Range<u64>> = Vec::new();
    for range in ranges {
        match joined.last_mut() {
            Some(last) if range.start < last.end + HOLE_MIN => last.end = range.end,
            _ => joined.push(range),
        }
    }
    joined.into_iter().flat_map(|Range { start, end }| {
        let read =
            move |offset| Request::Read { offset, length: (end - offset).min(CHUNK_SIZE as u64) as u32 };
        (start..end).step_by(CHUNK_SIZE).map(read)
    })
}
