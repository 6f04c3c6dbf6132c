//! Moving packs out of snapshots and into disks, through a node's API.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use kelpie_client::{CHUNK_SIZE, Client, ClientError, Fault, Reply, Request, Run, Session, nonzero_ranges};
use kelpie_node_api::{DiffPage, DiskCommand, DiskDetails, Refusal, SnapshotInfo, Ticket};
use tokio::sync::Mutex;

use crate::error::{Error, Result};
use crate::format::{BLOCK, Pack, Runs, count_blocks};

const RUNS_PER_REQUEST_MAX: usize = 64;
const BUSY_PAUSE: Duration = Duration::from_secs(1);
/// Well within the time after which a node hangs up on an idle client.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// How often a change starts again when other commands keep getting in first.
const ATTEMPTS_MAX: usize = 16;

/// A disk, as far as its snapshots go. The seeded test has one in memory.
pub trait Snapshots {
    /// Its cluster's id and its own.
    fn identity(&self) -> String;
    async fn details(&self) -> Result<DiskDetails>;
    /// Oldest first.
    async fn snapshots(&self) -> Result<Vec<SnapshotInfo>>;
    async fn change(&self, command: DiskCommand) -> Result;
    async fn diff_by_name(&self, old: Option<&str>, new: &str) -> Result<DiffPage>;
    async fn read_by_name<T>(
        &self,
        snapshot: &str,
        work: impl AsyncFnOnce(&Self::Reader) -> Result<T>,
    ) -> Result<T>;
    type Reader: PackReader;

    /// Gives the disk as it is afterwards too. The snapshot is part of that history.
    async fn take_snapshot(&self, name: &str) -> Result<(DiskDetails, SnapshotInfo)> {
        self.change(DiskCommand::CreateSnapshot { snapshot: name.into() }).await?;
        Ok((self.details().await?, self.look_up(name).await?))
    }

    async fn look_up(&self, name: &str) -> Result<SnapshotInfo> {
        Ok(self.snapshots().await?.into_iter().find(|it| it.name == name).ok_or(Refusal::NoSuchSnapshot)?)
    }

    async fn delete_snapshot(&self, name: &str) -> Result {
        let mut outcome = self.change(DiskCommand::DeleteSnapshot { snapshot: name.into() }).await;
        // Only then, since 0.3.0 has no such command.
        if outcome.as_ref().is_err_and(|error| error.is_refusal(&Refusal::Protected)) {
            outcome = self.change(DiskCommand::DeleteOwnSnapshot { snapshot: name.into() }).await;
        }
        match outcome {
            Err(error) if error.is_refusal(&Refusal::NoSuchSnapshot) => Ok(()),
            outcome => outcome,
        }
    }

    async fn diff(&self, old: Option<&SnapshotInfo>, new: &SnapshotInfo) -> Result<DiffPage> {
        let diff = self.diff_by_name(old.map(|it| it.name.as_str()), &new.name).await?;
        expect_same((diff.old_id.as_ref(), &diff.new_id), (old.map(|it| &it.content_id), &new.content_id))?;
        Ok(diff)
    }

    async fn read<T>(
        &self,
        snapshot: &SnapshotInfo,
        work: impl AsyncFnOnce(&Self::Reader) -> Result<T>,
    ) -> Result<T> {
        let check =
            async || expect_same(&self.look_up(&snapshot.name).await?.content_id, &snapshot.content_id);
        self.read_by_name(&snapshot.name, async |reader| {
            // It was opened by name, and stays on the snapshot that had the name then.
            check().await?;
            let done = work(reader).await?;
            // A salvage may have given that other contents meanwhile.
            check().await.map(|()| done)
        })
        .await
    }
}

pub trait PackReader {
    async fn read_pack(&self, runs: Runs, disk_size: u64) -> Result<Pack>;
}

/// It is a valid name. Nodes of release 0.2.0 don't give their cluster's id.
pub fn identity_of(cluster_id: Option<&str>, disk_id: u64) -> String {
    format!("{}-{disk_id}", cluster_id.unwrap_or("0"))
}

fn expect_same<T: PartialEq>(found: T, expected: T) -> Result {
    if found == expected { Ok(()) } else { Err(Refusal::Superseded.into()) }
}

