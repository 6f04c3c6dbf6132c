//! The calls about one host. It needs a mapper's token, and the API of that host's own node.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use kelpie_client::Client;
use kelpie_node_api::{DEVICES_MAX, DeviceCommand, OutagePolicy, Refusal};
use rustix::fs::Dev;
use tonic::Status;

use crate::Result;
use crate::filesystem::{self, Contents};
use crate::formatting::Note;
use crate::mounts::{self, Mounted};
use crate::spec::*;
use crate::status::{failed, from_client, required};
use crate::volume::{self, Access, VolumeId, access, ticket};

pub struct Node {
    pub client: Client,
    /// Where the notes of formattings are kept.
    pub directory: PathBuf,
}

struct Device {
    /// By its number, which unlike its name never goes to another disk.
    path: PathBuf,
    number: Dev,
    size: u64,
}

/// On another thread, since any step may wait for a disk.
async fn on_host<T: Send + 'static>(
    action: &str,
    step: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(step).await.map_err(failed(action))?.map_err(failed(action))
}

async fn mounted_at(path: &Path) -> Result<Option<Mounted>> {
    let path = path.to_owned();
    on_host("look at the path", move || mounts::at(&path)).await
}

fn absolute(field: &str, path: &str) -> Result<PathBuf> {
    let path = Some(PathBuf::from(required(field, path)?)).filter(|path| path.is_absolute());
    path.ok_or_else(|| Status::invalid_argument(format!("{field} must be absolute")))
}

fn nothing_there() -> Status {
    Status::not_found("that volume isn't mounted at that path")
}

fn occupied() -> Status {
    Status::already_exists("something else is mounted at that path")
}

impl Node {
    async fn name(&self) -> Result<String> {
        Ok(self.client.about().await.map_err(from_client)?.name)
    }

    pub async fn info(&self, _: Empty) -> Result<NodeGetInfoResponse> {
        Ok(NodeGetInfoResponse { node_id: self.name().await?, max_volumes_per_node: DEVICES_MAX as i64 })
    }

    /// A repeat gives the same device, once that has the disk's size.
    async fn map(&self, id: &VolumeId, outage: Option<OutagePolicy>) -> Result<Device> {
        let disk = id.get(&self.client).await?;
        let command = DeviceCommand::Map { node: self.name().await?, owner: Some(id.owner()), outage };
        let ticket = ticket(&self.client, &disk.name, disk.id).await?;
        let mapped = self.client.change_device_by(&disk.name, command, ticket).await.map_err(from_client)?;
        let mapped = mapped.ok_or_else(|| Status::unavailable("the node named no device"))?;
        on_host("find the device; is this the node's own host, and is /dev that host's?", move || {
            let path = fs::canonicalize(mapped.device)?;
            let found = Some(fs::metadata(&path)?).filter(|found| found.file_type().is_block_device());
            Ok(Device { path, number: found.ok_or(ErrorKind::InvalidInput)?.rdev(), size: mapped.size })
        })
        .await
    }

    pub async fn stage(&self, request: NodeStageVolumeRequest) -> Result<Empty> {
        required("the volume's id", &request.volume_id)?;
        let staging = absolute("the staging path", &request.staging_target_path)?;
        let access = access(request.volume_capability.as_ref())?;
        let id = VolumeId::existing(&request.volume_id)?;
        let device = self.map(&id, volume::outage(&request.volume_context)?).await?;
        let is_mounted = match (mounted_at(&staging).await?, &access) {
            (None, _) => false,
            (Some(Mounted::Files(number)), Access::Files { .. }) if number == device.number => true,
            _ => return Err(occupied()),
        };
        let Access::Files { mount_flags } = access else {
            return self.give_up_formatting(&id).await.map(|()| Empty {});
        };
        let needs_format = !is_mounted && self.needs_format(&id, &device).await?;
        let note = self.note(&id);
        let flags = mount_flags.to_vec();
        on_host("stage the file system", move || {
            if needs_format {
                note.format(&device.path)?;
            }
            note.remove()?;
            if !is_mounted {
                filesystem::mount(&device.path, &staging, &flags)?;
            }
            // A clone may be larger than its source, and nobody else will ask for that.
            if mounts::is_read_only(&staging)? { Ok(()) } else { filesystem::grow(&device.path) }
        })
        .await
        .map(|()| Empty {})
    }

