//! `kelpie csi`.

use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use kelpie_csi::{Plugin, Prefix};
use tokio::net::UnixListener;

use crate::error::{Context, Result};
use crate::node::logging::{self, LogFormat};
use crate::signals::stop_request;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Endpoint {
    /// The socket to serve at
    #[arg(long, value_name = "unix://PATH", value_parser = socket_path)]
    endpoint: PathBuf,
}

fn socket_path(endpoint: &str) -> std::result::Result<PathBuf, &'static str> {
    let path = endpoint.strip_prefix("unix://").map(PathBuf::from).filter(|path| path.is_absolute());
    path.ok_or("give unix:// and an absolute path")
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make, grow, snapshot and delete volumes; it needs a disk manager's token
    Controller {
        #[command(flatten)]
        at: Endpoint,
        /// What the names of its disks begin with
        #[arg(long, default_value = "k8s-")]
        prefix: Prefix,
        /// Keep each deleted volume's disk in the trash for this long, such as 7d
        #[arg(long, value_name = "TIME", value_parser = crate::manage::trash::term)]
        trash: Option<u32>,
    },
    /// Map and mount volumes on this host; it needs root, a mapper's token, and this host's node as --api
    Node(Endpoint),
}

impl Command {
    pub async fn run(self, target: &Target) -> Result {
        let (client, stop) = (target.client().await?, stop_request()?);
        let (plugin, at) = match self {
            Self::Controller { at, prefix, trash } => (Plugin::controller(client, prefix, trash), at),
            Self::Node(at) => (Plugin::node(client, at.endpoint.with_file_name("")), at),
        };
        logging::start(LogFormat::Text)?;
        let listener = listen(&at.endpoint).on("listen at", &at.endpoint)?;
        tokio::select! {
            served = kelpie_csi::serve(plugin, listener) => served.doing("serve CSI"),
            // Whatever is cut short is repeated by the platform.
            () = stop => Ok(()),
        }
    }
}

/// Whoever can connect has the token's rights, so only this user can.
fn listen(path: &Path) -> std::io::Result<UnixListener> {
    let is_socket = std::fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket());
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
        std::fs::remove_file(path)?;
    }
    let usual = rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o177));
    let listener = UnixListener::bind(path);
    rustix::process::umask(usual);
    listener
}
