//! Bounds the memory of the replies that grow with the cluster: lists of disks and of snapshots.
//!
//! A long list takes a turn to be built. Its JSON then takes room until the client has read it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use kelpie_client::Fault;
use kelpie_node_api::{
    Control, DiskFilter, DiskSummary, Error, FoundSnapshot, Share, Shares, SnapshotFilter, Tenant, TokenInfo,
    UsageMode,
};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::READ_LIMIT;
use super::caller::Caller;
use super::link::{CALL_LIMIT, Link};

/// A list of this many disks needs no turn. So libvirt's hook, which lists a host's, waits for nobody.
const SHORT_LIST_MAX: u32 = 128;
const TURNS: usize = 4;
/// A tenant has one.
const OPERATORS_TURNS: usize = 3;
/// For the operator, and as much again for all tenants. One reply may overdraw each.
const ROOM: usize = 32 << 20;
/// A reply of one chunk needs no room.
const CHUNK_SIZE: usize = 64 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(super) struct Listings {
    turns: Arc<Semaphore>,
    /// Each caller queues by itself first, so that the turns go round.
    queues: Mutex<BTreeMap<Option<Tenant>, Arc<Semaphore>>>,
    operators_room: Shares,
    tenants_room: Shares,
}

pub(super) struct List<T> {
    pub items: Vec<T>,
    _turn: Option<[OwnedSemaphorePermit; 2]>,
}

fn tenant() -> Option<Tenant> {
    Caller::current()?.token.tenant()
}

impl Listings {
    pub fn new() -> Self {
        Self {
            turns: Arc::new(Semaphore::new(TURNS)),
            queues: Mutex::default(),
            operators_room: Shares::new(ROOM),
            tenants_room: Shares::new(ROOM),
        }
    }

    async fn turn(&self) -> Option<[OwnedSemaphorePermit; 2]> {
        let own = {
            let (mut queues, tenant) = (self.queues.lock().expect("a panic aborts"), tenant());
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            let new = || Arc::new(Semaphore::new(tenant.map_or(OPERATORS_TURNS, |_| 1)));
            queues.entry(tenant).or_insert_with(new).clone()
        };
        Some([own.acquire_owned().await.ok()?, self.turns.clone().acquire_owned().await.ok()?])
    }

    /// A tenant that has no room is refused at once. The operator waits, and keeps its turn meanwhile.
    pub async fn reply<T: Serialize>(&self, mut list: List<T>) -> Result<Response, Fault> {
        let mut json = serde_json::to_vec(&std::mem::take(&mut list.items)).expect("its keys are strings");
        json.shrink_to_fit();
        let headers = [(CONTENT_TYPE, "application/json".into()), (CONTENT_LENGTH, json.len().to_string())];
        if json.len() <= CHUNK_SIZE {
            return Ok((headers, json).into_response());
        }
        let tenant = tenant();
        let room = if tenant.is_some() { &self.tenants_room } else { &self.operators_room };
        let share = async {
            loop {
                match room.take_many(tenant, json.len()) {
                    None if tenant.is_none() => sleep(LOOK_EVERY).await,
                    share => return share,
                }
            }
        };
        let share = timeout(CALL_LIMIT, share).await.ok().flatten().ok_or(Fault::Busy)?;
        let (sender, mut chunks) = mpsc::channel(1);
        tokio::spawn(feed(json, sender, room.clone(), share));
        let body = Body::from_stream(futures::stream::poll_fn(move |cx| chunks.poll_recv(cx)));
        Ok((headers, body).into_response())
    }
}

/// A client may pause for as long as nobody lacks room. Otherwise its connection is closed short of the reply's length.
async fn feed(json: Vec<u8>, sender: mpsc::Sender<Result<Bytes, Infallible>>, room: Shares, _share: Share) {
    for chunk in json.chunks(CHUNK_SIZE) {
        let place = loop {
            match timeout(READ_LIMIT, sender.reserve()).await {
                Ok(Ok(place)) => break place,
                Err(_) if !room.is_spent() => {}
                _ => return,
            }
        };
        // A slice would keep the whole in memory.
        place.send(Ok(Bytes::copy_from_slice(chunk)));
    }
}

/// A page of up to `size` items, of those that the caller reaches. `find` gives a page of all, after some name. A made-up name
/// may begin with a prefix that doesn't reach it, and a page that came short for that would look like the last.
async fn fill_page<T>(
    size: usize,
    mut after: Option<String>,
    name_of: impl Fn(&T) -> String,
    caller: &TokenInfo,
    find: impl AsyncFn(Option<String>) -> Result<Vec<T>, Error>,
) -> Result<Vec<T>, Error> {
    let mut page = Vec::new();
    loop {
        let mut found = find(after).await?;
        let is_last = found.len() < size;
        after = found.last().map(&name_of);
        found.retain(|item| caller.prefix.is_none() || caller.reaches(&name_of(item)));
        match page.is_empty() {
            true => page = found,
            false => page.append(&mut found),
        }
        if is_last || page.len() >= size {
            page.truncate(size);
            return Ok(page);
        }
    }
}

async fn find_disks(
    node: &impl Control,
    caller: &TokenInfo,
    filter: DiskFilter,
) -> Result<Vec<DiskSummary>, Error> {
    let size = filter.limit.map_or(usize::MAX, |limit| limit as usize);
    let find = async |after| node.find_disks(&DiskFilter { after, ..filter.clone() }).await;
    fill_page(size, filter.after.clone(), |disk: &DiskSummary| disk.name.clone(), caller, find).await
}

pub(super) async fn find_snapshots(
    node: &impl Control,
    caller: &TokenInfo,
    filter: SnapshotFilter,
) -> Result<Vec<FoundSnapshot>, Error> {
    let find = async |after| node.find_snapshots(&SnapshotFilter { after, ..filter.clone() }).await;
    fill_page(filter.page_size(), filter.after.clone(), FoundSnapshot::full_name, caller, find).await
}

impl<N: Control> Link<N> {
    /// Like [`ask`](Self::ask), in its turn. The job keeps that, since it runs on when its caller hangs up.
    async fn list_in_turn(&self, caller: TokenInfo, filter: DiskFilter) -> Result<List<DiskSummary>, Fault> {
        let turn = self.listings.turn().await.ok_or(Fault::Busy)?;
        let list = self.ask(|node| async move {
            find_disks(&*node, &caller, filter).await.map(|items| List { items, _turn: Some(turn) })
        });
        Ok(list.await??)
    }

    pub async fn list_disks(
        &self,
        caller: &TokenInfo,
        filter: DiskFilter,
    ) -> Result<List<DiskSummary>, Fault> {
        let find = |filter: DiskFilter| {
            let caller = caller.clone();
            self.ask(|node| async move { find_disks(&*node, &caller, filter).await })
        };
        if filter.limit.is_none_or(|limit| limit > SHORT_LIST_MAX) {
            let head =
                DiskFilter { limit: Some(SHORT_LIST_MAX + 1), usage: UsageMode::Skip, ..filter.clone() };
            let is_narrowed = filter.prefix.is_some() || filter.label.is_some() || filter.node.is_some();
            if !is_narrowed || find(head).await??.len() > SHORT_LIST_MAX as usize {
                return timeout(CALL_LIMIT, self.list_in_turn(caller.clone(), filter))
                    .await
                    .unwrap_or(Err(Fault::Busy));
            }
        }
        Ok(find(filter).await??.into())
    }
}

impl<T> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> Self {
        Self { items, _turn: None }
    }
}
