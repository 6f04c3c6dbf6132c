//! Unpacking an image until its raw bytes can be read.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Deserialize;
use serde_json::{Value, json};

use super::format::{Compression, Container, Format, HEAD_SIZE};
use super::nonzero_ranges;

/// As in a compressed archive of a compressed container.
const LAYERS_MAX: usize = 4;
/// The files of an OVA that aren't disks.
const OVA_EXTRAS: [&str; 4] = [".ovf", ".mf", ".cert", ".nvram"];
/// The exit statuses of `qemu-img check` for a clean image, one that only leaks room, and a format that has no check.
const CHECK_FINDS_NO_DAMAGE: [i32; 3] = [0, 3, 63];
/// The most that `zstd --long` uses.
const ZSTD_WINDOW_LOG_MAX: u32 = 31;

#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    #[error(transparent)]
    Read(#[from] io::Error),
    #[error("it is {0}. Unpack or convert it first, or give `--format raw` to take its bytes as they are")]
    Unsupported(&'static str),
    #[error(
        "it is a {0} image that needs other files, which are never opened. If you trust it, make one file of it with `qemu-img convert`"
    )]
    NeedsOtherFiles(Container),
    #[error("it is a tar or ova archive with {0}. Unpack it, and import one disk")]
    NotOneDisk(&'static str),
    #[error("it is a {0} image whose end is missing")]
    Truncated(Container),
    #[error("it is packed more than {LAYERS_MAX} times over")]
    TooDeep,
    #[error("it is a {0} image, and converting that takes qemu-img, which can't be run: {1}")]
    NoQemu(Container, io::Error),
    #[error("it is a {0} image, which qemu-img can't convert in {folder}: {1}", folder = scratch_folder().display())]
    Conversion(Container, String),
    #[error("it can't be unpacked in {folder} (TMPDIR chooses the folder): {0}", folder = scratch_folder().display())]
    Scratch(io::Error),
}

pub enum Source {
    /// A regular file or a block device, from its start.
    File(File),
    Stream(Box<dyn Read + Send>),
}

/// Not /tmp, which is often in memory.
pub fn scratch_folder() -> PathBuf {
    std::env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from)
}

/// It has no name, so nothing is left however the command ends.
fn scratch_file() -> Result<File, ImageError> {
    tempfile::tempfile_in(scratch_folder()).map_err(ImageError::Scratch)
}

fn read_up_to(reader: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length);
    reader.take(length as u64).read_to_end(&mut bytes).map(|_| bytes)
}

/// Copies a stream to a sparse scratch file.
fn spool(mut stream: impl Read) -> Result<File, ImageError> {
    let (file, mut offset) = (scratch_file()?, 0);
    loop {
        let chunk = read_up_to(&mut stream, kelpie_http_api::CHUNK_SIZE)?;
        if chunk.is_empty() {
            return file.set_len(offset).map(|()| file).map_err(ImageError::Scratch);
        }
        for range in nonzero_ranges(&chunk) {
            file.write_all_at(&chunk[range.clone()], offset + range.start as u64)
                .map_err(ImageError::Scratch)?;
        }
        offset += chunk.len() as u64;
    }
}

impl Source {
    /// Gives the raw bytes, and whether they came out of a container. Those are the guest's, whatever they look like.
    pub fn unpack(mut self) -> Result<(Self, bool), ImageError> {
        for _ in 0..=LAYERS_MAX {
            let head;
            (head, self) = self.peek()?;
            self = match Format::of(&head) {
                Format::Raw => return Ok((self, false)),
                Format::Unsupported(what) => return Err(ImageError::Unsupported(what)),
                Format::Compressed(compression) => Self::Stream(decompress(compression, self.into_stream())?),
                Format::Tar => Self::File(only_disk_in(self.into_stream())?),
                Format::Container(container) if container.needs_other_files(&head) => {
                    return Err(ImageError::NeedsOtherFiles(container));
                }
                Format::Container(container) => {
                    return Ok((Self::File(convert(container, &self.into_file()?)?), true));
                }
            };
        }
        Err(ImageError::TooDeep)
    }

    fn peek(self) -> io::Result<(Vec<u8>, Self)> {
        match self {
            Self::File(mut file) => {
                let head = read_up_to(&mut file, HEAD_SIZE)?;
                file.rewind().map(|()| (head, Self::File(file)))
            }
            Self::Stream(mut stream) => {
                let head = read_up_to(&mut stream, HEAD_SIZE)?;
                Ok((head.clone(), Self::Stream(Box::new(io::Cursor::new(head).chain(stream)))))
            }
        }
    }

    fn into_stream(self) -> Box<dyn Read + Send> {
        match self {
            Self::File(file) => Box::new(file),
            Self::Stream(stream) => stream,
        }
    }

    fn into_file(self) -> Result<File, ImageError> {
        match self {
            Self::File(file) => Ok(file),
            Self::Stream(stream) => spool(stream),
        }
    }
}

/// Each reads every member of a file that has several, as parallel compressors write.
fn decompress(compression: Compression, stream: Box<dyn Read + Send>) -> io::Result<Box<dyn Read + Send>> {
    let stream = BufReader::with_capacity(kelpie_http_api::CHUNK_SIZE, stream);
    Ok(match compression {
        Compression::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(stream)),
        Compression::Xz => Box::new(liblzma::bufread::XzDecoder::new_multi_decoder(stream)),
        Compression::Bzip2 => Box::new(bzip2::bufread::MultiBzDecoder::new(stream)),
        Compression::Zstd => {
            let mut decoder = zstd::Decoder::with_buffer(stream)?;
            decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
            Box::new(decoder)
        }
    })
}

