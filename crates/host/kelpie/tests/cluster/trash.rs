//! Protection and the trash, as a customer's token uses them.

use crate::access::{issue, with_token};
use crate::backups::link::with_link;
use crate::harness::*;

#[test]
fn a_customer_gets_each_of_two_disks_of_one_name_back_and_never_sees_anothers() {
    let cluster = Cluster::start(3);
    let token = issue(&cluster, "shop --role disk-manager --prefix shop-");
    let shop = |line: &str| with_token(&cluster, 1, &token, line);
    cluster.run("disk create other --size 1M");
    cluster.run("disk delete other --trash 7d");
    shop("disk undelete other").exits(1).says("no such disk is in the trash");
    shop("disk create shop-x --size 1M --label kelpie/deleted-name=a").exits(1).says("not a valid label");

    let first = cluster.fill("shop-a", 2 * MIB);
    shop("disk label shop-a customer=42").exits(0);
    shop("snapshot create shop-a@s").exits(0);
    shop("disk delete shop-a --trash 0s").exits(2);
    shop("disk delete shop-a --trash 7d").exits(1).says("--with-snapshots");
    shop("disk delete shop-a --trash 7d --with-snapshots").exits(0);
    shop("disk delete shop-a --trash 7d --with-snapshots").exits(1).says("no such disk");
    let billed =
        || shop("disk list --label customer=42 --exact").exits(0).json()[0]["usage"]["own_bytes"].as_u64();
    until("it is billed", billed, |bytes| *bytes == Some(2 * MIB as u64));
    assert!(number(&cluster.run("df")["trash_bytes"]) >= 2 * MIB);

    let second = cluster.fill("shop-a", MIB);
    shop("disk undelete shop-a").exits(1).says("add --as");
    shop("disk delete shop-a --trash 1d").exits(0);
    shop("disk undelete shop-a").exits(1).says("several disks");
    let trash = shop("disk list --trash").exits(0).json();
    assert_eq!((trash.as_array().unwrap().len(), cluster.total("trashed_disks")), (2, 3));
    let older = trash.as_array().unwrap().iter().find(|it| number(&it["size"]) == 2 * MIB).unwrap();
    let older = older["name"].as_str().unwrap();
    shop(&format!("disk undelete {older} --as other-a")).exits(1).says("begin with shop-");
    shop(&format!("disk undelete {older} --as shop-old")).exits(0);
    shop("disk undelete shop-a").exits(0);
    cluster.assert_holds(2, "shop-old", &first);
    cluster.assert_holds(2, "shop-old@s", &first);
    cluster.assert_holds(2, "shop-a", &second);

    until("its reader has left", || shop("disk delete shop-a --trash 1s"), |it| it.code == Some(0));
    until("its time is up", || cluster.names("disk list --prefix shop-"), |names| *names == ["shop-old"]);
    assert_eq!(cluster.names("disk list --trash").len(), 1);
}

#[test]
fn a_protected_disk_is_still_backed_up_and_keeps_one_snapshot_for_that() {
    let cluster = Cluster::start(3);
    cluster.fill("image", MIB);
    cluster.run("snapshot create image@v1");
    cluster.run("disk protect image");
    assert_eq!(cluster.run("disk show image")["protected"], true);
    for line in
        ["disk delete image", "snapshot delete image@v1", "snapshot rollback image@v1", "disk demote image"]
    {
        cluster.try_run(line).exits(1).says("kelpie disk protect NAME off");
    }
    std::fs::create_dir(cluster.path("store")).unwrap();
    for name in ["one", "two"] {
        cluster
            .run(&format!("backup create image --to file://{} --as {name}", cluster.path("store").display()));
    }
    assert_eq!(cluster.names("snapshot list image").len(), 2);
    cluster.run("disk protect image off");
    cluster.run("disk delete image --with-snapshots");
}

/// Bug 4320.
#[test]
fn an_undelete_by_the_name_in_the_trash_is_finished_by_its_repeat_wherever_it_was_cut() {
    let (cluster, mut was_cut_half_way) = (Cluster::start(3), false);
    cluster.run("disk create web --size 1M");
    cluster.run("disk delete web --trash 1d");
    let older = cluster.names("disk list");
    cluster.run("disk create web --size 2M");
    for cut in 0.. {
        cluster.run("disk delete web --trash 1d");
        let name = cluster.names("disk list").into_iter().find(|it| *it != older[0]).unwrap();
        let first = with_link(
            cluster.flag(0, "api"),
            |piece| piece < cut,
            |api| cluster.try_run(&format!("--api {api} disk undelete {name}")),
        );
        if first.code == Some(0) {
            break;
        }
        was_cut_half_way |= cluster.names("disk list --trash").contains(&"web".to_owned());
        cluster.run(&format!("disk undelete {name}"));
        assert_eq!(cluster.names("disk list --trash"), older);
    }
    assert!(was_cut_half_way);
    let other_stem = older[0].replace("web", "db");
    cluster.try_run(&format!("disk undelete {other_stem}")).exits(1).says("no such disk is in the trash");
}

/// Bug 4323.
#[test]
fn a_name_that_kelpie_makes_up_hands_no_disk_to_a_longer_prefix() {
    let cluster = Cluster::start(3);
    let token = issue(&cluster, "customer --role disk-manager --prefix acme.");
    let customer = |line: &str| with_token(&cluster, 1, &token, line);
    for way in ["--trash 1d --with-snapshots", "--keep-snapshots"] {
        cluster.run("disk create acme --size 1M");
        cluster.run("snapshot create acme@s --label kind=x");
        cluster.run(&format!("disk delete acme {way}"));
    }
    cluster.run("disk create acme.importing-0123456789abcdef --size 1M");
    for name in cluster.names("disk list") {
        for line in
            ["disk show NAME", "disk export NAME@s out", "disk clone NAME@s acme.mine", "disk delete NAME"]
        {
            customer(&line.replace("NAME", &name)).exits(1).says("begin with acme.");
        }
    }
    customer("disk undelete acme --as acme.mine").exits(1).says("no such disk is in the trash");

    // Its own sorts after them, so a short page would hide it.
    customer("disk create acme.web --size 1M").exits(0);
    customer("snapshot create acme.web@s --label kind=x").exits(0);
    customer("disk delete acme.web --trash 1d --with-snapshots").exits(0);
    let caller = crate::tickets::caller(&cluster, 1).with_token(&token);
    for (call, field) in [("disks?usage=skip", "name"), ("snapshots?label=kind", "disk")] {
        for limit in ["", "&limit=1", "&limit=2"] {
            let page: serde_json::Value =
                serde_json::from_str(&caller.call("GET", &format!("/v1/{call}{limit}"), "").1).unwrap();
            assert!(
                page[0][field].as_str().unwrap().starts_with("acme.web.deleted-") && page[1].is_null(),
                "{page}"
            );
        }
    }
    customer("disk undelete acme.web").exits(0);
    cluster
        .try_via(0, &format!("token create long --role viewer --prefix {}", "a".repeat(91)))
        .exits(1)
        .says("90 bytes");
}
