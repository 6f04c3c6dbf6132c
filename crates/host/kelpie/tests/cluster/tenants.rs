//! What a token was given ends with it, and one customer can neither stop nor see another.

use std::io::{Read, Write};

use kelpie_client::{Credential, Request, Run, Session};
use kelpie_node_api::{GuestSocket, Protocol, ReservationCommand};
use kelpie_stub_node::Caller;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::access::{issue, with_token};
use crate::harness::nbd::Client;
use crate::harness::*;

/// A cluster, and a customer that has the disk `shop-a` and its snapshot `s`. It talks to n0.
struct Shop {
    cluster: Cluster,
    token: String,
    runtime: Runtime,
}

impl Shop {
    fn start() -> Self {
        Self::open_in(Cluster::start(3))
    }

    fn open_in(cluster: Cluster) -> Self {
        let token = issue(&cluster, "shop --role disk-manager --prefix shop-");
        cluster.run("disk create shop-a --size 4M");
        cluster.run("snapshot create shop-a@s");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Self { cluster, token, runtime }
    }

    fn run(&self, line: &str) -> Outcome {
        with_token(&self.cluster, 0, &self.token, line)
    }

    fn export(&self, name: &str, node: usize) -> String {
        self.run(&format!("disk url {name} --node n{node}")).exits(0).json()["export"]
            .as_str()
            .unwrap()
            .into()
    }

    fn open(&self, export: &str, node: usize) -> Result<Client, String> {
        Client::connect(self.cluster.flag(node, "nbd"), export)
    }

    fn caller(&self, token: &str) -> Caller {
        let secret = std::fs::read(self.cluster.path("secret")).unwrap();
        Caller::new(self.cluster.flag(0, "api"), &secret).with_token(token)
    }

    fn transfer(&self, name: &str) -> Option<Session> {
        let credential = Credential::from_token(&self.token).unwrap();
        let client = kelpie_client::Client::new(self.cluster.flag(0, "api"), credential);
        self.runtime.block_on(client.open(name)).ok()
    }

    fn is_served(&self, session: &mut Session, request: Request) -> bool {
        self.runtime.block_on(session.call(request)).is_ok()
    }
}

fn all_that_a_token_was_given_ends_after(line: &str) {
    let shop = Shop::start();
    let unused =
        [("shop-a", 0), ("shop-a", 1), ("shop-a@s", 2)].map(|(name, node)| (shop.export(name, node), node));
    let operators = shop.cluster.export(0, "shop-a@s");
    let mut connections = [0, 1].map(|node| shop.open(&shop.export("shop-a@s", node), node).unwrap());
    let mut transfer = shop.transfer("shop-a@s").unwrap();
    shop.run("disk rename shop-a shop-b").exits(0);
    shop.open(&unused[2].0, 2).expect("the disk is still within the prefix");

    shop.cluster.via(0, line);
    for node in shop.cluster.all() {
        let look = || with_token(&shop.cluster, node, &shop.token, "disk show shop-b");
        until("the node to know", look, |it| it.code == Some(1));
    }
    for (export, node) in unused {
        assert!(shop.open(&export, node).is_err(), "a URL at n{node} outlived its token's right");
    }
    for connection in &mut connections {
        until("the connection to end", || connection.read(0, 512).is_ok(), |is_served| !is_served);
    }
    until("the transfer to end", || shop.is_served(&mut transfer, Request::Size), |is_served| !is_served);
    shop.open(&operators, 0).unwrap();
}

#[test]
fn urls_and_transfers_end_with_their_token() {
    all_that_a_token_was_given_ends_after("token revoke shop");
}

#[test]
fn urls_and_transfers_end_when_the_disk_leaves_the_prefix() {
    all_that_a_token_was_given_ends_after("disk rename shop-b bank-a");
}

