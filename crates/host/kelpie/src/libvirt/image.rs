//! Telling apart two images of one run's memory, which have the same XML.
//!
//! libvirt names no file to a hook. But a managed save has a fixed place, a snapshot's description names its file, and
//! during a restore libvirt has the image open. A file's time is only ever a reason to refuse it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use roxmltree::Document;
use serde::{Deserialize, Serialize};

use super::domain::Domain;
use super::notes::read_if_there;
use crate::error::{Context, Result};

const MANAGED_SAVES: &str = "/var/lib/libvirt/qemu/save";
const SNAPSHOTS: &str = "/var/lib/libvirt/qemu/snapshot";
const MAGIC: &[u8; 16] = b"LibvirtQemudSave";
/// libvirt's header is followed by the XML, whose padded size it gives, and then by what QEMU wrote.
const HEADER_SIZE: u64 = 92;
const XML_SIZE_OFFSET: u64 = 20;
/// The XML is within so much of an image's start, and the state of its CPUs and timers within so much of its end.
const END_SIZE: u64 = 8 << 20;
/// Some file systems and archives keep only whole seconds, and FAT only even ones.
const ROUNDING_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Fingerprint(u64);

/// What was known of a run's images when it ended in a save.
#[derive(Default, Serialize, Deserialize)]
pub struct Images {
    /// The save's own, if it was a managed one.
    last: Option<Fingerprint>,
    /// Those of its external snapshots.
    earlier: Vec<Fingerprint>,
    /// Snapshots' files that couldn't be read then. A restore tries them again.
    #[serde(default)]
    unread: Vec<PathBuf>,
    save_began_at: Option<SystemTime>,
}

/// Why an image isn't taken for its run's last.
#[derive(Clone, Copy)]
pub enum Doubt {
    OfAnotherRun,
    NotTheManagedSave,
    ListedForSnapshot,
    OlderThanTheSave,
}

impl Images {
    pub fn of(domain: &Domain, run: &str, save_began_at: SystemTime) -> Result<Self> {
        let of_run = |path: &Path| fingerprint(path, run).on("read", path);
        let last = of_run(&Path::new(MANAGED_SAVES).join(format!("{}.save", domain.name)))?;
        let (mut earlier, mut unread) = (Vec::new(), Vec::new());
        if last.is_none() {
            for path in memory_files_of_snapshots(domain)? {
                match of_run(&path) {
                    Ok(found) => earlier.extend(found),
                    Err(_) => unread.push(path),
                }
            }
        }
        Ok(Self { last, earlier, unread, save_began_at: Some(save_began_at) })
    }

    /// About the image of the run that libvirt is seen to be loading.
    pub fn doubt(&self, domain: &Domain, run: &str) -> Option<Doubt> {
        // With `restore --xml`, the hook is given other XML than the image's own.
        let is_of_another_run = |path: PathBuf| {
            let Ok(Some(Image { xml, .. })) = Image::open(&path) else { return false };
            !xml.contains(run) && Domain::parse(&xml).is_ok_and(|it| it.uuid == domain.uuid)
        };
        if open_in_libvirt().any(is_of_another_run) {
            return Some(Doubt::OfAnotherRun);
        }
        let of_run = |path: &PathBuf| fingerprint(path, run).ok()?;
        let open = Vec::from_iter(open_in_libvirt().filter_map(|path| of_run(&path).zip(Some(path))));
        if let Some(last) = &self.last {
            return open.iter().any(|(it, _)| it != last).then_some(Doubt::NotTheManagedSave);
        }
        let listed: Vec<_> =
            self.unread.iter().filter_map(of_run).chain(self.earlier.iter().copied()).collect();
        if open.iter().any(|(it, _)| listed.contains(it)) {
            return Some(Doubt::ListedForSnapshot);
        }
        let began = self.save_began_at?;
        let is_older = |path| written_by(path).is_ok_and(|time| time < began);
        open.iter().any(|(_, path)| is_older(path)).then_some(Doubt::OlderThanTheSave)
    }
}

/// The latest time at which the file may have been last written, by its file system's clock.
fn written_by(path: &Path) -> io::Result<SystemTime> {
    let found = path.metadata()?;
    Ok(found.modified()? + if found.mtime_nsec() == 0 { ROUNDING_MAX } else { Duration::ZERO })
}

struct Image {
    file: File,
    xml: String,
    /// Where QEMU's part is. `virsh save-image-define` rewrites the rest.
    state: Range<u64>,
}

impl Image {
    /// Unset if the file is no image.
    fn open(path: &Path) -> io::Result<Option<Self>> {
        let length = match path.metadata() {
            Ok(found) if found.is_file() && found.len() > HEADER_SIZE => found.len(),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => return Ok(None),
        };
        let (mut file, mut magic) = (File::open(path)?, [0; MAGIC.len()]);
        file.read_exact(&mut magic)?;
        if magic != *MAGIC {
            return Ok(None);
        }
        let mut xml_size = [0; 4];
        file.read_exact_at(&mut xml_size, XML_SIZE_OFFSET)?;
        let state = length.min(HEADER_SIZE + u64::from(u32::from_ne_bytes(xml_size)))..length;
        let mut padded = vec![0; (state.start - HEADER_SIZE).min(END_SIZE) as usize];
        file.read_exact_at(&mut padded, HEADER_SIZE)?;
        let xml = String::from_utf8_lossy(padded.split(|&byte| byte == 0).next().unwrap_or_default()).into();
        Ok(Some(Self { file, xml, state }))
    }
}

/// Unset unless the file is an image of that run.
fn fingerprint(path: &Path, run: &str) -> io::Result<Option<Fingerprint>> {
    let Some(Image { file, state, .. }) = Image::open(path)?.filter(|it| it.xml.contains(run)) else {
        return Ok(None);
    };
    let size = (state.end - state.start).min(END_SIZE);
    let mut end = vec![0; size as usize];
    file.read_exact_at(&mut end, state.end - size)?;
    Ok(Some(Fingerprint(xxhash_rust::xxh3::xxh3_64(&end))))
}

fn memory_files_of_snapshots(domain: &Domain) -> Result<Vec<PathBuf>> {
    let (folder, mut files) = (Path::new(SNAPSHOTS).join(&domain.name), Vec::new());
    let entries = match fs::read_dir(&folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(files),
        entries => entries.on("list", &folder)?,
    };
    for entry in entries {
        let text = read_if_there(&entry.on("list", &folder)?.path())?.unwrap_or_default();
        // Line by line, since the domain's metadata is in it too, and may not be well formed.
        let lines = text.lines().filter(|line| line.trim_start().starts_with("<memory "));
        files.extend(
            lines.filter_map(|it| {
                Document::parse(it).ok()?.root_element().attribute("file").map(PathBuf::from)
            }),
        );
    }
    Ok(files)
}

/// With `--bypass-cache`, it is a child of libvirt's that has the image.
fn open_in_libvirt() -> impl Iterator<Item = PathBuf> {
    let libvirt = std::os::unix::process::parent_id();
    let lines = [format!("\nPid:\t{libvirt}\n"), format!("\nPPid:\t{libvirt}\n")];
    let within =
        |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_libvirts = move |process: &PathBuf| {
        fs::read_to_string(process.join("status")).is_ok_and(|it| lines.iter().any(|line| it.contains(line)))
    };
    within("/proc".into()).filter(is_libvirts).flat_map(move |process| within(process.join("fd")))
}
