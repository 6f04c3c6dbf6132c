//! `kelpie disk import`. Holes and blocks of zeros are neither sent nor stored.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use kelpie_api::{CHUNK_SIZE, Client, Request, Run};
use kelpie_front::{CacheMode, DiskCommand, SECTOR_SIZE, Ticket, check_size};

use crate::error::{Context, Error, Result};
use crate::output::{Output, bytes_bar, note};
use crate::signals::stop_request;
use crate::units::Size;

const BLOCK_SIZE: usize = kelpie_front::BLOCK_SIZE as usize;

struct Image<'a> {
    path: &'a Path,
    file: File,
    length: u64,
}

pub async fn run(client: &Client, path: &Path, name: &str, cache: CacheMode, output: Output) -> Result {
    let image = Image::open(path).on("read", path)?;
    let size = image.length.next_multiple_of(SECTOR_SIZE);
    check_size(size).on("import", path)?;
    let stop = stop_request()?;
    client.change(name, DiskCommand::Create { size, cache }).await.map_err(|error| {
        if error.may_have_happened() { left_behind(name, &error.into()) } else { error.into() }
    })?;
    let created = client.ticket(name).await.map_err(|error| left_behind(name, &error.into()))?;
    match fill(client, name, &image, stop).await {
        Ok(()) => output.done(format!("Imported {} as {name}, {}.", path.display(), Size(size))),
        Err(error) if undo(client, name, created).await => {
            Err(Error::failed(format!("{error}; no disk was made")))
        }
        Err(error) => Err(left_behind(name, &error)),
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

/// Deletes the half-made disk, but never another that has taken its name since.
async fn undo(client: &Client, name: &str, created: Ticket) -> bool {
    match client.ticket(name).await {
        Ok(now) if now.disk == created.disk => {
            client.execute(name, DiskCommand::Delete { with_snapshots: false }, now).await.is_ok()
        }
        other => other.is_ok(),
    }
}

fn left_behind(name: &str, error: &Error) -> Error {
    Error::Unfinished(format!(
        "{error}\nAn incomplete disk may be left: run `kelpie disk delete {name}` first."
    ))
}

impl<'a> Image<'a> {
    fn open(path: &'a Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let mut magic = [0; 4];
        file.read_at(&mut magic, 0)?;
        if &magic == b"QFI\xfb" {
            note(
                "This looks like qcow2, but is imported as it is. `qemu-img convert -O raw` makes it bootable.",
            );
        }
        // Unlike metadata, this also works for block devices.
        Ok(Self { path, length: file.seek(SeekFrom::End(0))?, file })
    }

    /// The start of the first chunk, from `offset` on, that isn't known to be a hole.
    fn next_data(&self, offset: u64) -> Option<u64> {
        let data = match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset)) {
            Ok(data) => data.max(offset),
            Err(rustix::io::Errno::NXIO) => return None,
            Err(_) => offset,
        };
        (data < self.length).then_some(data - data % CHUNK_SIZE as u64)
    }

    fn read(&self, offset: u64) -> io::Result<Vec<Run>> {
        let length = (self.length - offset).min(CHUNK_SIZE as u64) as usize;
        let mut chunk = vec![0; length.next_multiple_of(SECTOR_SIZE as usize)];
        self.file.read_exact_at(&mut chunk[..length], offset)?;
        let chunk = Bytes::from(chunk);
        let run = |range: Range<usize>| Run { offset: offset + range.start as u64, data: chunk.slice(range) };
        Ok(nonzero_ranges(&chunk).into_iter().map(run).collect())
    }
}

/// The longest stretches of blocks that aren't all zeros.
pub(super) fn nonzero_ranges(bytes: &[u8]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    for (start, block) in (0..).step_by(BLOCK_SIZE).zip(bytes.chunks(BLOCK_SIZE)) {
        match ranges.last_mut() {
            _ if *block == [0; BLOCK_SIZE][..block.len()] => {}
            Some(last) if last.end == start => last.end += block.len(),
            _ => ranges.push(start..start + block.len()),
        }
    }
    ranges
}
