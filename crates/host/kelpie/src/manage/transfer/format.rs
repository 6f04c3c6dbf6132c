//! What an image's first bytes look like.

use std::fmt;

/// Enough for every signature, for btrfs's superblock, and for a VMDK's own descriptor.
pub const HEAD_SIZE: usize = 68 << 10;
/// What a VHD begins or ends with.
pub const VHD_SIGNATURE: &[u8] = b"conectix";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Raw,
    Compressed(Compression),
    /// An OVA is one too.
    Tar,
    Container(Container),
    /// No disk, but what a server or a packer says about one.
    Text,
    Unsupported(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Xz,
    Zstd,
    Bzip2,
}

/// The formats that `qemu-img` converts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Container {
    Qcow2,
    Vmdk,
    Vhdx,
    Vdi,
    Vhd,
}

/// Each with its offset. The first that matches counts.
const SIGNATURES: &[(usize, &[u8], Format)] = &[
    (0, b"\x1f\x8b\x08", Format::Compressed(Compression::Gzip)),
    (0, b"\xfd7zXZ\0", Format::Compressed(Compression::Xz)),
    (0, b"\x28\xb5\x2f\xfd", Format::Compressed(Compression::Zstd)),
    (0, b"\x50\x2a\x4d\x18", Format::Compressed(Compression::Zstd)),
    (4, b"1AY&SY", Format::Compressed(Compression::Bzip2)),
    (0, b"QFI\xfb\0\0\0\x01", Format::Unsupported("a qcow image of version 1")),
    (0, b"QFI\xfb", Format::Container(Container::Qcow2)),
    (0, b"KDMV", Format::Container(Container::Vmdk)),
    (0, b"vhdxfile", Format::Container(Container::Vhdx)),
    (64, b"\x7f\x10\xda\xbe", Format::Container(Container::Vdi)),
    (0, VHD_SIGNATURE, Format::Container(Container::Vhd)),
    (257, b"ustar", Format::Tar),
    (0, b"# Disk DescriptorFile", Format::Unsupported("a VMDK descriptor, which only names other files")),
    (0, b"COWD", Format::Unsupported("a VMDK delta of another file")),
    (0, b"\xbe\xba\xfe\xca\0\0\0\0", Format::Unsupported("a VMDK delta of another file")),
    (0, b"<?xml", Format::Unsupported("an XML file, such as an OVF descriptor")),
    (0, b"\xef\xbb\xbf<", Format::Unsupported("an XML file, such as an OVF descriptor")),
    (0, b"\xff\xfe<\0", Format::Text),
    (0, b"\x3a\xff\x26\xed", Format::Unsupported("an Android sparse image")),
    (0, b"QED\0", Format::Unsupported("a QED image")),
    (0, b"WithoutFreeSpace", Format::Unsupported("a Parallels image")),
    (0, b"WithouFreSpacExt", Format::Unsupported("a Parallels image")),
    (0, b"EVF\t\r\n\xff\0", Format::Unsupported("an EWF image")),
    (0, b"EVF2\r\n\x81\0", Format::Unsupported("an EWF image")),
    (0, b"AFF10\r\n\0", Format::Unsupported("an AFF image")),
    (0, b"encrcdsa", Format::Unsupported("an encrypted DMG image")),
    (0, b"sprs\0\0\0", Format::Unsupported("an Apple sparse image")),
    (0, b"Bochs Virtual HD Image", Format::Unsupported("a Bochs image")),
    (0, b"#!/bin/sh\n#V2.0 Format\n", Format::Unsupported("a cloop image")),
    (0, b"MSWIM\0\0\0", Format::Unsupported("a WIM archive")),
    (0, b"partclone-image", Format::Unsupported("a Partclone image")),
    (0, b"\0ntfsclone-image", Format::Unsupported("an ntfsclone image")),
    (0, b"Salted__", Format::Unsupported("encrypted with OpenSSL")),
    (0, b"age-encryption.org/", Format::Unsupported("encrypted with age")),
    (0, b"VMA\0", Format::Unsupported("a Proxmox VMA archive")),
    (0, b"rbd image v", Format::Unsupported("a Ceph RBD export of format 2")),
    (0, b"rbd diff v", Format::Unsupported("a Ceph RBD diff")),
    (0, b"PK\x03\x04", Format::Unsupported("a zip archive")),
    (0, b"7z\xbc\xaf\x27\x1c", Format::Unsupported("a 7z archive")),
    (0, b"Rar!\x1a\x07", Format::Unsupported("a RAR archive")),
    (0, b"\x04\x22\x4d\x18", Format::Unsupported("compressed with lz4")),
    (0, b"\x02\x21\x4c\x18", Format::Unsupported("compressed with lz4")),
    (0, b"\x89LZO\0", Format::Unsupported("compressed with lzop")),
    (0, b"\x5d\0\0", Format::Unsupported("compressed with lzma")),
    (0, b"LZIP\x01", Format::Unsupported("compressed with lzip")),
    (0, b"\x1f\x9d\x90", Format::Unsupported("compressed with compress")),
];

