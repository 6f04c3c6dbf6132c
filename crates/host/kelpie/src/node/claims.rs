//! What a node takes for itself on its machine: its keys, folders and ports.
//!
//! Any of them can be refused, so all are taken before the node changes anything.

use std::net::TcpListener;
use std::path::Path;
use std::rc::Rc;

use kelpie_env::{AnchorPlace, Rt};
use kelpie_http_api::Certificate;
use kelpie_os::{DataFolder, HeartbeatSocket, Keyring, PeerListener};

use super::settings::Settings;
use super::sockets::Directories;
use crate::error::{Context, Error, Result};
use crate::secret::warn_if_exposed;

pub struct Claims {
    pub keyring: Keyring,
    pub folder: Rc<DataFolder>,
    pub anchor: Option<AnchorPlace>,
    pub peers: PeerListener,
    pub heartbeats: HeartbeatSocket,
    pub api: TcpListener,
    pub certificate: Option<Certificate>,
    pub front_ends: FrontEnds,
    pub socket_directories: Directories,
}

/// The ways in for guests.
pub struct FrontEnds {
    pub nbd: Vec<kelpie_nbd::Listener>,
    pub nbd_options: kelpie_nbd::Options,
}

impl Claims {
    pub fn take(rt: &Rt, settings: &Settings) -> Result<Self> {
        let keyring = super::secrets::read_keyring(&settings.secret_file)?;
        settings.nbd_tls_psk.iter().for_each(|path| warn_if_exposed(path));
        let tls = settings.nbd_tls_psk.as_deref().map(read_nbd_keys).transpose()?;
        let certificate = match (&settings.api_cert, &settings.api_key) {
            (Some(chain), Some(key)) => Some(Certificate::read(chain, key).map_err(Error::failed)?),
            (None, None) => None,
            _ => return Err(Error::Usage("give both --api-cert and --api-key, or neither".into())),
        };
        settings.api_key.iter().for_each(|path| warn_if_exposed(path));

        match crate::environment::mount_notes_dir() {
            Some(directory) => kelpie_os::note_mounts_in(directory),
            None => tracing::warn!(
                "this user has no home. Set XDG_STATE_HOME, or a bare mount point will pass for an empty folder"
            ),
        }
        let folder = DataFolder::open_with(rt.clone(), &settings.data, settings.io_engine, settings.polling)
            .map_err(Error::failed)?;
        let anchor = super::anchor::open(rt, settings)?;
        let peers = PeerListener::bind(settings.listen).map_err(Error::failed)?;
        let heartbeats = HeartbeatSocket::bind(settings.listen, &keyring).map_err(Error::failed)?;
        let api = TcpListener::bind(settings.api).doing(format_args!("listen on {}", settings.api))?;

        let bind = |endpoint| kelpie_nbd::Listener::bind(endpoint).map_err(Error::failed);
        let nbd = settings.nbd.iter().chain(&settings.vm_nbd).map(bind).collect::<Result<_>>()?;
        let front_ends = FrontEnds {
            nbd,
            nbd_options: kelpie_nbd::Options {
                tls,
                polling: settings.polling,
                spool_directory: Some(kelpie_nbd::SpoolDirectory::new(&settings.data)),
                ..Default::default()
            },
        };
        Ok(Self {
            keyring,
            folder,
            anchor,
            peers,
            heartbeats,
            api,
            certificate,
            front_ends,
            socket_directories: Directories::open(settings)?,
        })
    }
}

fn read_nbd_keys(path: &Path) -> Result<kelpie_nbd::Tls> {
    let keys = kelpie_client::read_text(path).on("read the NBD keys in", path)?;
    kelpie_nbd::Tls::from_psk_keys(&keys).map_err(Error::failed)
}
