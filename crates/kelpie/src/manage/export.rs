//! `kelpie disk export`. Only data travels, and a regular file comes out sparse.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use kelpie_api::{CHUNK_SIZE, Client, Reply, Request, Run, Session};
use kelpie_front::Refusal;
use tempfile::NamedTempFile;

use super::image::nonzero_ranges;
use crate::error::{Context, Error, Result};
use crate::output::{Output, bytes_bar, note};
use crate::signals::stop_request;
use crate::units::Size;

/// A stream is sent this much at a time. Its holes take time to write too, and the node ends an idle transfer.
const STREAM_STEP: u64 = 16 << 20;

enum Destination {
    /// Takes the file's place only when it is complete.
    Sparse(NamedTempFile),
    /// A device, pipe or link, which gets every byte in order.
    Stream { file: File, written: u64 },
}

pub async fn run(client: &Client, export: &str, path: &Path, output: Output) -> Result {
    let advice = format!("take a snapshot with `kelpie snapshot create {export}@NAME`, and export that");
    let busy = !export.contains('@') && client.disk(export).await?.attached_to.is_some();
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
    let outcome = save(&mut session, path, stop).await;
    session.close().await;
    let size = Size(outcome?);
    if is_stdout(path) {
        Ok(())
    } else {
        output.done(format!("Exported {export} to {}, {size}.", path.display()))
    }
}

async fn save(session: &mut Session, path: &Path, stop: impl Future<Output = ()>) -> Result<u64> {
    let destination = Destination::open(path).on("write", path)?;
    let is_in_place = matches!(destination, Destination::Stream { .. });
    let outcome = tokio::select! {
        outcome = copy(session, destination, path) => outcome,
        () = stop => Err(Error::failed("interrupted")),
    };
    match outcome {
        Err(error) if is_in_place => {
            Err(Error::Unfinished(format!("{error}\nWhat was written to {} is incomplete.", path.display())))
        }
        Ok(size) if !is_in_place => sync_name(path).map(|()| size).map_err(|error| {
            Error::Unfinished(format!("{} is whole, but its folder can't be synced: {error}", path.display()))
        }),
        outcome => outcome,
    }
}

/// Until then a power cut could take the new file away, or bring the old one back.
fn sync_name(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        // Nothing can be done about a folder that is only for writing, or a file system that syncs none.
        Err(error)
            if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

async fn copy(session: &mut Session, mut destination: Destination, path: &Path) -> Result<u64> {
    let confused = || Error::failed("the node's reply does not fit the request; are both the same version?");
    let Reply::Size(size) = session.call(Request::Size).await? else { return Err(confused()) };
    let bar = bytes_bar("Exporting", size);
    let mut offset = 0;
    let step = if matches!(destination, Destination::Stream { .. }) { STREAM_STEP } else { size };
    while offset < size {
        let extents = session.call(Request::Extents { offset, length: step.min(size - offset) }).await?;
        let Reply::Extents { data, end } = extents else { return Err(confused()) };
        let save = |reply| {
            let Reply::Data(run) = reply else { return Err(confused()) };
            bar.set_position(run.offset);
            destination.write(&run).on("write", path)
        };
        session.pipeline(reads(data).map(Ok), save).await?;
        destination.write(&Run { offset: end, data: Default::default() }).on("write", path)?;
        offset = end;
    }
    destination.finish(size, path).on("write", path)?;
    Ok(size)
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

/// It has many names, such as `/dev/fd/1`. A regular file's own isn't one: that file is replaced.
fn is_stdout(path: &Path) -> bool {
    let is_same_file = || {
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?).metadata()?;
        let named = fs::metadata(path)?;
        let is_replaced = fs::symlink_metadata(path)?.is_file();
        io::Result::Ok(!is_replaced && (named.dev(), named.ino()) == (stdout.dev(), stdout.ino()))
    };
    path == Path::new("-") || path == Path::new("/dev/stdout") || is_same_file().unwrap_or(false)
}

impl Destination {
    fn open(path: &Path) -> io::Result<Self> {
        if is_stdout(path) {
            return Ok(Self::Stream { file: io::stdout().as_fd().try_clone_to_owned()?.into(), written: 0 });
        }
        let permissions = match fs::symlink_metadata(path) {
            Ok(old) if old.is_file() => old.permissions(),
            Ok(_) => return Ok(Self::Stream { file: File::create(path)?, written: 0 }),
            Err(_) => fs::Permissions::from_mode(0o666),
        };
        let folder = path.parent().unwrap_or(path);
        tempfile::Builder::new()
            .prefix(".kelpie-")
            .permissions(permissions)
            .tempfile_in(folder)
            .map(Self::Sparse)
    }

    fn write(&mut self, run: &Run) -> io::Result<()> {
        match self {
            Self::Sparse(file) => nonzero_ranges(&run.data).into_iter().try_for_each(|range| {
                file.as_file().write_all_at(&run.data[range.clone()], run.offset + range.start as u64)
            }),
            Self::Stream { file, written } => {
                let zeros = io::repeat(0).take(run.offset - *written);
                io::copy(&mut io::BufReader::with_capacity(CHUNK_SIZE, zeros), file)?;
                *written = run.offset + run.data.len() as u64;
                file.write_all(&run.data)
            }
        }
    }

    fn finish(self, size: u64, path: &Path) -> io::Result<()> {
        match self {
            Self::Sparse(file) => {
                file.as_file().set_len(size)?;
                file.as_file().sync_all()?;
                file.persist(path).map(drop).map_err(Into::into)
            }
            Self::Stream { file, .. } => match file.sync_all() {
                // Pipes and terminals have nothing to sync.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
                outcome => outcome,
            },
        }
    }
}
