//! Asking a cluster things: the `kelpie` command, other programs, and `/metrics`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::cluster::KELPIE;
use super::nbd::Client;
use super::{Cluster, GIVE_UP, Image, assert_same, eventually, until};

#[derive(Debug)]
pub struct Outcome {
    pub line: String,
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{}\n{}{}", self.line, self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn says(self, words: &str) -> Self {
        assert!(self.stderr.contains(words), "{words:?} is missing from {self:#?}");
        self
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }
}

#[track_caller]
pub fn number(value: &Value) -> usize {
    value.as_u64().unwrap_or_else(|| panic!("{value} is not a number")) as usize
}

fn nodes_named(names: &Value) -> Vec<usize> {
    names.as_array().unwrap().iter().map(|name| name.as_str().unwrap()[1..].parse().unwrap()).collect()
}

impl Cluster {
    /// Runs a shell command in the cluster's folder, with the binary's path in `$KELPIE`.
    pub fn try_shell(&self, line: &str) -> Outcome {
        let mut command = Command::new("timeout");
        command.arg((2 * GIVE_UP).as_secs().to_string()).args(["sh", "-c", line]);
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap()));
        // Or a command would use a cluster of whoever runs the tests, such as the quick start's.
        command
            .env("XDG_STATE_HOME", self.path(""))
            .env_remove("KELPIE_API")
            .env_remove("KELPIE_TOKEN")
            .env_remove("KELPIE_SECRET_FILE");
        let output = command.env("KELPIE", KELPIE).current_dir(self.path("")).stdin(Stdio::null()).output();
        let (output, text) = (output.unwrap(), |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned());
        let (stdout, stderr) = (text(&output.stdout), text(&output.stderr));
        Outcome { line: line.into(), code: output.status.code(), stdout, stderr }
    }

    #[track_caller]
    pub fn shell(&self, line: &str) -> Outcome {
        self.try_shell(line).exits(0)
    }

    /// Takes grep's patterns and paths. A running node renames and removes files, and a search that loses one is repeated.
    #[track_caller]
    pub fn assert_in_no_file(&self, arguments: &str) {
        let search = || self.try_shell(&format!("grep -rlF {arguments}"));
        let found = until("a search of every file", search, |it| it.code != Some(2) || !it.stdout.is_empty());
        found.exits(1);
    }

    pub fn try_via(&self, node: usize, line: &str) -> Outcome {
        let api = self.flag(node, "api");
        self.try_shell(&format!("KELPIE_API={api} KELPIE_SECRET_FILE=secret $KELPIE --json {line}"))
    }

    /// Runs a `kelpie` command that must succeed, through this node.
    #[track_caller]
    pub fn via(&self, node: usize, line: &str) -> Value {
        self.try_via(node, line).exits(0).json()
    }

    pub fn try_run(&self, line: &str) -> Outcome {
        self.try_via(self.other_than(&[]), line)
    }

    /// Runs a `kelpie` command that must succeed, through the first node that is awake.
    #[track_caller]
    pub fn run(&self, line: &str) -> Value {
        self.try_run(line).exits(0).json()
    }

    /// The names in a listing.
    #[track_caller]
    pub fn names(&self, line: &str) -> Vec<String> {
        self.run(line).as_array().unwrap().iter().map(|one| one["name"].as_str().unwrap().into()).collect()
    }

    #[track_caller]
    pub fn await_status(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        let status = eventually(what, || match self.try_run("status") {
            outcome if outcome.code != Some(0) => Err(outcome.stderr),
            outcome if wanted(&outcome.json()) => Ok(outcome),
            outcome => Err(outcome.json().to_string()),
        });
        status.json()
    }

    /// Waits until some node's status asks for the operator's word on the voters, and gives that node.
    #[track_caller]
    pub fn await_unconfirmed(&self) -> usize {
        let asks = |&node: &usize| {
            self.try_via(node, "status").stdout.contains("run `kelpie cluster confirm-voter`")
        };
        eventually("the advice to confirm the voters", || self.awake().into_iter().find(asks).ok_or(()))
    }

    /// Checks that they decide nothing else, and then gives that word.
    #[track_caller]
    pub fn confirm_voters(&self) {
        let node = self.await_unconfirmed();
        self.try_via(node, "cluster dismiss-loss").exits(1).says("kelpie cluster confirm-voter");
        self.via(node, "cluster confirm-voter");
    }

    /// Waits until health is ok, with exactly the nodes that are awake being up.
    #[track_caller]
    pub fn await_ok(&self) -> Value {
        let status = self.await_status("health to be ok", |status| {
            let up = status["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "up");
            let up = nodes_named(&up.map(|node| node["name"].clone()).collect());
            status["health"] == "ok" && up == self.awake()
        });
        for node in self.awake() {
            until("a node to serve", || self.try_metric(node, "joined"), |joined| *joined == Some(1));
        }
        status
    }

    #[track_caller]
    pub fn await_state(&self, node: usize, state: &str) -> Value {
        self.await_status(&format!("n{node} to be {state}"), |status| row(status, node)["state"] == state)
    }

    /// One node's part of `kelpie status`.
    #[track_caller]
    pub fn status_of(&self, node: usize) -> Value {
        row(&self.run("status"), node).clone()
    }

    pub fn voters(&self) -> Vec<usize> {
        nodes_named(&self.run("status")["voters"])
    }

    pub fn holders(&self, disk: &str, offset: usize) -> Vec<usize> {
        nodes_named(&self.run(&format!("disk locate {disk} --offset {offset}"))["holders"])
    }

    pub fn keepers(&self, disk: &str) -> Vec<usize> {
        nodes_named(&self.run(&format!("disk locate {disk} --offset 0"))["log_keepers"])
    }

    /// A new log begins without a keeper that was slow to answer, and takes it in later.
    #[track_caller]
    pub fn await_five_keepers(&self, disk: &str) -> Vec<usize> {
        until("the log to have five keepers", || self.keepers(disk), |keepers| keepers.len() == 5)
    }

    fn try_metrics(&self, node: usize) -> Option<String> {
        let (mut stream, mut reply) = (TcpStream::connect(self.flag(node, "api")).ok()?, String::new());
        stream.set_read_timeout(Some(GIVE_UP)).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: kelpie\r\nConnection: close\r\n\r\n").ok()?;
        stream.read_to_string(&mut reply).ok()?;
        Some(reply.split_once("\r\n\r\n")?.1.into())
    }

    #[track_caller]
    pub fn metrics(&self, node: usize) -> String {
        self.try_metrics(node).expect("the node serves /metrics")
    }

    pub(super) fn try_metric(&self, node: usize, name: &str) -> Option<usize> {
        let (page, prefix) = (self.try_metrics(node)?, format!("kelpie_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    #[track_caller]
    pub fn metric(&self, node: usize, name: &str) -> usize {
        self.try_metric(node, name).unwrap_or_else(|| panic!("n{node} has no metric {name}"))
    }

    /// A metric, summed over the nodes that are awake.
    pub fn total(&self, name: &str) -> usize {
        self.awake().into_iter().map(|node| self.metric(node, name)).sum()
    }

    /// Waits until all that was written is with its holders, and in a checkpoint.
    #[track_caller]
    pub fn await_checkpoints(&self) {
        until("checkpoints", || self.total("dirty_bytes"), |dirty| *dirty == 0);
    }

    /// With every object's three copies good, any more would be in the wrong place, or leaked.
    #[track_caller]
    pub fn await_three_copies_and_no_more(&self) {
        let count = || (number(&self.run("check")["objects"]), self.total("objects"));
        until("(objects, copies) to be one to three", count, |&(objects, copies)| copies == 3 * objects);
    }

    /// An export's name as it is, or else that of a new URL at the node for `NAME` or `NAME@SNAP`.
    fn try_export(&self, node: usize, name: &str) -> Result<String, String> {
        if kelpie_node_api::is_reserved(name) || kelpie_node_api::is_url(name) {
            return Ok(name.into());
        }
        match self.try_via(node, &format!("disk url '{name}'")) {
            given if given.code == Some(0) => Ok(given.json()["export"].as_str().unwrap().into()),
            failure => Err(failure.stderr),
        }
    }

    /// For a client that is to connect again by the same URL.
    #[track_caller]
    pub fn export(&self, node: usize, name: &str) -> String {
        self.try_export(node, name).unwrap()
    }

    #[track_caller]
    pub fn url(&self, node: usize, name: &str) -> String {
        format!("nbd://{}/{}", self.flag(node, "nbd"), self.export(node, name))
    }

    /// By the export, or by a new URL if this is a disk's or a snapshot's name.
    pub fn try_connect(&self, node: usize, name: &str) -> Result<Client, String> {
        Client::connect(self.flag(node, "nbd"), &self.try_export(node, name)?)
    }

    #[track_caller]
    pub fn connect(&self, node: usize, export: &str) -> Client {
        match self.try_connect(node, export) {
            Ok(client) => client,
            Err(why) => panic!("n{node} refused {export}: {why}"),
        }
    }

    /// Reserves a disk at a node, and returns its export.
    #[track_caller]
    pub fn attach(&self, disk: &str, node: usize, flags: &str) -> String {
        self.run(&format!("disk attach {disk} --node n{node} {flags}"))["export"].as_str().unwrap().into()
    }

    /// Gives a node a part in a reservation, and returns its export.
    #[track_caller]
    pub fn migrate(&self, disk: &str, node: usize, flags: &str) -> String {
        self.run(&format!("disk migrate {disk} --to n{node} --managed {flags}"))["export"]
            .as_str()
            .unwrap()
            .into()
    }

    /// Connects as a new VM, by a reservation that ends any earlier one.
    #[track_caller]
    pub fn connect_reserved(&self, node: usize, disk: &str) -> Client {
        self.connect(node, &self.attach(disk, node, "--force"))
    }

    /// Ends the reservation at a node, so that URLs open again.
    #[track_caller]
    pub fn release(&self, disk: &str, node: usize) {
        self.run(&format!("disk detach {disk} --node n{node} --force"));
    }

    /// Creates a disk, fills it through the first node that is awake, and waits for its checkpoint.
    #[track_caller]
    pub fn fill(&self, disk: &str, size: usize) -> Image {
        self.run(&format!("disk create {disk} --size {size}"));
        let mut image = Image::zeros(size);
        image.scribble(&mut self.connect(self.other_than(&[]), disk), 0, size);
        self.await_checkpoints();
        image
    }

    #[track_caller]
    pub fn assert_holds(&self, node: usize, export: &str, expected: &[u8]) {
        assert_same(&self.connect(node, export).read_all(), expected, &format!("{export} through n{node}"));
    }

    /// Waits for health, and then holds the cluster to it: every copy is good, and so are these exports.
    #[track_caller]
    pub fn assert_heals(&self, exports: &[(&str, &Image)]) {
        self.await_ok();
        let report = self.run("check");
        assert!(number(&report["objects"]) > 0, "{report}");
        for (export, image) in exports {
            self.awake().into_iter().for_each(|node| self.assert_holds(node, export, image));
        }
    }
}

fn row(status: &Value, node: usize) -> &Value {
    let rows = status["nodes"].as_array().unwrap();
    rows.iter().find(|row| row["name"] == format!("n{node}")).unwrap_or(&Value::Null)
}