    fn note(&self, id: &VolumeId) -> Note {
        Note::new(&self.directory, id.disk)
    }

    /// Before anybody else may write to the disk.
    async fn give_up_formatting(&self, id: &VolumeId) -> Result {
        let note = self.note(id);
        on_host("remove the note of a formatting", move || note.remove()).await
    }

    /// This host has the disk by now, so nobody else can write it after the look.
    async fn needs_format(&self, id: &VolumeId, device: &Device) -> Result<bool> {
        let (note, path) = (self.note(id), device.path.clone());
        let look = move || Ok((note.is_unfinished(&path)?, filesystem::inspect(&path)?));
        let has_data = || {
            Status::failed_precondition(
                "the disk has data but no ext4, so it isn't formatted. Repair it, or use it as a block volume. If it has \
                 never been mounted, its formatting may have been cut short elsewhere: delete the volume, and make it again",
            )
        };
        match on_host("read the device", look).await? {
            (true, _) => Ok(true),
            (_, Contents::Ext4 { was_mounted: true }) => Ok(false),
            (_, Contents::Ext4 { was_mounted: false }) => {
                let path = device.path.clone();
                on_host("erase a formatting's mark", move || filesystem::erase_old_mark(&path))
                    .await
                    .map(|()| false)
            }
            (_, Contents::Other) => Err(has_data()),
            (_, Contents::NoneInSight) => match id.get(&self.client).await? {
                disk if disk.allocated > 0 => Err(has_data()),
                disk if disk.is_allocated_current => Ok(true),
                _ => Err(Status::unavailable("the cluster can't yet say whether the disk has data")),
            },
        }
    }

    pub async fn unstage(&self, request: VolumeAtPath) -> Result<Empty> {
        let id = VolumeId::parse(&request.volume_id)?;
        let staging = absolute("the staging path", &request.path)?;
        let id = id.ok_or_else(nothing_there)?;
        on_host("unmount the file system", move || mounts::unmount(&staging)).await?;
        let note = self.note(&id);
        // Its failure must not keep the volume here.
        if let Err(status) = on_host("finish the formatting", move || note.finish()).await {
            tracing::warn!(volume = %id, "{}", status.message());
        }
        self.give_up_formatting(&id).await?;
        // The device of a disk that has been deleted since is still there, under the name.
        let disk = id.find(&self.client).await?;
        let command = DeviceCommand::Unmap { node: self.name().await?, owner: Some(id.owner()) };
        let (name, ticket) = match &disk {
            Some(disk) => (&disk.name, ticket(&self.client, &disk.name, disk.id).await?),
            None => (&id.name, self.client.ticket(&id.name).await.map_err(from_client)?),
        };
        match self.client.change_device_by(name, command, ticket).await {
            Err(error) if disk.is_none() && error.refusal() == Some(&Refusal::NoSuchDisk) => Ok(Empty {}),
            // The host's device of that disk is another owner's, so this one has none.
            Err(error) if matches!(error.refusal(), Some(Refusal::Reserved { .. })) => Ok(Empty {}),
            outcome => outcome.map(|_| Empty {}).map_err(from_client),
        }
    }

