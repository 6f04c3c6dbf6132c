//! Appends and confirmations, which are nearly all that a keeper is sent, and so take no task.
//!
//! An append is decided and put in the file's queue as it is read. Its answer waits in line until the file has synced
//! all that was queued by then. Only one that must wait for room, or behind its own log's bulk, gets a task.

use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::vec;

use kelpie_env::Instant;
use kelpie_peers::Responder;
use kelpie_types::NodeId;
use kelpie_wal::Wal;

use super::Keeper;
use super::bulk::Permit;
use crate::messages::{Append, Confirm, Errand, LogRecords, Refusal};

/// The answer to an append, while it is being worked out and then while it waits for the drive.
pub(super) struct Answer {
    replies: Vec<Result<(), Refusal>>,
    responder: Responder<Append>,
    _permit: Permit,
}

pub(super) struct Unsynced {
    answer: Answer,
    /// It may go once so many of the file's operations are durable.
    operations: u64,
    since: Instant,
}

/// Oldest first, which is the order of the file's queue.
pub(super) type Line = VecDeque<Unsynced>;

impl Keeper {
    /// This needs no sync. A fence shows in memory before it is answered, and so before it counts.
    pub(super) fn confirm(self: &Rc<Self>, _: NodeId, confirm: Confirm, responder: Responder<Confirm>) {
        let mut consents = confirm.consents.into_iter();
        let answer = |authority| {
            let consent = consents.next();
            self.obey(authority, |kept| consent.into_iter().for_each(|it| kept.give_consent(it)))
        };
        responder.send(confirm.logs.into_iter().map(answer).collect());
    }

    pub(super) fn append(self: &Rc<Self>, from: NodeId, append: Append, responder: Responder<Append>) {
        let now = self.peers.rt().now();
        if let Some(permit) = self.bulk_limit.try_admit(&append, now) {
            return self.take_in(from, append, permit, responder);
        }
        let this = self.clone();
        self.peers.rt().spawn(async move {
            let permit = this.bulk_limit.admit(&append, this.peers.rt()).await;
            this.take_in(from, append, permit, responder);
        });
    }

    fn take_in(self: &Rc<Self>, from: NodeId, append: Append, permit: Permit, responder: Responder<Append>) {
        let mut answer =
            Answer { replies: Vec::with_capacity(append.logs.len()), responder, _permit: permit };
        let mut logs = append.logs.into_iter();
        while let Some(next) = logs.as_slice().first() {
            if !self.has_plenty_of_room(next.weight()) {
                return self.peers.rt().spawn(self.clone().make_room_and_take_in(
                    from,
                    logs,
                    append.errand,
                    answer,
                ));
            }
            answer.replies.extend(logs.next().map(|log| self.accept(from, log)));
        }
        self.send_once_synced(answer);
    }

    async fn make_room_and_take_in(
        self: Rc<Self>,
        from: NodeId,
        logs: vec::IntoIter<LogRecords>,
        errand: Errand,
        mut answer: Answer,
    ) {
        for log in logs {
            answer.replies.push(
                match self.make_room_for_records(log.authority, &log.records, errand).await {
                    true => self.accept(from, log),
                    false if self.wal.has_long_queue() => Err(Refusal::Busy),
                    false => Err(Refusal::NoRoom),
                },
            );
        }
        self.send_once_synced(answer);
    }

    /// There must be room.
    fn accept(&self, from: NodeId, log: LogRecords) -> Result<(), Refusal> {
        let LogRecords { authority, records, are_stubs } = log;
        let was_empty = self.obey(authority, |kept| {
            let was_empty = kept.records.is_empty();
            kept.promise(&self.wal, authority.generation, from);
            kept.accept_all(&self.wal, records, are_stubs, authority.generation).map(|()| was_empty)
        })??;
        if was_empty {
            self.touch(authority.log);
        }
        Ok(())
    }

    /// Even a repeated append, which has queued nothing, waits: its first copy may not be durable yet.
    fn send_once_synced(&self, answer: Answer) {
        let operations = self.wal.queued();
        if self.wal.durable() >= operations || !answer.replies.iter().any(Result::is_ok) {
            return answer.responder.send(answer.replies);
        }
        self.unsynced.borrow_mut().push_back(Unsynced { answer, operations, since: self.peers.rt().now() });
    }

    /// Sends the answers that each frame makes true.
    pub(super) async fn answer_synced_appends(this: Weak<Self>, wal: Wal) {
        let mut durable = 0;
        loop {
            durable = wal.durable_beyond(durable).await;
            let Some(this) = this.upgrade() else { return };
            let (now, mut line) = (this.peers.rt().now(), this.unsynced.borrow_mut());
            while let Some(Unsynced { answer, since, .. }) = line.pop_front_if(|it| it.operations <= durable)
            {
                this.drive_time.note(since, now);
                answer.responder.send(answer.replies);
            }
        }
    }
}
