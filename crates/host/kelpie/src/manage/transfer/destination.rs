//! Where an export goes. A regular file or a device, by whatever name, is touched only once there is a whole copy.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use kelpie_client::{CHUNK_SIZE, Run};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use tempfile::TempPath;
use xattr::FileExt as _;

use super::convert::scratch_folder;
use super::nonzero_ranges;
use crate::units::Size;

/// As in the kernel.
const LINKS_MAX: usize = 40;
const DRAFT_PREFIX: &str = ".kelpie-export-";

#[derive(Debug, thiserror::Error)]
pub enum DestinationError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "it has other names (hard links), which a new file would lack; remove this one first, or choose another"
    )]
    HardLinked,
    #[error("it is a mount point, so it can't be replaced in one step; export to a file in a mounted folder")]
    MountPoint,
    #[error("a file that replaces it can't be given its {0}: {1}")]
    Attribute(&'static str, io::Error),
    #[error("it takes {needed}, and there is room for {room}")]
    NoRoom { needed: Size, room: Size },
    #[error(
        "a device is overwritten only from a whole copy, which can't be made in {folder}: {0}. TMPDIR chooses the \
         folder. To overwrite it with no such copy, export to `-` and redirect that",
        folder = scratch_folder().display()
    )]
    Spool(Box<Self>),
}

impl From<Errno> for DestinationError {
    fn from(errno: Errno) -> Self {
        Self::Io(errno.into())
    }
}

pub enum Destination {
    /// Sparse, and nameless until it is whole.
    Draft(Replacement),
    /// It can only be overwritten in place. So the export goes to a sparse, nameless spool first.
    Device(File),
    /// Standard output, a pipe or the like.
    Stream,
}

pub struct Replacement {
    /// With no symbolic link at its end.
    target: PathBuf,
    /// Only on a file system that has no nameless files, such as NFS.
    name: Option<TempPath>,
}

/// It has many names, such as `/dev/fd/1`. A regular file's own isn't one, nor a link to it: that file is replaced.
pub fn is_stdout(path: &Path) -> bool {
    let is_same_file = || {
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?).metadata()?;
        let named = fs::metadata(path)?;
        let is_replaced = fs::symlink_metadata(follow_links(path)?)?.is_file();
        io::Result::Ok(!is_replaced && (named.dev(), named.ino()) == (stdout.dev(), stdout.ino()))
    };
    path == Path::new("-") || path == Path::new("/dev/stdout") || is_same_file().unwrap_or(false)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Also one that leads to no file yet. A link in /proc stands for an open descriptor, and not for a name.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..LINKS_MAX {
        if !path.is_symlink() || rustix::fs::statfs(folder_of(&path))?.f_type == rustix::fs::PROC_SUPER_MAGIC
        {
            return Ok(path);
        }
        path = folder_of(&path).join(fs::read_link(&path)?);
    }
    Err(Errno::LOOP.into())
}

impl Destination {
    /// Changes nothing, and refuses whatever could not be finished.
    pub fn open(path: &Path) -> Result<(Self, File), DestinationError> {
        if is_stdout(path) {
            return Ok((Self::Stream, io::stdout().as_fd().try_clone_to_owned()?.into()));
        }
        let old = match fs::metadata(path) {
            Ok(old) => Some(old),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error.into()),
        };
        let mut options = File::options();
        options.write(true);
        match old {
            // The kernel then refuses one that is mounted, or a part of another device.
            Some(old) if old.file_type().is_block_device() => {
                let device = options.custom_flags(OFlags::EXCL.bits() as i32).open(path)?;
                Ok((Self::Device(device), tempfile::tempfile_in(scratch_folder()).map_err(in_spool)?))
            }
            Some(old) if !old.is_file() => Ok((Self::Stream, options.open(path)?)),
            Some(old) if old.len() == 0 && follow_links(path)?.is_symlink() => {
                Ok((Self::Stream, options.open(path)?))
            }
            Some(old) => {
                // A file that may not be written may not be replaced either.
                let (old_file, target) = (options.open(path)?, fs::canonicalize(path)?);
                check_replaceable(&old_file, &old)?;
                let (replacement, file) = Replacement::begin(target, 0o600)?;
                copy_attributes(&old_file, &old, &file)?;
                Ok((Self::Draft(replacement), file))
            }
            None => Replacement::begin(follow_links(path)?, 0o666).map(|(it, file)| (Self::Draft(it), file)),
        }
    }

    /// For a disk of `size`, of which `data` isn't holes.
    pub fn make_room(&self, file: &File, size: u64, data: u64) -> Result<(), DestinationError> {
        match self {
            Self::Stream => Ok(()),
            Self::Draft(_) => make_room_in(file, size, data),
            Self::Device(device) => {
                check_room(size, Seek::seek(&mut &*device, SeekFrom::End(0))?)?;
                make_room_in(file, size, data).map_err(in_spool)
            }
        }
    }
}

fn in_spool(cause: impl Into<DestinationError>) -> DestinationError {
    DestinationError::Spool(Box::new(cause.into()))
}

fn make_room_in(file: &File, size: u64, data: u64) -> Result<(), DestinationError> {
    file.set_len(size)?;
    let space = rustix::fs::fstatvfs(file)?;
    // Some file systems don't say how large they are.
    if space.f_blocks == 0 { Ok(()) } else { check_room(data, space.f_bavail.saturating_mul(space.f_frsize)) }
}

