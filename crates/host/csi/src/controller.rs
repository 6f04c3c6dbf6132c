//! The controller's calls about volumes. It needs a disk manager's token.

use kelpie_client::{Client, parts_owned_by};
use kelpie_node_api::{
    DISK_SIZE_MAX, DiskCommand, DiskDetails, DiskFilter, Labels, Refusal, ReservationCommand, SECTOR_SIZE,
    TrashedSnapshots, UsageMode, check_name, device_owner,
};
use tonic::Status;

use crate::Result;
use crate::spec::{self, *};
use crate::status::{from_client, missing, required};
use crate::volume::{
    self, NAME_LABEL, Prefix, SOURCE_LABEL, VolumeId, access, disk_named, is_refused_as, safe_name, ticket,
};

const SIZE_DEFAULT: u64 = 1 << 30;
const PAGE_SIZE_MAX: u32 = 1000;
const PAGE_TOKEN: &str = "after:";

pub struct Controller {
    pub client: Client,
    pub prefix: Prefix,
    /// How long a deleted volume's disk stays in the trash, if it goes there.
    pub trash_seconds: Option<u32>,
}

/// Of sizes, in bytes.
struct Range {
    least: u64,
    most: u64,
}

impl Range {
    fn of(range: Option<&CapacityRange>) -> Result<Self> {
        let bytes = |asked: i64| {
            u64::try_from(asked).map_err(|_| Status::invalid_argument("a size can't be negative"))
        };
        let CapacityRange { required_bytes, limit_bytes } = range.cloned().unwrap_or_default();
        let most = if limit_bytes == 0 { DISK_SIZE_MAX } else { bytes(limit_bytes)?.min(DISK_SIZE_MAX) };
        let sector = SECTOR_SIZE;
        Ok(Self { least: bytes(required_bytes)?.next_multiple_of(sector), most: most / sector * sector })
    }

    /// The smallest that is at least `floor` too.
    fn choose(&self, floor: u64) -> Result<u64> {
        let size = self.least.max(floor).max(SECTOR_SIZE);
        let why = "no disk of that size can be made: it is a multiple of 512 bytes, at most 64 TiB, and as large as its source";
        if size <= self.most { Ok(size) } else { Err(Status::out_of_range(why)) }
    }
}

/// What a volume is made from.
struct Source {
    /// `NAME` or `NAME@SNAP`.
    name: String,
    size: u64,
}

/// Where a page begins and how long it is. With no limit, it is the whole listing.
pub fn page(starting_token: &str, max_entries: i32) -> Result<(Option<String>, Option<u32>)> {
    let after =
        starting_token.strip_prefix(PAGE_TOKEN).filter(|it| kelpie_node_api::check_export_name(it).is_ok());
    if after.is_none() && !starting_token.is_empty() {
        return Err(Status::aborted("that is no token of this driver's; start the listing again"));
    }
    let limit =
        u32::try_from(max_entries).map_err(|_| Status::invalid_argument("max_entries can't be negative"))?;
    Ok((after.map(Into::into), (limit > 0).then_some(limit.min(PAGE_SIZE_MAX))))
}

pub fn next_token<T>(page: &[T], limit: Option<u32>, name: impl Fn(&T) -> String) -> String {
    let last = page.last().filter(|_| limit == Some(page.len() as u32));
    last.map(|last| format!("{PAGE_TOKEN}{}", name(last))).unwrap_or_default()
}

impl Controller {
    pub async fn create_volume(&self, request: CreateVolumeRequest) -> Result<VolumeEntry> {
        let name = format!("{}{}", self.prefix.0, safe_name(required("the name", &request.name)?));
        check_capabilities(&request.volume_capabilities)?;
        if !request.mutable_parameters.is_empty() {
            return Err(Status::invalid_argument("there are no mutable parameters"));
        }
        let volume_context = volume::context(&request.parameters)?;
        let range = Range::of(request.capacity_range.as_ref())?;
        let content_source = request.volume_content_source;
        let source_id = content_source.as_ref().map(source_id).transpose()?;

        // First, since its source may have been deleted by the time of a repeat.
        let disk = match disk_named(&self.client, &name).await? {
            Some(disk) => disk,
            None => Box::pin(self.provision(&name, &range, content_source.as_ref(), source_id)).await?,
        };
        // A source is cloned by its name, which may just have gone to another disk. A repeat must see that too.
        let is_of_source =
            disk.parent.as_ref().is_none_or(|parent| source_id.and_then(disk_of) == Some(parent.id));
        let is_same = is_of_source
            && disk.labels.get(NAME_LABEL) == Some(&name)
            && disk.labels.get(SOURCE_LABEL).map(String::as_str) == source_id
            && (range.least..=range.most).contains(&disk.size);
        if !is_same {
            return Err(Status::already_exists(format!(
                "the disk {name} exists, and isn't the one that is asked for"
            )));
        }
        let volume_id = VolumeId { name, disk: disk.id }.to_string();
        Ok(VolumeEntry {
            volume: Some(Volume {
                capacity_bytes: disk.size as i64,
                volume_id,
                volume_context,
                content_source,
            }),
        })
    }