/// A disk by its id. The API goes by names, so if this one comes to be another disk's, every call fails.
pub struct Disk<'a> {
    pub client: &'a Client,
    pub name: String,
    pub id: u64,
    cluster_id: Option<String>,
    /// Set by every command that isn't known to have done nothing, even if it is dropped half-way.
    has_changed: &'a Cell<bool>,
}

impl<'a> Disk<'a> {
    /// The one moment at which the name decides which disk is meant.
    pub async fn find(
        client: &'a Client,
        name: &str,
        has_changed: &'a Cell<bool>,
    ) -> Result<(Self, DiskDetails)> {
        let details = client.disk(name).await?;
        let (id, cluster_id) = (details.id, details.cluster_id.clone());
        Ok((Self { client, name: name.into(), id, cluster_id, has_changed }, details))
    }

    pub async fn try_find(
        client: &'a Client,
        name: &str,
        has_changed: &'a Cell<bool>,
    ) -> Result<Option<(Self, DiskDetails)>> {
        match Self::find(client, name, has_changed).await {
            Err(error) if error.is_refusal(&Refusal::NoSuchDisk) => Ok(None),
            found => found.map(Some),
        }
    }

    pub async fn create(
        client: &'a Client,
        name: &str,
        size: u64,
        has_changed: &'a Cell<bool>,
    ) -> Result<Self> {
        noting_change(has_changed, client.change(name, DiskCommand::Create { size })).await?;
        Ok(Self::find(client, name, has_changed).await?.0)
    }

    pub async fn ticket(&self) -> Result<Ticket> {
        let ticket = self.client.ticket(&self.name).await?;
        expect_same(ticket.disk.ok_or(Refusal::NoSuchDisk)?, self.id).map(|()| ticket)
    }

    pub async fn execute(&self, command: DiskCommand, ticket: Ticket) -> Result {
        noting_change(self.has_changed, self.client.execute(&self.name, command, ticket)).await
    }

    /// Has the disk or a snapshot open for as long as `work` takes. It waits for a turn if the node has all the
    /// transfers that it can serve, as when each of a host's disks has a command.
    pub async fn with_open<T>(
        &self,
        snapshot: Option<&str>,
        work: impl AsyncFnOnce(&Transfer) -> Result<T>,
    ) -> Result<T> {
        self.work_on(in_turn(async || self.try_open(snapshot).await).await?, work).await
    }

    /// `None` if the node has all the transfers that it can serve.
    pub async fn try_open(&self, snapshot: Option<&str>) -> Result<Option<Transfer>> {
        let export = snapshot.map_or(self.name.clone(), |it| format!("{}@{it}", self.name));
        match self.client.open(&export).await {
            Err(ClientError::Fault(Fault::Busy)) => Ok(None),
            session => Ok(Some(Transfer(Mutex::new(session?)))),
        }
    }

    /// Closes `transfer` afterwards.
    pub async fn work_on<T>(
        &self,
        transfer: Transfer,
        work: impl AsyncFnOnce(&Transfer) -> Result<T>,
    ) -> Result<T> {
        let checked_work = Box::pin(async {
            self.ticket().await?;
            work(&transfer).await
        });
        let outcome = tokio::select! {
            biased;
            outcome = checked_work => outcome,
            never = transfer.keep_alive() => match never {},
        };
        transfer.0.into_inner().close().await;
        outcome
    }
}

/// Repeats `attempt` until it gets its turn. No transfer may be open meanwhile, or commands could wait for each other's.
pub async fn in_turn<T>(attempt: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    loop {
        if let Some(done) = attempt().await? {
            return Ok(done);
        }
        tokio::time::sleep(BUSY_PAUSE).await;
    }
}

async fn noting_change(
    has_changed: &Cell<bool>,
    command: impl Future<Output = std::result::Result<(), ClientError>>,
) -> Result {
    let had_changed = has_changed.replace(true);
    Ok(Box::pin(command)
        .await
        .inspect_err(|error| has_changed.set(had_changed || error.may_have_happened()))?)
}

