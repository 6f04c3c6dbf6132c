//! Unpacking an image until its raw bytes can be read.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Deserialize;
use serde_json::{Value, json};

use super::archive::only_disk_in;
use super::compressed::Decompressor;
use super::format::{Container, Format, HEAD_SIZE};
use super::layers::{Layer, Layers};
use super::raw::ends_as_fixed_vhd;
use super::{extent, nonzero_ranges};

/// As in a compressed archive of a compressed container.
const LAYERS_MAX: usize = 4;
/// The exit statuses of `qemu-img check` for a clean image, one that only leaks room, and a format that has no check.
const CHECK_FINDS_NO_DAMAGE: [i32; 3] = [0, 3, 63];

/// Advice on `--format` has the suffixes of the layers that were taken off, or it would import those as the disk.
#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    #[error(transparent)]
    Read(#[from] io::Error),
    #[error(
        "it is {what}. Unpack or convert it first, or give `--format raw{outer}` to take its bytes as they are"
    )]
    Unsupported { what: &'static str, outer: String },
    #[error(
        "it is a {0} image that needs other files, which are never opened. If you trust it, make one file of it with `qemu-img convert`"
    )]
    NeedsOtherFiles(Container),
    #[error(
        "it is a tar or ova archive with {has}. Unpack it, and import one disk. If it is a raw disk, give `--format raw{outer}`"
    )]
    NotOneDisk { has: String, outer: String },
    #[error(
        "it is a differencing vhdx image, which needs its parent. Merge the VM's checkpoints in Hyper-V first, and import the result"
    )]
    NeedsParent,
    #[error(
        ".{suffix} is no format that is known, and it begins with no partition table or file system. Convert it first, or if it is a raw disk, give `--format raw{outer}`"
    )]
    UnknownSuffix { suffix: String, outer: String },
    #[error("it is a {0} image whose end is missing")]
    Truncated(Container),
    #[error(
        "it looks like {format}, but a guest can write those bytes to a raw disk. If it is {format}, give `--format {format}{outer}`. If it is a raw disk, such as an export, give `--format raw{outer}`"
    )]
    Ambiguous { format: &'static str, outer: String },
    #[error(
        "it begins like {0} and ends like a fixed vhd, and a guest can write either inside the other. Give `--format {0}` or `--format vhd`"
    )]
    TwoFormats(&'static str),
    #[error(
        "its name or `--format` says {said}, but it looks like {found}. Fetch it again, or if it is {found}, give `--format {found}{outer}`"
    )]
    NotAsSaid { said: &'static str, found: &'static str, outer: String },
    #[error(
        "a pipe ends in the same way whether or not its writer has failed, so give the raw image's exact size with `--size`. For an export, `kelpie disk show --json` or `kelpie snapshot list --json` has it"
    )]
    NoSize,
    #[error("it has {length} bytes{}, and `--size` says {stated}", if length > stated { " or more" } else { ", so its end is missing" })]
    WrongSize { length: u64, stated: u64 },
    #[error("it has no vhd footer, so its end is missing. If it is a raw disk, give `--format raw{outer}`")]
    NoFooter { outer: String },
    #[error(
        "it is an ova archive whose manifest {0}. Fetch it again, or unpack it and import the disk by itself"
    )]
    Manifest(String),
    #[error(
        "it ends with the footer of a vhd image of another kind or size, so it is damaged. If it is a raw disk, give `--format raw{outer}`"
    )]
    WrongFooter { outer: String },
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

/// How far an image's raw bytes are known to be a disk.
#[derive(Clone, PartialEq, Eq)]
pub enum Content {
    /// They came out of a container, or are said to be raw.
    Certain,
    /// A footer follows them.
    FixedVhd(String),
    /// Nobody has said.
    Presumed(String),
}