#[test]
fn a_request_whose_body_comes_after_the_revocation_does_nothing() {
    let shop = Shop::start();
    let token = issue(&shop.cluster, "leaked --role administrator");
    let (mut stream, body) = (shop.caller(&token).connect(), r#"{"name":"heir","role":"administrator"}"#);
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    write!(stream, "POST /v1/tokens HTTP/1.1\r\n{headers}\r\nExpect: 100-continue\r\n\r\n").unwrap();
    let mut reply = [0; 25];
    stream.read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"HTTP/1.1 100 Continue\r\n\r\n");
    shop.cluster.via(0, "token revoke leaked");
    stream.write_all(body.as_bytes()).unwrap();
    stream.read_exact(&mut reply).unwrap();
    assert!(reply.starts_with(b"HTTP/1.1 4"), "{}", String::from_utf8_lossy(&reply));
    assert!(!shop.cluster.via(0, "token list").to_string().contains("heir"));
}

#[test]
fn a_node_that_cannot_ask_the_voters_says_of_no_token_that_it_is_absent_or_there() {
    let Shop { mut cluster, .. } = Shop::start();
    cluster.try_via(0, "token revoke other").exits(1).says("no such token");
    cluster.kill(&[1, 2]);
    cluster.try_via(0, "token revoke other").exits(3);
    cluster.try_via(0, "token create shop --role viewer").exits(3);
}

#[test]
fn a_write_of_too_many_runs_is_refused_and_one_of_single_sectors_works() {
    let shop = Shop::start();
    let (mut transfer, data) = (shop.transfer("shop-a").unwrap(), pattern(MIB));
    let sectors = (0..).step_by(512).zip(data.chunks(512));
    let runs = sectors.map(|(offset, data)| Run { offset, data: data.to_vec().into() }).collect();
    assert!(shop.is_served(&mut transfer, Request::Write { runs }));
    let runs = vec![Run { offset: 0, data: vec![0].into() }; 2049];
    assert!(!shop.is_served(&mut transfer, Request::Write { runs }));
    shop.runtime.block_on(transfer.close());
    assert_same(&shop.cluster.connect(0, "shop-a").read(0, MIB).unwrap(), &data, "the disk");
}

#[test]
fn a_tenant_gets_only_a_share_of_the_sockets() {
    let sockets = tempfile::tempdir().unwrap();
    let folder = sockets.path().to_str().unwrap();
    let cluster = Cluster::plan(3, &[("socket-dir", folder)]).launch();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let take = |(name, wanted): (&str, usize)| {
        let token = issue(&cluster, &format!("{name} --role disk-manager --prefix {name}"));
        cluster.run(&format!("disk create {name} --size 1M"));
        cluster.run(&format!("snapshot create {name}@s"));
        let client =
            kelpie_client::Client::new(cluster.flag(0, "api"), Credential::from_token(&token).unwrap());
        let is_given = |number: &usize| {
            let socket =
                Some(GuestSocket { protocol: Protocol::Nbd, path: format!("{folder}/{name}{number}") });
            let attach = ReservationCommand::Attach {
                node: "n0".into(),
                owner: None,
                socket,
                outage: None,
                force: false,
                machine: None,
            };
            runtime.block_on(client.reserve(&format!("{name}@s"), attach)).is_ok()
        };
        (0..wanted).take_while(is_given).count()
    };
    assert_eq!([("greedy", 600), ("other", 10)].map(take), [512, 10]);
}

#[test]
fn a_tenant_gets_only_a_share_of_the_transfers_and_connections() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let shop = Shop::start();
    let image = shop.cluster.fill("bank", MIB);
    let transfers = Vec::from_iter(std::iter::from_fn(|| shop.transfer("shop-a@s")));
    assert_eq!(transfers.len(), 16);
    let export = shop.export("shop-a@s", 0);
    let mut connections = Vec::from_iter(std::iter::from_fn(|| shop.open(&export, 0).ok()));
    assert!(connections.len() <= 1536, "it has {}", connections.len());

    shop.cluster.via(0, "disk export bank copy");
    shop.cluster.assert_holds(0, "bank", &image.0);
    connections.clear();
    eventually("its share to be free again", || shop.open(&export, 0));
}

