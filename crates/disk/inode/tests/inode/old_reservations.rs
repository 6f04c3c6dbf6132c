//! Reservations that folder format 9 wrote.
//!
//! `old_reservations.bin` was made with fa0616ac's own `Meta`. It has histories of a `writeback` disk: eleven that are
//! named for their commands, and some random ones. Each step is a record and the checkpoint after it, and the first
//! has no record. The checkpoints have no root and no recent commands.

use std::rc::Rc;

use kelpie_inode::{Action, Application, Meta, Op, ReservationChange, Step, Verdict};
use kelpie_node_api::{Refusal, Token};
use kelpie_types::{Position, codec};

type History = Vec<(Vec<u8>, Vec<u8>)>;

/// What the first `attach` of each was given.
const TOKEN: Token = Token(0x7001);
const NEW_TOKEN: Token = Token(5);

fn histories() -> Vec<(String, History)> {
    codec::decode(include_bytes!("old_reservations.bin")).unwrap()
}

/// The state at the end, from the checkpoint after this many records.
fn replay(history: &History, checkpoint: usize) -> Meta {
    let mut meta: Meta = codec::decode(&history[checkpoint].1).unwrap();
    assert!(meta.is_possible_at(Position(checkpoint as u64)));
    for (position, (record, _)) in history.iter().enumerate().skip(checkpoint + 1) {
        let (position, op) = (Position(position as u64), codec::decode(record).unwrap());
        let step = Step { position, op, body: bytes::Bytes::new() };
        assert!(meta.may_be_followed_by(&step), "{step:?}");
        meta.apply(position, &step.op);
        meta = codec::decode(&codec::encode(&meta)).unwrap();
    }
    meta
}

fn after(name: &str) -> Meta {
    let (_, history) = histories().into_iter().find(|(other, _)| other == name).unwrap();
    replay(&history, 0)
}

fn node_for(meta: &Meta, token: Token) -> Option<&str> {
    meta.part_for(token).map(|part| &*part.node)
}

fn attach(force: bool) -> ReservationChange {
    let (disk_name, node, owner) = ("vm".into(), "a".into(), Some("uuid".into()));
    let (token, ticket, socket, outage) = (NEW_TOKEN, 1, None, None);
    ReservationChange::Attach(Application { token, ticket, disk_name, node, owner, socket, outage, force })
}

fn migrate() -> ReservationChange {
    ReservationChange::Migrate { to: "b".into(), token: NEW_TOKEN, socket: None }
}

fn command(meta: &Meta, change: ReservationChange) -> Result<Meta, Refusal> {
    let (mut meta, action) = (meta.clone(), Action::Reservation(change));
    assert_eq!(meta.vet(1, meta.recent.count(), &action)?, Verdict::Append);
    meta.apply(Position(100), &Op::act(1, action));
    meta.recent = Default::default();
    Ok(meta)
}

/// Keepers may have different checkpoints. And snapshots go into objects, whose bytes must follow from their ids.
#[test]
fn a_history_ends_the_same_whichever_checkpoint_it_is_replayed_from() {
    for (name, history) in histories() {
        let outcome = |checkpoint| {
            let meta = replay(&history, checkpoint);
            let marks = |it: &kelpie_inode::Snapshot| (Rc::clone(&it.name), it.has_unconfirmed_loss);
            let parts = meta.reservation.as_ref().map(|held| held.parts.clone());
            let snapshots: Vec<_> = meta.snapshots.iter().map(marks).collect();
            (
                meta.reservation_info(),
                parts,
                meta.has_unconfirmed_loss,
                meta.attached,
                meta.old_devices,
                snapshots,
            )
        };
        let last = outcome(history.len() - 1);
        (0..history.len())
            .for_each(|checkpoint| assert_eq!(outcome(checkpoint), last, "{name}, from {checkpoint}"));
    }
}

#[test]
fn the_old_export_works_only_at_the_node_where_the_vm_last_ran() {
    for (name, node) in [
        ("attach a, write a", "a"),
        ("attach a, write a, migrate b", "a"),
        ("attach a, write a, migrate b, write b", "b"),
        ("attach a, migrate b, write b, write a", "a"),
        ("attach a, write a, migrate b, detach a", "b"),
        ("attach a, write a, cache a, write a, flush a", "a"),
    ] {
        let meta = after(name);
        assert_eq!(node_for(&meta, TOKEN), Some(node), "{name}");
        let live: Vec<_> =
            meta.reservation_info().unwrap().nodes.into_iter().filter(|it| !it.is_ended).collect();
        assert_eq!(
            (live.len(), &live[0].socket.as_ref().unwrap().path),
            (1, &format!("/run/{node}")),
            "{name}"
        );
    }
}

#[test]
fn a_repeated_migrate_gives_an_old_destination_an_export_of_its_own_at_its_old_path() {
    let meta = command(&after("attach a, write a, migrate b"), migrate()).unwrap();
    assert_eq!([node_for(&meta, TOKEN), node_for(&meta, NEW_TOKEN)], [Some("a"), Some("b")]);
    assert_eq!(meta.reservation_info().unwrap().nodes[1].socket.as_ref().unwrap().path, "/run/b");
}

#[test]
fn a_token_that_a_forced_out_qemu_has_is_replaced() {
    let meta = after("attach a, write a, migrate b, write b, force a");
    assert_eq!(node_for(&meta, TOKEN), None);
    assert_eq!(node_for(&meta, meta.reservation.as_ref().unwrap().parts[0].token), Some("b"));
}

#[test]
fn a_vm_that_may_believe_in_lost_writes_is_refused_until_it_is_replaced() {
    for (name, is_vhost) in [
        ("attach a, write a, cache a, write a", false),
        ("attach a, write a, cache a, write a, crash a", false),
        ("attach a, boot a, write a, cache a, write a", true),
    ] {
        let meta = after(name);
        assert_eq!(node_for(&meta, TOKEN), None, "{name}");
        for change in [attach(false), migrate()] {
            assert_eq!(command(&meta, change).err(), Some(Refusal::UnconfirmedLoss), "{name}");
        }
        let replaced = command(&meta, attach(true)).unwrap();
        assert_eq!([node_for(&replaced, TOKEN), node_for(&replaced, NEW_TOKEN)], [None, Some("a")]);
        // A vhost-user guest may have been saved without its node being asked.
        let detached = command(&meta, ReservationChange::Detach { node: "a".into(), force: false }).unwrap();
        assert_eq!(command(&detached, attach(false)).err(), is_vhost.then_some(Refusal::UnconfirmedLoss));
    }
}

#[test]
fn a_save_that_may_lack_pages_still_needs_force() {
    let (_, history) = histories().into_iter().find(|(name, _)| name.ends_with("copy a, force a")).unwrap();
    let reserved = replay(&history[..history.len() - 1].to_vec(), 0);
    assert!(reserved.old_devices.has_served() && !after("attach a, write a").old_devices.has_served());
    assert_eq!(node_for(&reserved, TOKEN), None);
    assert_eq!(node_for(&command(&reserved, attach(true)).unwrap(), NEW_TOKEN), Some("a"));

    let meta = after("attach a, boot a, copy a, force a");
    assert_eq!(command(&meta, attach(false)).err(), Some(Refusal::UnconfirmedLoss));
    command(&meta, attach(true)).unwrap();
}
