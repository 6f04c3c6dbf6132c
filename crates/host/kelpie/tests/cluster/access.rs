//! Tokens and TLS, with the command and with curl.

use crate::harness::*;

pub fn issue(cluster: &Cluster, flags: &str) -> String {
    cluster.via(0, &format!("token create {flags}"))["token"].as_str().unwrap().into()
}

pub fn with_token(cluster: &Cluster, node: usize, token: &str, line: &str) -> Outcome {
    cluster
        .try_shell(&format!("KELPIE_TOKEN={token} $KELPIE --api {} --json {line}", cluster.flag(node, "api")))
}

fn curl(cluster: &Cluster, authority: &str, token: &str) -> Outcome {
    let url = format!("https://{}/v1/disks", cluster.flag(1, "api"));
    cluster.try_shell(&format!("curl -sSf --noproxy '*' --cacert {authority} --oauth2-bearer {token} {url}"))
}

#[test]
fn a_token_works_at_every_node_and_after_a_power_cut_until_it_is_revoked() {
    let mut cluster = Cluster::start(5);
    cluster.run("disk create theirs --size 1M");
    let token = &issue(&cluster, "panel --role disk-manager --prefix shop- --expires 90d");
    cluster.shell("head -c 3M /dev/urandom >image; $KELPIE certificate --secret-file secret >ca.pem");
    with_token(&cluster, 4, token, "disk import image shop-1").exits(0);
    with_token(&cluster, 4, token, "disk delete theirs").exits(1).says("begin with shop-");
    with_token(&cluster, 4, token, "token create mine --role administrator").exits(1).says("not allowed");
    let listed = curl(&cluster, "ca.pem", token).exits(0).json();
    assert!(listed[0]["name"] == "shop-1" && listed[1].is_null(), "{listed}");

    let log = cluster.log(4);
    let has_line = |words: [&str; 3]| log.lines().any(|line| words.iter().all(|word| line.contains(word)));
    assert!(has_line(["panel", "/v1/disks/shop-1/commands", "200 OK"]), "{log}");
    assert!(has_line(["panel", "/v1/disks/theirs", "not allowed"]), "{log}");
    cluster.assert_in_no_file(&format!("-e {} .", token.rsplit('_').next().unwrap()));
    cluster.try_run("token create panel --role viewer").exits(1).says("taken");

    let all = cluster.all();
    cluster.cut_power(&all);
    cluster.revive(&all);
    cluster.await_ok();
    with_token(&cluster, 2, token, "disk export shop-1 copy").exits(0);
    cluster.shell("cmp image copy");

    cluster.via(2, "token revoke panel");
    with_token(&cluster, 2, token, "disk list").exits(1).says("no such token");
    until("every node to refuse it", || curl(&cluster, "ca.pem", token), |it| it.stderr.contains("401"));
    cluster.try_via(2, "token revoke panel").exits(1);
}

#[test]
fn the_operators_certificate_is_shown_to_curl_and_commands_still_need_no_set_up() {
    let mut cluster = Cluster::plan(3, &[]);
    let host = cluster.flag(1, "api").split_once(':').unwrap().0.to_owned();
    cluster.shell(&format!(
        "openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=own -addext subjectAltName=IP:{host} \
         -keyout own.key -out own.pem"
    ));
    cluster.set_flag(1, "api-cert", cluster.path("own.pem").display());
    cluster.set_flag(1, "api-key", cluster.path("own.pem").display());
    assert!(cluster.refused_start(1).contains("own.pem"));
    cluster.set_flag(1, "api-key", cluster.path("own.key").display());

    let cluster = cluster.launch();
    let token = &issue(&cluster, "junior --role viewer");
    curl(&cluster, "own.pem", token).exits(0);
    with_token(&cluster, 1, token, "status").exits(0);
    with_token(&cluster, 1, token, "disk create a --size 1M").exits(1).says("has the role viewer");
    with_token(&cluster, 1, &token[..token.len() - 1], "status").exits(1).says("not a whole token");
}

/// Notepad may add a byte order mark, and PowerShell writes UTF-16. Both end lines in CRLF.
#[test]
fn every_file_that_a_node_is_given_may_have_been_saved_on_windows() {
    for encode in [r"{ printf '\357\273\277'; cat; }", "iconv -t UTF-16"] {
        let mut cluster = Cluster::plan(3, &[]);
        let host = cluster.flag(1, "api").split_once(':').unwrap().0.to_owned();
        cluster.shell(&format!(
            r"set -e; umask 077; openssl req -x509 -newkey ed25519 -noenc -subj /CN=own \
                  -addext subjectAltName=IP:{host} -keyout own.key -out own.pem
              echo qemu:$(openssl rand -hex 32) >keys.psk; echo 'rack = {RACK:?}' >own.toml
              for file in own.key own.pem keys.psk own.toml secret; do
                  sed 's/$/\r/' $file | {encode} >windows-$file
              done",
            RACK = "east"
        ));
        for (flag, file) in [
            ("api-cert", "own.pem"),
            ("api-key", "own.key"),
            ("nbd-tls-psk", "keys.psk"),
            ("config", "own.toml"),
            ("secret-file", "secret"),
        ] {
            cluster.set_flag(1, flag, cluster.path(&format!("windows-{file}")).display());
        }
        let cluster = cluster.launch();
        assert_eq!(cluster.status_of(1)["rack"], "east");
        curl(&cluster, "own.pem", &issue(&cluster, "junior --role viewer")).exits(0);
        cluster.run("disk create vm --size 1M");
        let export = cluster.via(1, "disk url vm")["export"].as_str().unwrap().to_owned();
        let url = format!("nbds://qemu@{}/{export}?tls-psk-file=keys.psk", cluster.flag(1, "nbd"));
        assert_eq!(cluster.shell(&format!("nbdinfo --size '{url}'")).stdout.trim(), MIB.to_string());
    }
}

/// Bug 2574.
#[test]
fn a_token_or_export_that_is_printed_into_a_closed_pipe_leaves_its_command_unfinished() {
    let cluster = Cluster::start(3);
    cluster.run("disk create vm --size 1M");
    for line in ["token create lost --role viewer", "disk attach vm --node n0"] {
        // The pipe's only reader is closed before the command starts.
        let closed_pipe = "rm -f pipe; mkfifo pipe; exec 3<>pipe >pipe 3<&-";
        let kelpie = format!("$KELPIE --secret-file secret --api {}", cluster.flag(0, "api"));
        cluster.try_shell(&format!("{closed_pipe}; {kelpie} {line}")).exits(3).says("can't print the result");
    }
}