impl Content {
    /// The suffixes of the layers around them, for a refusal's advice. Those that are certain are never refused so.
    pub fn outer(&self) -> &str {
        match self {
            Self::Certain => "",
            Self::FixedVhd(outer) | Self::Presumed(outer) => outer,
        }
    }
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
        let chunk = read_up_to(&mut stream, kelpie_client::CHUNK_SIZE)?;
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
    /// Takes these layers off, and those that an archive's disk has by its name. Gives the raw bytes.
    pub fn unpack(mut self, mut layers: Layers) -> Result<(Self, Content), ImageError> {
        const VHD: Format = Format::Container(Container::Vhd);
        let mut outer = String::new();
        for _ in 0..=LAYERS_MAX {
            let head;
            (head, self) = self.peek()?;
            let format = Format::of(&head);
            let found = format.name();
            let layer = layers.take_outermost();
            // A fixed VHD begins with its guest's bytes, so only the end shows that a header is the maker's.
            let has_header = matches!(format, Format::Compressed(_) | Format::Tar | Format::Container(_));
            if layer == Some(Layer::Packed) && has_header && format != VHD {
                let file = self.into_file()?;
                if ends_as_fixed_vhd(&file)? {
                    return Err(ImageError::TwoFormats(found));
                }
                self = Self::File(file);
            }
            self = match (layer, format) {
                (Some(Layer::Raw), _) => return Ok((self, Content::Certain)),
                (None, Format::Raw) => return Ok((self, Content::Presumed(outer))),
                // A fixed one begins with its guest's bytes.
                (Some(Layer::Named(VHD)), _) if format != VHD => return Ok((self, Content::FixedVhd(outer))),
                (Some(Layer::Packed), Format::Raw) => return Ok((self, Content::FixedVhd(outer))),
                (_, Format::Text) => {
                    let what = "text or a web page, such as a download's error";
                    return Err(ImageError::Unsupported { what, outer });
                }
                (_, Format::Unsupported(what)) => return Err(ImageError::Unsupported { what, outer }),
                (None, _) => return Err(ImageError::Ambiguous { format: found, outer }),
                (Some(Layer::Named(said)), _) if said != format => {
                    return Err(ImageError::NotAsSaid { said: said.name(), found, outer });
                }
                (Some(_), Format::Raw) => unreachable!("no layer is named raw"),
                (Some(_), Format::Compressed(compression)) => {
                    Self::Stream(Box::new(Decompressor::new(compression, self.into_stream(), &outer)?))
                }
                (Some(_), Format::Tar) => {
                    let (name, disk) = only_disk_in(&head, self.into_stream(), &outer)?;
                    if layers.is_empty() {
                        layers = Layers::of_name(Path::new(&name));
                    }
                    Self::File(disk)
                }
                (Some(_), Format::Container(container)) => {
                    let file = self.into_file()?;
                    // The footer is the maker's, and what looks like a header may be the guest's.
                    if format == VHD && ends_as_fixed_vhd(&file)? {
                        return Ok((Self::File(file), Content::FixedVhd(outer)));
                    } else if container.needs_other_files(&head) {
                        return Err(ImageError::NeedsOtherFiles(container));
                    } else if container == Container::Vhdx && extent::vhdx_has_parent(&file) {
                        return Err(ImageError::NeedsParent);
                    }
                    return Ok((Self::File(convert(container, &file)?), Content::Certain));
                }
            };
            outer = format!(".{found}{outer}");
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
    qemu_img(&["check", "--output=json", source], None, &CHECK_FINDS_NO_DAMAGE)?;
    let map = qemu_img(&["map", "--output=json", source], None, &[0])?;
    let map: Vec<Mapping> = serde_json::from_slice(&map).map_err(io::Error::from)?;
    let ends = map.iter().filter(|it| it.data).filter_map(|it| Some(it.offset?.saturating_add(it.length)));
    let data_end = ends.max().unwrap_or(0);
    if data_end > length {
        return Err(ImageError::Truncated(container));
    }
    let checked = match container {
        Container::Qcow2 => extent::check_qcow2(image, length),
        Container::Vmdk => extent::check_vmdk(image, length, data_end),
        Container::Vhdx => extent::check_vhdx(image, length),
        Container::Vdi | Container::Vhd => Ok(()),
    };
    checked.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => ImageError::Truncated(container),
        _ => error.into(),
    })?;
    let raw = scratch_file()?;
    qemu_img(&["convert", "-O", "raw", source, "/dev/stdout"], Some(&raw), &[0])?;
    Ok(raw)
}