impl Format {
    pub fn of(head: &[u8]) -> Self {
        let matches = |&&(offset, signature, _): &&(usize, &[u8], Self)| {
            head.get(offset..).is_some_and(|rest| rest.starts_with(signature))
        };
        match SIGNATURES.iter().find(matches) {
            Some(&(.., format)) => format,
            None if has_tar_checksum(head) => Self::Tar,
            None if is_text(head) => Self::Text,
            None => Self::Raw,
        }
    }

    /// As `--format` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Compressed(compression) => compression.name(),
            Self::Tar => "tar",
            Self::Container(container) => container.name(),
            Self::Raw | Self::Text | Self::Unsupported(_) => "raw",
        }
    }
}

/// Markup, or words that are too short and too ragged for a disk. One byte over and over is a fill, and not words.
fn is_text(head: &[u8]) -> bool {
    let is_ragged = !head.len().is_multiple_of(kelpie_node_api::SECTOR_SIZE as usize);
    let is_words = is_ragged && head.iter().any(|&byte| byte != head[0]);
    (is_words || head.trim_ascii_start().starts_with(b"<") && head.contains(&b'>'))
        && head.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}

/// An archive of the oldest format has no signature, and nor has one that begins with a label.
fn has_tar_checksum(head: &[u8]) -> bool {
    let Some(found) = head.get(..size_of::<tar::Header>()).map(tar::Header::from_byte_slice) else {
        return false;
    };
    let mut summed = found.clone();
    summed.set_cksum();
    found.cksum().is_ok_and(|stated| summed.cksum().ok() == Some(stated))
}

impl Compression {
    pub fn name(self) -> &'static str {
        match self {
            Self::Gzip => "gzip",
            Self::Xz => "xz",
            Self::Zstd => "zstd",
            Self::Bzip2 => "bzip2",
        }
    }
}

impl Container {
    pub fn name(self) -> &'static str {
        if self == Self::Vhd { "vhd" } else { self.qemu_driver() }
    }

    pub fn qemu_driver(self) -> &'static str {
        match self {
            Self::Qcow2 => "qcow2",
            Self::Vmdk => "vmdk",
            Self::Vhdx => "vhdx",
            Self::Vdi => "vdi",
            Self::Vhd => "vpc",
        }
    }

    /// Whether the image has only a part of its disk. It may come from a stranger, and name any of the host's files for
    /// the rest. `qemu-img` opens some of those even to describe an image, so it must never see such a one.
    /// Its own drivers refuse a differencing VHDX or VDI.
    pub fn needs_other_files(self, head: &[u8]) -> bool {
        let is_zero = |range| head.get(range).is_some_and(|bytes: &[u8]| bytes.iter().all(|&byte| byte == 0));
        let says = |words: &[u8]| head.windows(words.len()).any(|window| window == words);
        match self {
            Self::Qcow2 => {
                let has_backing_file = !is_zero(8..16);
                let has_features = head.get(7) != Some(&2);
                let has_data_file = has_features && head.get(79).is_none_or(|features| features & 4 != 0);
                has_backing_file || has_data_file
            }
            Self::Vmdk => {
                // With no capacity, it is read as a descriptor. With no descriptor, it is one extent of several.
                is_zero(12..20) || !says(b"createType") || says(b"parentFileNameHint")
            }
            Self::Vhd => head.get(60..64) == Some(&[0, 0, 0, 4]),
            Self::Vhdx | Self::Vdi => false,
        }
    }
}

impl fmt::Display for Container {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
