//! What an image is said to be packed in, by `--format` or by its name.
//!
//! A guest chooses its disk's bytes, so a raw disk may look like any format. Bytes can therefore only refuse an
//! import. Each layer that is taken off has been named by somebody other than the guest.

use std::path::Path;
use std::str::FromStr;

use super::format::{Compression, Container, Format};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// The bytes as they are, whatever they look like.
    Raw,
    /// Packed once, in the format that its bytes show.
    Packed,
    Named(Format),
}

/// In the order of a file's suffixes, so the outermost is last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Layers(Vec<Layer>);

/// The value of `--format`.
#[derive(Clone)]
pub enum Reading {
    ByName,
    /// By its name if that says anything, and otherwise [`Layer::Packed`].
    Packed,
    Given(Layers),
}

#[derive(Debug, thiserror::Error)]
#[error(
    "a format is raw, qcow2, vmdk, vhdx, vhd or vdi, then any of tar, ova, gz, xz, zst and bz2, with dots between, \
     as in qcow2.xz"
)]
pub struct BadFormat;

fn formats_of(suffix: &str) -> Option<&'static [Format]> {
    use Compression::*;
    use Format::{Compressed, Tar};
    Some(match &*suffix.to_ascii_lowercase() {
        "qcow2" | "qcow" => &[Format::Container(Container::Qcow2)],
        "vmdk" => &[Format::Container(Container::Vmdk)],
        "vhdx" => &[Format::Container(Container::Vhdx)],
        "vhd" | "vpc" => &[Format::Container(Container::Vhd)],
        "vdi" => &[Format::Container(Container::Vdi)],
        "tar" | "ova" => &[Tar],
        "gz" | "gzip" => &[Compressed(Gzip)],
        "xz" => &[Compressed(Xz)],
        "zst" | "zstd" => &[Compressed(Zstd)],
        "bz2" | "bzip2" => &[Compressed(Bzip2)],
        "tgz" => &[Tar, Compressed(Gzip)],
        "txz" => &[Tar, Compressed(Xz)],
        "tzst" => &[Tar, Compressed(Zstd)],
        "tbz" | "tbz2" => &[Tar, Compressed(Bzip2)],
        _ => return None,
    })
}

/// The suffix that a name has within any compression, if that is neither a known format's nor usual for raw images.
/// One that can't be a format's, such as a version or a date, counts as none.
pub fn unknown_suffix(path: &Path) -> Option<String> {
    const RAW: [&str; 8] = ["raw", "img", "image", "iso", "bin", "dd", "disk", "luks"];
    const LENGTH_MAX: usize = 12;
    let name = path.file_name()?.to_string_lossy().to_ascii_lowercase();
    let is_compression = |suffix: &&str| matches!(formats_of(suffix), Some([Format::Compressed(_)]));
    let suffix = name.split_once('.')?.1.rsplit('.').find(|it| !is_compression(it))?;
    let is_word = suffix.starts_with(|it: char| it.is_ascii_alphabetic())
        && suffix.len() <= LENGTH_MAX
        && suffix.chars().all(|it| it.is_ascii_alphanumeric());
    (is_word && formats_of(suffix).is_none() && !RAW.contains(&suffix)).then(|| suffix.into())
}

impl Layers {
    /// It ends at a container, which holds a guest's bytes, or at an archive, whose disk has a name of its own.
    /// `.raw` counts for nothing, since only the flag should be able to switch the refusals off.
    pub fn of_name(path: &Path) -> Self {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let suffixes = name.split_once('.').into_iter().flat_map(|(_, suffixes)| suffixes.rsplit('.'));
        let mut layers = Vec::new();
        for &format in suffixes.map_while(formats_of).flat_map(|formats| formats.iter().rev()) {
            layers.insert(0, Layer::Named(format));
            if !matches!(format, Format::Compressed(_)) {
                break;
            }
        }
        Self(layers)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the disk will be other than the file's own bytes.
    pub fn are_packing(&self) -> bool {
        self.0.iter().any(|&layer| layer != Layer::Raw)
    }

    pub fn take_outermost(&mut self) -> Option<Layer> {
        self.0.pop()
    }
}

impl Reading {
    pub fn layers_of(self, path: &Path) -> Layers {
        match (self, Layers::of_name(path)) {
            (Self::Given(layers), _) => layers,
            (Self::Packed, named) if named.is_empty() => Layers(vec![Layer::Packed]),
            (Self::Packed | Self::ByName, named) => named,
        }
    }
}

impl FromStr for Reading {
    type Err = BadFormat;

    fn from_str(text: &str) -> Result<Self, BadFormat> {
        match text {
            "auto" => return Ok(Self::ByName),
            "packed" => return Ok(Self::Packed),
            _ => {}
        }
        let mut layers = Vec::new();
        for part in text.split('.') {
            match part {
                "raw" => layers.push(Layer::Raw),
                _ => layers.extend(formats_of(part).ok_or(BadFormat)?.iter().copied().map(Layer::Named)),
            }
        }
        let wraps = |layer: &Layer| matches!(layer, Layer::Named(Format::Tar | Format::Compressed(_)));
        if layers[1..].iter().all(wraps) { Ok(Self::Given(Layers(layers))) } else { Err(BadFormat) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_counts_from_its_end_up_to_a_container_an_archive_or_an_unknown_suffix() {
        for (name, format) in [
            ("a.b/debian-12.1.QCOW2", "qcow2"),
            ("disk.raw.xz", "xz"),
            ("disk.qcow2.old.gz", "gz"),
            ("disk.gz.vmdk.zst", "vmdk.zstd"),
            ("disk.qcow2.tgz", "tar.gz"),
        ] {
            let given = format.parse::<Reading>().unwrap().layers_of(Path::new("other.vdi"));
            assert_eq!(Layers::of_name(Path::new(name)), given, "{name}");
        }
        for name in ["-", "qcow2", "disk.img", "disk.raw", "disk.qcow2.img", "a.gz/disk", ".."] {
            assert!(Layers::of_name(Path::new(name)).is_empty(), "{name}");
        }
        for format in ["", "img", "gz.raw", "raw.qcow2", "qcow2..gz", "packed.gz"] {
            assert!(format.parse::<Reading>().is_err(), "{format}");
        }
    }
}