/// No name in the archive is ever used as a path, and its links are passed over.
fn only_disk_in(stream: impl Read) -> Result<File, ImageError> {
    let (mut archive, mut disk) = (tar::Archive::new(stream), None);
    for entry in archive.entries()? {
        let mut entry = entry?;
        let (kind, size) = (entry.header().entry_type(), entry.size());
        let name = String::from_utf8_lossy(&entry.path_bytes()).to_lowercase();
        if !(kind.is_file() || kind.is_gnu_sparse()) || OVA_EXTRAS.iter().any(|extra| name.ends_with(extra)) {
            continue;
        }
        let is_sparse = |extension: tar::PaxExtension| extension.key_bytes().starts_with(b"GNU.sparse.");
        if entry.pax_extensions()?.into_iter().flatten().flatten().any(is_sparse) {
            return Err(ImageError::Unsupported("a tar archive with sparse files in the pax format"));
        }
        if disk.is_some() {
            return Err(ImageError::NotOneDisk("several disks or other files"));
        }
        if disk.insert(spool(entry)?).metadata()?.len() != size {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
    // A compressed archive's checksum comes after its last entry.
    io::copy(&mut archive.into_inner(), &mut io::sink())?;
    disk.ok_or(ImageError::NotOneDisk("no disk"))
}

/// A stretch of the disk, as `qemu-img map` gives it.
#[derive(Deserialize)]
struct Mapping {
    length: u64,
    data: bool,
    /// In the image's file, unless it is compressed.
    offset: Option<u64>,
}

/// Whether the tables that map the disk are all within the file's `length`. Any that is cut off reads as one that maps
/// nothing, and `qemu-img check` then finds only leaks. That has accepted the header, and so bounded its sizes.
fn has_qcow2_tables(image: &File, length: u64) -> io::Result<bool> {
    use bytes::Buf;
    const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;
    let mut header = [0; 48];
    image.read_exact_at(&mut header, 0)?;
    let cluster_size = 2u64.saturating_pow((&header[20..]).get_u32());
    let (l1_entries, l1_offset) = (u64::from((&header[36..]).get_u32()), (&header[40..]).get_u64());
    if l1_offset.saturating_add(l1_entries * 8) > length {
        return Ok(false);
    }
    let mut l1_table = vec![[0; 8]; l1_entries as usize];
    image.read_exact_at(l1_table.as_flattened_mut(), l1_offset)?;
    let mut l2_offsets = l1_table.into_iter().map(|entry| u64::from_be_bytes(entry) & OFFSET_MASK);
    Ok(l2_offsets.all(|offset| offset == 0 || offset.saturating_add(cluster_size) <= length))
}

fn convert(container: Container, mut image: &File) -> Result<File, ImageError> {
    let length = image.seek(io::SeekFrom::End(0))?;
    let qemu_img = |arguments: &[&str], output: Option<&File>, good_statuses: &[i32]| {
        let mut command = Command::new("qemu-img");
        command.args(arguments).stdin(image.try_clone()?);
        if let Some(output) = output {
            command.stdout(output.try_clone()?);
        }
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let outcome = command.output().map_err(|error| ImageError::NoQemu(container, error))?;
        if !outcome.status.code().is_some_and(|status| good_statuses.contains(&status)) {
            let said = String::from_utf8_lossy(&outcome.stderr);
            return Err(ImageError::Conversion(container, said.lines().next().unwrap_or("it failed").into()));
        }
        Ok(outcome.stdout)
    };
    let protocol = if image.metadata()?.is_file() { "file" } else { "host_device" };
    let mut source = json!({
        "driver": container.qemu_driver(),
        "backing": null,
        "file": {"driver": protocol, "filename": "/dev/stdin"},
    });
    if container == Container::Vhd {
        // For most makers' images QEMU would go by the geometry, which is rounded down, and so drop the disk's end.
        source["force_size_calc"] = "current_size".into();
    }
    let source = &format!("json:{source}");

    // A VMDK's parent may be named beyond the head that was looked at. Describing it doesn't open that.
    let info = qemu_img(&["info", "--output=json", "-f", container.qemu_driver(), "/dev/stdin"], None, &[0])?;
    let info: Value = serde_json::from_slice(&info).map_err(io::Error::from)?;
    if info.get("backing-filename").is_some() {
        return Err(ImageError::NeedsOtherFiles(container));
    }
    // QEMU reads zeros beyond a file's end, so a download that was cut short would convert without an error.
    qemu_img(&["check", source], None, &CHECK_FINDS_NO_DAMAGE)?;
    let map = qemu_img(&["map", "--output=json", source], None, &[0])?;
    let map: Vec<Mapping> = serde_json::from_slice(&map).map_err(io::Error::from)?;
    let needed =
        map.iter().filter(|it| it.data).filter_map(|it| Some(it.offset?.saturating_add(it.length))).max();
    if needed > Some(length) || (container == Container::Qcow2 && !has_qcow2_tables(image, length)?) {
        return Err(ImageError::Truncated(container));
    }
    let raw = scratch_file()?;
    qemu_img(&["convert", "-O", "raw", source, "/dev/stdout"], Some(&raw), &[0])?;
    Ok(raw)
}
