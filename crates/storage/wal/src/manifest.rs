//! The list of segments, kept in two files that are overwritten one after the other.
//!
//! A crash can tear only one. At rest they are equal, so losing either loses nothing. Their space is
//! taken once, so they can be saved on a full drive.

use std::rc::Rc;

use bytes::{Buf, BufMut, Bytes};
use kelpie_env::{ALIGNMENT, File, FileError, Folder, Witness};
use kelpie_types::{ClusterId, EpochId, codec, crc32c};
use serde::{Deserialize, Serialize};

use crate::blank::blanked_salt;
use crate::frame::COUNT_MAX;
use crate::layout::Layout;
use crate::state::Shared;
use crate::{Dropped, OpenError, bad_sectors};

/// Every format starts with the magic, its number, a length and, after that many bytes, a checksum.
const MAGIC: &[u8; 8] = b"KelpWal\n";
/// It is written for as long as no segment is stamped, so that the last release can read it.
const FORMAT: u32 = 2;
/// The segments follow the rest, as [`PackedListing`]s.
const FORMAT_WITH_STAMPS: u32 = 3;
/// It lacks the last two fields. Every open saves the manifest before it writes anything else, which converts it.
const FORMAT_WITHOUT_EPOCH: u32 = 1;
const NAMES: [&str; 2] = ["wal.a", "wal.b"];
const FILE_SIZE: usize = 32 << 10;
/// As many as surely fit in [`FILE_SIZE`].
pub const SEGMENTS_MAX: usize = 1024;
pub const SEGMENT_PREFIX: &str = "wal-";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Names the file.
    pub id: u64,
    pub size: u64,
    /// Drawn anew each time that the file is recycled.
    pub salt: u64,
}

impl Listing {
    pub fn file_name(&self) -> String {
        format!("{SEGMENT_PREFIX}{:016x}", self.id)
    }

    fn layout_without_stamps(&self) -> Layout {
        if self.salt == blanked_salt(self.id, self.salt) { Layout::Blanked } else { Layout::Bare }
    }

    pub fn id_of(file_name: &str) -> Option<u64> {
        let id = u64::from_str_radix(file_name.strip_prefix(SEGMENT_PREFIX)?, 16).ok()?;
        (Self { id, size: 0, salt: 0 }.file_name() == file_name).then_some(id)
    }
}

/// Random numbers are shorter as bytes, which leaves room for the last lap's.
#[derive(Serialize, Deserialize)]
struct PackedListing {
    id: [u8; 8],
    pages: u32,
    salt: [u8; 8],
    last_lap: Option<[u8; 8]>,
}

impl PackedListing {
    fn new(listing: &Listing, layout: Layout) -> Self {
        Self {
            id: listing.id.to_le_bytes(),
            pages: (listing.size / ALIGNMENT as u64).try_into().expect("a segment is read whole at a start"),
            salt: listing.salt.to_le_bytes(),
            last_lap: match layout {
                Layout::Stamped { last_lap } => Some(last_lap.to_le_bytes()),
                Layout::Bare | Layout::Blanked => None,
            },
        }
    }