    async fn provision(
        &self,
        name: &str,
        range: &Range,
        content_source: Option<&VolumeContentSource>,
        source_id: Option<&str>,
    ) -> Result<DiskDetails> {
        let source = match content_source {
            Some(source) => Some(self.find_source(source).await?),
            None => None,
        };
        let size = match &source {
            Some(source) => range.choose(source.size)?,
            None if range.least == 0 => range.choose(SIZE_DEFAULT.min(range.most))?,
            None => range.choose(0)?,
        };
        let mut labels = Labels::from([(NAME_LABEL.into(), name.into())]);
        labels.extend(source_id.map(|id| (SOURCE_LABEL.into(), id.into())));
        let from = source.map(|source| source.name);
        let made = self.client.change(name, DiskCommand::Provision { from, size: Some(size), labels }).await;
        // The source may only have lost its name, as it does when its volume is deleted. A repeat looks again.
        if is_refused_as(&made, &Refusal::NoSuchDisk) || is_refused_as(&made, &Refusal::NoSuchSnapshot) {
            return Err(volume::changed_meanwhile());
        }
        // An earlier attempt may have got in first.
        if !is_refused_as(&made, &Refusal::NameTaken) {
            made.map_err(from_client)?;
        }
        disk_named(&self.client, name).await?.ok_or_else(volume::changed_meanwhile)
    }

    async fn find_source(&self, source: &VolumeContentSource) -> Result<Source> {
        let id = source_id(source)?;
        if source.snapshot.is_some() {
            let found = self
                .find_snapshot(id)
                .await?
                .ok_or_else(|| Status::not_found("there is no such snapshot"))?;
            return Ok(Source { name: found.full_name(), size: found.snapshot.size });
        }
        let disk = VolumeId::existing(id)?.get(&self.client).await?;
        Ok(Source { name: disk.name, size: disk.size })
    }

    pub(crate) async fn execute(&self, disk: &DiskDetails, command: DiskCommand) -> Result {
        let ticket = ticket(&self.client, &disk.name, disk.id).await?;
        self.client.execute(&disk.name, command, ticket).await.map_err(from_client)
    }

    pub async fn delete_volume(&self, request: Named) -> Result<Empty> {
        let Some(id) = VolumeId::parse(&request.id)? else { return Ok(Empty {}) };
        let Some(disk) = id.find(&self.client).await? else { return Ok(Empty {}) };
        if disk.labels.get(NAME_LABEL) != Some(&id.name) {
            return Err(Status::failed_precondition(
                "this driver didn't make that disk; use `kelpie disk delete`",
            ));
        }
        let delete = match self.trash_seconds {
            Some(seconds) => DiskCommand::Trash { seconds, snapshots: TrashedSnapshots::Keep },
            None => DiskCommand::DeleteKeepingSnapshots,
        };
        self.execute(&disk, delete).await.map(|()| Empty {})
    }

    /// Reserves the disk just as the host's `map` will, so that a second host is refused at once.
    pub async fn publish(&self, request: ControllerPublishVolumeRequest) -> Result<Empty> {
        required("the volume's id", &request.volume_id)?;
        let node = required("the node's id", &request.node_id)?.into();
        access(request.volume_capability.as_ref())?;
        if request.readonly {
            return Err(Status::invalid_argument("a disk can't be reserved read-only"));
        }
        let id = VolumeId::existing(&request.volume_id)?;
        let disk = id.get(&self.client).await?;
        let owner = Some(device_owner(Some(&id.owner())));
        let attach = ReservationCommand::Attach {
            node,
            owner,
            socket: None,
            machine: None,
            outage: None,
            force: false,
        };
        let ticket = ticket(&self.client, &disk.name, disk.id).await?;
        self.client.reserve_by(&disk.name, attach, ticket).await.map(|_| Empty {}).map_err(from_client)
    }

    /// A host that has unstaged the volume has no part left. Otherwise its part ends only if no device is connected, or if the
    /// cluster too has marked it down. Whatever still runs there can then never write again.
    pub async fn unpublish(&self, request: ControllerUnpublishVolumeRequest) -> Result<Empty> {
        let Some(id) = VolumeId::parse(&request.volume_id)? else { return Ok(Empty {}) };
        let Some(disk) = id.find(&self.client).await? else { return Ok(Empty {}) };
        let owner = device_owner(Some(&id.owner()));
        let is_meant = |node: &&String| request.node_id.is_empty() || **node == request.node_id;
        for node in parts_owned_by(&owner, &disk).map(|part| &part.node).filter(is_meant) {
            let detach = ReservationCommand::Detach { node: node.clone(), force: false };
            let mut released = self.release(&disk, &owner, detach).await;
            let is_silent = Refusal::NodeSilent { node: node.clone() };
            if is_refused_as(&released, &is_silent) && request.reason != spec::NODE_CLEANUP_TIMEOUT {
                released = self
                    .release(&disk, &owner, ReservationCommand::DetachIfDown { node: node.clone() })
                    .await;
            }
            // Or a disk that was renamed just now would seem to have been released.
            if is_refused_as(&released, &Refusal::NoSuchDisk) || released == Ok(false) {
                return Err(volume::changed_meanwhile());
            }
            released.map_err(from_client)?;
        }
        Ok(Empty {})
    }

