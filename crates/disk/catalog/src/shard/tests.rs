//! A shard under changes that are repeated, late or out of order.

use kelpie_node_api::Parent;
use kelpie_types::Position;
use proptest::prelude::*;

use super::ids::ID_STRIDE;
use super::*;

fn summary(name: &str, id: u64, parent: Option<Parent>) -> DiskSummary {
    DiskSummary { name: name.into(), id, size: 512, parent, ..DiskSummary::default() }
}

fn reserve(name: &str, is_clone: bool) -> Change {
    let parent = is_clone.then(|| Parent { id: 257, disk: "image".into(), snapshot: "s".into() });
    Change::Reserve(summary(name, 0, parent).into())
}

fn new_id(shard: &mut Shard, name: &str) -> DiskId {
    let Answer::Reserved(disk) = shard.apply(&reserve(name, false)) else { panic!("it is a reservation") };
    disk
}

fn branched(prefix: u64, salvage: Option<u16>) -> Change {
    Change::Branched { prefix, salvage }
}

fn change() -> impl Strategy<Value = Change> {
    let disk = || (1..7u64).prop_map(|number| DiskId(number * ID_STRIDE));
    let listing =
        |(as_of, deleted)| Listing { as_of: Position(as_of), size: 512, deleted, ..Listing::default() };
    prop_oneof![
        3 => ("[ab]", any::<bool>()).prop_map(|(name, is_clone)| reserve(&name, is_clone)),
        6 => (disk(), "[ab]", 1..4u64, 0..3u64)
            .prop_map(|(disk, name, ticket, seen)| Change::Publish { disk, name, ticket, seen }),
        1 => disk().prop_map(Change::Abandon),
        2 => (disk(), (1..5u64, any::<bool>()).prop_map(listing)).prop_map(|(d, l)| Change::UpdateV9(d, l)),
        2 => (disk(), (1..5u64, any::<bool>()).prop_map(listing), 0..3u64, 0..3u64).prop_map(
            |(disk, listing, branch, replaces)| {
                Change::Update { disk, listing, branch: Branch(branch), replaces: Branch(replaces) }
            }
        ),
        2 => (disk(), (1..5u64, any::<bool>()).prop_map(listing), any::<bool>(), 0..30u64).prop_map(
            |(disk, listing, is_kept, room)| {
                let digest = SnapshotDigest::new(is_kept, [&[("k".into(), "v".into())].into()].into_iter());
                Change::UpdateWithSnapshots { disk, listing, branch: Branch(0), replaces: Branch(0), digest, room }
            }
        ),
        1 => (0..6u64).prop_map(|prefix| branched(prefix, None)),
        1 => disk().prop_map(|disk| Change::Bury(disk, Some(1))),
        1 => disk().prop_map(Change::Forget),
    ]
}

proptest! {
    #[test]
    fn only_its_own_log_ends_a_published_disk_and_the_dead_stay_dead(
        changes in prop::collection::vec(change(), 0..60)
    ) {
        let mut shard = Shard::new(LogId(0));
        let disks: Vec<_> = (1..7).map(|number| DiskId(number * ID_STRIDE)).collect();
        for mut change in changes {
            // A maker publishes the name that it reserved.
            if let Change::Publish { disk, name, .. } = &mut change
                && let Some(entry) = shard.entries.get(disk)
            {
                name.clone_from(&entry.draft.name);
            }
            let before: Vec<_> = disks.iter().map(|&disk| shard.fate(disk)).collect();
            shard.apply(&change);
            prop_assert!(shard.is_possible(LogId(0)));
            prop_assert_eq!(&Shard::decode(&shard.encode()).unwrap().newer.digests, &shard.newer.digests);
            // However little room they had.
            let found = shard.may_have_snapshots(&[Term::new("k", Some("v"))], None);
            prop_assert!(found.iter().map(|(_, disk)| disk).eq(shard.newer.digests.keys()));
            for (&disk, before) in disks.iter().zip(before) {
                let after = shard.fate(disk);
                match before {
                    Fate::Unissued => {}
                    Fate::Creating => prop_assert_ne!(after, Fate::Unissued),
                    Fate::Alive if matches!(change, Change::Bury(buried, _) if buried == disk) => {
                        prop_assert_eq!(after, Fate::Dead)
                    }
                    Fate::Alive | Fate::Dead => prop_assert_eq!(after, before),
                }
            }
            let listed = shard.entries.iter().filter(|(_, entry)| entry.phase == Phase::Listed);
            let mut listed: Vec<_> = listed.map(|(disk, entry)| (&entry.draft.name, disk)).collect();
            listed.sort();
            prop_assert_eq!(listed, shard.names.iter().collect::<Vec<_>>());
        }
    }
}

