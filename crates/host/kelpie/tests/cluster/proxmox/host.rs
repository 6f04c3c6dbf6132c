//! A Proxmox host, as far as the plugin can tell. `integrations/proxmox/test/call` makes each call.

use std::process::{Command, Output};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

pub const PLUGIN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../integrations/proxmox");
/// The methods that are given the storage's settings before its name.
const SETTINGS_FIRST: [&str; 4] = ["clone_image", "qemu_blockdev_options", "rename_volume", "volume_"];

/// Host `pve0` has the node `n0`, and so on.
pub struct Site {
    pub cluster: Cluster,
    pub folder: TempDir,
}

impl Site {
    pub fn start(size: usize) -> Self {
        let (mut cluster, folder) = (Cluster::plan(size, &[]), tempfile::tempdir().unwrap());
        for node in cluster.all() {
            cluster.set_flag(node, "socket-dir", folder.path().join(node.to_string()).display());
        }
        Self { cluster: cluster.launch(), folder }
    }

    /// It believes that VM 100 is its own.
    pub fn host(&self, node: usize) -> Host {
        let flag = |name| self.cluster.flag(node, name);
        Host::new(node, flag("api"), flag("secret-file"), flag("socket-dir"))
    }
}

#[derive(Clone)]
pub struct Host {
    pub settings: Value,
    facts: Value,
}

impl Host {
    pub fn new(node: usize, api: &str, secret_file: &str, socket_dir: &str) -> Self {
        let settings = json!({
            "type": "kelpie",
            "kelpie-prefix": "pve-",
            "kelpie-api": api,
            "kelpie-secret-file": secret_file,
            "kelpie-socket-dir": socket_dir,
        });
        Self { settings, facts: json!({"host": format!("pve{node}")}) }.with_vm_at(node)
    }

    pub fn with(&self, fact: &str, value: impl Into<Value>) -> Self {
        let mut host = self.clone();
        host.facts[fact] = value.into();
        host
    }

    pub fn with_vm_at(&self, node: usize) -> Self {
        self.with("guests", json!({"100": {"type": "qemu", "node": format!("pve{node}")}}))
    }

    /// `arguments` are those that follow the storage's name and settings.
    pub fn request(&self, method: &str, arguments: &Value) -> String {
        let (settings, storage, rest) = (self.settings.clone(), json!("fast"), arguments.as_array().unwrap());
        let all = match method {
            "path" => [&[settings], &rest[..1], &[storage], &rest[1..]].concat(),
            _ if SETTINGS_FIRST.iter().any(|it| method.starts_with(it)) => {
                [&[settings, storage], &rest[..]].concat()
            }
            _ => [&[storage, settings], &rest[..]].concat(),
        };
        self.with("method", method).with("arguments", all).facts.to_string()
    }

    pub fn launch(&self, method: &str, arguments: &Value) -> Output {
        let request = self.request(method, arguments);
        Command::new(format!("{PLUGIN}/test/call"))
            .args([&format!("{PLUGIN}/lib"), env!("CARGO_BIN_EXE_kelpie"), &request])
            .output()
            .unwrap()
    }

    #[track_caller]
    pub fn reply(&self, method: &str, arguments: Value) -> Value {
        let output = self.launch(method, &arguments);
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{method} {arguments}: {output:?}"))
    }

    /// The first value that it returns.
    #[track_caller]
    pub fn call(&self, method: &str, arguments: Value) -> Value {
        let reply = self.reply(method, arguments);
        assert!(reply["error"].is_null(), "{method}: {reply}");
        reply["value"][0].clone()
    }

    #[track_caller]
    pub fn refuses(&self, method: &str, arguments: Value, words: &str) {
        let reply = self.reply(method, arguments);
        assert!(reply["error"].as_str().is_some_and(|it| it.contains(words)), "{method}: {reply}");
    }

    /// Of 1 MiB.
    #[track_caller]
    pub fn allocate(&self, vmid: u32) -> String {
        self.call("alloc_image", json!([vmid, "raw", null, 1024])).as_str().unwrap().into()
    }

    #[track_caller]
    pub fn volumes(&self) -> Vec<String> {
        let all = self.call("list_images", json!([]));
        all.as_array().unwrap().iter().map(|it| it["volid"].as_str().unwrap().replace("fast:", "")).collect()
    }

    /// Activates a volume, and connects as its QEMU would.
    #[track_caller]
    pub fn open(&self, volume: &str) -> QemuIo {
        self.call("activate_volume", json!([volume]));
        let mut qemu = QemuIo::open(&["-f", "raw", self.call("path", json!([volume])).as_str().unwrap()]);
        assert!(qemu.is_served("read 0 512"));
        qemu
    }

    /// Runs a tool on the volume's path, which it leaves active.
    #[track_caller]
    pub fn qemu_io(&self, volume: &str, snapshot: Option<&str>, command: &str) {
        self.call("activate_volume", json!([volume, snapshot]));
        let path = self.call("path", json!([volume, snapshot]));
        let mode: &[_] = if command.starts_with("read") { &["-r"] } else { &[] };
        let output = Command::new("qemu-io")
            .args(mode)
            .args(["-f", "raw", "-c", command, path.as_str().unwrap()])
            .output();
        assert!(output.as_ref().unwrap().status.success(), "`{command}` on {volume}: {output:?}");
    }
}