    /// Says whether the disk was still the one that is meant, and the owner's.
    async fn release(
        &self,
        disk: &DiskDetails,
        owner: &str,
        detach: ReservationCommand,
    ) -> std::result::Result<bool, kelpie_client::ClientError> {
        let is_meant = |now: &DiskDetails| now.id == disk.id && parts_owned_by(owner, now).next().is_some();
        let send = |ticket| self.client.reserve_by(&disk.name, detach.clone(), ticket);
        Ok(self.client.if_meant(&disk.name, is_meant, send).await?.is_some())
    }

    pub async fn validate(
        &self,
        request: ValidateVolumeCapabilitiesRequest,
    ) -> Result<ValidateVolumeCapabilitiesResponse> {
        let ValidateVolumeCapabilitiesRequest { volume_id, volume_capabilities, parameters } = request;
        if volume_capabilities.is_empty() {
            return Err(missing("a capability"));
        }
        VolumeId::existing(&volume_id)?.get(&self.client).await?;
        let objection = check_capabilities(&volume_capabilities).and(volume::context(&parameters)).err();
        Ok(ValidateVolumeCapabilitiesResponse {
            confirmed: objection.is_none().then_some(Confirmed { volume_capabilities, parameters }),
            message: objection.map(|status| status.message().into()).unwrap_or_default(),
        })
    }

    pub async fn list_volumes(&self, request: ListVolumesRequest) -> Result<ListVolumesResponse> {
        let (after, limit) = page(&request.starting_token, request.max_entries)?;
        let (prefix, label) = (Some(self.prefix.0.clone()), Some(NAME_LABEL.into()));
        let filter =
            DiskFilter { prefix, label, after, limit, usage: UsageMode::Skip, ..DiskFilter::default() };
        let disks = self.client.find_disks(&filter).await.map_err(from_client)?;
        let entries = disks.iter().filter(|disk| !disk.is_deleted()).filter_map(|disk| {
            let name = disk.labels.get(NAME_LABEL).filter(|name| check_name(name).is_ok())?.clone();
            let volume_id = VolumeId { name, disk: disk.id }.to_string();
            Some(VolumeEntry {
                volume: Some(Volume { capacity_bytes: disk.size as i64, volume_id, ..Volume::default() }),
            })
        });
        Ok(ListVolumesResponse {
            entries: entries.collect(),
            next_token: next_token(&disks, limit, |disk| disk.name.clone()),
        })
    }

    pub async fn capacity(&self, request: GetCapacityRequest) -> Result<GetCapacityResponse> {
        let is_other_mode =
            |mode: &AccessMode| ![spec::ANY_MODE, spec::SINGLE_NODE_WRITER].contains(&mode.mode);
        if request.volume_capabilities.iter().filter_map(|it| it.access_mode.as_ref()).any(is_other_mode) {
            return Ok(GetCapacityResponse::default());
        }
        let space = self.client.space(UsageMode::Skip).await.map_err(from_client)?;
        Ok(GetCapacityResponse {
            available_capacity: space.free_bytes as i64,
            maximum_volume_size: Some(DISK_SIZE_MAX as i64),
        })
    }

    pub async fn expand(
        &self,
        request: ControllerExpandVolumeRequest,
    ) -> Result<ControllerExpandVolumeResponse> {
        required("the volume's id", &request.volume_id)?;
        let range = Range::of(Some(&request.capacity_range.ok_or_else(|| missing("the range of sizes"))?))?;
        let disk = VolumeId::existing(&request.volume_id)?.get(&self.client).await?;
        let size = range.choose(disk.size)?;
        if size > disk.size {
            self.execute(&disk, DiskCommand::Resize { size }).await?;
        }
        Ok(ControllerExpandVolumeResponse { capacity_bytes: size as i64, node_expansion_required: true })
    }
}

fn check_capabilities(capabilities: &[VolumeCapability]) -> Result {
    access(capabilities.first())?;
    capabilities.iter().try_for_each(|capability| access(Some(capability)).map(drop))
}

fn source_id(source: &VolumeContentSource) -> Result<&str> {
    match (&source.snapshot, &source.volume) {
        (Some(named), None) | (None, Some(named)) => required("the source's id", &named.id),
        _ => Err(missing("one source")),
    }
}

/// The disk in a snapshot's id, which is `DISK@NAME`, or in a volume's, which is `NAME:DISK`.
fn disk_of(source_id: &str) -> Option<u64> {
    let disk = source_id.split_once('@').map(|it| it.0).or(source_id.split_once(':').map(|it| it.1))?;
    disk.parse().ok()
}