#[test]
fn padding_keeps_no_command_out_of_the_log() {
    let shop = Shop::start();
    let caller = shop.caller(&shop.token);
    let (ticket, padding) = (caller.call("POST", "/v1/disks/shop-a/ticket", "").1, " ".repeat(64 << 10));
    let body =
        format!(r#"{padding}{{"ticket":{ticket},{padding}"command":{{"resize":{{"size":7340032}}}}}}"#);
    assert_eq!(caller.call("POST", "/v1/disks/shop-a/commands", &body).0, 200);
    until("the command to be logged", || shop.cluster.log(0).contains("7340032"), |&is_logged| is_logged);
}

#[test]
fn a_tenant_is_told_no_other_disks_name_and_nothing_of_the_hosts_files() {
    let mut cluster = Cluster::plan(3, &[]);
    let sockets = cluster.path("s").display().to_string();
    cluster.set_flag(0, "socket-dir", &sockets);
    let cluster = cluster.launch();
    let token = &issue(&cluster, "shop --role disk-manager --prefix shop-");
    for line in ["disk create bank --size 1M", "snapshot create bank@s", "disk clone bank@s shop-a"] {
        cluster.run(line);
    }
    cluster.attach("bank", 0, &format!("--socket {sockets}/vm"));
    let refusal = |path: &str| {
        let line = format!("disk attach shop-a --node n0 --socket {path}");
        let stderr = with_token(&cluster, 0, token, &line).exits(1).stderr;
        serde_json::from_str::<Value>(stderr.lines().last().unwrap()).unwrap()["error"].to_string()
    };
    let taken = refusal(&format!("{sockets}/vm"));
    assert!(!taken.contains("bank"), "{taken}");
    for outside in ["vm", "secret/vm", "nothing/vm"] {
        assert_eq!(refusal(&cluster.path(outside).display().to_string()), taken);
    }
    for line in ["disk list", "disk show shop-a"] {
        let shown = with_token(&cluster, 0, token, line).exits(0).stdout;
        assert!(!shown.contains("bank"), "{shown}");
    }
}

/// With the folder in which n0 serves sockets.
fn shop_with_sockets() -> (Shop, String) {
    let mut cluster = Cluster::plan(3, &[]);
    let sockets = cluster.path("s").display().to_string();
    cluster.set_flag(0, "socket-dir", &sockets);
    (Shop::open_in(cluster.launch()), sockets)
}

/// Bug 2488.
#[test]
fn a_tenant_cannot_take_the_path_of_anothers_stopped_vm() {
    let (shop, sockets) = shop_with_sockets();
    let take = |command: &str| {
        for file in ["bank.kelpie", "bank.kelpie/", "bank.kelpie/.", "bank@shop-a.kelpie"] {
            let outcome = shop.run(&format!("disk {command} {sockets}/{file}"));
            assert_ne!(outcome.code, Some(0), "a tenant took another's path");
            outcome.says("your own disk's name");
        }
    };
    take("attach shop-a --node n0 --socket");
    take("attach shop-a@s --node n0 --socket");
    shop.run("disk attach shop-a --node n1").exits(0);
    take("migrate shop-a --to n0 --socket");
    let socket = serde_json::json!({"protocol": "nbd", "path": format!("{sockets}/bank.kelpie")});
    let disks = [serde_json::json!({"place": "vda", "name": "shop-a", "socket": socket})];
    let arrival = serde_json::json!({"domain": "uuid", "run": null, "disks": disks}).to_string();
    let (_, reply) = shop.caller(&shop.token).call("POST", "/v1/node/arrivals", &arrival);
    assert!(reply.to_string().contains("your own disk's name"), "{reply}");

    shop.run(&format!("disk migrate shop-a --to n0 --managed --socket {sockets}/shop-a.kelpie")).exits(0);
    shop.run(&format!("disk attach shop-a@s --node n0 --socket {sockets}/shop-a@s.kelpie")).exits(0);
    shop.cluster.run("disk create bank --size 1M");
    shop.cluster.attach("bank", 0, &format!("--socket {sockets}/bank.kelpie"));
}

/// Bug 2621.
#[test]
fn a_snapshots_socket_gives_a_revoked_token_no_way_in() {
    let (shop, sockets) = shop_with_sockets();
    let path = format!("{sockets}/vm");
    let attach = format!("disk attach shop-a@s --node n0 --socket {path}");
    shop.cluster.run(&attach);
    let grant = shop.run(&attach).exits(0).json();
    shop.cluster.via(0, "token revoke shop");
    assert!(shop.open(grant["export"].as_str().unwrap(), 0).is_err(), "it still reads the snapshot");
    Client::connect_unix(path.as_ref(), "").unwrap().read(0, 512).unwrap();
}

/// Bug 2622.
#[test]
fn a_customer_cannot_close_a_snapshots_socket_by_its_name_from_before_a_hand_over() {
    let (shop, sockets) = shop_with_sockets();
    let path = format!("{sockets}/vm");
    shop.cluster.run(&format!("disk attach shop-a@s --node n0 --socket {path}"));
    let mut vm = Client::connect_unix(path.as_ref(), "").unwrap();
    shop.cluster.run("disk rename shop-a bank-a");
    shop.run("disk detach shop-a@s --node n0 --force").exits(0);
    assert!(vm.read(0, 512).is_ok(), "it cut another customer's VM off");

    shop.cluster.run("disk rename bank-a shop-b");
    shop.run("disk detach shop-a@s --node n0 --force").exits(0);
    assert!(vm.read(0, 512).is_err());
}

/// Bug 4328.
#[test]
fn nor_by_asking_for_its_path_under_that_name() {
    let (shop, sockets) = shop_with_sockets();
    let paths = ["vm", "shop-a@s.kelpie"].map(|file| format!("{sockets}/{file}"));
    let attach = |path| format!("disk attach shop-a@s --node n0 --socket {path}");
    paths.iter().for_each(|path| drop(shop.cluster.run(&attach(path))));
    shop.cluster.run("disk rename shop-a bank-a");
    shop.run("disk create shop-a --size 1M").exits(0);
    shop.run("snapshot create shop-a@s").exits(0);
    for path in &paths {
        shop.run(&attach(path)).exits(1);
        assert!(std::path::Path::new(path).exists(), "a refused attach closed another customer's socket");
    }
    shop.cluster.run("disk rename bank-a shop-b");
    shop.run(&attach(&paths[0])).exits(1);
    assert!(std::path::Path::new(&paths[0]).exists(), "a refused attach closed a socket");
    shop.run(&attach(&paths[1])).exits(0);
}

/// Bug 2488.
#[test]
fn nor_one_that_names_no_disk_and_is_yet_to_be_attached() {
    let (shop, sockets) = shop_with_sockets();
    shop.cluster.shell(&format!("mkdir {sockets}/vm7 {sockets}/shop-vm; ln -s vm7 {sockets}/shop-link"));
    let attach = |name: &str, path: &str| {
        shop.run(&format!("disk attach {name} --node n0 --owner vm --socket {sockets}/{path}"))
    };
    for name in ["shop-a", "shop-a@s"] {
        for path in ["vm7.sock", "vm7/vda.sock", "vm7/shop-a.sock", "shop-link/vda.sock"] {
            let outcome = attach(name, path);
            assert_ne!(outcome.code, Some(0), "a tenant took another's path");
            outcome.says("with the token's prefix");
        }
        for path in ["shop-vm/NAME.sock", "NAME.sock", "vm7/NAME.kelpie"] {
            attach(name, &path.replace("NAME", name)).exits(0);
        }
    }
    // As one that it had before the upgrade.
    shop.cluster.attach("shop-a", 0, &format!("--owner vm --socket {sockets}/vm7/vda.sock"));
    attach("shop-a", "vm7/vda.sock").exits(0);
}

#[test]
fn a_misspelt_node_or_a_control_character_in_a_path_is_refused_at_once() {
    let shop = Shop::start();
    let _client = shop.cluster.connect(1, "shop-a");
    shop.run("disk detach shop-a --node n1:341").exits(1).says("no such node");
    for name in ["shop-a", "shop-a@s"] {
        let line =
            format!("disk attach {name} --node n0 --socket '{}'", shop.cluster.path("\x1b[2J").display());
        shop.cluster.try_via(0, &line).exits(1).says("control character");
    }
}

/// Bug 2020.
#[test]
fn a_revoked_token_stays_out_after_a_restore() {
    let Shop { mut cluster, token, .. } = Shop::start();
    let (wanted, all) = (issue(&cluster, "wanted --role viewer"), cluster.all());
    all.iter().for_each(|&node| cluster.stop(node));
    let folders = Vec::from_iter(all.iter().map(|&node| cluster.data(node).display().to_string())).join(" ");
    cluster.shell(&format!("for folder in {folders}; do cp -a $folder $folder.backup; done"));
    all.iter().for_each(|&node| cluster.back_up_anchor(node));
    cluster.revive(&all);
    cluster.await_ok();
    cluster.via(0, "token revoke shop");
    cluster.cut_power(&all);
    cluster.shell(&format!("for folder in {folders}; do rm -r $folder; mv $folder.backup $folder; done"));
    all.iter().for_each(|&node| cluster.restore_anchor(node));
    cluster.revive(&all);
    let node = cluster.await_unconfirmed();
    with_token(&cluster, node, &token, "disk list").exits(1).says("hasn't been revoked");
    let line =
        format!("$KELPIE --secret-file secret --api {} cluster confirm-voter", cluster.flag(node, "api"));
    let shown = until("the confirmation", || cluster.try_shell(&line), |it| it.code == Some(0)).stdout;
    assert!(shown.contains("suspended: shop, wanted"), "the operator wasn't told: {shown}");
    cluster.await_ok();
    with_token(&cluster, 1, &wanted, "disk list").exits(1).says("kelpie token confirm");
    cluster.try_via(0, "token confirm wanted misspelt").exits(1).says("no such token");
    cluster.via(0, "token confirm wanted");
    for node in all {
        with_token(&cluster, node, &wanted, "disk list").exits(0);
        with_token(&cluster, node, &token, "disk list").exits(1).says("is suspended");
    }
}

// Known issue: bug 2487.
#[test]
#[should_panic(expected = "a token that may have been revoked reads the counters")]
fn a_node_that_hears_no_voters_shows_its_disks_counters_to_no_token() {
    let mut cluster = Cluster::start(3);
    let token = issue(&cluster, "monitor --role viewer");
    cluster.freeze(&[1, 2]);
    let (status, _) =
        crate::tickets::caller(&cluster, 0).with_token(&token).call("GET", "/v1/node/disk-metrics", "");
    cluster.thaw(&[1, 2]);
    assert_ne!(status, 200, "a token that may have been revoked reads the counters");
}

/// Bug 2487.
#[test]
fn a_node_that_hears_no_voters_takes_the_secret_and_no_token() {
    let Shop { mut cluster, token, .. } = Shop::start();
    with_token(&cluster, 0, &token, "disk list").exits(0);
    cluster.freeze(&[1, 2]);
    with_token(&cluster, 0, &token, "disk list").exits(1).says("use the cluster's secret");
    cluster.via(0, "token list");
    cluster.thaw(&[1, 2]);
    with_token(&cluster, 0, &token, "disk list").exits(0);
}
