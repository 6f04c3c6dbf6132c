//! The service's socket. Each connection carries one [`Request`] and its outcome, in JSON.

use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use kelpie_node_api::{DeviceFailure, DeviceOrder, DeviceOutcome};
use rustix::net::sockopt::socket_peercred;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::netlink::Driver;
use crate::record::Records;
use crate::service::Service;
use crate::{Error, Result, become_io_flusher, if_present};

pub const MESSAGE_SIZE_MAX: u64 = 16 << 10;
const ORDERS_AT_ONCE: usize = 16;
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY: Duration = Duration::from_millis(250);

/// The node and the service are restarted apart, so each must understand the other's earlier releases.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub order: DeviceOrder,
    /// The node's NBD socket.
    pub socket: PathBuf,
}

/// Takes orders at `socket` from root and the node's user. Its records go beside that, which must be in memory.
pub fn serve(socket: &Path, node_user: u32) -> Result<Infallible> {
    // Requests wait for this process whenever the node has restarted.
    become_io_flusher()?;
    let driver = Driver::find()?;
    // Before any device is looked at, so that no notice falls between.
    let dead_links = driver.subscribe()?;
    if let Some(directory) = socket.parent() {
        fs::create_dir_all(directory)?;
    }
    if UnixStream::connect(socket).is_ok() {
        return Err(Error::Refused("a device service is listening there already".into()));
    }
    if_present(fs::remove_file(socket))?;
    let listener = UnixListener::bind(socket)?;
    // Callers are told apart by their credentials.
    fs::set_permissions(socket, Permissions::from_mode(0o666))?;
    let service = Service::start(driver, Records::open(socket.with_extension("records"))?)?;
    thread::scope(|scope| {
        for _ in 0..ORDERS_AT_ONCE {
            scope.spawn(|| {
                for stream in listener.incoming() {
                    if let Err(cause) = stream.and_then(|stream| answer(&service, &stream, node_user)) {
                        warn!(%cause, "an order was lost");
                        thread::sleep(ACCEPT_RETRY);
                    }
                }
            });
        }
        service.watch(&dead_links)
    })
}

fn answer(service: &Service, mut stream: &UnixStream, node_user: u32) -> io::Result<()> {
    let caller = socket_peercred(stream)?.uid;
    let outcome: DeviceOutcome = if caller.is_root() || caller.as_raw() == node_user {
        stream.set_read_timeout(Some(READ_TIMEOUT))?;
        let mut text = Vec::new();
        stream.take(MESSAGE_SIZE_MAX).read_to_end(&mut text)?;
        let request = serde_json::from_slice(&text).map_err(|cause| {
            Error::Refused(format!("the device service doesn't know that order ({cause}); restart it"))
        });
        request.and_then(|Request { order, socket }| service.carry_out(order, socket)).map_err(|error| {
            match error {
                Error::Refused(why) => DeviceFailure::Refused(why),
                other => DeviceFailure::Unknown(other.to_string()),
            }
        })
    } else {
        Err(DeviceFailure::Refused("the device service takes orders only from the user of its --user".into()))
    };
    // One that has stopped waiting will ask again.
    let _ = stream.write_all(&serde_json::to_vec(&outcome)?);
    Ok(())
}
