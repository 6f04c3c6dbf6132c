//! `cluster.json`: what a local cluster consists of, and how to start each node.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::Up;
use crate::error::{Context, Error, Result};
use crate::output::note;

const NODES_DEFAULT: u16 = 6;
const BASE_PORT_DEFAULT: u16 = 7400;
/// For peers, the API and NBD, in that order.
const PORTS_PER_NODE: usize = 3;
/// How many members each node is told of.
const SEEDS_MAX: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub secret_file: PathBuf,
    /// Set until the cluster has first served. Only then is `--bootstrap` given, and it is never
    /// recorded, so that a wiped first node can't found a second cluster.
    #[serde(default)]
    pub founding: bool,
    pub nodes: Vec<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    /// As of the last `kelpie up`. Nothing relies on it.
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub peer: String,
    pub api: String,
    pub nbd: String,
    #[serde(default)]
    pub log: PathBuf,
    pub argv: Vec<String>,
}

impl Manifest {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn load(dir: &Path) -> Result<Option<Self>> {
        let path = Self::path(dir);
        match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => serde_json::from_slice(&text.on("read", &path)?).on("understand", &path),
        }
    }

    pub fn save(&self, dir: &Path) -> Result {
        let (path, draft) = (Self::path(dir), dir.join("cluster.json.new"));
        let write = || {
            let mut file = std::fs::File::create(&draft)?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.sync_all()?;
            std::fs::rename(&draft, &path)?;
            std::fs::File::open(dir)?.sync_all()
        };
        write().on("write", &path)
    }

    /// Settings that `up` doesn't repeat stay as they were. Paths are worked out afresh, so the
    /// folder or the program may have moved.
    pub fn plan(dir: &Path, previous: Option<Self>, up: &Up) -> Result<Self> {
        let old = previous.as_ref().map_or(&[][..], |previous| &previous.nodes);
        let old_flag = |name| Some(flag(&old.first()?.argv, name)?.to_owned());
        let old_port = old.first().and_then(|first| first.peer.rsplit_once(':')?.1.parse().ok());
        let base_port = old_port.or(up.base_port).unwrap_or(BASE_PORT_DEFAULT);
        let asked = up.nodes.or(old.is_empty().then_some(NODES_DEFAULT)).map_or(old.len(), usize::from);
        if asked < old.len() || up.base_port.is_some_and(|port| port != base_port) {
            note(format_args!("This cluster keeps its {} nodes and base port {base_port}.", old.len()));
        }
        let nodes = asked.max(old.len());
        if usize::from(base_port) + PORTS_PER_NODE * nodes > 1 << 16 {
            return Err(Error::Usage(format!("{nodes} nodes need ports beyond 65535; lower --base-port")));
        }

        if up.vhost {
            return Err(Error::Usage(crate::node::VHOST_DIR_HAS_GONE.into()));
        }

        let program = std::env::current_exe().doing("find this program")?;
        let secret_file = dir.join("secret");
        let ports = |index: usize| {
            let first = usize::from(base_port) + PORTS_PER_NODE * index;
            std::array::from_fn::<_, PORTS_PER_NODE, _>(|offset| format!("127.0.0.1:{}", first + offset))
        };
        let join: Vec<_> = (0..nodes.min(SEEDS_MAX)).map(ports).map(|[peer, ..]| peer).collect();
        let entry = |index| {
            let name = format!("n{index}");
            let (data, log) = (dir.join(&name), dir.join(format!("{name}.log")));
            let [peer, api, nbd] = ports(index);
            let flags = [
                ("--name", Some(name.clone())),
                ("--data", Some(data.display().to_string())),
                // A trial cluster is on one drive, and would otherwise wait for an operator after each reboot.
                ("--anchor", Some(dir.display().to_string())),
                ("--secret-file", Some(secret_file.display().to_string())),
                ("--listen", Some(peer.clone())),
                ("--api", Some(api.clone())),
                ("--nbd", Some(nbd.clone())),
                ("--socket-dir", Some(socket_dir(dir, &name).display().to_string())),
                ("--join", Some(join.join(","))),
                ("--host", Some(name.clone())),
                ("--cache-size", up.cache_size.clone().or_else(|| old_flag("--cache-size"))),
                // Each node would take all of the cores for its own.
                ("--gateway-threads", (nodes > crate::node::cores()).then(|| "1".into())),
                ("--repair-after", up.repair_after.clone().or_else(|| old_flag("--repair-after"))),
            ];
            let mut argv = vec![program.display().to_string(), "node".into()];
            argv.extend(flags.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?])).flatten());
            Entry { name, pid: None, data, peer, api, nbd, log, argv }
        };
        let nodes: Vec<_> = (0..nodes).map(entry).collect();
        let founding = previous.is_none_or(|old| old.founding) || nodes.iter().all(Entry::is_empty);
        Ok(Self { secret_file, founding, nodes })
    }
}

impl Entry {
    /// Whether it has no data yet.
    pub fn is_empty(&self) -> bool {
        !self.data.read_dir().is_ok_and(|mut files| files.next().is_some())
    }
}

/// Where a node's VMs have their own sockets.
pub fn socket_dir(dir: &Path, node: &str) -> PathBuf {
    dir.join(format!("{node}.sockets"))
}

/// The value of `--name VALUE` or `--name=VALUE`.
pub fn flag<'a>(argv: &'a [String], name: &str) -> Option<&'a str> {
    argv.iter().enumerate().find_map(|(index, word)| match word.strip_prefix(name)? {
        "" => argv.get(index + 1).map(String::as_str),
        rest => rest.strip_prefix('='),
    })
}