    fn unpack(&self) -> (Listing, Layout) {
        let (id, salt) = (u64::from_le_bytes(self.id), u64::from_le_bytes(self.salt));
        let listing = Listing { id, size: u64::from(self.pages) * ALIGNMENT as u64, salt };
        let stamped = self.last_lap.map(|salt| Layout::Stamped { last_lap: u64::from_le_bytes(salt) });
        (listing, stamped.unwrap_or_else(|| listing.layout_without_stamps()))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// In the order that they are filled.
    pub segments: Vec<Listing>,
    /// The serial of the first frame that is still needed.
    pub first_serial: u64,
    /// Frames before this serial are known to have been synced, so none of them can be a torn tail.
    pub sealed_before: u64,
    /// Damage was found, and the caller may not have noted it yet.
    pub damaged: bool,
    /// Whose logs these are, once they have been labelled.
    pub cluster: Option<ClusterId>,
    /// The latest epoch that they may have been written in.
    pub epoch: Option<EpochId>,
    /// Frames were wiped, and the caller may not have noted it yet.
    pub dropped: Dropped,
}

pub enum Loaded {
    /// With the layout of each segment.
    Intact(Manifest, Vec<Layout>),
    /// Neither copy can be read, though a save had once been completed.
    Ruined,
    Absent,
}

pub struct ManifestFiles {
    /// In the order of writing: the copy that we can't do without comes last.
    files: [Rc<dyn File>; 2],
    saves: u64,
}

pub async fn peek(folder: &dyn Folder) -> Result<Option<Manifest>, FileError> {
    let mut copies = Vec::new();
    for name in folder.list().await?.iter().filter(|name| NAMES.contains(&name.as_str())) {
        let bytes = folder.open(name).await?.read_uncached(0, FILE_SIZE).await.unwrap_or_default();
        copies.extend(decode(&bytes).ok().flatten());
    }
    Ok(copies.into_iter().max_by_key(|(saves, ..)| *saves).map(|(_, manifest, _)| manifest))
}

impl ManifestFiles {
    pub async fn open(witness: &Witness, folder: &dyn Folder) -> Result<(Self, Loaded), OpenError> {
        let mut files = [folder.open(NAMES[0]).await?, folder.open(NAMES[1]).await?];
        let read = |at: usize| {
            bad_sectors::read_around(witness, &*files[at], FILE_SIZE, bad_sectors::BAD_PAGES_MAX, |it| {
                unwrap_envelope(it).is_some()
            })
        };
        let contents = [read(0).await?.0, read(1).await?.0];
        let copies = [decode(&contents[0])?, decode(&contents[1])?];
        for file in &files {
            file.reserve(0, FILE_SIZE as u64).await?;
            // After a mere kill, what we just read may be only in the page cache.
            file.sync().await?;
        }
        folder.sync().await?;
        let copies = copies.into_iter().enumerate().filter_map(|(which, copy)| Some((which, copy?)));
        let Some((best, (saves, manifest, layouts))) = copies.max_by_key(|(_, (saves, ..))| *saves) else {
            let was_saved = contents[1].iter().any(|&byte| byte != 0);
            return Ok((Self { files, saves: 0 }, if was_saved { Loaded::Ruined } else { Loaded::Absent }));
        };
        files.swap(best, 1);
        Ok((Self { files, saves }, Loaded::Intact(manifest, layouts)))
    }

