//! A node's folders, and the harm that can come to them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use fastrand::Rng;
use rustix::fs::SeekFrom;

use super::device::Device;
use super::tool;
use crate::error::{Result, at};

/// A limit only: a tmpfs takes memory as it is used.
const ROOMY: u64 = 16 << 30;
const ANCHOR_DEVICE: &str = "system";

pub struct Drive {
    root: PathBuf,
    /// How many `--drive` folders it has. They share its space.
    stores: usize,
    /// One for each folder, `--data` first and `--anchor` last, if they have file systems of their own.
    devices: Vec<Device>,
}

impl Drive {
    /// Only a drive in memory can be filled.
    pub fn new(root: PathBuf, stores: usize, in_memory: bool) -> Result<Drive> {
        fs::create_dir_all(&root).map_err(at(&root))?;
        if in_memory {
            tool(
                Command::new("mount")
                    .args(["-t", "tmpfs", "-o", &format!("size={ROOMY}"), "audit"])
                    .arg(&root),
                "",
            )?;
        }
        let drive = Drive { root, stores, devices: Vec::new() };
        drive.empty()?;
        Ok(drive)
    }

    /// Gives each folder a file system of its own. They must be empty.
    pub fn mount_devices(&mut self) -> Result<()> {
        let anchor = self.root.join(ANCHOR_DEVICE);
        empty(&anchor)?;
        let folders = self.folders().into_iter().chain([anchor]);
        self.devices = folders.map(|folder| Device::mount(&folder, ROOMY)).collect::<Result<_>>()?;
        Ok(())
    }

    /// Device 0 has `--data`, and the next have the `--drive` folders.
    pub fn tell(&mut self, device: usize, command: &str) -> Result<()> {
        self.devices[device].tell(command)
    }

    pub fn tell_all(&mut self, command: &str) -> Result<()> {
        self.devices.iter_mut().try_for_each(|device| device.tell(command))
    }

    /// Its backup, as folders that a node can run on.
    pub fn backup(&self) -> Drive {
        Drive { root: self.root.join("backup"), stores: self.stores, devices: Vec::new() }
    }

    /// For `--data`.
    pub fn data(&self) -> PathBuf {
        if self.stores == 0 { self.whole() } else { self.whole().join("log") }
    }

    /// For `--anchor`. Around `--data`, so that a backup's is found under the same name.
    pub fn anchor(&self) -> PathBuf {
        if self.devices.is_empty() { self.root.clone() } else { self.root.join(ANCHOR_DEVICE) }
    }

    /// Its birthmark stays, so that the anchor shows no more than it would in an image of the whole host.
    fn copy_anchor(&self, to: &Drive) -> Result<()> {
        let folders = fs::read_dir(self.anchor()).map_err(at(&self.anchor()))?.flatten();
        for folder in folders.filter(|it| it.file_name().to_string_lossy().starts_with("anchor-")) {
            let copies = to.anchor().join(folder.file_name());
            fs::create_dir_all(&copies).map_err(at(&copies))?;
            for file in files(&folder.path()).iter().filter(|file| !file.ends_with("origin")) {
                copy(file, &copies.join(file.file_name().expect("it was listed")))?;
            }
        }
        Ok(())
    }

    /// For `--drive`.
    pub fn stores(&self) -> Vec<PathBuf> {
        (0..self.stores).map(|store| self.whole().join(format!("drive{store}"))).collect()
    }

    fn whole(&self) -> PathBuf {
        self.root.join("data")
    }

    fn folders(&self) -> Vec<PathBuf> {
        [vec![self.data()], self.stores()].concat()
    }

    /// All of the node's folders or, half the time, one. Then the rest give no hint that anything was lost.
    pub fn some_folders(&self, rng: &mut Rng) -> Vec<PathBuf> {
        if rng.bool() { self.folders() } else { Vec::from_iter(rng.choice(self.folders())) }
    }

    pub fn empty(&self) -> Result<()> {
        self.folders().iter().try_for_each(|folder| empty(folder))
    }