#[test]
fn a_late_create_cannot_bring_a_deleted_name_back() {
    let mut shard = Shard::new(LogId(0));
    let (late, repeat) = (DiskId(256), DiskId(512));
    shard.apply(&reserve("a", false));
    shard.apply(&reserve("a", false));
    assert_eq!(shard.publish(repeat, "a", 2, 0), Ok(true));
    shard.apply(&Change::Bury(repeat, None));
    assert_eq!(shard.publish(late, "a", 1, 0), Err(Refusal::Superseded.into()));
    assert_eq!(shard.fate(late), Fate::Dead);
}

#[test]
fn a_create_that_took_effect_is_never_refused_nor_done_again() {
    let mut shard = Shard::new(LogId(0));
    let make_and_delete = |shard: &mut Shard, name, ticket, seen| {
        let disk = new_id(shard, name);
        let outcome = shard.publish(disk, name, ticket, seen);
        let is_listed = shard.names.contains_key(name);
        shard.apply(&Change::Bury(disk, None));
        (outcome, is_listed)
    };
    assert_eq!(make_and_delete(&mut shard, "a", 1, 0), (Ok(true), true));
    assert_eq!(make_and_delete(&mut shard, "a", 1, 0), (Ok(true), false));
    for seen in 1..300 {
        assert_eq!(make_and_delete(&mut shard, "b", 1 + seen, seen), (Ok(true), true));
    }
    assert_eq!(make_and_delete(&mut shard, "a", 1, 0), (Err(Error::Unknown), false));
}

#[test]
fn only_a_disk_in_doubt_is_listed_again_and_only_once() {
    let relist = |shard: &mut Shard, disk: DiskId| {
        let draft = summary("", disk.0, None).into();
        shard.apply(&Change::Relist { draft, listing: Listing { flat: true, ..Listing::default() } });
    };
    let mut shard = Shard::new(LogId(0));
    let [dead, reserved, before, unheard_of, after] = [1, 2, 3, 4, 5].map(|n| DiskId(n * ID_STRIDE));
    shard.apply(&reserve("a", false));
    shard.apply(&Change::Abandon(dead));
    shard.apply(&reserve("b", false));
    shard.apply(&branched(1 << 30, Some(1)));

    let of_another_shard = DiskId(unheard_of.0 + 1);
    for disk in [dead, reserved, unheard_of, unheard_of, of_another_shard] {
        relist(&mut shard, disk);
    }
    assert!(shard.names.keys().all(|name| shard_of_name(name) == LogId(0)));
    assert_eq!(shard.names.len(), 2);
    let fates = [dead, reserved, before, unheard_of, after].map(|disk| shard.fate(disk));
    assert_eq!(fates, [Fate::Dead, Fate::Alive, Fate::Creating, Fate::Alive, Fate::Creating]);

    shard.apply(&Change::Bury(unheard_of, None));
    relist(&mut shard, unheard_of);
    assert_eq!((shard.fate(unheard_of), shard.names.len()), (Fate::Dead, 1));
}

#[test]
fn a_disk_that_a_restored_shard_never_issued_is_listed_unless_no_shard_could_have() {
    let mut shard = Shard::new(LogId(0));
    shard.apply(&branched(1 << 30, None));
    for id in [7 * ID_STRIDE, 7 * ID_STRIDE + 1, 0, u64::MAX / ID_STRIDE * ID_STRIDE] {
        shard.apply(&Change::Relist { draft: summary("", id, None).into(), listing: Listing::default() });
    }
    assert_eq!(Vec::from_iter(shard.names.values()), [&DiskId(7 * ID_STRIDE)]);
    assert!(shard.is_possible(LogId(0)));
}

#[test]
fn a_refusal_is_final_unless_another_try_has_already_published() {
    let mut shard = Shard::new(LogId(0));
    let [first, second] = [ID_STRIDE, 2 * ID_STRIDE].map(DiskId);
    shard.apply(&reserve("a", false));
    shard.apply(&reserve("b", false));
    assert_eq!(shard.publish(first, "a", 1, 0), Ok(true));
    assert_eq!(shard.refuse("a", 1, 0), Ok(true));
    assert_eq!(shard.refuse("b", 2, 0), Ok(false));
    assert_eq!(shard.publish(second, "b", 2, 0), Err(Refusal::Superseded.into()));
    assert_eq!(shard.fate(second), Fate::Dead);
}

#[test]
fn a_disk_is_published_only_under_the_name_that_it_reserved() {
    let mut shard = Shard::new(LogId(0));
    shard.apply(&reserve("a", false));
    assert_eq!(shard.publish(DiskId(ID_STRIDE), "b", 1, 0), Ok(false));
    assert!(shard.names.is_empty());
}

