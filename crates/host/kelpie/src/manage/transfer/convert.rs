//! Unpacking an image until its raw bytes can be read.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Deserialize;
use serde_json::{Value, json};

use super::archive::only_disk_in;
use super::compressed::Decompressor;
use super::format::{Container, Format, HEAD_SIZE};
use super::image::Reading;
use super::padding::pass_padding;
use super::{extent, nonzero_ranges};

/// As in a compressed archive of a compressed container.
const LAYERS_MAX: usize = 4;
/// The exit statuses of `qemu-img check` for a clean image, one that only leaks room, and a format that has no check.
const CHECK_FINDS_NO_DAMAGE: [i32; 3] = [0, 3, 63];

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
    #[error(
        "it is a tar or ova archive with {0}. Unpack it, and import one disk. If it is a raw disk, give `--format raw`"
    )]
    NotOneDisk(&'static str),
    #[error("it is a {0} image whose end is missing")]
    Truncated(Container),
    #[error(
        "it begins as {0}, but doesn't end where that does, so it may be a raw disk whose guest wrote those bytes. If it is {0}, give `--format packed`. If it is a raw disk, such as an export, give `--format raw`"
    )]
    Ambiguous(&'static str),
    #[error(
        "it looks like another format, but `disk export` wrote this file, and that writes raw disks. Give `--format raw`, or `--format packed` if it has been overwritten since"
    )]
    Exported,
    #[error(
        "it is an ova archive whose manifest {0}. Fetch it again, or unpack it and import the disk by itself"
    )]
    Manifest(String),
    #[error(
        "it ends with the footer of a vhd image of another kind or size, so it is damaged. If it is a raw disk, give `--format raw`"
    )]
    WrongFooter,
    #[error(
        "it has {length} bytes, and its {by} says {stated}, so its end is missing. If it is meant to be so, import it from a plain file with `--format raw`"
    )]
    ShorterThanStated { length: u64, by: &'static str, stated: u64 },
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
pub fn scratch_file() -> Result<File, ImageError> {
    tempfile::tempfile_in(scratch_folder()).map_err(ImageError::Scratch)
}

pub fn read_up_to(reader: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length);
    reader.take(length as u64).read_to_end(&mut bytes).map(|_| bytes)
}

/// Copies a stream to a sparse scratch file.
pub fn spool(mut stream: impl Read) -> Result<File, ImageError> {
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
    pub fn unpack(mut self, reading: Reading) -> Result<(Self, bool), ImageError> {
        for _ in 0..=LAYERS_MAX {
            let head;
            (head, self) = self.peek()?;
            self = match Format::of(&head) {
                Format::Raw => return Ok((self, false)),
                Format::Text => {
                    return Err(ImageError::Unsupported("text or a web page, such as a download's error"));
                }
                Format::Unsupported(what) => return Err(ImageError::Unsupported(what)),
                Format::Compressed(compression) => {
                    Self::Stream(Box::new(Decompressor::new(compression, self.into_stream(), reading)?))
                }
                Format::Tar => Self::File(only_disk_in(&head, self.into_stream(), reading)?),
                Format::Container(container) if container.needs_other_files(&head) => {
                    return Err(ImageError::NeedsOtherFiles(container));
                }
                Format::Container(container) => {
                    return Ok((Self::File(convert(container, &self.into_file()?, reading)?), true));
                }
            };
        }
        Err(ImageError::TooDeep)
    }

    pub fn peek(self) -> io::Result<(Vec<u8>, Self)> {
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

/// A stretch of the disk, as `qemu-img map` gives it.
#[derive(Deserialize)]
struct Mapping {
    length: u64,
    data: bool,
    /// In the image's file, unless it is compressed.
    offset: Option<u64>,
}

fn convert(container: Container, mut image: &File, reading: Reading) -> Result<File, ImageError> {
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
    let checked = qemu_img(&["check", "--output=json", source], None, &CHECK_FINDS_NO_DAMAGE)?;
    let map = qemu_img(&["map", "--output=json", source], None, &[0])?;
    let map: Vec<Mapping> = serde_json::from_slice(&map).map_err(io::Error::from)?;
    let ends = map.iter().filter(|it| it.data).filter_map(|it| Some(it.offset?.saturating_add(it.length)));
    let data_end = ends.max().unwrap_or(0);
    if data_end > length {
        return Err(ImageError::Truncated(container));
    }
    let stated = |report: &Value, field: &str| {
        report[field].as_u64().ok_or_else(|| io::Error::other(format!("qemu-img gives no {field} for it")))
    };
    let end = match container {
        Container::Qcow2 => extent::check_qcow2(image, length)
            .and_then(|()| stated(&serde_json::from_slice(&checked)?, "image-end-offset")),
        Container::Vmdk => extent::of_vmdk(image, length, data_end),
        Container::Vhdx => extent::of_vhdx(image, length, stated(&info, "cluster-size")?),
        Container::Vdi => extent::of_vdi(image),
        Container::Vhd => extent::of_vhd(image, length, data_end),
    };
    let end = end.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => ImageError::Truncated(container),
        _ => error.into(),
    })?;
    let mut rest = image;
    rest.seek(io::SeekFrom::Start(end.min(length)))?;
    pass_padding(rest, container.name(), reading)?;
    let raw = scratch_file()?;
    qemu_img(&["convert", "-O", "raw", source, "/dev/stdout"], Some(&raw), &[0])?;
    Ok(raw)
}
