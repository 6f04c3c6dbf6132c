//! Taking the one disk out of a tar archive, such as an OVA.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};

use aws_lc_rs::digest;

use super::convert::{ImageError, read_up_to, scratch_file, spool};
use super::format::{Format, HEAD_SIZE};

const BLOCK_SIZE: usize = size_of::<tar::Header>();
/// The files of an OVA that aren't disks, besides its manifest.
const OVA_EXTRAS: [&str; 3] = [".ovf", ".cert", ".nvram"];
/// What macOS, Windows and KDE leave in a directory that has been looked at.
const DESKTOP_FILES: [&str; 6] =
    [".ds_store", ".volumeicon.icns", "thumbs.db", "ehthumbs.db", "desktop.ini", ".directory"];
/// A file with such a name is meant as a disk, even if a failed download has left it empty, or text.
const DISK_SUFFIXES: [&str; 7] = [".img", ".raw", ".qcow2", ".vmdk", ".vhdx", ".vhd", ".vdi"];
/// macOS adds such a file for each one that has extended attributes.
const APPLE_DOUBLE_SIGNATURE: &[u8] = b"\0\x05\x16\x07";
const VOLUME_LABEL: u8 = b'V';
/// Of a number in a sparse file's map, with its newline.
const LINE_LENGTH_MAX: u64 = 21;