impl Snapshots for Disk<'_> {
    type Reader = Transfer;

    fn identity(&self) -> String {
        identity_of(self.cluster_id.as_deref(), self.id)
    }

    async fn details(&self) -> Result<DiskDetails> {
        let details = self.client.disk(&self.name).await?;
        expect_same((details.id, &details.cluster_id), (self.id, &self.cluster_id)).map(|()| details)
    }

    async fn snapshots(&self) -> Result<Vec<SnapshotInfo>> {
        let all = self.client.snapshots(&self.name).await?;
        self.ticket().await.map(|_| all)
    }

    async fn change(&self, command: DiskCommand) -> Result {
        for _ in 0..ATTEMPTS_MAX {
            match self.execute(command.clone(), self.ticket().await?).await {
                Err(error) if error.is_refusal(&Refusal::Superseded) => {}
                outcome => return outcome,
            }
        }
        Err(Refusal::Superseded.into())
    }

    async fn diff_by_name(&self, old: Option<&str>, new: &str) -> Result<DiffPage> {
        Ok(self.client.diff(&self.name, old, new).await?)
    }

    async fn read_by_name<T>(
        &self,
        snapshot: &str,
        work: impl AsyncFnOnce(&Transfer) -> Result<T>,
    ) -> Result<T> {
        self.with_open(Some(snapshot), work).await
    }
}

/// An open disk or snapshot, which stays open however long its user waits for something else.
pub struct Transfer(Mutex<Session>);

impl Transfer {
    pub async fn size(&self) -> Result<u64> {
        match self.0.lock().await.call(Request::Size).await? {
            Reply::Size(size) => Ok(size),
            _ => Err(Error::UnexpectedReply),
        }
    }

    pub async fn apply(&self, changes: impl IntoIterator<Item = Request>) -> Result {
        let expect_done = |reply| if reply == Reply::Done { Ok(()) } else { Err(Error::UnexpectedReply) };
        self.0.lock().await.pipeline(changes.into_iter().map(Ok), expect_done).await
    }

    /// Fails if anybody else has had the disk since it was opened.
    pub async fn confirm(&self) -> Result {
        Ok(self.0.lock().await.call(Request::Read { offset: 0, length: 512 }).await.map(drop)?)
    }

    /// A failure is left for the next request to meet, if there is one.
    async fn keep_alive(&self) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(KEEPALIVE_INTERVAL).await;
            if self.size().await.is_err() {
                return std::future::pending().await;
            }
        }
    }
}

impl PackReader for Transfer {
    async fn read_pack(&self, runs: Runs, disk_size: u64) -> Result<Pack> {
        read_pack(&mut *self.0.lock().await, runs, disk_size).await
    }
}

async fn read_pack(session: &mut Session, runs: Runs, disk_size: u64) -> Result<Pack> {
    let length = (count_blocks(&runs) * BLOCK) as usize;
    let chunks = runs.iter().flat_map(|run| {
        let end = disk_size.min(run.end * BLOCK);
        (run.start * BLOCK..end).step_by(CHUNK_SIZE).map(move |at| (at, CHUNK_SIZE.min((end - at) as usize)))
    });
    let (mut data, mut expected) = (Vec::with_capacity(length), chunks.clone());
    let keep = |reply| match reply {
        Reply::Data(run) if expected.next() == Some((run.offset, run.data.len())) => {
            data.extend_from_slice(&run.data);
            Ok(())
        }
        _ => Err(Error::UnexpectedReply),
    };
    let reads = chunks.map(|(offset, length)| Ok(Request::Read { offset, length: length as u32 }));
    session.pipeline(reads, keep).await?;
    assert!(length - data.len() < BLOCK as usize, "only a disk's last block is short");
    data.resize(length, 0);
    Ok(Pack { runs, data: data.into() })
}

/// The requests that write each of `runs`.
pub fn writes(runs: &Runs, parts: Vec<Bytes>, disk_size: u64, is_over_zeros: bool) -> Vec<Request> {
    let (mut requests, mut batch, mut room) = (Vec::new(), Vec::new(), CHUNK_SIZE);
    for (run, mut data) in runs.iter().zip(parts) {
        let start = run.start * BLOCK;
        data.truncate(disk_size.saturating_sub(start) as usize);
        let ranges = if is_over_zeros { nonzero_ranges(&data) } else { Vec::from_iter(Some(0..data.len())) };
        for mut range in ranges {
            while !range.is_empty() {
                let end = range.end.min(range.start + room);
                batch.push(Run { offset: start + range.start as u64, data: data.slice(range.start..end) });
                room -= end - std::mem::replace(&mut range.start, end);
                if room == 0 || batch.len() == RUNS_PER_REQUEST_MAX {
                    requests.push(Request::Write { runs: std::mem::take(&mut batch) });
                    room = CHUNK_SIZE;
                }
            }
        }
    }
    requests.extend((!batch.is_empty()).then_some(Request::Write { runs: batch }));
    requests
}