    /// The node must be paused, so that this is what a crash would have left.
    pub fn back_up(&self) -> Result<()> {
        let backup = self.backup().whole();
        fs::create_dir_all(&backup).map_err(at(&backup))?;
        self.copy_anchor(&self.backup())?;
        copy(&self.whole(), &backup)
    }

    /// In place, files keep their inodes, as when a VM or a filesystem is rolled back. That is harder to notice.
    /// The anchor goes back with `--data`, as when a whole host does.
    pub fn restore(&self, folders: &[PathBuf], in_place: bool) -> Result<()> {
        let backup = |path: &Path| {
            self.backup().whole().join(path.strip_prefix(self.whole()).expect("it is this node's"))
        };
        for folder in folders {
            if in_place {
                for file in files(folder).iter().filter(|file| !backup(file).exists()) {
                    fs::remove_file(file).map_err(at(file))?;
                }
                copy(&backup(folder), folder)?;
            } else {
                replace(&backup(folder), folder)?;
            }
        }
        if folders.contains(&self.data()) {
            self.backup().copy_anchor(self)?;
        }
        self.forget_backup()
    }

    pub fn forget_backup(&self) -> Result<()> {
        let backup = self.backup().root;
        fs::remove_dir_all(&backup).map_err(at(&backup))
    }

    pub fn fill(&self) -> Result<()> {
        // Shrinking first saves memory. The margin is for what the node writes meanwhile.
        let usage = rustix::fs::statvfs(&self.root).map_err(|errno| at(&self.root)(errno.into()))?;
        self.resize((usage.f_blocks - usage.f_bfree) * usage.f_frsize + (256 << 20))?;
        let path = self.root.join("filler");
        let mut filler = File::create(&path).map_err(at(&path))?;
        match io::copy(&mut io::repeat(1), &mut filler) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(at(&path)(error)),
            _ => Ok(()),
        }
    }

    pub fn make_room(&self) -> Result<()> {
        let path = self.root.join("filler");
        fs::remove_file(&path).map_err(at(&path))?;
        self.resize(ROOMY)
    }

    fn resize(&self, bytes: u64) -> Result<()> {
        let options = format!("remount,size={bytes}");
        tool(Command::new("mount").args(["--options-mode", "ignore", "-o", &options]).arg(&self.root), "")
    }

    /// Flips bits in about half of the files, more in the larger ones. Returns how many.
    pub fn flip_bits(&self, rng: &mut Rng) -> usize {
        let mut flipped = 0;
        for path in files(&self.whole()) {
            // A running node may delete or shorten a file under us; that one just escapes.
            let Ok(file) = File::options().read(true).write(true).open(&path) else { continue };
            let length = file.metadata().map_or(0, |metadata| metadata.len());
            if length > 0 && rng.bool() {
                let flips = rng.u64(1..=1 + (length >> 18).min(200));
                flipped += (0..flips).filter(|_| flip_one(&file, length, rng).is_some()).count();
            }
        }
        flipped
    }
}

/// Looks for a byte that isn't zero, since most of a large file may be holes or unused room.
fn flip_one(file: &File, length: u64, rng: &mut Rng) -> Option<()> {
    (0..50).find_map(|_| {
        let guess = rng.u64(..length);
        let start = rustix::fs::seek(file, SeekFrom::Data(guess)).ok()?;
        let offset = if start == guess { guess } else { start + rng.u64(..4096) };
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).ok().filter(|()| byte != [0])?;
        file.write_all_at(&[byte[0] ^ (1 << rng.u8(..8))], offset).ok()
    })
}

pub fn empty(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        // A mount point stays, but is empty by then.
        Err(error) if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::ResourceBusy) => {
            Err(at(folder)(error))
        }
        _ => fs::create_dir_all(folder).map_err(at(folder)),
    }
}

pub fn replace(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    copy(from, to)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    tool(Command::new("cp").args(["-a", "--no-target-directory"]).arg(from).arg(to), "")
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            found.extend(files(&path));
        } else if path.is_file() {
            found.push(path);
        }
    }
    found.sort();
    found
}