/// Gives the disk with its name. No name in the archive is ever used as a path, and its links are passed over.
pub fn only_disk_in(head: &[u8], mut stream: impl Read, outer: &str) -> Result<(String, File), ImageError> {
    let not_one_disk = |has| ImageError::NotOneDisk { has, outer: outer.into() };
    // A label's header has no size, which the library requires.
    let first = head.get(..BLOCK_SIZE).map(tar::Header::from_byte_slice);
    if first.is_some_and(|header| header.entry_type().as_byte() == VOLUME_LABEL) {
        stream.read_exact(&mut [0; BLOCK_SIZE])?;
    }
    let (mut archive, mut disk) = (tar::Archive::new(stream), None);
    let (mut names, mut manifest) = (Vec::new(), String::new());
    for entry in archive.entries()? {
        let mut entry = entry?;
        let (kind, size) = (entry.header().entry_type(), entry.size());
        if !(kind.is_file() || kind.is_gnu_sparse()) {
            continue;
        }
        let sparse = PaxSparse::of(&mut entry)?;
        let path = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        let name = comparable(sparse.name.as_ref().unwrap_or(&path));
        let head = read_up_to(&mut entry, HEAD_SIZE)?;
        if name.ends_with(".mf") && !is_apple_double(&name, &head) {
            manifest = kelpie_client::decode_text(&head)
                .map_err(|cause| ImageError::Manifest(format!("can't be read: {cause}")))?;
        } else if sparse.size.is_some() || may_be_disk(&name, &head) {
            if let Some((first, _)) = &disk {
                return Err(not_one_disk(format!(
                    "several disks or other files, such as {first:?} and {name:?}"
                )));
            }
            let stored = spool(head.chain(entry))?;
            if stored.metadata()?.len() != size {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            disk = Some((name.clone(), sparse.expand(stored)?));
        }
        names.push(name);
    }
    // An outer layer has its checksum at its end.
    io::copy(&mut archive.into_inner(), &mut io::sink())?;
    let (name, disk) = disk.ok_or_else(|| not_one_disk("no disk".into()))?;
    check_manifest(&manifest, &names, &name, &disk)?;
    Ok((name, disk))
}

/// A manifest names files without their folders, and may have been written where case doesn't count.
fn comparable(path: &str) -> String {
    path.rsplit('/').next().unwrap_or(path).to_lowercase()
}

/// The signature alone may be a guest's.
fn is_apple_double(name: &str, head: &[u8]) -> bool {
    name.starts_with("._") && head.starts_with(APPLE_DOUBLE_SIGNATURE)
}

fn may_be_disk(name: &str, head: &[u8]) -> bool {
    // A guest can make its disk begin with text, but can't make it short.
    let is_note = head.is_empty() || (head.len() < HEAD_SIZE && Format::of(head) == Format::Text);
    let is_extra = OVA_EXTRAS.iter().any(|it| name.ends_with(it))
        || DESKTOP_FILES.contains(&name)
        || is_apple_double(name, head);
    !is_extra && (!is_note || DISK_SUFFIXES.iter().any(|it| name.ends_with(it)))
}

/// A line reads `SHA256(disk.vmdk)= 9f86...`, or `9f86...  disk.vmdk` if `sha256sum` wrote it.
fn name_and_checksum(line: &str) -> Option<(&str, &str)> {
    match line.split_once(' ') {
        Some((sum, name)) if hex::decode(sum).is_ok() => Some((name.trim_start_matches([' ', '*']), sum)),
        _ => line.split_once('(')?.1.rsplit_once(')').map(|(name, sum)| (name, sum.trim_matches([' ', '=']))),
    }
}

fn check_manifest(manifest: &str, names: &[String], disk_name: &str, disk: &File) -> Result<(), ImageError> {
    for line in manifest.lines().filter(|line| !line.trim().is_empty()) {
        let unreadable = || ImageError::Manifest(format!("has the line {line:?}, which can't be checked"));
        let (name, stated) = name_and_checksum(line.trim()).ok_or_else(unreadable)?;
        if !names.contains(&comparable(name)) {
            return Err(ImageError::Manifest(format!("lists {name:?}, which is missing")));
        } else if comparable(name) != disk_name {
            continue;
        }
        let algorithms =
            [&digest::SHA1_FOR_LEGACY_USE_ONLY, &digest::SHA256, &digest::SHA384, &digest::SHA512];
        let algorithm =
            algorithms.iter().find(|it| 2 * it.output_len() == stated.len()).ok_or_else(unreadable)?;
        if !stated.eq_ignore_ascii_case(&checksum(algorithm, disk)?) {
            return Err(ImageError::Manifest(format!(
                "has another checksum for {name:?}, so that is damaged"
            )));
        }
    }
    Ok(())
}

fn checksum(algorithm: &'static digest::Algorithm, mut file: &File) -> io::Result<String> {
    let mut context = digest::Context::new(algorithm);
    loop {
        let chunk = read_up_to(&mut file, kelpie_client::CHUNK_SIZE)?;
        if chunk.is_empty() {
            return file.rewind().map(|()| hex::encode(context.finish()));
        }
        context.update(&chunk);
    }
}

/// What a pax header says of a file that is stored without its holes. The library expands only GNU's own format.
#[derive(Default)]
struct PaxSparse {
    name: Option<String>,
    /// With its holes. Only a sparse file has it.
    size: Option<u64>,
    /// The offset and the length of each stretch of data, in turn.
    map: Vec<u64>,
    /// As in version 1.0: a count and then the map, a number to a line, padded to a block.
    is_map_in_data: bool,
}

fn number(text: &str) -> io::Result<u64> {
    text.trim_end().parse().map_err(|_| io::Error::other("the map of a sparse file in it is damaged"))
}

impl PaxSparse {
    fn of(entry: &mut tar::Entry<impl Read>) -> io::Result<Self> {
        let mut sparse = Self::default();
        for extension in entry.pax_extensions()?.into_iter().flatten().flatten() {
            let value = String::from_utf8_lossy(extension.value_bytes());
            match extension.key_bytes().strip_prefix(b"GNU.sparse.") {
                Some(b"name") => sparse.name = Some(value.into()),
                Some(b"size" | b"realsize") => sparse.size = Some(number(&value)?),
                Some(b"major") => sparse.is_map_in_data = number(&value)? > 0,
                Some(b"offset" | b"numbytes" | b"map") => {
                    sparse.map.extend(value.split(',').map(number).collect::<io::Result<Vec<_>>>()?);
                }
                _ => {}
            }
        }
        Ok(sparse)
    }

    fn expand(mut self, stored: File) -> Result<File, ImageError> {
        let Some(size) = self.size else { return Ok(stored) };
        let (mut stored, mut whole) = (BufReader::new(stored), scratch_file()?);
        if self.is_map_in_data {
            let mut next = || {
                let mut line = String::new();
                stored.by_ref().take(LINE_LENGTH_MAX).read_line(&mut line).and_then(|_| number(&line))
            };
            self.map = (0..next()?.saturating_mul(2)).map(|_| next()).collect::<io::Result<_>>()?;
            let data = stored.stream_position()?.next_multiple_of(BLOCK_SIZE as u64);
            stored.seek(SeekFrom::Start(data))?;
        }
        let mut has_all = true;
        for &[offset, length] in self.map.as_chunks().0 {
            whole.seek(SeekFrom::Start(offset))?;
            let copied =
                io::copy(&mut stored.by_ref().take(length), &mut whole).map_err(ImageError::Scratch)?;
            has_all &= copied == length && offset.saturating_add(length) <= size;
        }
        if !has_all || !stored.fill_buf()?.is_empty() {
            return Err(io::Error::other("a sparse file in it doesn't match its map").into());
        }
        whole.set_len(size).and_then(|()| whole.rewind()).map(|()| whole).map_err(ImageError::Scratch)
    }
}
