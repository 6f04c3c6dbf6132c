//! Starting from the keeper's file, and owning up to whatever it has lost.

use std::collections::BTreeMap;

use bytes::Bytes;
use kelpie_env::Rt;
use kelpie_types::{LogId, Position, codec};
use kelpie_wal::{Key, Recovered, Wal};

use super::kept::{self, Kept};

/// No log has this id.
const DAMAGE_ID: Key = Key { log: LogId(u64::MAX), position: Position::ZERO };

pub(super) struct Loaded {
    pub logs: BTreeMap<LogId, Kept>,
    pub damage_id: u64,
}

pub(super) fn load(rt: &Rt, wal: &Wal, recovered: Recovered) -> Loaded {
    let Recovered { mut entries, ruined, is_incomplete, dropped, .. } = recovered;
    let stored = entries.pop_if(|(key, _)| *key == DAMAGE_ID).and_then(|(_, head)| codec::decode(&head).ok());
    let note_damage = || {
        tracing::warn!("the keeper's file has lost something; its logs will be restored from other keepers");
        let id = rt.random();
        wal.put(DAMAGE_ID, codec::encode(&id), Bytes::new());
        id
    };
    // The file stops reporting the damage once any operation is durable, so this must be the first.
    let mut damage_id = if is_incomplete { note_damage() } else { stored.unwrap_or(0) };
    let (mut logs, intact) = kept::load(wal, entries);
    if !intact {
        damage_id = note_damage();
    }
    for Key { log, position } in ruined {
        if let Some(kept) = logs.get_mut(&log) {
            kept.lose(wal, position, rt.random());
        }
    }
    for kept in logs.values_mut().filter(|kept| kept.duty.tenure.is_some() && dropped.concerns(kept.log)) {
        kept.doubt_end(wal, true);
    }
    wal.have_noted_dropped();
    Loaded { logs, damage_id }
}