    /// With `patient`, it waits for room on a file system that needs some for this.
    pub async fn save(
        &mut self,
        manifest: Manifest,
        layouts: &[Layout],
        patient: Option<&Shared>,
    ) -> Result<(), FileError> {
        self.saves += 1;
        let bytes = encode(self.saves, manifest, layouts);
        assert!(bytes.len() <= FILE_SIZE, "{} segments are too many", layouts.len());
        for file in &self.files {
            let write = || file.write_synced(0, vec![bytes.clone()]);
            match patient {
                Some(shared) => shared.overwrite(write).await?,
                None => write().await?,
            }
        }
        Ok(())
    }
}

fn encode(saves: u64, mut manifest: Manifest, layouts: &[Layout]) -> Bytes {
    assert_eq!(manifest.segments.len(), layouts.len());
    if !layouts.iter().any(|layout| layout.is_stamped()) {
        return envelop(FORMAT, &codec::encode(&(saves, manifest)));
    }
    let listings = std::mem::take(&mut manifest.segments);
    let packed =
        Vec::from_iter(listings.iter().zip(layouts).map(|(it, &layout)| PackedListing::new(it, layout)));
    envelop(FORMAT_WITH_STAMPS, &codec::encode(&(saves, manifest, packed)))
}

fn envelop(format: u32, payload: &[u8]) -> Bytes {
    let mut bytes = MAGIC.to_vec();
    bytes.put_u32_le(format);
    bytes.put_u32_le(payload.len() as u32);
    bytes.put_slice(payload);
    bytes.put_u32_le(crc32c(&bytes));
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    bytes.into()
}

fn unwrap_envelope(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let mut rest = bytes.strip_prefix(MAGIC)?;
    let (format, length) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    let (payload, mut rest) = rest.split_at_checked(length as usize)?;
    let covered = &bytes[..bytes.len() - rest.len()];
    (rest.try_get_u32_le().ok()? == crc32c(covered)).then_some((format, payload))
}

/// The count of saves, the manifest, and its segments' layouts.
type Contents = (u64, Manifest, Vec<Layout>);

fn is_possible((saves, manifest, _): &Contents) -> bool {
    [*saves, manifest.first_serial, manifest.sealed_before].iter().all(|&count| count < COUNT_MAX)
        && manifest.segments.iter().all(|listing| listing.size.is_multiple_of(ALIGNMENT as u64))
}

fn decode(bytes: &[u8]) -> Result<Option<Contents>, OpenError> {
    let without_stamps = |payload: &[u8]| {
        let (saves, manifest): (u64, Manifest) = codec::decode(payload).ok()?;
        let layouts = manifest.segments.iter().map(Listing::layout_without_stamps).collect();
        Some((saves, manifest, layouts))
    };
    let with_stamps = |payload: &[u8]| {
        let (saves, manifest, packed): (u64, Manifest, Vec<PackedListing>) = codec::decode(payload).ok()?;
        let (segments, layouts) = packed.iter().map(PackedListing::unpack).unzip();
        Some((saves, Manifest { segments, ..manifest }, layouts))
    };
    let contents = match unwrap_envelope(bytes) {
        Some((FORMAT_WITH_STAMPS, payload)) => with_stamps(payload),
        Some((FORMAT, payload)) => without_stamps(payload),
        Some((FORMAT_WITHOUT_EPOCH, payload)) => {
            without_stamps(&[payload, &codec::encode(&(None::<EpochId>, Dropped::default()))].concat())
        }
        Some((found, _)) if found > FORMAT_WITH_STAMPS => {
            return Err(OpenError::NewerFormat { found, supported: FORMAT_WITH_STAMPS });
        }
        _ => None,
    };
    Ok(contents.filter(is_possible))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_refused_but_a_flipped_format_number_is_only_damage() {
        let newer = envelop(FORMAT_WITH_STAMPS + 1, b"anything");
        assert!(matches!(decode(&newer), Err(OpenError::NewerFormat { found: 4, supported: 3 })));
        let mut flipped = envelop(FORMAT, &codec::encode(&(1u64, Manifest::default()))).to_vec();
        assert!(matches!(decode(&flipped), Ok(Some(_))));
        flipped[MAGIC.len()] ^= 2;
        assert!(matches!(decode(&flipped), Ok(None)));
    }

    #[test]
    fn the_longest_manifest_fits() {
        let listing = Listing { id: u64::MAX, size: u64::MAX, salt: u64::MAX };
        let logs = (0..crate::dropped::LOGS_MAX as u64).map(|it| kelpie_types::LogId(u64::MAX - it));
        let manifest = Manifest {
            segments: vec![listing; SEGMENTS_MAX],
            dropped: Dropped::Of(logs.collect()),
            ..Manifest::default()
        };
        assert!(envelop(FORMAT, &codec::encode(&(u64::MAX, &manifest))).len() <= FILE_SIZE);

        let segments =
            vec![Listing { size: u64::from(u32::MAX) * ALIGNMENT as u64, ..listing }; SEGMENTS_MAX];
        let layouts = [Layout::Stamped { last_lap: u64::MAX }; SEGMENTS_MAX];
        let bytes = encode(COUNT_MAX - 1, Manifest { segments: segments.clone(), ..manifest }, &layouts);
        let (_, found, found_layouts) = decode(&bytes).unwrap().unwrap();
        assert!(
            unwrap_envelope(&bytes).unwrap().1.len() <= FILE_SIZE - 256,
            "no room is left for the labels"
        );
        assert!(found.segments == segments && found_layouts == layouts);
    }

    #[test]
    fn a_good_checksum_does_not_excuse_impossible_numbers() {
        let is_taken = |saves: u64, size| {
            let manifest =
                Manifest { segments: vec![Listing { id: 1, size, salt: 1 }], ..Manifest::default() };
            decode(&envelop(FORMAT, &codec::encode(&(saves, manifest)))).unwrap().is_some()
        };
        assert!(is_taken(1, 4096) && !is_taken(1, 53) && !is_taken(u64::MAX, 4096));
    }
}
