//! The commands that platforms' drivers rest on, as a customer's token gives them.

use serde_json::json;

use crate::access::{issue, with_token};
use crate::harness::*;

#[test]
fn a_busy_disk_is_cloned_and_its_snapshots_are_found_by_label_after_it_has_gone() {
    let cluster = Cluster::start(3);
    let token = issue(&cluster, "shop --role disk-manager --prefix shop-");
    let shop = |line: &str| with_token(&cluster, 1, &token, line);
    cluster.run("disk create other --size 1M");
    cluster.run("snapshot create other@s --label claim=1");
    shop("disk clone other shop-x").exits(1).says("begin with shop-");
    shop("disk create shop-x --size 1M --label kelpie/deleted=no").exits(1).says("not a valid label");

    let mut image = cluster.fill("shop-a", 2 * MIB);
    let (first, mut guest) = (image.clone(), cluster.connect_reserved(0, "shop-a"));
    shop("snapshot create shop-a@s --label claim=1").exits(0);
    image.scribble(&mut guest, 0, MIB);
    shop("disk clone shop-a shop-b --size 1M").exits(1).says("can only grow");
    shop("disk clone shop-a shop-b --size 3M --label plan=gold").exits(0);
    image.clone().scribble(&mut guest, 0, 2 * MIB);
    let clone = shop("disk show shop-b").exits(0).json();
    assert_eq!((&clone["labels"], &clone["parent"]["snapshot"]), (&json!({"plan": "gold"}), &json!("")));
    assert_eq!(cluster.names("snapshot list shop-a"), ["s"]);

    shop("disk delete shop-a --keep-snapshots").exits(1).says("reserved");
    drop(guest);
    cluster.release("shop-a", 0);
    shop("disk delete shop-a --keep-snapshots").exits(0);
    shop("disk create shop-a --size 1M").exits(0);
    let found = shop("snapshot list --label claim=1").exits(0).json();
    assert_eq!((found.as_array().unwrap().len(), &found[0]["labels"]), (1, &json!({"claim": "1"})));
    let kept = found[0]["disk"].as_str().unwrap();
    assert_eq!(cluster.names("disk list --label kelpie/deleted"), [kept]);
    shop(&format!("disk attach {kept} --node n0")).exits(1).says("only its snapshots are left");
    cluster.assert_holds(2, &format!("{kept}@s"), &first);
    cluster.await_checkpoints();
    cluster.run("check");

    shop(&format!("snapshot delete {kept}@s")).exits(0);
    assert_eq!(cluster.names("disk list"), ["other", "shop-a", "shop-b"]);
    cluster.assert_holds(2, "shop-b", &[&image[..], &[0; MIB]].concat());
}

#[test]
fn only_a_disk_manager_has_a_disk_follow_its_vm_from_another_node() {
    let cluster = Cluster::start(3);
    let host = issue(&cluster, "n1 --role vm-host");
    let follow = "disk attach vm --owner uuid --node n1 --follow";
    cluster.run("disk create vm --size 1M");
    let mut source = cluster.connect(0, &cluster.attach("vm", 0, "--owner uuid"));
    for word in ["--managed", "--take-over", "--force"] {
        with_token(&cluster, 1, &host, &format!("{follow} {word}")).exits(1).says("not allowed");
    }
    with_token(&cluster, 1, &host, follow).exits(1).says("reserved for a VM on node n0");
    cluster.try_run(&format!("{follow} --take-over")).exits(1).says("has a client on node n0");

    let export = cluster.run(&format!("{follow} --managed"))["export"].clone();
    source.write(0, &[1; 512]).unwrap();
    cluster.connect(1, export.as_str().unwrap()).write(0, &[2; 512]).unwrap();
    assert!(source.write(0, &[3; 512]).is_err());
    let again = with_token(&cluster, 1, &host, follow).exits(0).json();
    assert_eq!((&again["export"], again["nodes"].as_array().unwrap().len()), (&export, 1));
    for (owner, left) in [("stranger", json!(["n1"])), ("uuid", json!([]))] {
        cluster.run(&format!("disk detach vm --node n1 --force --owner {owner}"));
        assert_eq!(cluster.run("disk list")[0]["reserved_at"], left);
    }
    cluster.run("disk detach missing --node n1 --owner uuid");
}
