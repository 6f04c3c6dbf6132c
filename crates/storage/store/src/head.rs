//! The store's format version, where its log starts, whose objects it has, and the epoch and node of its last change.
//!
//! Nothing can be found without it, so it is kept in every sector of two files. Old and new values may
//! be mixed after a crash. Either is good, since the log is only trimmed when both files are written.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::StoreSync;
use kelpie_env::{ALIGNMENT, File, FileError, Folder, Witness};
use kelpie_types::{ClusterId, EpochId, EraId, NodeId, Provenance, crc32c};

use crate::OpenError;
use crate::pages::PAGES_MAX;

/// Every format must keep the first 24 bytes' layout, so that older releases can tell it from damage.
const FORMAT: u32 = 4;
/// It differs only in what it lacks, so rewriting the head converts it. Every open begins with that.
const FORMAT_OLDEST: u32 = 3;
const MAGIC: &[u8; 8] = b"kelpieST";
const NAMES: [&str; 2] = ["store-head-a", "store-head-b"];
const SECTOR: usize = 512;
const EPOCH_AT: usize = 36;

pub struct Head {
    files: [Rc<dyn File>; 2],
    /// As it was last written. It is held during a write, so that a label can't bring an older start back.
    start: tokio::sync::Mutex<u64>,
    pub cluster: Cell<Option<ClusterId>>,
    pub epoch: Cell<Option<Provenance>>,
}

/// Of two, the greater is the newer.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Sector {
    format: u32,
    start: u64,
    cluster: Option<ClusterId>,
    epoch: Option<Provenance>,
}

/// Whether a store has been opened in the folder.
pub async fn exists_in(folder: &dyn Folder) -> Result<bool, FileError> {
    Ok(folder.list().await?.iter().any(|name| NAMES.contains(&name.as_str())))
}

/// The cluster that the folder's store names, if one read shows it. Changes nothing, so that another cluster's store
/// can be refused as it is. Only [`Store::cluster`](crate::Store::cluster) is sure.
pub async fn peek_cluster(folder: &dyn Folder) -> Result<Option<ClusterId>, FileError> {
    Ok(peek(folder).await?.and_then(|newest| newest.cluster))
}

/// The same for [`Store::epoch`](crate::Store::epoch).
pub async fn peek_epoch(folder: &dyn Folder) -> Result<Option<Provenance>, FileError> {
    Ok(peek(folder).await?.and_then(|newest| newest.epoch))
}

async fn peek(folder: &dyn Folder) -> Result<Option<Sector>, FileError> {
    let mut sectors = Vec::new();
    for name in folder.list().await?.iter().filter(|name| NAMES.contains(&name.as_str())) {
        let page = folder.open(name).await?.read_uncached(0, ALIGNMENT).await.unwrap_or_default();
        sectors.extend(page.chunks(SECTOR).filter_map(decode));
    }
    Ok(sectors.into_iter().max())
}

impl Head {
    /// Also gives the log's first page, unless the store is new or nothing of its head is left.
    pub async fn open(witness: &Witness, folder: &dyn Folder) -> Result<(Self, Option<u64>), OpenError> {
        let files = [folder.open(NAMES[0]).await?, folder.open(NAMES[1]).await?];
        let read = |at: usize| witness.read_surely(&*files[at], 0, ALIGNMENT, is_intact);
        let reads = [read(0).await, read(1).await];
        let sectors = reads.iter().flatten().flat_map(|page| page.chunks(SECTOR));
        match (sectors.filter_map(decode).max(), reads) {
            (Some(Sector { format: found, .. }), _) if !(FORMAT_OLDEST..=FORMAT).contains(&found) => {
                Err(OpenError::OtherFormat { found, supported: FORMAT })
            }
            // The file that can't be read now may be fine: don't take the store for empty.
            (None, [Err(error), _] | [_, Err(error)]) => Err(error.into()),
            (newest, _) => {
                let epoch = Cell::new(newest.as_ref().and_then(|it| it.epoch));
                let (start, cluster) = newest.map(|it| (it.start, it.cluster)).unzip();
                let cluster = Cell::new(cluster.flatten());
                Ok((Self { files, start: start.unwrap_or(0).into(), cluster, epoch }, start))
            }
        }
    }