fn check_room(needed: u64, room: u64) -> Result<(), DestinationError> {
    if needed > room {
        Err(DestinationError::NoRoom { needed: Size(needed), room: Size(room) })
    } else {
        Ok(())
    }
}

pub fn overwrite_device(mut device: File, mut spool: File) -> io::Result<()> {
    device.rewind()?;
    spool.rewind()?;
    io::copy(&mut io::BufReader::with_capacity(CHUNK_SIZE, spool), &mut device)?;
    device.sync_all()
}

fn check_replaceable(file: &File, metadata: &Metadata) -> Result<(), DestinationError> {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::empty())?;
    if status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) {
        return Err(DestinationError::MountPoint);
    }
    if metadata.nlink() > 1 { Err(DestinationError::HardLinked) } else { Ok(()) }
}

/// Access lists and security labels are extended attributes too.
fn copy_attributes(old: &File, metadata: &Metadata, new: &File) -> Result<(), DestinationError> {
    let lacks = |what| move |error| DestinationError::Attribute(what, error);
    let names = |file: &File| match file.list_xattr() {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(Vec::new()),
        names => names.map(Vec::from_iter),
    };
    let copy_extended = || {
        for name in names(new)?.into_iter().chain(names(old)?) {
            match (old.get_xattr(&name)?, new.get_xattr(&name)?) {
                (wanted, present) if wanted == present => {}
                (Some(value), _) => new.set_xattr(&name, &value)?,
                (None, _) => new.remove_xattr(&name)?,
            }
        }
        Ok(())
    };
    fchown(new, Some(metadata.uid()), Some(metadata.gid())).map_err(lacks("owner and group"))?;
    copy_extended().map_err(lacks("extended attributes"))?;
    new.set_permissions(metadata.permissions()).map_err(lacks("permissions"))
}

impl Replacement {
    fn begin(target: PathBuf, mode: u32) -> Result<(Self, File), DestinationError> {
        if target.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(Errno::ISDIR.into());
        }
        let folder = folder_of(&target);
        remove_abandoned_drafts(folder);
        let flags = OFlags::WRONLY | OFlags::TMPFILE | OFlags::CLOEXEC;
        let (file, name) = match rustix::fs::open(folder, flags, Mode::from_raw_mode(mode)) {
            Ok(file) => (file.into(), None),
            Err(Errno::OPNOTSUPP) => {
                let create = |path: &Path| File::options().write(true).create_new(true).mode(mode).open(path);
                let (file, name) =
                    tempfile::Builder::new().prefix(DRAFT_PREFIX).make_in(folder, create)?.into_parts();
                (file, Some(name))
            }
            Err(errno) => return Err(errno.into()),
        };
        // Where there are no locks, no draft is ever taken for abandoned.
        let _ = file.try_lock();
        Ok((Self { target, name }, file))
    }

    /// Gives the whole, synced file its name.
    pub fn commit(&mut self, file: &File) -> io::Result<()> {
        let link = |path: &Path| {
            let nameless = format!("/proc/self/fd/{}", file.as_raw_fd());
            Ok(rustix::fs::linkat(CWD, nameless, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
        };
        let name = match self.name.take() {
            Some(name) => name,
            None => tempfile::Builder::new()
                .prefix(DRAFT_PREFIX)
                .make_in(folder_of(&self.target), link)?
                .into_temp_path(),
        };
        Ok(name.persist(&self.target)?)
    }

    /// Until then a power cut could take the new file away, or bring the old one back.
    pub fn sync_name(&self) -> io::Result<()> {
        match File::open(folder_of(&self.target)).and_then(|folder| folder.sync_all()) {
            // Nothing can be done about a folder that is only for writing, or a file system that syncs none.
            Err(error)
                if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput) =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }
}

/// A draft that has a name outlasts SIGKILL and power cuts, but its lock doesn't.
fn remove_abandoned_drafts(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let is_draft = entry.file_name().as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes())
            && entry.file_type().is_ok_and(|kind| kind.is_file());
        if is_draft
            && File::options().write(true).open(entry.path()).is_ok_and(|file| file.try_lock().is_ok())
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

/// Writes runs that come in order.
pub struct Writer {
    pub file: File,
    /// How much has been written, unless holes can be left out.
    written: Option<u64>,
}

impl Writer {
    pub fn new(destination: &Destination, file: File) -> Self {
        Self { file, written: matches!(destination, Destination::Stream).then_some(0) }
    }

    pub fn write(&mut self, run: &Run) -> io::Result<()> {
        let Some(written) = &mut self.written else {
            return nonzero_ranges(&run.data).into_iter().try_for_each(|range| {
                self.file.write_all_at(&run.data[range.clone()], run.offset + range.start as u64)
            });
        };
        let zeros = io::repeat(0).take(run.offset - *written);
        io::copy(&mut io::BufReader::with_capacity(CHUNK_SIZE, zeros), &mut self.file)?;
        *written = run.offset + run.data.len() as u64;
        self.file.write_all(&run.data)
    }

    pub fn sync(&self) -> io::Result<()> {
        match self.file.sync_all() {
            // Pipes and terminals have nothing to sync.
            Err(error) if self.written.is_some() && error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            outcome => outcome,
        }
    }
}