    pub async fn publish(&self, request: NodePublishVolumeRequest) -> Result<Empty> {
        required("the volume's id", &request.volume_id)?;
        let target = absolute("the target path", &request.target_path)?;
        let is_block = matches!(access(request.volume_capability.as_ref())?, Access::Block);
        let (staging, is_read_only) =
            (absolute("the staging path", &request.staging_target_path)?, request.readonly);
        if is_block && is_read_only {
            return Err(Status::invalid_argument(
                "a block volume can't be read-only, since a mount can't make it so",
            ));
        }
        let id = VolumeId::existing(&request.volume_id)?;
        let device = self.map(&id, None).await?;
        if is_block {
            self.give_up_formatting(&id).await?;
        }
        let wanted = if is_block { Mounted::Block(device.number) } else { Mounted::Files(device.number) };
        // Or the pod would write to the host's own drive.
        if !is_block && mounted_at(&staging).await? != Some(wanted) {
            return Err(Status::failed_precondition("the volume isn't staged at that path"));
        }
        let publish = move || match mounts::at(&target)? {
            Some(found) if found != wanted => Ok(false),
            Some(_) if is_block => Ok(true),
            Some(_) => {
                Ok(mounts::is_read_only(&target)? == (is_read_only || mounts::is_read_only(&staging)?))
            }
            None if is_block => {
                File::options().append(true).create(true).open(&target)?;
                mounts::bind(&device.path, &target, false).map(|()| true)
            }
            None => {
                fs::create_dir_all(&target)?;
                mounts::bind(&staging, &target, is_read_only).map(|()| true)
            }
        };
        if on_host("mount the volume for its pod", publish).await? { Ok(Empty {}) } else { Err(occupied()) }
    }

    /// It needs no node, so that a pod can always end.
    pub async fn unpublish(&self, request: VolumeAtPath) -> Result<Empty> {
        required("the volume's id", &request.volume_id)?;
        let target = absolute("the target path", &request.path)?;
        let unpublish = move || {
            mounts::unmount(&target)?;
            match fs::symlink_metadata(&target) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                Ok(found) if found.is_file() && found.len() == 0 => fs::remove_file(&target),
                // It fails for anything that has contents.
                found => found.and_then(|_| fs::remove_dir(&target)),
            }
        };
        on_host("unmount the volume from its pod", unpublish).await.map(|()| Empty {})
    }

    pub async fn statistics(&self, request: VolumeAtPath) -> Result<NodeGetVolumeStatsResponse> {
        let (id, path) =
            (VolumeId::parse(&request.volume_id)?, PathBuf::from(required("the path", &request.path)?));
        let mounted = mounted_at(&path).await?.filter(|_| id.is_some()).ok_or_else(nothing_there)?;
        let usage = |unit, total: u64, free: u64, available: u64| VolumeUsage {
            available: available as i64,
            total: total as i64,
            used: total.saturating_sub(free) as i64,
            unit,
        };
        let measure = move || match mounted {
            Mounted::Block(_) => {
                let total = filesystem::size(&File::open(&path)?)?;
                Ok(vec![usage(unit::BYTES, total, total, 0)])
            }
            Mounted::Files(_) => {
                let counts = rustix::fs::statvfs(&path)?;
                let [total, free, available] =
                    [counts.f_blocks, counts.f_bfree, counts.f_bavail].map(|it| it * counts.f_frsize);
                let inodes = usage(unit::INODES, counts.f_files, counts.f_ffree, counts.f_favail);
                Ok(vec![usage(unit::BYTES, total, free, available), inodes])
            }
        };
        Ok(NodeGetVolumeStatsResponse { usage: on_host("measure the volume", measure).await? })
    }

    pub async fn expand(&self, request: NodeExpandVolumeRequest) -> Result<NodeExpandVolumeResponse> {
        let path = Path::new(required("the path", &request.volume_path)?);
        let id = VolumeId::existing(&request.volume_id)?;
        let mounted = mounted_at(path).await?.ok_or_else(nothing_there)?;
        let device = self.map(&id, None).await?;
        if request.capacity_range.is_some_and(|range| range.required_bytes > device.size as i64) {
            return Err(Status::out_of_range("the disk hasn't been grown to that size"));
        }
        if mounted == Mounted::Files(device.number) {
            on_host("grow the file system", move || filesystem::grow(&device.path)).await?;
        } else if mounted != Mounted::Block(device.number) {
            return Err(nothing_there());
        }
        Ok(NodeExpandVolumeResponse { capacity_bytes: device.size as i64 })
    }
}
