//! The command and NBD's dirty bitmaps give the same diff. The simulator checks diffs under random histories.

use serde_json::{Value, json};

use crate::harness::*;

/// The offset and length of each extent that `nbdinfo` shows as dirty.
fn dirty_extents(cluster: &Cluster, old: &str, url: &str) -> Vec<[usize; 2]> {
    let map = cluster.shell(&format!("nbdinfo --json --map=qemu:dirty-bitmap:{old} {url}")).json();
    map.as_array().unwrap().iter().filter(|it| it["type"] == 1).map(place).collect()
}

fn place(range: &Value) -> [usize; 2] {
    [number(range.get("offset").unwrap_or(&range["start"])), number(&range["length"])]
}

#[test]
fn the_command_nbdinfo_and_qemu_list_exactly_what_was_written_and_trimmed() {
    const SIZE: usize = (64 << 30) + SECTOR;
    let cluster = Cluster::start(3);
    let mut image = cluster.fill("vm", 2 * OBJECT);
    cluster.run("snapshot create vm@old");
    cluster.run(&format!("disk resize vm --size {SIZE}"));
    let mut guest = cluster.connect_reserved(0, "vm");
    image.scribble(&mut guest, BLOCK + SECTOR, SECTOR);
    image.scribble(&mut guest, OBJECT - BLOCK, 3 * BLOCK);
    image.trim(&mut guest, 6 * MIB, MIB);
    guest.write(SIZE - SECTOR, &pattern(SECTOR)).unwrap();
    cluster.run("snapshot create vm@new");

    let expected = [
        (BLOCK, BLOCK, false),
        (OBJECT - BLOCK, 3 * BLOCK, false),
        (6 * MIB, MIB, true),
        (SIZE - SECTOR, SECTOR, false),
    ];
    let ranges =
        expected.map(|(offset, length, zero)| json!({"offset": offset, "length": length, "zero": zero}));
    assert_eq!(cluster.via(1, "snapshot diff vm@old vm@new"), json!(ranges));
    assert_eq!(cluster.run("snapshot diff vm@new vm@new"), json!([]));

    let (url, places) = (cluster.url(2, "vm@new"), ranges.each_ref().map(place));
    assert_eq!(dirty_extents(&cluster, "old", &url), places);
    let contexts =
        &cluster.shell(&format!("nbdinfo --json --no-content {url}")).json()["exports"][0]["contexts"];
    assert_eq!(contexts.as_array().unwrap().len(), 3, "{contexts}");
    assert!(contexts.as_array().unwrap().contains(&json!("qemu:dirty-bitmap:old")));
    // QEMU shows dirty extents as having no data.
    let ((host, port), export) =
        (cluster.flag(2, "nbd").split_once(':').unwrap(), cluster.export(2, "vm@new"));
    let options =
        format!("driver=nbd,host={host},port={port},export={export},x-dirty-bitmap=qemu:dirty-bitmap:old");
    let map = cluster.shell(&format!("qemu-img map --output=json --image-opts {options}")).json();
    assert_eq!(
        Vec::from_iter(map.as_array().unwrap().iter().filter(|it| it["data"] == false).map(place)),
        places
    );

    cluster.try_shell(&format!("nbdinfo --map=qemu:dirty-bitmap:other {url}")).exits(1);
    cluster.try_run("snapshot diff vm@other vm@new").exits(1).says("no such snapshot");
    cluster.try_run("snapshot diff other@old vm@new").exits(2).says("same disk");
}

#[test]
fn a_diff_of_many_pages_is_whole() {
    const RANGES: usize = 4700;
    let cluster = Cluster::start(3);
    let image: Vec<_> = (0..RANGES).flat_map(|_| [[1; BLOCK], [0; BLOCK]]).collect();
    std::fs::write(cluster.path("image"), image.as_flattened()).unwrap();
    cluster.run(&format!("disk create vm --size {}", 2 * RANGES * BLOCK));
    cluster.run("snapshot create vm@old");
    cluster.shell(&format!("nbdcopy --destination-is-zero --sparse={BLOCK} image {}", cluster.url(0, "vm")));
    cluster.run("snapshot create vm@new");
    let expected = Vec::from_iter((0..RANGES).map(|nth| [2 * nth * BLOCK, BLOCK]));
    assert!(
        cluster.run("snapshot diff vm@old vm@new").as_array().unwrap().iter().map(place).eq(expected.clone())
    );
    assert!(dirty_extents(&cluster, "old", &cluster.url(1, "vm@new")) == expected);
}
