//! What `kelpie check` reads, and how the scrubber keeps its place.

use crate::harness::*;

#[test]
fn check_reads_an_image_once_however_many_clones_it_has() {
    let cluster = Cluster::start(4);
    cluster.fill("image", 4 * OBJECT);
    cluster.run("snapshot create image@gold");
    (0..8).for_each(|nth| _ = cluster.run(&format!("disk clone image@gold vm{nth}")));
    let held = 3 * 4 * OBJECT;
    let read = number(&cluster.run("check")["bytes_read"]);
    assert!((held..held + held / 50).contains(&read), "{read} bytes read of {held}");
    let quick = cluster.run("check --quick");
    assert_eq!((number(&quick["disks"]), number(&quick["bytes_read"])), (9, 0));
    assert_eq!(cluster.total("checked_bytes_total"), read);
}

#[test]
fn the_scrubber_goes_on_where_it_was_killed() {
    let mut cluster = Cluster::plan(3, &[("scrub-period", "2m")]).launch();
    cluster.run("scrub pause");
    cluster.fill("vm", 8 * OBJECT);
    cluster.run("scrub limit 2M");
    until("the scrubber to save its place", || cluster.files(1, "scrub").len(), |&files| files == 1);
    until("a little more", || cluster.metric(1, "scrub_done_percent"), |&percent| percent >= 75);
    cluster.run("scrub pause");
    cluster.kill(&[1]);
    cluster.revive(&[1]);
    until("its place", || cluster.metric(1, "scrub_done_percent"), |percent| (1..100).contains(percent));
    assert_eq!(cluster.metric(1, "scrubbed_bytes_total"), 0);
    cluster.run("scrub resume");
    until("the end", || cluster.status_of(1)["scrub"].clone(), |scrub| scrub["last_finished"].is_u64());
    assert_eq!(cluster.metric(1, "scrub_period_seconds"), 120);
}