#[test]
fn the_largest_checkpoint_fits_with_room_to_spare() {
    let (bounds, mut shard) = (kelpie_env::Bounds::STANDARD, Shard::new(LogId(0)));
    shard.apply(&branched(1 << 44, None));
    for number in 0..bounds.disks_per_shard {
        let name = format!("{number:0128}");
        let parent = Parent { id: u64::MAX, disk: name.clone(), snapshot: name.clone() };
        let disk = shard.reserve(
            &DiskSummary { size: u64::MAX, created: u64::MAX, ..summary(&name, 0, Some(parent)) }.into(),
            DiskLayout::Striped,
        );
        assert_eq!(shard.publish(disk, &name, !(number as u64), 0), Ok(true));
        let reserved_at = vec![name.clone(), name];
        shard.update(
            disk,
            &Listing { as_of: Position(u64::MAX), size: u64::MAX, reserved_at, ..Listing::default() },
            Branch(u64::MAX),
            Branch::ZERO,
            None,
        );
    }
    assert!(kelpie_types::codec::size(&shard) < bounds.checkpoint_bytes / 4 * 3);
}

#[test]
fn a_late_try_of_a_refused_create_does_not_bar_the_next_one() {
    let mut shard = Shard::new(LogId(0));
    assert_eq!(shard.refuse("a", 1, 0), Ok(false));
    let seen = shard.removals.count();
    assert_eq!(shard.refuse("a", 1, 0), Ok(false));
    let Change::Reserve(draft) = reserve("a", false) else { unreachable!() };
    let [first, next] = [(); 2].map(|()| shard.reserve(&draft, DiskLayout::Striped));
    assert_eq!(shard.publish(first, "a", 1, 0), Err(Refusal::Superseded.into()));
    assert_eq!(shard.publish(next, "a", 2, seen), Ok(true));
}

#[test]
fn a_salvage_that_missed_an_earlier_one_hands_out_none_of_its_ids_again() {
    let [mut first, mut second] = [0, 0].map(|log| Shard::new(LogId(log)));
    first.apply(&branched(1 << 20, Some(1)));
    let lost = new_id(&mut first, "a");
    second.apply(&branched(1 << 30, Some(2)));
    assert!(second.ids.in_doubt().iter().any(|ids| is_among(lost, ids)));
    let new = new_id(&mut second, "a");
    assert!(new != lost && second.ids.in_doubt().iter().all(|ids| !is_among(new, ids)));
}

#[test]
fn a_restored_shard_neither_hands_out_nor_frees_the_ids_of_the_undone_history() {
    let mut undone = Shard::new(LogId(3));
    let deleted = new_id(&mut undone, "a");
    undone.apply(&Change::Abandon(deleted));
    let mut restored = Shard::decode(&undone.encode()).unwrap();
    let same_prefix = new_id(&mut undone, "b");
    undone.apply(&branched(1 << 20, None));
    let own_prefix = new_id(&mut undone, "c");

    restored.apply(&branched(u64::MAX, None));
    let new = new_id(&mut restored, "b");
    assert!(shard_of_disk(new) == LogId(3) && new.0 < 1 << f64::MANTISSA_DIGITS);
    let fates = [deleted, same_prefix, own_prefix, new].map(|disk| restored.fate(disk));
    assert_eq!(fates, [Fate::Dead, Fate::Unissued, Fate::Unissued, Fate::Creating]);
}

#[test]
fn a_listing_of_another_branch_replaces_only_the_one_that_its_writer_has_heard_of() {
    let mut shard = Shard::new(LogId(0));
    let disk = new_id(&mut shard, "a");
    shard.publish(disk, "a", 1, 0).unwrap();
    let update = |as_of, branch, replaces| Change::Update {
        disk,
        listing: Listing { as_of: Position(as_of), size: as_of * 512, ..Listing::default() },
        branch: Branch(branch),
        replaces: Branch(replaces),
    };
    let checkpoint = shard.encode();
    let mut size_after = |change| (shard.apply(&change), shard.listed()[0].size / 512);
    assert!(matches!(size_after(update(9, 0, 0)), (Answer::Changed, 9)));
    assert!(matches!(size_after(update(5, 7, 7)), (Answer::OtherBranch(Branch::ZERO), 9)));
    assert!(matches!(size_after(update(5, 7, 0)), (Answer::Changed, 5)));
    assert!(matches!(size_after(update(6, 7, 7)), (Answer::Changed, 6)));
    // Late copies.
    assert!(matches!(size_after(update(5, 7, 0)), (Answer::Changed, 6)));
    assert!(matches!(size_after(update(10, 0, 0)), (Answer::OtherBranch(Branch(7)), 6)));

    let mut last = update(2, 8, 7);
    let Change::Update { listing, .. } = &mut last else { unreachable!() };
    listing.reserved_at = vec!["n1".into()];
    let recalled = Shard::decode(&checkpoint).unwrap().recall(&[last, update(10, 0, 0), update(5, 7, 0)]);
    assert_eq!(recalled[&disk].reserved_at, ["n1"]);
}