    /// Whether the drive gives back something known, and so can be believed about other things.
    pub async fn is_readable(&self) -> bool {
        for file in &self.files {
            if file.read_uncached(0, ALIGNMENT).await.is_ok_and(|page| is_intact(&page)) {
                return true;
            }
        }
        false
    }

    pub async fn label(&self, cluster: ClusterId) -> Result<(), FileError> {
        let start = self.start.lock().await;
        self.write_both(*start, Some(cluster), self.epoch.get()).await?;
        self.cluster.set(Some(cluster));
        Ok(())
    }

    pub async fn record_epoch(&self, epoch: Provenance) -> Result<(), FileError> {
        let start = self.start.lock().await;
        self.write_both(*start, self.cluster.get(), Some(epoch)).await?;
        self.epoch.set(Some(epoch));
        Ok(())
    }

    pub async fn write(&self, start: u64) -> Result<(), FileError> {
        let mut written = self.start.lock().await;
        self.write_both(start, self.cluster.get(), self.epoch.get()).await?;
        *written = start;
        Ok(())
    }

    async fn write_both(
        &self,
        start: u64,
        cluster: Option<ClusterId>,
        epoch: Option<Provenance>,
    ) -> Result<(), FileError> {
        let mut sector = [&MAGIC[..], &FORMAT.to_le_bytes(), &start.to_le_bytes()].concat();
        sector.extend(crc32c(&sector).to_le_bytes());
        if let Some(ClusterId(id)) = cluster {
            sector.extend(id.to_le_bytes());
            sector.extend(crc32c(&id.to_le_bytes()).to_le_bytes());
        }
        sector.resize(EPOCH_AT, 0);
        if let Some(Provenance { epoch, node }) = epoch {
            sector.extend([epoch.number, epoch.era.0, node.0].into_iter().flat_map(u64::to_le_bytes));
            sector.extend(crc32c(&sector[EPOCH_AT..]).to_le_bytes());
        }
        sector.resize(SECTOR, 0);
        let page = Bytes::from(sector.repeat(ALIGNMENT / SECTOR));
        for file in &self.files {
            let parts = vec![page.clone()];
            if StoreSync::Head.is_made() { file.write_synced(0, parts) } else { file.write(0, parts) }
                .await?;
        }
        Ok(())
    }
}

fn is_intact(page: &Bytes) -> bool {
    page.chunks(SECTOR).any(|sector| decode(sector).is_some())
}

fn decode(sector: &[u8]) -> Option<Sector> {
    let (format, rest) = sector.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (start, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let intact = *checksum == crc32c(&sector[..20]).to_le_bytes();
    let label = rest.split_first_chunk().filter(|(id, rest)| rest.starts_with(&crc32c(*id).to_le_bytes()));
    let cluster = label.map(|(id, _)| ClusterId(u64::from_le_bytes(*id)));
    let (format, start) = (u32::from_le_bytes(*format), u64::from_le_bytes(*start));
    (intact && (format > FORMAT || start < PAGES_MAX)).then_some(Sector {
        format,
        start,
        cluster,
        epoch: decode_epoch(sector),
    })
}

fn decode_epoch(sector: &[u8]) -> Option<Provenance> {
    let (fields, rest) = sector.get(EPOCH_AT..)?.split_first_chunk::<24>()?;
    let [number, era, node] = std::array::from_fn(|index| u64::from_le_bytes(fields.as_chunks().0[index]));
    let label = Provenance { epoch: EpochId { number, era: EraId(era) }, node: NodeId(node) };
    rest.starts_with(&crc32c(fields).to_le_bytes()).then_some(label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_that_would_overflow_is_damage() {
        let sector = |start: u64| {
            let fields = [&MAGIC[..], &FORMAT.to_le_bytes(), &start.to_le_bytes()].concat();
            [&fields[..], &crc32c(&fields).to_le_bytes()].concat()
        };
        assert_eq!(
            (decode(&sector(7)), decode(&sector(u64::MAX))),
            (Some(Sector { format: FORMAT, start: 7, cluster: None, epoch: None }), None)
        );
    }
}
