//! Reading records and marks back from the file.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{LogId, NodeId, Position};
use kelpie_wal::{Key, ReadError};

use super::Keeper;
use super::kept::MARK;
use crate::messages::{ReadMark, Recall};
use crate::record::{Mark, Payload, Record};

impl Keeper {
    pub(super) async fn recall(self: Rc<Self>, _: NodeId, recall: Recall) -> Vec<Record> {
        let log = recall.log;
        let stub_at = |position| self.logs.borrow().get(&log)?.records.get(&position).cloned();
        // No taker asks for more than a batch, or one record, so the rest of a longer list is left out.
        let (bounds, mut weight) = (self.peers.rt().bounds(), 0);
        let fitting = recall.positions.iter().take_while(|&&position| {
            let fits = weight <= bounds.batch_bytes;
            weight += stub_at(position).map_or(0, |stub| stub.weight as usize);
            fits
        });
        let reads = fitting.filter(|&&position| stub_at(position).is_some()).map(async |&position| {
            let stub = stub_at(position)?;
            let body = self.read(Key { log, position }).await?;
            // The body may be of a record that replaced this one during the read.
            let payload = Payload { head: stub.head, body };
            (stub_at(position)?.accepted == stub.accepted).then_some(Record {
                position,
                author: stub.author,
                kind: stub.kind,
                payload,
            })
        });
        futures::future::join_all(reads).await.into_iter().flatten().collect()
    }

    pub(super) async fn read_mark(self: Rc<Self>, _: NodeId, ReadMark(log): ReadMark) -> Option<Mark> {
        let head_now = || self.logs.borrow().get(&log)?.mark;
        loop {
            let mut head = head_now()?;
            let state = self.read(Key { log, position: MARK }).await?;
            if head_now()?.through == head.through {
                if broken(Rule::ReportLastPosition) {
                    head.through.0 = u64::MAX;
                }
                return Some(Mark { head, state });
            }
        }
    }

    async fn read(&self, key: Key) -> Option<Bytes> {
        let damage = match self.wal.read(key).await {
            Ok(body) => return body,
            Err(damage) => damage,
        };
        tracing::warn!(log = %key.log, position = %key.position, "a kept record is unreadable: {damage}");
        // The same may be happening on every keeper that has it, so only what is surely ruined is dropped.
        if damage == ReadError::Damaged {
            self.lose(key.log, key.position);
        }
        None
    }

    fn lose(&self, log: LogId, position: Position) {
        if let Some(kept) = self.logs.borrow_mut().get_mut(&log) {
            kept.lose(&self.wal, position, self.peers.rt().random());
        }
        self.touch(log);
    }
}
