//! `kelpie device-service`, and the node's end of its socket.

use std::path::PathBuf;
use std::time::Duration;

use kelpie_device::{MESSAGE_SIZE_MAX, Request};
use kelpie_nbd::Endpoint;
use kelpie_node_api::{DeviceFailure, DeviceOrder, DeviceOutcome};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::timeout;

use super::logging::{self, LogFormat};
use super::settings::Settings;
use crate::error::{Context, Error, Result};

/// Shorter than the node that asked for the order waits.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// It outlasts an `exec`, which the right to ask for it doesn't.
const IO_FLUSHER_FLAGS: u64 = 0x8_0000 | 0x10_0000;

#[derive(clap::Args)]
pub struct DeviceService {
    /// Where it takes the node's orders, in a folder that a reboot empties
    #[arg(long, value_name = "PATH", default_value = "/run/kelpie-devices/service.sock")]
    socket: PathBuf,
    /// The user that the node runs as
    #[arg(long, default_value = "kelpie")]
    user: String,
}

impl DeviceService {
    pub fn run(self) -> Result {
        let user = uzers::get_user_by_name(&self.user)
            .ok_or(Error::Usage(format!("there is no user {}", self.user)))?;
        logging::start(LogFormat::Text)?;
        let Err(cause) = kelpie_device::serve(&self.socket, user.uid());
        Err(cause).doing("serve devices")
    }
}

/// Before any thread is started, since each inherits both. A node that serves no device is left as any process is.
pub fn prepare_process(settings: &Settings) -> Result {
    if settings.device_service.is_some() && !is_io_flusher() {
        kelpie_device::become_io_flusher().map_err(|error| Error::Usage(error.to_string()))?;
    }
    if rustix::process::geteuid().is_root() {
        return Ok(());
    }
    kelpie_device::drop_right_to_become_io_flusher().doing("give up CAP_SYS_RESOURCE")
}

fn is_io_flusher() -> bool {
    const FLAGS_AFTER_NAME: usize = 6;
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let flags = stat.rsplit(')').next().and_then(|rest| rest.split_whitespace().nth(FLAGS_AFTER_NAME));
    flags.and_then(|it| it.parse::<u64>().ok()).is_some_and(|it| it & IO_FLUSHER_FLAGS == IO_FLUSHER_FLAGS)
}

pub struct Devices {
    service: Option<PathBuf>,
    nbd_socket: Option<PathBuf>,
}

impl Devices {
    pub fn new(settings: &Settings) -> Self {
        let nbd_socket = settings.nbd.iter().find_map(|endpoint| match endpoint {
            Endpoint::Unix(path) => std::path::absolute(path).ok(),
            Endpoint::Tcp(_) => None,
        });
        Self { service: settings.device_service.clone(), nbd_socket }
    }

    pub async fn order(&self, order: DeviceOrder) -> DeviceOutcome {
        let (Some(service), Some(socket)) = (&self.service, self.nbd_socket.clone()) else {
            let why = "it needs `device-service` in its configuration, and a Unix socket under `nbd`; see devices.md";
            return Err(DeviceFailure::Refused(why.into()));
        };
        let mut stream = UnixStream::connect(service).await.map_err(|cause| {
            DeviceFailure::Refused(format!(
                "its device service doesn't answer ({cause}); start kelpie-devices.service"
            ))
        })?;
        let exchange = async {
            // A service that refuses this user answers without reading.
            let sent = stream.write_all(&serde_json::to_vec(&Request { order, socket })?).await;
            let (sent, mut reply) = (sent.and(stream.shutdown().await), Vec::new());
            let received = stream.take(MESSAGE_SIZE_MAX).read_to_end(&mut reply).await;
            serde_json::from_slice(&reply).or_else(|cause| sent.and(received).and(Err(cause.into())))
        };
        let outcome: std::io::Result<_> =
            timeout(ANSWER_TIMEOUT, exchange).await.unwrap_or_else(|late| Err(late.into()));
        outcome.unwrap_or_else(|cause| {
            Err(DeviceFailure::Unknown(format!("its device service gave no answer: {cause}")))
        })
    }
}