#[test]
fn only_the_last_deletions_are_remembered_and_a_repeat_changes_none() {
    let mut shard = Shard::new(LogId(0));
    let Change::Reserve(draft) = reserve("a", false) else { unreachable!() };
    let mut deletions = Vec::new();
    for ticket in 0..=DELETIONS_REMEMBERED as u64 {
        let disk = shard.reserve(&draft, DiskLayout::Striped);
        assert_eq!(shard.publish(disk, "a", ticket, shard.removals.count()), Ok(true));
        shard.apply(&Change::Bury(disk, Some(ticket)));
        shard.apply(&Change::Bury(disk, Some(u64::MAX)));
        deletions.push((disk, ticket));
    }
    assert_eq!(shard.deletions, deletions[1..].to_vec());
}

#[test]
fn a_listing_is_asked_for_until_it_has_been_repeated_since_the_last_salvage() {
    let mut shard = Shard::new(LogId(0));
    let Change::Reserve(draft) = reserve("a", false) else { unreachable!() };
    let disk = shard.reserve(&draft, DiskLayout::Striped);
    shard.publish(disk, "a", 1, 0).unwrap();
    assert_eq!(shard.chores().next(), None);
    shard.apply(&branched(1, Some(1)));
    shard.apply(&branched(2, Some(2)));
    shard.apply(&Change::Repeated { disk, salvage: 1 });
    assert_eq!(Vec::from_iter(shard.chores()), [Chore::Repeat { disk, salvage: 2 }]);
    shard.apply(&Change::Repeated { disk, salvage: 2 });
    assert_eq!(shard.chores().next(), None);
}

fn new_ids(shard: &mut Shard) -> [DiskId; 2] {
    DiskLayout::ALL.map(|layout| shard.reserve(&summary("a", 0, None).into(), layout))
}

#[test]
fn an_id_tells_its_shard_and_layout_whatever_prefix_was_drawn() {
    for (log, prefix) in (0..crate::SHARDS).flat_map(|log| [0, 0xff0, !0xf0, u64::MAX].map(|it| (log, it))) {
        let mut shard = Shard::new(LogId(log));
        shard.apply(&branched(prefix, None));
        let ids = new_ids(&mut shard);
        assert_eq!(ids.map(|disk| disk.0 % ID_STRIDE), [log, log + 16]);
        assert_eq!(ids.map(DiskId::layout), DiskLayout::ALL);
        assert!(
            ids.iter().all(|&disk| shard_of_disk(disk) == LogId(log) && disk.0 < 1 << f64::MANTISSA_DIGITS)
        );
        assert!(Shard::decode(&shard.encode()).unwrap().is_possible(LogId(log)));
    }
}

#[test]
fn a_dead_id_says_nothing_of_those_that_differ_only_in_bits_4_to_7() {
    let mut shard = Shard::new(LogId(3));
    for dead in new_ids(&mut shard) {
        shard.apply(&Change::Abandon(dead));
        assert_eq!(shard.fate(dead), Fate::Dead);
        assert!((1..16).all(|bits| shard.fate(DiskId(dead.0 ^ bits << 4)) == Fate::Unissued));
    }
}

#[test]
fn a_salvage_looks_for_disks_of_a_layout_that_only_its_lost_records_had() {
    let mut undone = Shard::new(LogId(3));
    let kept = new_id(&mut undone, "a");
    let mut shard = Shard::decode(&undone.encode()).unwrap();
    let lost = new_ids(&mut undone);
    shard.apply(&Change::Abandon(kept));
    shard.apply(&branched(1 << 30, Some(1)));
    let new = new_ids(&mut shard);
    let is_sought = |shard: &Shard, disk| shard.ids.in_doubt().iter().any(|ids| is_among(disk, ids));
    assert!(new.iter().chain([&kept]).all(|&disk| !is_sought(&shard, disk)));
    for disk in lost {
        assert!(is_sought(&shard, disk) && shard.fate(disk) == Fate::Creating);
        shard.relist(&summary("", disk.0, None).into(), &Listing::default(), None);
        assert!(!is_sought(&shard, disk) && shard.fate(disk) == Fate::Alive);
    }
    assert!(shard.is_possible(LogId(3)));
}
